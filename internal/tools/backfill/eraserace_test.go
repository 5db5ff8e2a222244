package backfill

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/codec"
)

// wantSavedEverywhere sends events of a shop and a time to every shard.
func (c *cluster) wantSavedEverywhere(shop string, time int64) {
	c.t.Helper()
	for _, outcome := range c.live(changed(elsewhere(time), func(p *payment) { p.shop = shop })...) {
		c.wantOutcomes([]codec.Outcome{outcome}, codec.Saved)
	}
}

// The second call starts before each command of the first in turn, and is killed after each of its own.
func TestTheNextErasureFinishesOneThatFailedBesideAnother(t *testing.T) {
	t.Parallel()
	shop := "gone"
	for c := withPaymentAhead(t); ; shop += "0" { // its own shard is the last to get a proposal
		if key, _ := c.codec.Key("shop", []string{shop}); c.codec.ShardOfKey(key) == len(c.copies)-1 {
			break
		}
	}
	for name, next := range map[string]erasure.Request{"rerun": requestFor("shop", 0, shop), "new request": requestNow("shop", shop)} {
		for before, overlaps := 0, true; overlaps && !t.Failed(); before++ {
			for lives, isFinished := 2, false; !isFinished && !t.Failed(); lives++ {
				t.Run(fmt.Sprint(name, " ", before, " ", lives), func(t *testing.T) {
					c, commands := withPaymentAhead(t), 0
					overlaps, isFinished = false, true
					c.onSubmit = func() {
						if commands++; commands > before {
							c.onSubmit, c.lives = nil, lives
							_, err := c.eraser().Erase(t.Context(), requestNow("shop", shop))
							c.lives, overlaps, isFinished = 0, true, err == nil
						}
					}
					c.eraseBy(requestNow("shop", shop))
					c.onSubmit = nil
					c.wantSavedEverywhere(shop, c.eraseBy(next).Results[0].Time+1)
				})
			}
		}
	}
}

func TestARerunKeepsLaterEventsThoughTheErasureBeganByAWrongClock(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	c.pass(hour)
	c.lives = 2
	_, err := c.eraser().Erase(t.Context(), requestNow("shop", "gone"))
	if c.lives = 0; !c.erasureOf("shop").Begun {
		t.Fatalf("got %v", err)
	}
	c.now = noon
	c.everywhere(codec.Rewind())
	c.eraseEverywhere("shop", "gone")
	c.payAtGone(2)
	c.eraseEverywhere("shop", "gone")
	c.wantOf(shopCount, 1)
}

func TestASchemaChangeDuringALongCallTakesNoLaterEvent(t *testing.T) {
	c := withPaymentAhead(t)
	eraser := c.eraser()
	eraser.Sleep = func(context.Context, time.Duration) bool { // as the later slices of a large erasure would
		c.pass(10 * minute)
		c.live(payment{id: "new", time: c.now, card: "new", shop: "gone"})
		c.eraseEverywhere("shop", "another")
		c.evolve(strings.Replace(dailyMentions, "{n:", "{m: {counter: {}, keep: 1h, bucket: 1m}, n:", 1))
		return true
	}
	_, err := eraser.Erase(t.Context(), requestNow("shop", "gone"))
	c.must(err)
	c.wantOf(visitOf("new"), 1)
}

// The route's bucket has an erased event, which no search has looked for yet.
func TestARerunErasesALongerKeyInTheFieldOfANewCheck(t *testing.T) {
	withoutCheck, _, _ := strings.Cut(payees, "checks:")
	prepare := func(t *testing.T) *cluster {
		c := newCluster(t, 1, codec.NewestRules, withoutCheck)
		c.live(payeeAhead...)
		c.eraseEverywhere("card", "gone")
		c.pass(hour)
		c.live(elsewhere(c.now)...)
		c.evolve(payees)
		return c
	}
	eachInterruption(t, prepare, requestFor("card", 0, "gone"), func(c *cluster) {
		c.eraseEverywhere("card", "gone")
		c.wantOf(routeOf("early"), "0?")
		c.wantNowhere("gone")
	})
}

func TestARerunKeepsAPayeesLongerKeyThatFollowedTheErasure(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	c.erasePayee()
	c.eraseEverywhere("card", "another")
	c.eraseEverywhere("card", "gone")
	c.wantOf(routeOf("d0"), 3)
}

// slowLink takes a second for each key of a cutoff, while every shard gets events.
type slowLink struct{ *cluster }

func (c slowLink) Submit(ctx context.Context, shard int, command []byte) ([]codec.Outcome, error) {
	parsed, err := codec.ParseControl(command)
	c.must(err)
	c.pass(int64(len(parsed.Cutoff.Hashes)) * second)
	c.live(changed(elsewhere(c.now), func(p *payment) { p.id += fmt.Sprint("-", c.now) })...)
	return c.cluster.Submit(ctx, shard, command)
}

func TestAnErasureEndsThoughItsKeysAreTooManyToProposeInTime(t *testing.T) {
	c := withPaymentAhead(t)
	c.pass(minute)
	_, err := c.eraserOn(slowLink{c}).Erase(t.Context(), requestFor("shop", 0, "a", "b", "c", "d", "e", "f", "g", "h", "gone"))
	c.must(err)
	c.payAtGone(2)
	c.wantOnlySecondPayment()
}

// Only the first erasure searched the field shop, whose values have since come to mean other people.
func TestARepeatSearchesARemovedChecksFieldOnlyUpToItsOwnTime(t *testing.T) {
	withoutCheck, _, _ := strings.Cut(payees, "checks:")
	for _, isRestored := range []bool{false, true} {
		c := newCluster(t, 1, codec.NewestRules, payees)
		c.live(payment{id: "1", time: noon, card: "c0", device: "d", shop: "gone", amount: 1})
		b := c.backUp()
		first := c.eraseEverywhere("card", "gone").Results[0]
		c.evolve(withoutCheck)
		c.pass(2 * minute)
		other := payment{id: "2", time: c.now, card: "c0", device: "d", shop: "gone", amount: 2}
		c.live(other)
		repeat := erasure.Request{Entity: "card"}
		for _, line := range []erasure.Result{first, c.eraseBy(requestNow("card", "gone")).Results[0]} {
			repeat.Keys = append(repeat.Keys, erasure.Key{Parts: line.Parts, AsOf: line.Time, In: line.In})
		}
		if isRestored {
			c.restore(b)
			c.pass(second)
			c.live(other)
		}
		c.eraseBy(repeat)
		if items, count := spell(c.ask(sentBy("c0"))), c.ask(routeOf("d")).Value; items != "2gone 1" || count != 1 || c.erasureOf("card").Time != repeat.Keys[1].AsOf {
			t.Errorf("restored %v: got the items %q, a count of %d, and %+v", isRestored, items, count, c.erasureOf("card"))
		}
	}
}
