package backfill

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const payeesSchema = `
fields: {card: string, device: string, shop: string, amount: int}
entities: {card: {key: card, objects: {count: {counter: {}, keep: 7d, bucket: 1m}, payees: {counter: {sum: amount, by: shop}, keep: 7d, bucket: 1d}}}}
checks: {transfer: {payee: {ask: card.count, window: 1m, key: shop}}}`

func TestARepairOfAnOpenBucketKeepsTheLaterEventsOfGroupsThroughAnErasure(t *testing.T) {
	for erased, want := range map[string][]int64{"c1": {20}, "c2": {301, 20}} {
		c := newCluster(t, 1, codec.NewestRules, payeesSchema)
		truth := []payment{{id: "incident", time: noon - 50*minute, card: "c1", shop: "c2", amount: 100}}
		c.load(changed(truth, func(p *payment) { p.amount = 10_000 }), Import{})
		truth = append(truth, payment{id: "later", time: c.now, card: "c1", shop: "c2", amount: 1})
		c.live(truth[1])
		next := c.unfinished(truth, repairOf(codec.Period{From: noon - 55*minute, To: noon - 45*minute}), Options{})
		c.pass(next.To + minute - c.now)
		c.live(payment{id: "before", time: c.now, card: "c1", shop: "c2", amount: 200})
		c.erase("card", erased)
		c.pass(5 * minute)
		c.live(payment{id: "after", time: c.now, card: "c1", shop: "c2", amount: 20})
		c.repair(next, truth)

		var got []int64
		answer := c.ask(api.Question{Entity: "card", Key: "c1", Object: "payees", Window: 24 * time.Hour})
		for item := range answer.Items.All() {
			got = append(got, item.Get("sum").Int())
		}
		if !slices.Equal(got, want) || !answer.Complete {
			t.Errorf("after the erasure of %s, the totals are %v (%s), want %v", erased, got, answer.Reason, want)
		}
	}
}
