package placement

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	grace = time.Minute
	tick  = time.Second

	copyBytes = 100
)

// fleet runs a real catalog and planner over a data plane that finishes, in one
// tick, each move that has a living majority and a living destination.
type fleet struct {
	t       *testing.T
	place   func(i int) (zone, machine string)
	state   *catalog.State
	planner *Planner
	now     time.Time
	down    map[shardmap.NodeID]time.Time
	joined  int
	copied  int
	// budgets has the memory of the nodes that don't have plenty. Each copy of a shard takes copyBytes.
	budgets map[shardmap.NodeID]int64
	// disks has the bytes of the disks that aren't endless, of which each copy takes copyBytes. sizes has the shards that are of another size.
	disks map[shardmap.NodeID]int64
	sizes map[shardmap.ShardID]int64
	// overhead is the memory that each node uses beside its copies.
	overhead int64
}

func inZones(zones int) func(int) (string, string) {
	return func(i int) (string, string) { return fmt.Sprint("z", i%zones), fmt.Sprint("m", i) }
}

func newFleet(t *testing.T, nodes, shards int, place func(int) (string, string)) *fleet {
	return newFleetOfRules(t, codec.NewestRules, nodes, shards, place)
}

func newFleetOfRules(t *testing.T, rules codec.Rules, nodes, shards int, place func(int) (string, string)) *fleet {
	t.Parallel()
	f := &fleet{t: t, place: place, state: catalog.New(), now: time.Unix(1e9, 0), down: map[shardmap.NodeID]time.Time{}}
	s, err := schema.Parse(examples.Tallowmere)
	if err != nil {
		t.Fatal(err)
	}
	m := &shardmap.Map{Version: 1, Schema: s, Rules: rules}
	for range nodes {
		n := f.nextNode()
		n.ID, n.State = shardmap.NodeID(f.joined), shardmap.Active
		m.Nodes = append(m.Nodes, n)
	}
	First(m, shards)
	f.apply(catalog.Command{Adopt: m})
	f.newPlanner()
	return f
}

func (f *fleet) newPlanner() { f.planner = NewPlanner(grace, f.now, func() {}) }

func (f *fleet) nextNode() shardmap.Node {
	zone, machine := f.place(f.joined)
	f.joined++
	return shardmap.Node{Name: fmt.Sprint("n", f.joined), Addr: fmt.Sprint("n", f.joined, ":1"), Zone: zone, Machine: machine}
}

func (f *fleet) apply(c catalog.Command) {
	f.t.Helper()
	if reply, err := catalog.ParseReply(f.state.Apply(c.Encode(), 0)); err != nil || reply.Err != nil {
		f.t.Fatalf("the catalog refused: %v %v", err, reply.Err)
	}
}

func (f *fleet) growTo(nodes int) {
	for len(f.state.Map().Nodes) < nodes {
		f.apply(catalog.Command{Join: new(f.nextNode())})
	}
}

func (f *fleet) setState(id shardmap.NodeID, to shardmap.NodeState) {
	f.apply(catalog.Command{SetState: &catalog.StateChange{Node: id, To: to}})
}

func (f *fleet) shrinkTo(nodes int) {
	leaving := f.state.Map().Nodes[nodes:]
	for _, n := range leaving {
		f.setState(n.ID, shardmap.Draining)
	}
	f.settle()
	for _, n := range leaving {
		f.apply(catalog.Command{Remove: n.ID})
	}
}

func (f *fleet) kill(ids ...shardmap.NodeID) {
	for _, id := range ids {
		f.down[id] = f.now
	}
}

func (f *fleet) isDown(id shardmap.NodeID) bool { return !f.down[id].IsZero() }

// step gives whether the map changed.
func (f *fleet) step() bool {
	f.now = f.now.Add(tick)
	m := f.state.Map()
	reports := map[shardmap.NodeID][]Silence{}
	for id, since := range f.down {
		for _, peer := range m.Peers(id) {
			reports[peer] = append(reports[peer], Silence{id, f.now.Sub(since)})
		}
	}
	for from, silent := range reports {
		if !f.isDown(from) {
			f.planner.ObserveSilence(from, silent, f.now)
		}
	}
	commands := f.planner.Step(m, f.now)
	awaited := f.planner.AwaitedSurveys()
	for _, id := range awaited {
		f.survey(id)
	}
	if commands == nil && awaited != nil {
		commands = f.planner.Step(m, f.now) // surveys take far less than a tick
	}
	for _, c := range commands {
		f.apply(c)
	}
	f.finishMoves(m)
	return f.state.Map() != m
}

func (f *fleet) survey(node shardmap.NodeID) {
	if f.isDown(node) {
		return
	}
	load := Load{At: f.now, MemoryUsed: f.overhead, MemoryBudget: cmp.Or(f.budgets[node], 1<<40), CopyBytes: map[shardmap.ShardID]int64{}}
	load.Lasting, load.DiskFree = map[shardmap.ShardID]Bytes{}, cmp.Or(f.disks[node], 1<<50)
	for id, s := range f.state.Map().Shards {
		if slices.Contains(s.Have, node) {
			size := cmp.Or(f.sizes[shardmap.ShardID(id)], copyBytes)
			load.CopyBytes[shardmap.ShardID(id)], load.Lasting[shardmap.ShardID(id)] = size, Bytes{size, size}
			load.MemoryUsed += size
			load.DiskFree -= size
		}
	}
	f.planner.ObserveLoad(node, load)
}

