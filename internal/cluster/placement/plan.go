package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
)

// catalogCopies is the size of the catalog's group in a cluster of that many nodes or more.
const catalogCopies = 5

// DefaultShards leaves a 3-node cluster room to grow to 96, and a larger one four shards a node.
func DefaultShards(nodes int) int { return max(192, 4*nodes) }

// Target says which nodes each group should end up on, in no order.
type Target struct {
	Shards  [][]shardmap.NodeID
	Catalog []shardmap.NodeID
}

func (t *Target) group(id shardmap.ShardID) []shardmap.NodeID {
	if id == shardmap.Catalog {
		return t.Catalog
	}
	return t.Shards[id]
}

// Conflicts is 0 if no two of the nodes share a zone or a machine, and grows with each pair that does.
func Conflicts(m *shardmap.Map, nodes []shardmap.NodeID) float64 {
	cost := 0.0
	for i := range nodes {
		a, _ := m.Node(nodes[i])
		for _, other := range nodes[:i] {
			b, _ := m.Node(other)
			cost += conflict(&a, &b)
		}
	}
	return cost
}

// First places the shards and the catalog of a new cluster, whose map so far has only its nodes.
func First(m *shardmap.Map, shards int) {
	s := &search{layout: newLayout(m.Nodes, equalSizes(len(m.Nodes), shards), firstPeers(len(m.Nodes), shards)), rng: rand.New(rand.NewPCG(1, uint64(shards))), pause: func() {}}
	s.seed()
	s.anneal(endTemperature) // with nothing to copy, a higher temperature would only scramble the copysets
	s.connect()
	if flow.IsFleet(len(m.Nodes)) {
		s.rotateCopysets()
	}
	m.Shards = make([]shardmap.Shard, shards)
	for i, set := range s.ids() {
		m.Shards[i] = shardmap.Shard{Want: set, Changed: m.Version}
	}
	for i, primary := range Primaries(m) {
		m.Shards[i].Want = withFirst(m.Shards[i].Want, primary)
		m.Shards[i].Have = slices.Clone(m.Shards[i].Want)
	}
	spreadSuccessors(m)
	voters := s.placeCatalog(nil)
	m.Catalog = shardmap.Shard{Want: voters, Have: slices.Clone(voters), Changed: m.Version}
}

// firstPeers gives a new fleet's nodes no more peers than they have primaries to spread when they fail. Each peer costs a packet
// each way in every round. A later plan allows more, since shedding a peer later would cost copying.
func firstPeers(nodes, shards int) int {
	if !flow.IsFleet(nodes) {
		return targetPeers
	}
	const peersInCopyset = Copies - 1
	copysets := (shards-1)/(nodes*peersInCopyset) + 1
	return min(max(copysets*peersInCopyset, minPeers), targetPeers)
}

// rotateCopysets puts the nodes of each copyset first in turn. A node then leads equally many shards in each of its copysets, and so
// can leave one to each of its peers.
func (l *layout) rotateCopysets() {
	earlier := map[[Copies]int]int{}
	for _, set := range l.sets {
		slices.Sort(set)
		var copyset [Copies]int
		copy(copyset[:], set)
		first := earlier[copyset] % len(set)
		earlier[copyset]++
		set[0], set[first] = set[first], set[0]
	}
}

