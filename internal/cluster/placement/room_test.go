package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// replaceNode1 asks for all of its copies to go to a fourth node. A plan would give a small node none by choice.
func (f *fleet) replaceNode1() {
	f.growTo(4)
	f.setState(1, shardmap.Draining)
}

func (f *fleet) settledOn(node shardmap.NodeID) (shards int) {
	copied := f.settle()
	if held := f.state.Map().Held(node); copied != held {
		f.t.Errorf("%d copies were made, and the node holds %d", copied, held)
	}
	return len(f.shardsOn(node))
}

func TestANodeIsGivenOnlyTheCopiesThatFit(t *testing.T) {
	f := newFleet(t, 3, 24, inZones(3))
	f.budgets = map[shardmap.NodeID]int64{4: 9 * copyBytes / 2}
	f.replaceNode1()
	if copied := f.settledOn(4); copied != 3 {
		t.Errorf("a node with room for 3 copies got %d", copied)
	}
	f.newPlanner()
	if copied := f.settle(); copied != 0 {
		t.Errorf("a new planner made %d more copies", copied)
	}
	f.budgets = nil
	f.survey(4)
	if f.settle() == 0 {
		t.Error("the node got no copies once it had room")
	}
}

func TestANodeThatOnlyJoinsIsNotOverfilled(t *testing.T) {
	for _, rules := range []codec.Rules{codec.RulesV6, codec.NewestRules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			f := newFleetOfRules(t, rules, 3, 24, inZones(3))
			f.budgets = budgetOfAll(3, 24)
			f.budgets[4] = 9 * copyBytes / 2
			f.growTo(4)
			if held := f.settledOn(4); held != 3 {
				t.Errorf("a node with room for 3 copies got %d", held)
			}
		})
	}
}

func TestMemoryThatHoldsNoCopyCountsAgainstANodesRoom(t *testing.T) {
	f := newFleet(t, 3, 24, inZones(3))
	f.budgets, f.overhead = map[shardmap.NodeID]int64{4: 10 * copyBytes}, 4*copyBytes
	f.replaceNode1()
	if copied := f.settledOn(4); copied != 3 {
		t.Errorf("a node with room for 3 copies got %d", copied)
	}
}

func TestASmallNodeIsNotFilledIntoItsReserve(t *testing.T) {
	f := newFleet(t, 3, 24, inZones(3))
	f.budgets = map[shardmap.NodeID]int64{4: 4 * copyBytes} // of which a quarter is the reserve
	f.replaceNode1()
	if copied := f.settledOn(4); copied != 2 {
		t.Errorf("a node that refuses writes from its third copy on got %d", copied)
	}
}

func TestMovesUnderWayCountAgainstANodesRoom(t *testing.T) {
	f := newFleet(t, 3, 24, inZones(3))
	f.budgets = map[shardmap.NodeID]int64{4: 3 * copyBytes}
	f.replaceNode1()
	for range 10 { // no move finishes
		f.now = f.now.Add(tick)
		for _, n := range f.state.Map().Nodes {
			f.survey(n.ID)
		}
		for _, c := range f.planner.Step(f.state.Map(), f.now) {
			f.apply(c)
		}
	}
	isElsewhere := func(s shardmap.Shard) bool { return !s.Holds(4) }
	if ordered := len(slices.DeleteFunc(slices.Clone(f.state.Map().Shards), isElsewhere)); ordered != 2 {
		t.Errorf("%d copies were ordered for a node with room for 2", ordered)
	}
}

func TestADrainPassesOverAFullNode(t *testing.T) {
	f := newFleet(t, 6, 24, inZones(6))
	held := f.state.Map().Held(1)
	f.budgets = map[shardmap.NodeID]int64{1: int64(held) * copyBytes}
	f.setState(6, shardmap.Draining)
	f.settle()
	if m := f.state.Map(); m.Held(6) > 0 || m.Held(1) > held {
		t.Errorf("the drained node holds %d copies, and the full one went from %d to %d", m.Held(6), held, m.Held(1))
	}
}

func TestARemovalPassesOverAnotherSilentNode(t *testing.T) {
	f := newFleet(t, 6, 24, inZones(7))
	f.kill(4, 6)
	f.setState(6, shardmap.Draining)
	f.run(30 * time.Second)
	for id, s := range f.state.Map().Groups() {
		if s.Holds(6) && !slices.Contains(s.Have, 4) {
			t.Errorf("%v is still on %v, and wanted on %v", id, s.Have, s.Want)
		}
	}
	clear(f.down)
	f.run(2 * reportTTL)
	f.survey(4)
	f.settle()
	f.checkGood()
}

// The map can't tell whether the newcomer votes already, so only a give-up, which asks the shards, may take its place away.
func TestThePlannerKeepsThePlaceOfANodeThatDiedJoiningASingleOne(t *testing.T) {
	f := newFleet(t, 1, 4, inZones(3))
	f.growTo(2)
	f.survey(2)
	f.kill(2)
	f.planner.Step(f.state.Map(), f.now)
	f.now = f.now.Add(tick)
	f.survey(1)
	for _, c := range f.planner.Step(f.state.Map(), f.now) {
		f.apply(c)
	}
	if f.state.Map().Held(2) == 0 {
		t.Fatal("no copy was ordered")
	}
	f.run(2 * grace)
	if f.state.Map().Held(2) == 0 {
		t.Error("the dead node could be removed, though it may vote")
	}
}
