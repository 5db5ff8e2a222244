package placement

import (
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// budgetOfAll gives the first nodes room for so many ordinary copies each. Tiny budgets keep a quarter as their reserve, which this makes up for.
func budgetOfAll(nodes int, copies int64) map[shardmap.NodeID]int64 {
	budgets := map[shardmap.NodeID]int64{}
	for id := range shardmap.NodeID(nodes) {
		budgets[id+1] = copies * copyBytes * 7 / 6
	}
	return budgets
}

func (f *fleet) surveyAll() {
	for _, n := range f.state.Map().Nodes {
		f.survey(n.ID)
	}
}

func (f *fleet) shardsOn(node shardmap.NodeID) (shards []shardmap.ShardID) {
	for id, s := range f.state.Map().Shards {
		if slices.Contains(s.Have, node) {
			shards = append(shards, shardmap.ShardID(id))
		}
	}
	return shards
}

func TestUnequalNodesAreEquallyFull(t *testing.T) {
	f := newFleet(t, 6, 96, inZones(3))
	f.budgets = map[shardmap.NodeID]int64{1: 1 << 37, 2: 1 << 37, 3: 1 << 37} // the others have eight times as much
	f.settle()
	for node := range f.budgets {
		if held := len(f.shardsOn(node)); held < 9 || held > 13 {
			t.Errorf("a node with a ninth of its zone's memory holds %d of 96 copies", held)
		}
	}
	f.newPlanner()
	if copied := f.settle(); copied != 0 || f.spread().conflicts != 0 {
		t.Errorf("a new planner made %d more copies, and %d shards have two in one zone", copied, f.spread().conflicts)
	}
	f.kill(1) // so that the next planner can't learn its budget
	f.newPlanner()
	if f.run(grace / 2); len(f.shardsOn(1)) > 13 || f.state.Map().Held(1) > 14 || f.copied != 0 {
		t.Errorf("beside a silent node, a new planner made %d copies", f.copied)
	}
}

func TestBudgetsThatDifferALittleMoveNothing(t *testing.T) {
	f := newFleet(t, 6, 96, inZones(3))
	f.budgets = map[shardmap.NodeID]int64{1: 1 << 40 / 100 * 95, 5: 1 << 40 / 100 * 104}
	f.sizes = map[shardmap.ShardID]int64{0: 50 * copyBytes} // which is nothing beside those budgets
	if copied := f.settle(); copied != 0 {
		t.Errorf("%d copies moved", copied)
	}
}

func TestCopiesLeaveANodeBeforeItsReserve(t *testing.T) {
	f := newFleet(t, 6, 96, inZones(3))
	f.budgets = budgetOfAll(6, 70) // 69% full
	if copied := f.settle(); copied != 0 {
		t.Fatalf("%d copies moved among equal nodes", copied)
	}
	large := f.shardsOn(1)[0]
	f.sizes = map[shardmap.ShardID]int64{large: 11 * copyBytes} // 83%, and 76% of each zone
	f.surveyAll()
	f.settle()
	for _, node := range f.state.Map().Shards[large].Have {
		if full := len(f.shardsOn(node)) + 10; full > 55 {
			t.Errorf("node %d holds %d of its 70 copies' worth", node, full)
		}
	}
}

func TestCopiesLeaveADiskThatIsFilling(t *testing.T) {
	f := newFleet(t, 6, 96, inZones(3))
	f.disks = map[shardmap.NodeID]int64{1: 52 * copyBytes}
	f.settle()
	if held := len(f.shardsOn(1)); held > 41 || held < 36 {
		t.Errorf("a disk with room for 52 copies has %d", held)
	}
}

func TestARebuildThatWouldFillASurvivorWaitsForANewNode(t *testing.T) {
	f := newFleet(t, 6, 96, inZones(3))
	f.budgets = budgetOfAll(7, 90)
	f.kill(1)
	f.run(2 * grace)
	work, _ := f.planner.Remaining(f.state.Map())
	want := []WaitingRebuild{{Dead: 1, Fills: 4, Memory: 64 * copyBytes * 7 / 6, Disk: 64 * copyBytes}}
	if len(f.shardsOn(4)) != 48 || len(f.shardsOn(1)) != 48 || !slices.EqualFunc(work.Waiting, want, isAbout) || work.IsDone() {
		t.Fatalf("the survivor has %d copies, and the planner says %+v", len(f.shardsOn(4)), work)
	}
	f.growTo(7)
	f.settle()
	f.checkGood()
}

func isAbout(a, b WaitingRebuild) bool {
	return a.Dead == b.Dead && a.Fills == b.Fills && max(a.Memory-b.Memory, b.Memory-a.Memory, a.Disk-b.Disk, b.Disk-a.Disk) <= 1
}

func TestAWaitingRebuildBeginsOnceDataHasExpired(t *testing.T) {
	f := newFleet(t, 6, 96, inZones(3))
	f.budgets = budgetOfAll(6, 90)
	f.kill(1)
	f.run(2 * grace)
	f.resize(copyBytes * 7 / 10)
	if copied := f.settle(); copied < 48 || len(f.shardsOn(1)) > 0 {
		t.Errorf("%d copies were made, and the dead node keeps %d", copied, len(f.shardsOn(1)))
	}
}

func TestPausedMovesOutlastThePlannerAndResume(t *testing.T) {
	f := newFleet(t, 6, 24, inZones(3))
	f.apply(catalog.Command{PauseMoves: new(true)})
	f.growTo(9)
	f.kill(1)
	f.newPlanner()
	if f.run(2 * grace); f.copied != 0 {
		t.Fatalf("%d copies were made in a pause", f.copied)
	}
	f.apply(catalog.Command{PauseMoves: new(false)})
	if f.settle(); len(f.shardsOn(1)) > 0 || len(f.shardsOn(9)) == 0 {
		t.Errorf("the dead node has %d copies, and a new one %d", len(f.shardsOn(1)), len(f.shardsOn(9)))
	}
}

// resize gives every shard a size, which the living nodes report.
func (f *fleet) resize(bytes int64) {
	f.sizes = map[shardmap.ShardID]int64{}
	for id := range f.state.Map().Shards {
		f.sizes[shardmap.ShardID(id)] = bytes
	}
	f.surveyAll()
}
