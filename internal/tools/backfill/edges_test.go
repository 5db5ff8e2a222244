package backfill

import (
	"fmt"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

// sendAtCommit saves payments some time after their rows were made, with that later time, and returns the rows.
func (c *cluster) sendAtCommit(name string, until, step, delay, spread int64) (rows []payment) {
	for n := 0; c.now < until; n++ {
		var sent []payment
		for at := c.now; at < c.now+10*second; at += step {
			row := payment{id: fmt.Sprint(name, n, "-", at), time: at - delay - c.random.Int64N(spread+1), card: "c1", shop: "s1", amount: 10}
			rows, row.time = append(rows, row), at
			sent = append(sent, row)
		}
		c.pass(10 * second)
		c.live(sent...)
	}
	return rows
}

func TestARepairWithOtherTimesDoublesNoEventAtItsEnd(t *testing.T) {
	for name, traffic := range map[string]struct{ step, delay, spread, later int64 }{
		"events that the shard still names": {10 * second, second, 2 * minute, 0},
		"events in their order":             {10 * second, 2 * second, 0, 80 * minute},
		"overlapping transactions":          {100, 50, 5 * second, 80 * minute},
	} {
		t.Run(name, func(t *testing.T) {
			c, end := start(t), noon+10*minute
			rows := c.sendAtCommit("commit", end+12*minute, traffic.step, traffic.delay, traffic.spread)
			rows = append(rows, c.sendAtCommit("later", c.now+traffic.later, 700, traffic.delay, 0)...) // which take the place of the named events
			repair := func(to int64) (Report, error) {
				return c.job(rows).Repair(t.Context(), repairOf(codec.Period{From: noon - hour, To: to}))
			}
			c.refused("first have it send the files' time", func() (Report, error) { return repair(end) })

			rows = append(rows, c.sendAtCommit("row", c.now+12*minute, traffic.step, 0, 0)...)
			_, err := repair(c.now - 6*minute)
			c.must(err)
			c.want("c1", "spend", day, 10*len(rows))
		})
	}
}

func TestARepairAmidOtherEventsMayAddSomeAndCutTheirTimes(t *testing.T) {
	for name, change := range map[string]func([]payment) []payment{
		"lost events": func(rows []payment) []payment { return append(rows, series("lost", 50, 5*second, noon+10*minute-1)...) },
		"whole seconds": func(rows []payment) []payment {
			for i := range rows {
				rows[i].time -= rows[i].time % second
			}
			return rows
		},
		"whole seconds and lost events": func(rows []payment) []payment {
			return changed(append(rows, series("lost", 4, 2*minute, noon+9*minute+30*second)...), func(p *payment) { p.time -= p.time % second })
		},
		"whole seconds and other values": func(rows []payment) []payment {
			return changed(rows, func(p *payment) { p.time, p.shop = p.time-p.time%second, "corrected" })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			c.pass(137)
			rows := change(slices.Clone(c.sendAtCommit("p", noon+30*minute, 700, 0, 0)))
			c.repair(codec.Period{From: noon + 2*minute, To: noon + 10*minute}, rows)
			c.want("c1", "spend", day, 10*len(rows))
		})
	}
}

func TestARepairWithOtherTimesIsRefusedOnceItsSpansHaveMerged(t *testing.T) {
	c := start(t)
	rows := c.sendAtCommit("commit", noon+15*hour, 2*second, 50, 20*second)
	c.refused("first have it send the files' time", func() (Report, error) {
		repair := repairOf(codec.Period{From: noon - hour, To: noon + 5*hour + 7*minute})
		repair.Events = countFor(repair, rows)
		return c.job(rows).Repair(t.Context(), repair)
	})
}

func TestARepairDoublesNoOldLoneEventThatItsFilesMoveIntoItsPeriod(t *testing.T) {
	period := codec.Period{From: noon + 10*minute, To: noon + 20*minute}
	for name, times := range map[string]struct{ saved, inFile int64 }{
		"at its end":   {period.To + second, period.To - second},
		"at its start": {period.From - second, period.From + second},
		"from afar":    {period.To + 30*minute, period.From + minute},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			c.pass(times.saved - c.now)
			c.live(payment{id: "lone", time: c.now, card: "c1", amount: 10})
			c.pass(2 * hour)
			later := c.sendAtCommit("later", c.now+80*minute, 700, 0, 0) // which take the place of the events that the shard names
			repair := func(p codec.Period, file ...payment) (Report, error) {
				options := repairOf(p)
				options.Events = len(file)
				return c.job(file).Repair(t.Context(), options)
			}
			moved, other := payment{id: "lone", time: times.inFile, card: "c1", amount: 10}, payment{id: "other", time: times.inFile, card: "c1", amount: 10}
			_, err := repair(period, other)
			c.must(err)
			wider := c.refused("with other times", func() (Report, error) { return repair(period, other, moved) })
			c.removeBy(wider, []payment{other, moved}) // one bucket loses the event
			c.want("c1", "n", day, len(later)+2)
		})
	}
}
