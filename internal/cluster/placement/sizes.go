package placement

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/wire/codec"
)

// These are shares of a node's memory budget or of its disk, whichever is fuller.
const (
	// Above crowdedShare, evening nodes out is worth almost any copying.
	crowdedShare = 0.75
	// RebuildShare is as far as the copies of a dead node may fill another.
	RebuildShare = 0.8
	// Copies weigh the same while they fill far less than noticedShare of the cluster, since their sizes are then mostly chance.
	noticedShare = 0.1
	// A plan is made again once a node that is over half full has become replanStep fuller or emptier, or its budget has changed by that share.
	replanStep = 0.03
	// reserveStartShare is where the reserve of all but a small budget begins.
	reserveStartShare = 7.0 / 8
)

// roomOf gives the memory that shares are of. A small budget has a larger reserve, and so counts for less.
func roomOf(budget int64) float64 { return float64(pressure.ReserveStart(budget)) / reserveStartShare }

// footprint is bytes of memory and of disk.
type footprint struct{ memory, disk float64 }

func (f *footprint) add(other footprint, times float64) {
	f.memory += times * other.memory
	f.disk += times * other.disk
}

// shareOf says how full a node with that room is.
func (f footprint) shareOf(room footprint) float64 {
	return max(f.memory/room.memory, f.disk/room.disk)
}

// sizes is what a plan knows of bytes.
type sizes struct {
	copies []footprint // by shard
	rooms  []footprint // in the order of the map's nodes
	// guessed has the nodes whose rooms come from no survey.
	guessed []shardmap.NodeID
}

// equalSizes stands for empty shards on like nodes.
func equalSizes(nodes, shards int) sizes {
	return sizes{copies: make([]footprint, shards), rooms: slices.Repeat([]footprint{{1, 1}}, nodes)}
}

// sizes reads the surveys. A node without one is taken to be as full as the rest, so that a plan neither fills nor empties it.
func (l *loads) sizes(m *shardmap.Map) sizes {
	if m.Rules < codec.RulesV7 { // the catalog may yet go to a node whose planner counts copies, and would undo the moves
		return equalSizes(len(m.Nodes), len(m.Shards))
	}
	z := sizes{copies: make([]footprint, len(m.Shards)), rooms: make([]footprint, len(m.Nodes))}
	held := map[shardmap.NodeID]float64{}
	for i, s := range m.Shards {
		for _, node := range s.Have {
			lasting := l.nodes[node].Lasting[shardmap.ShardID(i)]
			z.copies[i] = footprint{max(z.copies[i].memory, float64(lasting.Memory)), max(z.copies[i].disk, float64(lasting.Disk))}
			held[node]++
		}
	}
	var used, inCopies, surveyedRoom, surveyedCopies float64
	for i, n := range m.Nodes {
		load := l.nodes[n.ID]
		if load.MemoryBudget == 0 {
			z.guessed = append(z.guessed, n.ID)
			continue
		}
		z.rooms[i] = footprint{roomOf(load.MemoryBudget), float64(load.DiskFree)}
		if load.DiskFree == 0 {
			z.rooms[i].disk = math.Inf(1)
		}
		for id, bytes := range load.CopyBytes {
			inCopies += float64(bytes)
			z.rooms[i].disk += float64(load.Lasting[id].Disk)
		}
		used += float64(load.MemoryUsed)
		surveyedRoom, surveyedCopies = surveyedRoom+z.rooms[i].memory, surveyedCopies+held[n.ID]
	}
	for i, n := range m.Nodes {
		if z.rooms[i].memory == 0 {
			z.rooms[i] = footprint{max(held[n.ID], 1) * max(surveyedRoom, 1) / max(surveyedCopies, 1), math.Inf(1)}
		}
	}
	// All copies share the memory that holds none. A node's own figure is high just after it has given copies away, and would have it give more.
	for i := range z.copies {
		z.copies[i].memory *= max(1, used/max(inCopies, 1))
	}
	return z
}

// shares says how full each of the map's nodes is with the target's copies.
func (z sizes) shares(m *shardmap.Map, target *Target) []float64 {
	held := map[shardmap.NodeID]footprint{}
	for shard, set := range target.Shards {
		for _, node := range set {
			f := held[node]
			f.add(z.copies[shard], 1)
			held[node] = f
		}
	}
	shares := make([]float64, len(m.Nodes))
	for i, n := range m.Nodes {
		shares[i] = held[n.ID].shareOf(z.rooms[i])
	}
	return shares
}

// outdate reports whether a target that was planned on the earlier sizes needs a new look.
func (z sizes) outdate(earlier sizes, m *shardmap.Map, target *Target) bool {
	now, then := z.shares(m, target), earlier.shares(m, target)
	for i, n := range m.Nodes {
		hasFilled := max(now[i], then[i]) > 0.5 && math.Abs(now[i]-then[i]) > replanStep
		hasNewBudget := math.Abs(z.rooms[i].memory/earlier.rooms[i].memory-1) > replanStep && !slices.Contains(z.guessed, n.ID)
		if n.State == shardmap.Active && (hasFilled || hasNewBudget) {
			return true
		}
	}
	return false
}
