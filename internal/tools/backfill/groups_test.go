package backfill

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const payeesSchema = `
fields: {card: string, device: string, shop: string, amount: int}
entities: {card: {key: card, objects: {count: {counter: {}, keep: 7d, bucket: 1m}, payees: {counter: {sum: amount, by: shop}, keep: 7d, bucket: 1d}}}}
checks: {transfer: {payee: {ask: card.count, window: 1m, key: shop}}}`

func (c *cluster) wantPayees(card, want string) {
	c.t.Helper()
	answer, got := c.ask(api.Question{Entity: "card", Key: card, Object: "payees", Window: 48 * time.Hour}), ""
	for item := range answer.Items.All() {
		got += fmt.Sprintf("%s=%d ", item.Get("shop").Text(), item.Get("sum").Int())
	}
	if got += fmt.Sprint(answer.Complete); got != want {
		c.t.Errorf("the groups are %q, want %q", got, want)
	}
}

func TestAKeyThatReturnsBeforeTheSearchGetsNoneOfItsErasedEvents(t *testing.T) {
	for _, store := range []string{"memory", "disk"} {
		for _, after := range []int64{2 * second, day} {
			c := newCluster(t, 1, codec.NewestRules, strings.Replace(payeesSchema, "bucket: 1d", "bucket: 1d, store: "+store, 1))
			c.live(payment{id: "erased", time: noon, card: "c1", shop: "c2", amount: 100})
			c.onCommand = func(command []byte) {
				if codec.KindOf(command) == codec.KindRedact {
					c.onCommand = nil
					c.pass(after)
					c.live(payment{id: "later", time: c.now, card: "c1", shop: "c2", amount: 1}, payment{id: "last", time: c.now, card: "c1", shop: "c2", amount: 1})
				}
			}
			c.erase("card", "c2")
			c.wantPayees("c1", "=100 c2=2 true")
		}
	}
}

func TestARepeatedErasureFlagsAGroupsBucketThatItCannotDivide(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payeesSchema)
	truth := []payment{{id: "erased", time: noon, card: "c1", shop: "c2", amount: 100}, {id: "later", time: noon + 2*minute, card: "c1", shop: "c2", amount: 1}}
	c.live(truth[0])
	c.pass(2 * minute)
	c.live(truth[1])
	c.eraseBy(requestFor("card", noon+minute, "c2"))
	c.wantPayees("c1", "=101 false")
	c.pass(day)
	c.repair(codec.Period{From: noon - 12*hour, To: noon + 12*hour}, truth)
	c.wantPayees("c1", "=100 c2=1 true")
	c.eraseBy(requestFor("card", noon+minute, "c2"))
	c.wantPayees("c1", "=100 c2=1 true")
}

// The first repair ends the repeat's doubt. The key's events in the split's notes are all later than its cutoff.
func TestRepairsOfAnOpenBucketLeaveAKeyItsEventsAfterARepeatedErasure(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, payeesSchema)
	var truth []payment
	pay := func(amount int64) {
		truth = append(truth, payment{id: fmt.Sprint(amount), time: c.now, card: "c1", shop: "c2", amount: amount})
		c.live(truth[len(truth)-1])
	}
	pay(1000)
	c.pass(2 * minute)
	pay(100)
	c.eraseBy(requestFor("card", noon+minute, "c2"))
	c.pass(10 * minute)
	next := c.unfinished(truth, repairOf(codec.Period{From: noon, To: noon + minute}), Options{})
	c.pass(next.To + 5*minute - c.now)
	pay(10)
	c.repair(next, truth)
	c.wantPayees("c1", "=1000 c2=110 true")
	pay(1)
	c.repair(next, truth)
	c.wantPayees("c1", "=1000 c2=111 true")
}

// The set keeps the erasure in a note, so its return to the blocklist leaves no doubt.
func TestARepairOfAnOpenBucketLeavesAKeyItsEventsFromWhileItWasOffTheBlocklist(t *testing.T) {
	c := newCluster(t, 1, codec.NewestRules, strings.Replace(payeesSchema, "payees:", "shops: {distinct: {of: shop}, keep: 7d, bucket: 1m}, payees:", 1))
	truth := []payment{{id: "erased", time: noon - 50*minute, card: "c1", shop: "c2", amount: 100}}
	c.load(truth, Import{})
	truth = append(truth, payment{id: "beside", time: noon, card: "c1", shop: "c2"})
	c.live(truth[1])
	next := c.unfinished(truth, repairOf(codec.Period{From: noon - 55*minute, To: noon - 45*minute}), Options{})
	c.pass(next.To + minute - c.now)
	cutoff := c.eraseBy(requestNow("card", "c2")).Results[0].Time
	c.evictErasures()
	c.live(payment{id: "unblocked", time: c.now, card: "c1", shop: "c2", amount: 10})
	c.eraseBy(requestFor("card", cutoff, "c2"))
	c.pass(second)
	c.live(payment{id: "blocked again", time: c.now, card: "c1", shop: "c2", amount: 1})
	c.repair(next, truth)
	c.wantPayees("c1", "=100 c2=11 true")
}

