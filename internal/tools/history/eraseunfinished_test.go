package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// eachInterruption saves some events, and erases the card "gone". It runs a test for each command after which that erasure
// can be killed once the card is dropped, and for an erasure that ends.
func eachInterruption(t *testing.T, schema string, saved []payment, test func(*cluster)) {
	for lives, isFinished := 1, false; !isFinished; lives++ {
		t.Run(fmt.Sprint(lives), func(t *testing.T) {
			c := newCluster(t, 1, codec.NewestRules, schema)
			c.live(saved...)
			c.lives = lives
			_, err := c.eraser().Erase(t.Context(), requestFor("card", 0, "gone"))
			c.lives, isFinished = 0, err == nil
			if key, _ := c.codec.Key("card", []string{"gone"}); c.erasureOf(key).Time > 0 {
				test(c)
			}
		})
	}
}

func TestAFillBeforeAnErasureIsFinishedKeepsACardsOwnEventAtTheTimeOfAnErasedPayment(t *testing.T) {
	const pair = "  pair: {key: [card, device], objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}\nchecks:"
	withPair := strings.Replace(payees, "checks:", pair, 1)
	eachInterruption(t, withPair, payeeAhead, func(c *cluster) {
		c.pass(40 * second)
		later := payment{id: "later", time: c.now, card: "gone", device: "d0", shop: "other"}
		c.live(later)
		c.evolve(strings.ReplaceAll(withPair, "{n:", "{m: {counter: {}, keep: 24h, bucket: 1m}, n:"))
		c.pass(hour)
		c.must(c.fill([]payment{payeeAhead[0], later}, Fill{Objects: []string{"pair.m", "route.m"}, Since: time.UnixMilli(noon - day)}))
		c.wantOf(api.Question{Entity: "pair", KeyParts: []string{"gone", "d0"}, Object: "m", Window: api.Day}, 1)
		c.eraseEverywhere("card", "gone")
		c.wantOf(sentBy("early"), "9")
		if got := c.ask(routeOf("early")); got.Value != 0 {
			c.t.Errorf("the erased payment counts: %+v", got)
		}
	})
}

func TestARepairBeforeAnErasureIsFinishedKeepsALaterItemsPayeeAndRevivesNoErasedOne(t *testing.T) {
	saved := append(spansAround(noon+10*second), payeeAhead[0], payment{id: "own", time: noon + 50*second, card: "gone"},
		payment{id: "earlier", time: noon - second, card: "earlier", device: "earlier", shop: "gone", amount: 8})
	eachInterruption(t, payees, saved, func(c *cluster) {
		c.pass(10 * second)
		later := payment{id: "later", time: c.now, card: "c0", device: "d0", shop: "gone", amount: 2}
		missed := payment{id: "missed", time: c.now + 1, card: "missed", device: "missed", shop: "gone", amount: 7}
		c.live(later)
		c.pass(hour)
		c.live(elsewhere(c.now)...)
		c.repair(codec.Period{From: noon - minute, To: noon + minute}, append([]payment{later, missed}, saved...))
		for range 2 { // before and after the erasure is finished
			c.wantOf(sentBy("c0"), "2gone")
			c.wantOf(routeOf("d0"), 1)
			c.wantOf(sentBy("missed"), "7?")
			c.wantOf(sentBy("early"), "9")
			c.wantOf(sentBy("earlier"), "8")
			for _, device := range []string{"early", "earlier"} {
				if got := c.ask(routeOf(device)); got.Value != 0 {
					c.t.Errorf("the erased payment of %s counts: %+v", device, got)
				}
			}
			c.eraseEverywhere("card", "gone")
		}
	})
}

func TestAJobKeepsOrFlagsALaterItemsPayeeAfterAnErasureByTheLastRelease(t *testing.T) {
	c := newCluster(t, 1, codec.RulesV3, payees)
	export := append(spansAround(noon+10*second), payeeAhead[0], payment{id: "own", time: noon + 50*second, card: "gone"})
	c.live(export...)
	c.erase("card", "gone") // as its API did, with no search
	c.pass(10 * second)
	export = append(export, payment{id: "later", time: c.now, card: "c0", device: "d0", shop: "gone", amount: 2})
	c.live(export[len(export)-1])
	c.everywhere(codec.SetRules(codec.NewestRules))
	c.evolve(strings.Replace(payees, "objects: {n:", "objects: {m: {counter: {}, keep: 24h, bucket: 1m}, n:", 1))
	c.pass(hour)
	c.must(c.fill(export, Fill{Objects: []string{"route.m"}, Since: time.UnixMilli(noon - day)}))
	c.wantOf(sentBy("c0"), "2gone")
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	if got := c.ask(sentBy("c0")); got.Complete && spell(got) != "2gone" {
		t.Errorf("the later item is %q, and complete", spell(got))
	}
	if got := spell(c.ask(sentBy("early"))); got != "9" {
		t.Errorf("the erased item is %q", got)
	}
}
