package backfill

import (
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

// loseRetry sends an event again just before its ID expires, with a new time, and loses that retry. The new primary marks the loss once
// beforeMark has run. It returns the two true events.
func (c *cluster) loseRetry(rememberIDs int64, beforeMark func()) []payment {
	retry := payment{id: "retried", time: c.now, card: "c1"}
	c.live(retry)
	c.idle(rememberIDs - 30*second)
	retry.time = c.now
	all := []payment{retry, {id: "saved", time: c.now, card: "c1"}}
	c.live(all[1])
	c.everywhere(codec.PendingNote{Settled: true}.Command())
	lostIn := codec.Period{From: c.now - 5*minute, To: c.now + minute + 1}
	c.everywhere(codec.PendingNote{}.Command())
	beforeMark()
	c.everywhere(codec.PendingNote{Silent: codec.Roster{codec.Anyone}, LostIn: lostIn}.Command())
	return all
}

func TestATopUpKnowsALostRetryWhoseGapIsMarkedLate(t *testing.T) {
	for _, delay := range []int64{3 * minute, 40 * minute} {
		c := start(t)
		all := c.loseRetry(10*minute, func() { c.idle(delay) })
		c.idle(10 * minute)
		gap, _ := c.gapToTopUp()
		_, err := c.job(all).TopUp(t.Context(), topUpOf(gap, all))
		c.must(err)
		c.want("c1", "n", day, 2)
	}
}

// The shard still has the IDs of the gap's own times, but not that of the first try.
func TestNoTopUpFollowsTheEndOfAHold(t *testing.T) {
	const rememberIDs = 3 * hour
	overAnHour, nothing := func(c *cluster) { c.idle(70 * minute) }, func(*cluster) {}
	shed := func(c *cluster) {
		c.idle(5 * minute)
		c.everywhere(codec.ShedIDs())
	}
	for name, test := range map[string]struct{ beforeMark, afterMark func(*cluster) }{
		"a very late mark":           {overAnHour, nothing},
		"a late top-up":              {nothing, overAnHour},
		"a shortage before the mark": {shed, nothing},
		"a shortage after the mark":  {nothing, shed},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, codec.NewestRules, "remember_ids: 3h"+cards())
			all := c.loseRetry(rememberIDs, func() { test.beforeMark(c) })
			test.afterMark(c)
			c.idle(10 * minute)
			gap, deadline := c.gapToTopUp()
			if deadline != 0 {
				t.Errorf("a top-up is offered until %s", formatTime(deadline))
			}
			c.refused("no longer has all IDs", func() (Report, error) { return c.job(all).TopUp(t.Context(), topUpOf(gap, all)) })
		})
	}
}

func TestIDsExpireOnceANewPrimaryHasRuledOutALoss(t *testing.T) {
	c, first := start(t), payment{id: "e", time: noon, card: "c1"}
	c.live(first)
	c.everywhere(codec.PendingNote{Settled: true}.Command())
	c.everywhere(codec.PendingNote{}.Command())
	c.idle(minute)
	c.everywhere(codec.PendingNote{Settled: true}.Command())
	c.idle(12 * minute)
	first.time = c.now
	c.live(first)
	c.want("c1", "n", day, 2)
}
