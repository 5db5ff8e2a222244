package placement

import (
	"fmt"
	"testing"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// awaitWaitingRebuild kills node 1, once the planner knows every node.
func (f *fleet) awaitWaitingRebuild() WaitingRebuild {
	f.t.Helper()
	f.settle()
	f.kill(1)
	f.run(2 * grace)
	work, _ := f.planner.Remaining(f.state.Map())
	if len(work.Waiting) != 1 {
		f.t.Fatalf("the planner says %+v", work)
	}
	return work.Waiting[0]
}

func (f *fleet) wantRebuilt() {
	f.t.Helper()
	f.settle()
	if work, _ := f.planner.Remaining(f.state.Map()); !work.IsDone() || len(f.shardsOn(1)) > 0 || f.spread().conflicts > 0 {
		f.t.Errorf("the dead node keeps %d copies, and the planner says %+v", len(f.shardsOn(1)), work)
	}
}

func TestAWaitingRebuildBeginsOnceItFits(t *testing.T) {
	for name, room := range map[string]int64{"a survivor that was over half full": 90, "one that was not": 110} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 6, 96, inZones(3))
			f.budgets = budgetOfAll(6, room)
			f.awaitWaitingRebuild()
			f.resize(copyBytes * 7 / 10)
			f.wantRebuilt()
		})
	}
}

func TestTheNodeThatAWaitingRebuildAsksForIsEnough(t *testing.T) {
	for _, nodes := range []int{6, 12} {
		for _, percent := range []int64{75, 81} {
			for _, isLikeTheDead := range []bool{false, true} {
				t.Run(fmt.Sprint(nodes, " nodes, ", percent, "% full, like the dead one ", isLikeTheDead), func(t *testing.T) {
					f := newFleet(t, nodes, 96, inZones(3))
					f.budgets = budgetOfAll(nodes+1, 96*Copies/int64(nodes)*100/percent)
					if asked := f.awaitWaitingRebuild().Memory; !isLikeTheDead {
						f.budgets[shardmap.NodeID(nodes+1)] = asked
					}
					f.growTo(nodes + 1)
					f.wantRebuilt()
				})
			}
		}
	}
}

func TestARebuildDoesNotWaitForAnotherZoneThatIsCrowded(t *testing.T) {
	f := newFleet(t, 6, 96, inZones(3))
	f.budgets = map[shardmap.NodeID]int64{2: 70 * copyBytes * 7 / 6, 5: 70 * copyBytes * 7 / 6}
	f.settle()
	f.kill(1)
	f.budgets[2], f.budgets[5] = 52*copyBytes*7/6, 66*copyBytes*7/6 // that zone is 81% full, and uneven
	f.run(grace / 2)
	f.surveyAll()
	f.run(2 * grace)
	f.wantRebuilt()
}

// The catalog may yet go to a node of the earlier release, whose planner counts copies and would move them back.
func TestCopiesArePlacedByBytesOnlyOnceAllNodesAreUpgraded(t *testing.T) {
	f := newFleetOfRules(t, 6, 6, 96, inZones(3))
	f.budgets = map[shardmap.NodeID]int64{1: 1 << 37, 2: 1 << 37, 3: 1 << 37}
	if copied := f.settle(); copied > 0 {
		t.Errorf("%d copies moved in the upgrade", copied)
	}
	f.apply(catalog.Command{Rules: 7})
	if f.settle(); len(f.shardsOn(1)) > 13 {
		t.Errorf("afterwards a small node keeps %d copies", len(f.shardsOn(1)))
	}
}

func TestAPauseHoldsBackNoCopyOfANodeThatAnOperatorHasGivenUp(t *testing.T) {
	lost := []shardmap.NodeID{1}
	for name, command := range map[string]catalog.Command{"give-up": {GiveUp: lost}, "recover": {Expel: lost}} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3, 12, inZones(3))
			f.apply(catalog.Command{PauseMoves: new(true)})
			f.growTo(6)
			f.kill(1)
			f.run(grace / 2)
			f.state.Apply(command.Encode(), f.now.UnixMilli())
			if f.settle(); len(f.shardsOn(1)) > 0 || len(f.shardsOn(4)) != 12 {
				t.Errorf("the lost node has %d copies, and its zone's new one %d", len(f.shardsOn(1)), len(f.shardsOn(4)))
			}
			if moved := len(f.shardsOn(5)) + len(f.shardsOn(6)); moved > 0 {
				t.Errorf("%d other copies moved in the pause", moved)
			}
		})
	}
}
