package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/proof/slowtest"
)

func TestGrowAndShrink(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	f := newFleet(t, 3, DefaultShards(3), inZones(3))
	f.checkGood()
	copies := DefaultShards(3) * Copies
	nodes := 3
	for _, next := range []int{6, 24, 96, 48, 12, 3} {
		if next > nodes {
			f.growTo(next)
			f.settle()
		} else {
			f.shrinkTo(next)
		}
		f.checkGood()
		least := copies * (max(nodes, next) - min(nodes, next)) / max(nodes, next)
		if float64(f.copied) > 1.1*float64(least) {
			t.Errorf("from %d nodes to %d: %d copies made, and the least is %d", nodes, next, f.copied, least)
		}
		nodes = next
	}
}

func TestThousandNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	f := newFleet(t, 1000, DefaultShards(1000), inZones(3))
	f.checkGood()
	lost := 0
	for id := shardmap.NodeID(7); id < 1000; id += 100 {
		// A shard that loses two copies needs an operator, and has its own test.
		for slices.ContainsFunc(f.state.Map().Peers(id), f.isDown) {
			id++
		}
		f.kill(id)
		lost += f.state.Map().Held(id)
	}
	f.run(grace)
	if copied := f.settle(); copied > lost*3/2 {
		t.Errorf("%d copies made for %d lost", copied, lost)
	}
	f.checkGood()
}

func TestOneNodeGrowsToThreeCopies(t *testing.T) {
	f := newFleet(t, 1, 12, inZones(3))
	for nodes := 2; nodes <= 5; nodes++ {
		f.growTo(nodes)
		f.settle()
		for id, s := range f.state.Map().Shards {
			if len(s.Have) != min(nodes, Copies) {
				t.Fatalf("with %d nodes, shard %d is on %v", nodes, id, s.Have)
			}
		}
	}
}

func TestNodesThatShareMachines(t *testing.T) {
	f := newFleet(t, 12, 96, func(i int) (string, string) { return "", fmt.Sprint("m", i%4) })
	f.checkGood()
	f.growTo(24)
	f.settle()
	f.checkGood()
}

func TestThirdZoneTakesACopyOfEverything(t *testing.T) {
	f := newFleet(t, 4, 48, func(i int) (string, string) { return []string{"a", "a", "b", "b", "c", "c"}[i], "" })
	if got := f.spread().conflicts; got != 48 {
		t.Fatalf("in two zones, %d of 48 shards share one", got)
	}
	f.growTo(6)
	f.settle()
	f.checkGood()
}

func TestNewPlannerLeavesASettledFleetAlone(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	f := newFleet(t, 12, 192, inZones(3))
	f.growTo(30)
	f.settle()
	version := f.state.Map().Version
	f.newPlanner()
	f.settle()
	if f.state.Map().Version != version {
		t.Errorf("the map went from version %d to %d", version, f.state.Map().Version)
	}
}

func TestPlannerIsReplacedInTheMiddle(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	f := newFleet(t, 3, 192, inZones(3))
	f.growTo(12)
	for range 3 {
		f.run(4 * tick)
		f.newPlanner()
	}
	f.settle()
	f.checkGood()
}

func TestDeadNodeIsReplacedAfterTheGracePeriod(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	f := newFleet(t, 24, 192, inZones(3))
	victim := f.state.Map().Catalog.Want[0]
	f.kill(victim)
	f.run(grace - 2*tick)
	if f.state.Map().Version != 1 {
		t.Fatal("the map changed within the grace period")
	}
	before := f.state.Map()
	f.settle()
	f.checkGood()
	helpers := map[shardmap.NodeID]bool{}
	for id, s := range f.state.Map().Groups() {
		for _, to := range missing(s.Have, before.Group(id).Have) {
			helpers[to] = true
		}
	}
	if len(helpers) < 5 {
		t.Errorf("only %d nodes took the copies", len(helpers))
	}

	delete(f.down, victim)
	f.setState(victim, shardmap.Active)
	f.settle()
	f.checkGood()
}

func TestDestinationDiesDuringAMove(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	f := newFleet(t, 6, 96, inZones(3))
	f.growTo(7)
	f.run(3 * tick)
	f.kill(7)
	f.run(grace)
	f.settle()
	f.checkGood()
}

