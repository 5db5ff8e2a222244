// Package placement decides where copies and primaries should be, and how fast
// they get there. It is pure: a map and what is known of the nodes go in, and
// placements for the catalog come out.
//
// Four goals pull against each other: no two copies in one zone or on one
// machine, equally full nodes, at most about eight peers a node, and little copying. They are
// terms of one cost, counted in copies moved, which a seeded search lowers.
package placement

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const (
	// Copies is how many copies a shard has, given enough nodes.
	Copies = 3
	// targetPeers is how many nodes each node should share shards with at most. With fewer than minPeers, trios of nodes would be islands.
	targetPeers, minPeers = 8, 4
)

// The weights of the cost. Moving one copy costs 1.
const (
	// No gain in balance or peers outweighs a shared zone, and none of those a shared machine.
	sharedZoneCost    = 1e6
	sharedMachineCost = 1e7
	// With balanceWeight w, a copy moves between nodes whose loads differ by 1/2w of the mean.
	balanceWeight = 12.0
	// crowdingWeight prices the square of the share by which a node is past crowdedShare, as a multiple of the mean load.
	crowdingWeight = 1000.0
	// peerWeight prices the square of a node's excess peers, as a share of its load.
	peerWeight = 0.03
	// minLinkWeight is how much of a whole peer a node counts as, once it shares a single shard.
	minLinkWeight = 0.6
)

// conflict prices two copies of one group on these nodes.
func conflict(a, b *shardmap.Node) float64 {
	cost := 0.0
	if a.Zone != "" && a.Zone == b.Zone {
		cost += sharedZoneCost
	}
	if a.Machine != "" && a.Machine == b.Machine {
		cost += sharedMachineCost
	}
	return cost
}

// link counts the shards that a node shares with one peer.
type link struct{ peer, shards int }

// nodeLayout is one node's part of a layout.
type nodeLayout struct {
	shardmap.Node
	closed bool // it takes no copy that it doesn't have
	kept   bool // it isn't active, and yet its copies stay
	shards []int
	links  []link
	// load is the weight of its copies, and capacity its memory as a multiple of the mean.
	load, capacity float64
	held, room     footprint
	// peers is len(links), but counts a link that few shards use as less than
	// one, so that the search gains from each step toward emptying it.
	peers float64
}

// layout is a placement under search, with its cost kept current. Here a node
// is an index into nodes, and a shard an index into sets.
type layout struct {
	nodes  []nodeLayout
	active []int   // the nodes that may be given copies
	sets   [][]int // each shard's nodes
	origin [][]int // where its copies are now; nil when nothing needs copying
	cost   float64

	copies  []footprint // by shard
	weights []float64   // by shard, with a mean of 1

	meanLoad   float64
	peerLimit  int
	linkWeight []float64 // by number of shards, up to that of a full link
}

func newLayout(nodes []shardmap.Node, z sizes, peerLimit int) *layout {
	shards := len(z.copies)
	l := &layout{peerLimit: peerLimit, nodes: make([]nodeLayout, len(nodes)), sets: make([][]int, shards), copies: z.copies}
	var memory, data float64
	for i, n := range nodes {
		l.nodes[i] = nodeLayout{Node: n, room: z.rooms[i], capacity: 1}
		if n.State == shardmap.Active {
			l.active, memory = append(l.active, i), memory+z.rooms[i].memory
		}
	}
	for _, node := range l.active {
		l.nodes[node].capacity = z.rooms[node].memory * float64(len(l.active)) / memory
	}
	for _, c := range z.copies {
		data += c.memory
	}
	unnoticed := max(noticedShare*memory/float64(shards*Copies), 1)
	for _, c := range z.copies {
		l.weights = append(l.weights, (c.memory+unnoticed)/(data/float64(shards)+unnoticed))
	}
	l.meanLoad = float64(shards*Copies) / float64(max(len(l.active), Copies))
	full := math.Ceil(l.meanLoad * (Copies - 1) / float64(peerLimit))
	l.linkWeight = make([]float64, int(full)+1)
	for shared := 1; shared < len(l.linkWeight); shared++ {
		l.linkWeight[shared] = minLinkWeight + (1-minLinkWeight)*math.Sqrt(float64(shared)/full)
	}
	return l
}

