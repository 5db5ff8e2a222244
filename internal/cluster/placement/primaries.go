package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// Primaries picks each shard's primary among its wanted nodes, so that active
// nodes bear equal load, with few changes. A shard weighs 1 plus its heat.
// Ordinary shards make way for a hot one, which moves only away from another.
// No node collects over half as many again as its share, since its failure would strike them all.
func Primaries(m *shardmap.Map) []shardmap.NodeID {
	var nodes []shardmap.NodeID
	active := map[shardmap.NodeID]bool{}
	for _, n := range m.Nodes {
		if n.State == shardmap.Active {
			nodes, active[n.ID] = append(nodes, n.ID), true
		}
	}
	usable := func(id shardmap.NodeID) bool { return active[id] }
	b := balancer{
		shards: m.Shards, usable: usable, primary: make([]shardmap.NodeID, len(m.Shards)),
		led: map[shardmap.NodeID][]int{}, load: map[shardmap.NodeID]int{},
		most: int(math.Ceil(1.5 * float64(len(m.Shards)) / float64(max(len(nodes), 1)))),
	}
	for shard, s := range m.Shards {
		b.assign(shard, s.Want[max(0, slices.IndexFunc(s.Want, usable))])
	}
	// Every change lowers the sum of the squared loads, so this ends.
	for changed := true; changed; {
		changed = false
		slices.SortStableFunc(nodes, func(x, y shardmap.NodeID) int { return cmp.Compare(b.load[y], b.load[x]) })
		stuck := map[shardmap.NodeID]bool{}
		for _, node := range nodes {
			changed = b.shedOrdinary(node, stuck) || b.shedHot(node) || changed
		}
	}
	return b.primary
}

type balancer struct {
	shards  []shardmap.Shard
	usable  func(shardmap.NodeID) bool
	primary []shardmap.NodeID
	led     map[shardmap.NodeID][]int
	load    map[shardmap.NodeID]int
	// A node that leads most shards is given no more.
	most int
}

func (b *balancer) assign(shard int, to shardmap.NodeID) {
	weight := 1 + b.shards[shard].Heat
	if from := b.primary[shard]; from != 0 {
		b.led[from] = without(b.led[from], shard)
		b.load[from] -= weight
	}
	b.primary[shard] = to
	b.led[to] = append(b.led[to], shard)
	b.load[to] += weight
}

// shedOrdinary passes one shard's worth of load along the shortest chain of
// peers that ends at a node with at least two less, and with room. If there is none, the nodes
// that it reached are stuck too, being no more loaded, and need no search of their own.
func (b *balancer) shedOrdinary(start shardmap.NodeID, stuck map[shardmap.NodeID]bool) bool {
	if stuck[start] {
		return false
	}
	through := map[shardmap.NodeID]int{start: -1} // the shard that would pass to each node reached
	for queue := []shardmap.NodeID{start}; len(queue) > 0; queue = queue[1:] {
		for _, shard := range b.led[queue[0]] {
			for _, node := range b.shards[shard].Want {
				if _, seen := through[node]; seen || b.shards[shard].Heat > 0 || !b.usable(node) || b.load[node] > b.load[start] {
					continue
				}
				through[node] = shard
				if b.load[node]+2 > b.load[start] || len(b.led[node]) >= b.most {
					queue = append(queue, node)
					continue
				}
				for node != start {
					giver := b.primary[through[node]]
					b.assign(through[node], node)
					node = giver
				}
				return true
			}
		}
	}
	for node := range through {
		stuck[node] = true
	}
	return false
}

// shedHot moves a hot shard off a node that leads several, to one that leads none.
func (b *balancer) shedHot(from shardmap.NodeID) bool {
	for _, shard := range b.led[from] {
		s := b.shards[shard]
		for _, to := range s.Want {
			if s.Heat > 0 && b.usable(to) && b.load[to]+1+s.Heat < b.load[from] {
				b.assign(shard, to)
				return true
			}
		}
	}
	return false
}
