package backfill

import (
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

const hasNoCount = "no count of the events that it has missed"

// restoredWithout saves some payments, loses others in a restore, and returns the repair of all their day.
func restoredWithout(t *testing.T, kept, lost []payment) (*cluster, Repair) {
	c := start(t)
	c.live(kept...)
	gap := c.loseInARestore(lost)
	gap.From = gap.From.AddDate(0, 0, -1)
	return c, gap
}

// counted states how many of some true payments are in a repair's period.
func counted(repair Repair, truth []payment) Repair {
	repair.Events = countFor(repair, truth)
	return repair
}

func (c *cluster) repairCounted(p codec.Period, truth []payment) {
	c.t.Helper()
	c.mustRepair(truth, counted(repairOf(p), truth))
}

func TestAGapsRepairRefusesAnExportThatLacksAnyOfItsEvents(t *testing.T) {
	kept := slices.Concat(series("kept", 2, second, noon-minute), series("ahead", 1, 0, noon+30*second))
	for name, at := range map[string]int64{"on time": noon, "late": noon - 4*minute, "among the kept": noon - minute, "ahead": noon + 50*second} {
		t.Run(name, func(t *testing.T) {
			all := slices.Concat(kept, series("lost", 7, 0, at))
			c, gap := restoredWithout(t, kept, all[len(kept):])
			if advice, err := Advise(t.Context(), c); err != nil || !strings.Contains(strings.Join(advice, ""), "--events NUMBER") {
				t.Fatalf("got %q, %v", advice, err)
			}
			for _, short := range [][]payment{kept, all[:9], slices.Concat(kept, series("later", 1, 0, c.now))} {
				c.repairRefused(hasNoCount, short, gap)
				c.repairRefused("--events is 10", short, counted(gap, all))
			}
			c.want("c1", "n", day, "3?")
			for _, repair := range []Repair{counted(gap, all), gap} {
				c.mustRepair(all, repair)
				c.want("c1", "n", day, 10)
			}
		})
	}
}

func TestARecoverysRepairNeedsACount(t *testing.T) {
	c, kept := start(t), series("kept", 2, second, noon)
	all := slices.Concat(kept, series("lost", 2, second, noon+10*minute))
	c.live(kept...)
	c.pass(20 * minute)
	c.apply(c.shardOf("c1"), codec.AcceptLoss())
	c.pass(10 * minute)
	c.vouch()
	c.pass(10 * minute)
	gap := repairOf(codec.Period{From: noon - hour, To: noon + 33*minute})
	c.repairRefused(hasNoCount, all[:3], gap)
	c.mustRepair(all, counted(gap, all))
	c.want("c1", "n", day, 4)
}

func TestAGapThatLostNothingCanBeRepaired(t *testing.T) {
	kept := series("kept", 2, second, noon-minute)
	c, gap := restoredWithout(t, kept, nil)
	c.repairRefused("give that number as --events", kept, gap)
	c.mustRepair(kept, counted(gap, kept))
	c.want("c1", "n", day, 2)
}

func TestOtherRepairsNeedNotReachAGap(t *testing.T) {
	old := series("old", 2, second, noon-3*hour)
	c := start(t)
	c.load(old, Import{})
	c.loseInARestore(series("lost", 1, 0, noon))
	c.mustRepair(old, repairOf(codec.Period{From: noon - 4*hour, To: noon - hour}))
	c.mustRepair(old, repairOfCard("c1", noon+23*minute))
	c.want("c1", "n", day, "2?")
}

// Each case kills a repair at a later command than the one before.
func TestAnInterruptedRepairOfAGapCanBeRunAgain(t *testing.T) {
	kept, lost := series("kept", 2, second, noon-minute), series("lost", 1, 0, noon)
	for lives, finished := 2, false; !finished; lives++ {
		c, gap := restoredWithout(t, kept, lost)
		c.lives, gap.Events = lives, 3
		_, err := c.job(slices.Concat(kept, lost)).Repair(t.Context(), gap)
		c.lives, finished = 0, err == nil
		c.mustRepair(slices.Concat(kept, lost), gap)
		c.want("c1", "n", day, 3)
	}
}