func (l *layout) add(shard, node int) {
	l.account(shard, node, +1)
	l.sets[shard] = append(l.sets[shard], node)
	l.nodes[node].shards = append(l.nodes[node].shards, shard)
}

func (l *layout) remove(shard, node int) {
	l.sets[shard] = without(l.sets[shard], node)
	l.account(shard, node, -1)
	l.nodes[node].shards = without(l.nodes[node].shards, shard)
}

func (l *layout) move(shard, from, to int) {
	l.remove(shard, from)
	l.add(shard, to)
}

// account updates the cost for a copy that joins (+1) or leaves (-1) the shard's other copies.
func (l *layout) account(shard, node, sign int) {
	s := &l.nodes[node]
	l.cost -= l.loadCost(s)
	s.load += float64(sign) * l.weights[shard]
	s.held.add(l.copies[shard], float64(sign))
	l.cost += l.loadCost(s)
	if l.origin != nil && !slices.Contains(l.origin[shard], node) {
		l.cost += float64(sign)
	}
	for _, other := range l.sets[shard] {
		l.cost += float64(sign) * conflict(&s.Node, &l.nodes[other].Node)
		l.share(s, other, sign)
		l.share(&l.nodes[other], node, sign)
	}
}

// loadCost has its least sum where loads are in proportion to capacities, and no node is crowded.
func (l *layout) loadCost(s *nodeLayout) float64 {
	crowding := max(0, s.held.shareOf(s.room)-crowdedShare)
	return balanceWeight*s.load*s.load/(s.capacity*l.meanLoad) + crowdingWeight*l.meanLoad*crowding*crowding
}

// share changes the number of shards that a node shares with a peer.
func (l *layout) share(s *nodeLayout, peer, change int) {
	i := 0
	for i < len(s.links) && s.links[i].peer != peer {
		i++
	}
	if i == len(s.links) {
		s.links = append(s.links, link{peer: peer})
	}
	before, full := s.links[i].shards, len(l.linkWeight)-1
	l.cost -= l.peerCost(s)
	s.peers += l.linkWeight[min(before+change, full)] - l.linkWeight[min(before, full)]
	l.cost += l.peerCost(s)
	s.links[i].shards += change
	if s.links[i].shards == 0 {
		s.links[i] = s.links[len(s.links)-1]
		s.links = s.links[:len(s.links)-1]
	}
}

func (l *layout) peerCost(s *nodeLayout) float64 {
	excess := max(0, s.peers-float64(l.peerLimit))
	return peerWeight * l.meanLoad * excess * excess
}

// conflicts prices a copy on the node beside those on the others.
func (l *layout) conflicts(node int, others []int) float64 {
	cost := 0.0
	for _, other := range others {
		if other != node {
			cost += conflict(&l.nodes[node].Node, &l.nodes[other].Node)
		}
	}
	return cost
}

func (l *layout) linked(a, b int) bool {
	return slices.ContainsFunc(l.nodes[a].links, func(k link) bool { return k.peer == b })
}

func (l *layout) canTake(shard, node int) bool {
	if l.nodes[node].closed && !slices.Contains(l.origin[shard], node) {
		return false
	}
	return l.nodes[node].State == shardmap.Active && !slices.Contains(l.sets[shard], node)
}

// ids gives each shard's nodes by their IDs.
func (l *layout) ids() [][]shardmap.NodeID {
	sets := make([][]shardmap.NodeID, len(l.sets))
	for shard, set := range l.sets {
		for _, node := range set {
			sets[shard] = append(sets[shard], l.nodes[node].ID)
		}
	}
	return sets
}

// without removes a value, which must be present, and doesn't keep the order.
func without(values []int, value int) []int {
	last := len(values) - 1
	values[slices.Index(values, value)] = values[last]
	return values[:last]
}
