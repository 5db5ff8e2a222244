package backfill

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/codec"
)

const dayCount = ", n: {counter: {}, keep: 24h, bucket: 1h}"

var fillOfCount = Fill{Objects: []string{"card.n"}}

func TestASecondFillRefusesFilesThatLackAnyEventOfTheFirst(t *testing.T) {
	c, history := filledBeyondItsLedger(t)
	c.evolve(sums(daySum + dayCount))
	for i := range history {
		c.refused("lack events", func() (Report, error) {
			return Report{}, c.fill(slices.Delete(slices.Clone(history), i, i+1), fillOfCount)
		})
	}
	c.must(c.fill(history, fillOfCount))
	c.want("c1", "n", 20*hour, len(history))
}

func TestASecondFillTakesFilesThatRightlyDifferFromTheFirsts(t *testing.T) {
	t.Run("after a repair", func(t *testing.T) {
		c, history := filledBeyondItsLedger(t)
		history = slices.Delete(history, 45, 46)
		repair := repairOf(codec.Period{From: noon - 11*hour, To: noon - 9*hour})
		repair.Events = len(history)
		_, err := c.jobOn(csvOf(history), Options{Force: true}).Repair(t.Context(), repair)
		c.must(err)
		c.evolve(sums(daySum + dayCount))
		c.must(c.fill(history, fillOfCount))
		c.want("c1", "n", 20*hour, len(history))
	})
	t.Run("from a later time on", func(t *testing.T) {
		c, history := filledBeyondItsLedger(t)
		c.evolve(sums(daySum + ", n: {counter: {}, keep: 24h, bucket: 1s}"))
		since := time.UnixMilli(history[50].time).Truncate(time.Minute)
		history = slices.DeleteFunc(history, func(p payment) bool { return p.time < since.UnixMilli() })
		c.must(c.fill(history, Fill{Objects: fillOfCount.Objects, Since: since}))
		c.want("c1", "n", c.now-since.UnixMilli(), len(history))
	})
	t.Run("for a shorter keep", func(t *testing.T) {
		c, history := newCluster(t, 1, codec.NewestRules, sums("")), series("p", 7000, second, noon-10*hour)
		c.evolve(sums(daySum))
		c.must(c.fill(history, Fill{Objects: []string{"card.spend"}}))
		c.evolve(sums(daySum + ", n: {counter: {}, keep: 11h, bucket: 1h}"))
		history = slices.DeleteFunc(history, func(p payment) bool { return p.time < noon-11*hour })
		c.must(c.fill(history, fillOfCount))
		c.want("c1", "n", 11*hour, len(history))
	})
}