func TestARepairOfAnOpenBucketKeepsTheLaterEventsOfGroupsThroughAnErasure(t *testing.T) {
	for _, test := range []struct {
		erased       string
		returnsEarly bool
		want         []int64
	}{{"c1", false, []int64{20}}, {"c2", false, []int64{301, 20}}, {"c2", true, []int64{301, 23}}} {
		erased, want := test.erased, test.want
		c := newCluster(t, 1, codec.NewestRules, payeesSchema)
		truth := []payment{{id: "incident", time: noon - 50*minute, card: "c1", shop: "c2", amount: 100}}
		c.load(changed(truth, func(p *payment) { p.amount = 10_000 }), Import{})
		truth = append(truth, payment{id: "later", time: c.now, card: "c1", shop: "c2", amount: 1})
		c.live(truth[1])
		next := c.unfinished(truth, repairOf(codec.Period{From: noon - 55*minute, To: noon - 45*minute}), Options{})
		c.pass(next.To + minute - c.now)
		c.live(payment{id: "before", time: c.now, card: "c1", shop: "c2", amount: 200})
		c.onCommand = func(command []byte) {
			if test.returnsEarly && codec.KindOf(command) == codec.KindRedact {
				c.onCommand = nil
				c.pass(2 * second)
				c.live(payment{id: "early", time: c.now, card: "c1", shop: "c2", amount: 1}, payment{id: "early too", time: c.now, card: "c1", shop: "c2", amount: 2})
			}
		}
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

// The key returns in the next bucket before its search, and a late cutoff, its own or another key's, hides that this is its first return.
func TestARepairOfAnOpenBucketLosesNoEventOfAKeyThatReturnsInTheNextBucket(t *testing.T) {
	for _, isOwnLate := range []bool{true, false} {
		c := newCluster(t, 1, codec.NewestRules, strings.Replace(payeesSchema, "bucket: 1d", "bucket: 1h", 1))
		var truth []payment
		pay := func(card, shop string, amount, thenWait int64) {
			truth = append(truth, payment{id: fmt.Sprint(len(truth)), time: c.now, card: card, shop: shop, amount: amount})
			c.live(truth[len(truth)-1])
			c.pass(thenWait)
		}
		pay("c1", "c2", 1000, 2*minute)
		pay("c1", "c3", 10, 40*minute)
		next := c.unfinished(truth, repairOf(codec.Period{From: noon, To: noon + minute}), Options{})
		c.pass(5 * minute)
		pay("c1", "c2", 100, 2*minute)
		pay("c1", "c3", 10, minute)
		c.onCommand = func(command []byte) {
			if codec.KindOf(command) != codec.KindRedact {
				return
			}
			c.onCommand = nil
			if c.pass(2 * minute); !isOwnLate {
				pay("c1", "c3", 0, minute)
				c.eraseBy(requestFor("card", c.now-2*minute, "c4"))
			}
			c.pass(15 * minute)
			pay("c1", "c2", 1, second)
		}
		if isOwnLate {
			c.eraseBy(requestFor("card", c.now-2*minute, "c2"))
		} else {
			c.eraseBy(requestNow("card", "c2"))
		}
		c.repair(next, truth)
		c.wantPayees("c1", "=1100 c3=20 c2=1 true")
	}
}

func TestACountWithGroupsDoesNotVouchForARepairsFiles(t *testing.T) {
	for _, count := range []string{"by: device", "at: paid_at"} {
		c := newCluster(t, 1, codec.NewestRules, fmt.Sprintf(`
fields: {card: string, device: string, shop: string, amount: int, paid_at: {derive: "timestamp(%d - amount * %d)"}}
entities: {card: {key: card, objects: {count: {counter: {%s}, keep: 2d, bucket: 1h}, spend: {counter: {sum: amount}, keep: 2d, bucket: 1h}}}}`, noon, day, count))
		counted, uncounted := payment{id: "p1", time: noon, card: "c1", device: "d1", amount: 1}, payment{id: "p2", time: noon + second, card: "c1", amount: 20}
		c.live(counted, uncounted)
		c.pass(2 * hour)
		repair := repairOf(codec.Period{From: noon, To: noon + hour})
		repair.Entity, repair.Keys = "card", [][]string{{"c1"}}
		if _, err := c.job([]payment{counted}).Repair(t.Context(), repair); err == nil {
			t.Errorf("beside a count with %s, a repair takes files that lack an event", count)
		}
		c.want("c1", "spend", day, 21)
	}
}
