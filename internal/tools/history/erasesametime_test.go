package history

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// laterAtAnErasedPayeesTime erases a card that is the payee of an event which is stamped ahead, and saves another event at that very time.
func (c *cluster) laterAtAnErasedPayeesTime(later payment) (export []payment) {
	c.live(payeeAhead...)
	c.eraseEverywhere("card", "gone")
	c.pass(40 * second)
	later.id, later.time = "later", c.now
	c.live(later)
	return []payment{payeeAhead[0], later}
}

func TestAFillKeepsACardsOwnEventAtTheTimeOfAnErasedPayment(t *testing.T) {
	const pair = "  pair: {key: [card, device], objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}\nchecks:"
	c := newCluster(t, 1, codec.NewestRules, strings.Replace(payees, "checks:", pair, 1))
	export := c.laterAtAnErasedPayeesTime(payment{card: "gone", device: "d0", shop: "other"})
	q := api.Question{Entity: "pair", KeyParts: []string{"gone", "d0"}, Object: "n", Window: api.Day}
	c.wantOf(q, 1)
	c.evolve(strings.Replace(payees, "checks:", strings.Replace(pair, "{n:", "{m: {counter: {}, keep: 24h, bucket: 1m}, n:", 1), 1))
	c.pass(hour)
	c.must(c.fill(export, Fill{Objects: []string{"pair.m"}, Since: time.UnixMilli(noon - day)}))
	c.wantOf(q, 1)
	q.Object = "m"
	c.wantOf(q, 1)
}

func TestTheLastItemIsFlaggedIfARepairTakesItsPayee(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	export := c.laterAtAnErasedPayeesTime(payment{card: "c0", device: "d0", shop: "gone", amount: 2})
	q := sentBy("c0")
	q.Last = 1
	c.wantOf(q, "2gone")
	c.pass(hour)
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	if got := c.ask(q); got.Complete && spell(got) != "2gone" {
		t.Errorf("the item is %q, and complete", spell(got))
	}
}

func TestARepairKeepsACardInTheItemOfItsOwnEventAtTheTimeOfAnErasedPayment(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, strings.Replace(payees, "checks:", cardsOfDevices, 1))
	export := c.laterAtAnErasedPayeesTime(payment{card: "gone", device: "d0", shop: "other", amount: 2})
	q := sentBy("d0")
	q.Entity = "device"
	c.pass(hour)
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.wantOf(q, "2")
	for item := range c.ask(q).Items.All() {
		if card := item.Get("card").Text(); card != "gone" {
			t.Errorf("the item's card is %q", card)
		}
	}
	if got := spell(c.ask(sentBy("early"))); got != "9" {
		t.Errorf("the erased item is %q", got)
	}
}

func TestErasingAgainEndsTheFlagOfALastItemThatLostItsPayee(t *testing.T) {
	for _, at := range []int64{noon + 10*second, noon + minute - 1} {
		c := newCluster(t, 1, codec.NewestRules, payees)
		c.pass(8 * second)
		export := append(spansAround(at-5*second), payment{id: "ahead", time: noon + minute + second, card: "gone"})
		c.live(export...)
		c.eraseEverywhere("card", "gone")
		c.pass(hour)
		c.live(elsewhere(c.now)...)
		export = append(export, payment{id: "missed", time: at, card: "missed", device: "missed", shop: "gone", amount: 7})
		q := sentBy("missed")
		q.Last = 1
		c.repair(codec.Period{From: noon, To: noon + minute}, export)
		c.wantOf(q, "7?")
		c.eraseBy(erasure.Request{Entity: "card", Keys: []erasure.Key{{Parts: []string{"gone"}}}, Now: true})
		c.repair(codec.Period{From: noon, To: noon + 2*minute}, export)
		c.wantOf(q, "7")
	}
}

func TestAnItemIsFlaggedIfItLosesItsPayeeAtTheTimeOfAnErasedPaymentAndOfTheCardsOwnEvent(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, strings.Replace(payees, "checks:", cardsOfDevices, 1))
	export := c.laterAtAnErasedPayeesTime(payment{card: "gone", device: "d0", shop: "other"})
	export = append(export, payment{id: "missed", time: c.now, card: "missed", device: "missed", shop: "gone", amount: 7})
	c.pass(hour)
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	c.wantOf(sentBy("missed"), "7?")
	c.eraseBy(erasure.Request{Entity: "card", Keys: []erasure.Key{{Parts: []string{"gone"}}}, Now: true})
	c.repair(codec.Period{From: noon, To: noon + 2*minute}, export)
	c.wantOf(sentBy("missed"), "7")
	c.wantOf(sentBy("early"), "9")
}