func TestANodeThatIsBeingReplacedMakesNoMassOutage(t *testing.T) {
	f := newFleet(t, 6, 24, inZones(3))
	f.kill(1)
	f.kill(4)
	stateOfN4 := func() shardmap.NodeState {
		n, _ := f.state.Map().Node(4)
		return n.State
	}
	if f.run(3 * grace); stateOfN4() != shardmap.Active {
		t.Fatal("a node of a silent zone was given up unasked")
	}
	f.setState(1, shardmap.Draining)
	m, now := f.state.Map(), time.Now()
	silent := map[shardmap.NodeID]time.Duration{1: 3 * grace, 4: 3 * grace}
	deaths := NewPlanner(grace, now, func() {}).declareDead(m, silent, now.Add(3*grace))
	if len(deaths) != 1 || deaths[0].SetState.Node != 4 {
		t.Errorf("got %v, want n4 to be declared dead", deaths)
	}
}

func TestThreeNodesKeepADeadNodesPlace(t *testing.T) {
	f := newFleet(t, 3, 24, inZones(3))
	f.kill(3)
	f.run(2 * grace)
	if held := f.state.Map().Held(3); held != 25 {
		t.Errorf("the dead node is wanted in %d of 25 groups", held)
	}
	f.growTo(4)
	f.settle()
	if held := f.state.Map().Held(3); held != 0 {
		t.Errorf("with a spare node, the dead one still holds %d copies", held)
	}
}

func TestShardWithoutMajorityIsLeftAlone(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	f := newFleet(t, 24, 96, inZones(3))
	before := f.state.Map().Shards[0]
	f.kill(before.Have[:2]...)
	f.run(grace)
	if f.settle() == 0 {
		t.Error("the other shards were not repaired")
	}
	if after := f.state.Map().Shards[0]; !slices.Equal(after.Want, before.Want) {
		t.Errorf("the shard went from %v to %v", before.Want, after.Want)
	}
}

func TestLostZoneStartsNoCopying(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	f := newFleet(t, 24, 96, inZones(3))
	zone := []shardmap.NodeID{1, 4, 7, 10, 13, 16, 19, 22}
	f.kill(zone...)
	f.run(3 * grace)
	f.newPlanner()
	f.run(grace)
	for _, id := range zone[1:] {
		delete(f.down, id)
	}
	f.run(grace - 10*tick)
	if f.state.Map().Version != 1 {
		t.Fatal("the map changed during the outage, or right after it")
	}
	f.run(20 * tick)
	f.settle()
	if n, _ := f.state.Map().Node(zone[0]); n.State != shardmap.Dead {
		t.Errorf("the node that stayed away is %s", n.State)
	}
	f.checkGood()
}

func TestOneBrokenLinkCondemnsNobody(t *testing.T) {
	f := newFleet(t, 4, 24, inZones(4))
	for range 2 * grace / tick {
		f.planner.ObserveSilence(1, []Silence{{2, time.Hour}}, f.now)
		f.planner.ObserveSilence(2, []Silence{{1, time.Hour}}, f.now)
		if f.step() {
			t.Fatal("the map changed")
		}
	}
}

func TestHotShardsNeighboursMoveAway(t *testing.T) {
	f := newFleet(t, 12, 96, inZones(3))
	host, mostlyIdle := f.state.Map().Shards[5].Want[0], false
	report := func(hotRate float64) {
		load := Load{MostlyIdle: mostlyIdle}
		for id := range shardmap.ShardID(96) {
			load.Primaries = append(load.Primaries, ShardLoad{Shard: id, Rate: 900 + float64(id*37%200)})
		}
		load.Primaries[5].Rate = hotRate
		f.planner.ObserveLoad(host, load)
		f.planner.ObserveLoad(host, load)
		f.settle()
	}
	report(1500)
	if f.state.Map().Version != 1 {
		t.Fatal("noise moved a primary")
	}
	mostlyIdle = true
	report(20_000)
	if f.state.Map().Version != 1 {
		t.Fatal("primaries left a node that has CPU to spare")
	}
	mostlyIdle = false
	report(20_000)
	for id, s := range f.state.Map().Shards {
		if (s.Want[0] == host) != (id == 5) {
			t.Errorf("shard %d is led by node %d, and the hot shard was on %d", id, s.Want[0], host)
		}
	}
	if f.copied > 0 {
		t.Errorf("%d copies moved", f.copied)
	}
	report(1000)
	f.checkGood()
}

