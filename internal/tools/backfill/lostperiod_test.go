package backfill

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/codec"
)

const endsTooEarly = "may end too early"

// restoredWithout saves some payments, loses others in a restore, and returns the repair of all their day.
func restoredWithout(t *testing.T, kept, lost []payment) (*cluster, Repair) {
	c := start(t)
	c.live(kept...)
	gap := c.loseInARestore(lost)
	gap.From = gap.From.AddDate(0, 0, -1)
	return c, gap
}

func TestAGapsRepairRefusesAnExportThatEndsBeforeIt(t *testing.T) {
	kept := slices.Concat(series("kept", 2, second, noon-minute), series("ahead", 1, 0, noon+30*second))
	for name, at := range map[string]int64{"on time": noon, "late": noon - 4*minute, "among the kept": noon - minute, "ahead": noon + 50*second} {
		t.Run(name, func(t *testing.T) {
			lost := series("lost", 7, 0, at)
			c, gap := restoredWithout(t, kept, lost)
			c.repairRefused(endsTooEarly, kept, gap)
			c.repairRefused(endsTooEarly, slices.Concat(kept, series("future", 1, 0, noon+400*day)), gap)
			stated := gap
			stated.Events = 10
			c.repairRefused("--events is 10", kept, stated)
			c.want("c1", "n", day, "3?")
			for range 2 {
				c.mustRepair(slices.Concat(kept, lost), gap)
				c.want("c1", "n", day, 10)
			}
		})
	}
}

func TestARecoverysRepairRefusesAnExportThatEndsBeforeIt(t *testing.T) {
	c, kept, lost := start(t), series("kept", 2, second, noon), series("lost", 1, 0, noon+10*minute)
	c.live(kept...)
	c.pass(20 * minute)
	c.apply(c.shardOf("c1"), codec.AcceptLoss())
	c.pass(10 * minute)
	c.vouch()
	c.pass(10 * minute)
	gap := repairOf(codec.Period{From: noon - hour, To: noon + 33*minute})
	c.repairRefused(endsTooEarly, kept, gap)
	c.mustRepair(slices.Concat(kept, lost), gap)
	c.want("c1", "n", day, 3)
}

func TestANewTypesEventsDoNotShowThatAnExportReachesAGap(t *testing.T) {
	withDevice := func(p *payment) { p.device = "d1" }
	kept, lost := changed(series("kept", 2, second, noon-minute), withDevice), changed(series("lost", 1, 0, noon), withDevice)
	c, gap := restoredWithout(t, kept, lost)
	c.evolve(cards(devices))
	c.repairRefused(endsTooEarly, kept, gap)
	c.pass(10 * minute)
	c.must(c.fill(kept, Fill{Objects: []string{"device.uses"}, Since: time.UnixMilli(noon - hour)}))
	c.repairRefused(endsTooEarly, kept, gap)
	c.mustRepair(slices.Concat(kept, lost), gap)
	c.want("c1", "n", day, 3)
}

func TestAGapThatLostNothingCanBeRepaired(t *testing.T) {
	kept := series("kept", 2, second, noon-minute)
	t.Run("with a stated count", func(t *testing.T) {
		c, gap := restoredWithout(t, kept, nil)
		c.repairRefused("give that number as --events", kept, gap)
		gap.Events = len(kept)
		c.mustRepair(kept, gap)
		c.want("c1", "n", day, 2)
	})
	t.Run("with an export that goes on after it", func(t *testing.T) {
		c, gap := restoredWithout(t, kept, nil)
		later := series("later", 1, 0, c.now)
		c.live(later...)
		c.mustRepair(slices.Concat(kept, later), gap)
		c.want("c1", "n", day, 3)
	})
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
		c.lives = lives
		_, err := c.job(slices.Concat(kept, lost)).Repair(t.Context(), gap)
		c.lives, finished = 0, err == nil
		c.mustRepair(slices.Concat(kept, lost), gap)
		c.want("c1", "n", day, 3)
	}
}