// plan finds where the groups should be, starting from where they are wanted now.
// It calls pause about twice a millisecond. The closed nodes may keep their copies, and get no others. The kept ones keep all of theirs.
func plan(m *shardmap.Map, z sizes, pause func(), closed, kept []shardmap.NodeID) Target {
	s := &search{layout: newLayout(m.Nodes, z, targetPeers), rng: rand.New(rand.NewPCG(m.Version, 0)), pause: pause}
	index := make(map[shardmap.NodeID]int, len(m.Nodes))
	for i, n := range m.Nodes {
		index[n.ID], s.nodes[i].closed, s.nodes[i].kept = i, slices.Contains(closed, n.ID), slices.Contains(kept, n.ID)
	}
	indexes := func(ids []shardmap.NodeID) []int {
		set := make([]int, len(ids))
		for i, id := range ids {
			set[i] = index[id]
		}
		return set
	}
	for _, shard := range m.Shards {
		s.origin = append(s.origin, indexes(shard.Want))
	}
	for shard, set := range s.origin {
		for _, node := range set {
			s.add(shard, node)
		}
	}
	if len(s.active) == 0 {
		return Target{Shards: s.ids(), Catalog: m.Catalog.Want}
	}
	s.fill()
	s.anneal(startTemperature)
	s.connect()
	return Target{Shards: s.ids(), Catalog: s.placeCatalog(indexes(m.Catalog.Want))}
}

// seed makes a first layout out of copysets: trios of nodes that share several
// shards. A node in four of them has eight peers.
func (s *search) seed() {
	size := min(Copies, len(s.active))
	copysets := min(len(s.sets), (len(s.active)*s.peerLimit/(Copies-1)+Copies-1)/Copies)
	for shard := range copysets {
		for range size {
			s.add(shard, s.leastUsed(shard))
		}
	}
	for shard := copysets; shard < len(s.sets); shard++ {
		for _, node := range s.sets[shard%copysets] {
			s.add(shard, node)
		}
	}
}

// leastUsed picks a copyset's next node: one without conflicts, in few copysets, and a new peer.
func (s *search) leastUsed(shard int) int {
	set := s.sets[shard]
	best, bestCost := -1, 0.0
	for _, node := range s.active {
		if !s.canTake(shard, node) {
			continue
		}
		cost := s.conflicts(node, set) + 4*float64(len(s.nodes[node].shards)) + s.rng.Float64()
		if slices.ContainsFunc(set, func(other int) bool { return s.linked(node, other) }) {
			cost += 2
		}
		if best < 0 || cost < bestCost {
			best, bestCost = node, cost
		}
	}
	return best
}

// placeCatalog spreads the catalog's copies over zones and machines, keeping those it can.
func (l *layout) placeCatalog(present []int) []shardmap.NodeID {
	var candidates []int
	for node, s := range l.nodes {
		if (s.State == shardmap.Active && !s.closed) || (s.State != shardmap.Draining && slices.Contains(present, node)) {
			candidates = append(candidates, node)
		}
	}
	if len(candidates) < min(Copies, len(present)) {
		candidates = slices.Clone(present) // a draining node's copy stays until another node can take it
	}
	size := catalogCopies
	if min(len(l.active), len(candidates)) < size {
		size = min(Copies, len(candidates))
	}
	var chosen []int
	rank := func(node int) []float64 {
		newPeers := 0.0
		for _, other := range chosen {
			newPeers += penaltyUnless(l.linked(node, other))
		}
		return []float64{
			penaltyUnless(l.nodes[node].State == shardmap.Active), l.conflicts(node, chosen),
			penaltyUnless(slices.Contains(present, node)), newPeers,
		}
	}
	ids := make([]shardmap.NodeID, size)
	for i := range ids {
		best := slices.MinFunc(candidates, func(a, b int) int { return cmp.Or(slices.Compare(rank(a), rank(b)), a-b) })
		candidates = without(candidates, best)
		chosen, ids[i] = append(chosen, best), l.nodes[best].ID
	}
	return ids
}

// penaltyUnless gives 1 unless the condition holds.
func penaltyUnless(condition bool) float64 {
	if condition {
		return 0
	}
	return 1
}

// withFirst gives the nodes with one of them moved to the front.
func withFirst(nodes []shardmap.NodeID, first shardmap.NodeID) []shardmap.NodeID {
	ordered := slices.Clone(nodes)
	i := slices.Index(ordered, first)
	ordered[0], ordered[i] = ordered[i], ordered[0]
	return ordered
}
