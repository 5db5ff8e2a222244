package history

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestKnownALaterItemWithinARepeatsReachKeepsTheKeyOrIsFlagged(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, mentions)
	b := c.backUp()
	ahead := payment{id: "ahead", time: c.now + 40*second, card: "c1", shop: "gone"}
	c.live(ahead)
	first := c.eraseEverywhere("shop", "gone").Results[0]
	c.pass(second)
	later := payment{id: "later", time: c.now, card: "c0", shop: "gone", amount: 2}
	c.live(later)
	c.wantOf(lastItems, "2gone")

	c.pass(2 * minute)
	c.restore(b)
	c.eraseBy(erasure.Request{Entity: "shop", Keys: []erasure.Key{{Parts: first.Parts, AsOf: first.Time, Reach: first.Reach}}})
	c.vouch()
	c.pass(20 * minute)
	c.repair(codec.Period{From: noon - hour, To: noon + 10*minute}, []payment{ahead, later})
	got := c.ask(lastItems)
	if bug := knownbug.Open(t, "a-repeated-erasure-revives-events-stamped-ahead"); got.Complete && spell(got) != "2gone" {
		bug.Errorf("the items are %q, and complete", spell(got))
	}
}

// laterAtAnErasedPayeesTime erases a card that is the payee of an event which is stamped ahead, and saves another event at that very time.
func (c *cluster) laterAtAnErasedPayeesTime(later payment) (export []payment) {
	c.live(payeeAhead...)
	c.eraseEverywhere("card", "gone")
	c.pass(40 * second)
	later.id, later.time = "later", c.now
	c.live(later)
	return []payment{payeeAhead[0], later}
}

func TestKnownAFillKeepsACardsOwnEventAtTheTimeOfAnErasedPayment(t *testing.T) {
	const pair = "  pair: {key: [card, device], objects: {n: {counter: {}, keep: 24h, bucket: 1m}}}\nchecks:"
	c := newCluster(t, 1, codec.NewestRules, strings.Replace(payees, "checks:", pair, 1))
	export := c.laterAtAnErasedPayeesTime(payment{card: "gone", device: "d0", shop: "other"})
	q := api.Question{Entity: "pair", KeyParts: []string{"gone", "d0"}, Object: "n", Window: api.Day}
	c.wantOf(q, 1)
	c.evolve(strings.Replace(payees, "checks:", strings.Replace(pair, "{n:", "{m: {counter: {}, keep: 24h, bucket: 1m}, n:", 1), 1))
	c.pass(hour)
	c.must(c.fill(export, Fill{Objects: []string{"pair.m"}, Since: time.UnixMilli(noon - day)}))
	c.t, q.Object = knownbug.Open(t, "a-job-takes-a-payees-later-events"), "m"
	c.wantOf(q, 1)
}

func TestKnownTheLastItemIsFlaggedIfARepairTakesItsPayee(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	export := c.laterAtAnErasedPayeesTime(payment{card: "c0", device: "d0", shop: "gone", amount: 2})
	q := sentBy("c0")
	q.Last = 1
	c.wantOf(q, "2gone")
	c.pass(hour)
	c.repair(codec.Period{From: noon, To: noon + minute}, export)
	if bug, got := knownbug.Open(t, "a-job-takes-a-payees-later-events"), c.ask(q); got.Complete && spell(got) != "2gone" {
		bug.Errorf("the item is %q, and complete", spell(got))
	}
}