// Nodes are asked in turn, so when traffic starts or stops, some are seen before it and some after.
func TestTrafficThatStartsAndStopsMakesNoShardHot(t *testing.T) {
	f := newFleet(t, 12, 96, inZones(3))
	for _, rate := range []float64{0, 0, 5000, 5000, 5000, 0, 0} {
		m := f.state.Map()
		for _, n := range m.Nodes {
			var load Load
			for id, s := range m.Shards {
				if s.Want[0] == n.ID {
					load.Primaries = append(load.Primaries, ShardLoad{Shard: shardmap.ShardID(id), Rate: rate})
				}
			}
			f.planner.ObserveLoad(n.ID, load)
			if f.step() {
				t.Fatalf("the map changed when %s reported %v a second", n.Name, rate)
			}
		}
	}
}

func TestRecoveredCatalogLeavesItsLostNodes(t *testing.T) {
	f := newFleet(t, 3, 3, inZones(5))
	f.kill(1, 3)
	for id := range f.state.Map().Groups() {
		f.apply(catalog.Command{Settle: []catalog.Membership{{Shard: id, Voters: []shardmap.NodeID{2}, Epoch: 1}}})
	}
	f.setState(1, shardmap.Dead)
	f.setState(3, shardmap.Dead)
	f.growTo(5)
	f.settle()
	f.checkGood()
}

func TestCatalogSurvivesAnyZone(t *testing.T) {
	f := newFleet(t, 3, 24, inZones(3))
	f.growTo(12)
	f.settle()
	m := f.state.Map()
	for _, zone := range []string{"z0", "z1", "z2"} {
		rest := slices.DeleteFunc(slices.Clone(m.Catalog.Have), func(id shardmap.NodeID) bool { return m.Nodes[id-1].Zone == zone })
		if len(rest) < 3 {
			t.Errorf("without %s, the catalog has %d of 5 copies", zone, len(rest))
		}
	}
}

func TestANodeThatReportsAHotShardIsRelievedWithoutASurvey(t *testing.T) {
	f := newFleet(t, 6, 96, inZones(3))
	host, watch := f.state.Map().Shards[5].Want[0], HotShardWatch{}
	f.planner.ObserveLoad(host, Load{MostlyIdle: true})
	look := func(mostlyIdle bool, led int, hotRate float64) []HotShard {
		load := Load{MostlyIdle: mostlyIdle, Primaries: []ShardLoad{{Shard: 5, Rate: hotRate}}}
		for id := range shardmap.ShardID(led - 1) {
			load.Primaries = append(load.Primaries, ShardLoad{Shard: 6 + id, Rate: 1000})
		}
		return watch.Observe(f.state.Map(), load)
	}
	for name, found := range map[string][]HotShard{
		"on an idle node":        slices.Concat(look(true, 16, 20_000), look(true, 16, 20_000), look(true, 16, 20_000)),
		"for a moment":           slices.Concat(look(false, 16, 20_000), look(false, 16, 1000)),
		"that is merely busy":    slices.Concat(look(false, 16, 4000), look(false, 16, 4000)),
		"while others come back": slices.Concat(look(false, 8, 20_000), look(false, 12, 20_000), look(false, 16, 20_000)),
	} {
		if found != nil {
			t.Errorf("a shard %s was reported: %v", name, found)
		}
	}
	for _, hot := range slices.Concat(look(false, 16, 20_000), look(false, 16, 20_000)) {
		f.planner.ObserveHotShard(hot)
	}
	f.settle()
	for id, s := range f.state.Map().Shards {
		if (s.Want[0] == host) != (id == 5) {
			t.Errorf("shard %d is led by node %d, and the hot shard was on %d", id, s.Want[0], host)
		}
	}
	if found := slices.Concat(look(false, 16, 20_000), look(false, 16, 20_000)); found != nil {
		t.Errorf("the map has the shard's heat, and it is still reported: %v", found)
	}
}