// finishMoves also checks that no step is too large, or passes through a worse placement.
func (f *fleet) finishMoves(before *shardmap.Map) {
	m := f.state.Map()
	var settled []catalog.Membership
	receiving := map[shardmap.NodeID]int{}
	for id, s := range m.Groups() {
		arriving := missing(s.Want, s.Have)
		living := slices.DeleteFunc(slices.Clone(s.Have), f.isDown)
		voters := s.Want
		if slices.ContainsFunc(arriving, f.isDown) {
			arriving = slices.DeleteFunc(arriving, f.isDown)
			voters = slices.Concat(s.Have, arriving)
		}
		if !s.Moving() || slices.Equal(voters, s.Have) || 2*len(living) <= len(s.Have) {
			continue
		}
		if len(arriving) > 1 && len(s.Have) >= len(s.Want) {
			f.t.Fatalf("%v goes from %v to %v at once", id, s.Have, s.Want)
		}
		if old := before.Group(id).Want; id != shardmap.Catalog && len(s.Have) >= Copies && Conflicts(m, s.Want) > max(Conflicts(m, old), Conflicts(m, f.planner.target.group(id))) {
			f.t.Fatalf("%v passes from %v through %v, which share a zone or a machine", id, old, s.Want)
		}
		for _, to := range arriving {
			f.copied++
			receiving[to]++
			if receiving[to] > maxTransfers {
				f.t.Fatalf("node %d receives %d copies at once", to, receiving[to])
			}
		}
		settled = append(settled, catalog.Membership{Shard: id, Voters: voters, Epoch: s.HaveEpoch, Index: s.HaveIndex + 1})
	}
	f.apply(catalog.Command{Settle: settled})
}

func (f *fleet) run(d time.Duration) {
	for end := f.now.Add(d); f.now.Before(end); {
		f.step()
	}
}

// settle runs until nothing has changed for a while, and gives the number of copies made.
func (f *fleet) settle() int {
	f.copied = 0
	for quiet, steps := 0, 0; quiet < 10; steps++ {
		quiet++
		if f.step() {
			quiet = 0
		}
		if steps > 2000 {
			f.t.Fatal("the planner never settles")
		}
	}
	return f.copied
}

// spread describes the shards on the active nodes.
type spread struct {
	copies, primaries, peers []int
	conflicts                int
}

func (f *fleet) spread() spread {
	m := f.state.Map().Clone()
	m.Catalog = shardmap.Shard{}
	var s spread
	primaries := map[shardmap.NodeID]int{}
	for _, shard := range m.Shards {
		primaries[shard.Want[0]]++
		if Conflicts(m, shard.Want) > 0 {
			s.conflicts++
		}
	}
	for _, n := range m.Nodes {
		if n.State == shardmap.Active {
			s.copies, s.primaries = append(s.copies, m.Held(n.ID)), append(s.primaries, primaries[n.ID])
			s.peers = append(s.peers, len(m.Peers(n.ID)))
		} else if held := f.state.Map().Held(n.ID); held > 0 {
			f.t.Errorf("%s is %s, and holds %d copies", n.Name, n.State, held)
		}
	}
	return s
}

func mean(values []int) float64 {
	sum := 0
	for _, v := range values {
		sum += v
	}
	return float64(sum) / float64(len(values))
}

// checkGood asserts what a settled fleet of even zones should look like.
func (f *fleet) checkGood() {
	f.t.Helper()
	s, m := f.spread(), f.state.Map()
	f.t.Logf("%4d nodes: copies %d-%d, primaries %d-%d, peers %.1f (most %d), last change copied %d", len(s.copies),
		slices.Min(s.copies), slices.Max(s.copies), slices.Min(s.primaries), slices.Max(s.primaries), mean(s.peers), slices.Max(s.peers), f.copied)
	if s.conflicts > 0 {
		f.t.Errorf("%d shards have two copies in one zone or machine", s.conflicts)
	}
	if float64(slices.Max(s.copies)) > 1.08*mean(s.copies)+2 {
		f.t.Errorf("a node has %d copies, and the mean is %.1f", slices.Max(s.copies), mean(s.copies))
	}
	if slices.Max(s.primaries)-slices.Min(s.primaries) > 1 {
		f.t.Errorf("nodes lead from %d to %d shards", slices.Min(s.primaries), slices.Max(s.primaries))
	}
	if mean(s.peers) > targetPeers+1.5 || slices.Max(s.peers) > targetPeers+5 {
		f.t.Errorf("nodes have %.1f peers, and one has %d", mean(s.peers), slices.Max(s.peers))
	}
	reached := map[shardmap.NodeID]bool{m.Shards[0].Want[0]: true}
	for queue := []shardmap.NodeID{m.Shards[0].Want[0]}; len(queue) > 0; queue = queue[1:] {
		for _, peer := range m.Peers(queue[0]) {
			if !reached[peer] {
				reached[peer], queue = true, append(queue, peer)
			}
		}
	}
	if len(reached) != len(s.copies) {
		f.t.Errorf("peers lead to %d of %d nodes", len(reached), len(s.copies))
	}
	want := min(len(s.copies), Copies)
	if len(s.copies) >= catalogCopies {
		want = catalogCopies
	}
	if len(m.Catalog.Have) != want {
		f.t.Errorf("the catalog has %d copies, not %d", len(m.Catalog.Have), want)
	}
}
