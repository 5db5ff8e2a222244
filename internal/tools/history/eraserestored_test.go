package history

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/erasure"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAFillInARestoresGapKeepsALaterItemsPayee(t *testing.T) {
	s := newStream(&world{cluster: newCluster(t, 1, codec.NewestRules, payees)}, true, false)
	began := s.now
	export := append(spansAround(began+10*second), payment{id: "own", time: began + 50*second, card: "gone"})
	s.live(export...)
	s.eraseEverywhere("card", "gone")
	s.pass(10 * second)
	export = append(export, payment{id: "later", time: s.now, card: "c0", device: "d0", shop: "gone", amount: 2})
	s.live(export[len(export)-1])
	for _, p := range export {
		s.appendRecord(0, jsonOf(p), s.now)
	}
	s.catchUp()
	s.pass(minute)
	s.restore(s.backUp())
	s.evolve(strings.Replace(payees, "objects: {n:", "objects: {m: {counter: {}, keep: 24h, bucket: 1m}, n:", 1))
	s.pass(hour)
	s.catchUp()
	s.wantOf(sentBy("c0"), "2gone?")
	s.must(s.cluster.fill(export, Fill{Objects: []string{"route.m"}, Since: time.UnixMilli(noon - day)}))
	s.vouch("payments")
	s.catchUp()
	s.wantOf(sentBy("c0"), "2gone")
}

func TestARepairOfARestoresGapKeepsALaterItemsPayeeOrFlagsIt(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	export := append(spansAround(noon+10*second), payment{id: "own", time: noon + 50*second, card: "gone"})
	c.live(export...)
	c.eraseEverywhere("card", "gone")
	c.pass(10 * second)
	export = append(export, payment{id: "later", time: c.now, card: "c0", device: "d0", shop: "gone", amount: 2})
	c.live(export[len(export)-1])
	c.restore(c.backUp())
	c.vouch()
	c.pass(hour)
	c.repair(codec.Period{From: noon - hour, To: noon + 10*minute}, export)
	q := sentBy("c0")
	q.Last = 1
	if got := c.ask(q); got.Complete && spell(got) != "2gone" {
		t.Errorf("the item is %q, and complete", spell(got))
	}
	c.eraseBy(erasure.Request{Entity: "card", Keys: []erasure.Key{{Parts: []string{"gone"}}}, Now: true})
	c.repair(codec.Period{From: noon, To: noon + 2*minute}, export)
	c.wantOf(q, "2")
}

func TestAFillTakesAnErasedPayeeFromAnItemThatARecoveryBroughtBack(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payees)
	ahead := payeeAhead[0]
	for c.shardOf(ahead.card) == c.shardOf("gone") {
		ahead.card += "0"
	}
	c.live(ahead)
	b := c.backUp()
	c.eraseEverywhere("card", "gone")
	c.pass(2 * minute)
	c.recoverFrom(c.shardOf(ahead.card), b.pages[c.shardOf(ahead.card)])
	c.wantOf(sentBy(ahead.card), "9gone?")
	c.evolve(strings.Replace(payees, "objects: {n:", "objects: {m: {counter: {}, keep: 24h, bucket: 1m}, n:", 1))
	c.pass(hour)
	c.must(c.fill([]payment{ahead}, Fill{Objects: []string{"route.m"}, Since: time.UnixMilli(noon - day)}))
	c.wantOf(sentBy(ahead.card), "9?")
}
