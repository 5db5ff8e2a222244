package placement

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pressure"
)

const (
	// quietRate is the work per second below which no shard is worth a handover.
	quietRate = 200
	// hotShare is how much of an even share of all load a shard must add to its node's, to be worth handovers.
	hotShare = 0.25
	// fullShare is the part of the memory before its reserve beyond which a node is given no copies: 85% of all but a small budget.
	fullShare = 0.97
	// surveyTTL is how old a survey may be for a move to be ordered on it.
	surveyTTL = 5 * time.Second
)

// Load is what one node bears.
type Load struct {
	// At is when the node was asked.
	At                       time.Time
	MemoryUsed, MemoryBudget int64
	DiskFull                 bool
	// MostlyIdle says that the node's event loops slept more than they worked, so that it needs no relief from a busy shard.
	MostlyIdle bool
	// CopyBytes has the size of each copy on the node, also of those that are still being filled.
	CopyBytes map[shardmap.ShardID]int64
	// Lasting has what each copy needs once its objects on disk are merged. DiskFree is 0 if the node's release doesn't say.
	Lasting   map[shardmap.ShardID]Bytes
	DiskFree  int64
	Primaries []ShardLoad
}

// Bytes is the size of a copy.
type Bytes struct{ Memory, Disk int64 }

// ShardLoad is what one shard costs its primary.
type ShardLoad struct {
	Shard shardmap.ShardID
	// Rate is the work that would move with the primary, in reads per second.
	Rate float64
}

// loads holds the latest survey of nodes and shards.
type loads struct {
	nodes  map[shardmap.NodeID]Load
	shards map[shardmap.ShardID]ShardLoad
	// weights holds each shard's last two rates, the older first, each as a multiple of the median rate at its time.
	weights map[shardmap.ShardID][2]float64
	// reported has the shards whose weights are their busy primaries' own word, which is newer than their surveys.
	reported map[shardmap.ShardID]bool
}

func (l *loads) observe(node shardmap.NodeID, load Load) {
	l.nodes[node] = load
	for _, s := range load.Primaries {
		l.shards[s.Shard] = s
	}
	usual := usualRate(maps.Values(l.shards))
	for _, s := range load.Primaries {
		l.weights[s.Shard] = [2]float64{l.weights[s.Shard][1], max(1, s.Rate/usual)}
		delete(l.reported, s.Shard)
	}
}

// usualRate returns the median, or quietRate if that is more.
func usualRate(shards iter.Seq[ShardLoad]) float64 {
	var rates []float64
	for s := range shards {
		rates = append(rates, s.Rate)
	}
	if len(rates) == 0 {
		return quietRate
	}
	slices.Sort(rates)
	return max(quietRate, rates[len(rates)/2])
}

// outweighsItsHeat reports whether a shard's weight is worth handovers that the map doesn't have yet.
func outweighsItsHeat(m *shardmap.Map, id shardmap.ShardID, weight float64) bool {
	leastHot := 1 + hotShare*float64(len(m.Shards))/float64(max(len(m.Nodes), 1))
	return weight >= max(2*float64(1+m.Shards[id].Heat), leastHot)
}

func (l *loads) isFresh(node shardmap.NodeID, now time.Time) bool {
	load, surveyed := l.nodes[node]
	return surveyed && now.Sub(load.At) <= surveyTTL
}

// size gives the bytes of a group's largest copy, as far as its voters have been surveyed.
func (l *loads) size(id shardmap.ShardID, s shardmap.Shard) (bytes int64) {
	for _, node := range s.Have {
		bytes = max(bytes, l.nodes[node].CopyBytes[id])
	}
	return bytes
}

// rooms gives the bytes that each surveyed node can still take, once it has all the copies that the map wants on it.
func (l *loads) rooms(m *shardmap.Map) map[shardmap.NodeID]int64 {
	rooms := make(map[shardmap.NodeID]int64, len(l.nodes))
	for node, load := range l.nodes {
		rooms[node] = int64(fullShare*float64(pressure.ReserveStart(load.MemoryBudget))) - load.MemoryUsed
		if load.DiskFull {
			rooms[node] = -1
		}
	}
	for id, s := range m.Groups() {
		size := l.size(id, s)
		for _, node := range s.Want {
			rooms[node] -= max(size-l.nodes[node].CopyBytes[id], 0)
		}
	}
	return rooms
}

// heats gives each shard's load beyond the median shard's, as a multiple of that. A value
// changes only when two surveys in a row find it far off. One alone may be noise,
// or may have seen traffic start before the other shards' surveys did.
func (l *loads) heats(m *shardmap.Map) []int {
	heats := make([]int, len(m.Shards))
	for i, s := range m.Shards {
		id, weight := shardmap.ShardID(i), float64(1+s.Heat)
		if seen := l.weights[id]; seen[0] > 0 {
			isBusy := l.reported[id] || !l.nodes[s.Want[0]].MostlyIdle
			if low, high := min(seen[0], seen[1]), max(seen[0], seen[1]); isBusy && outweighsItsHeat(m, id, low) {
				weight = low
			} else if high <= 0.6*weight {
				weight = high
			}
		}
		heats[i] = int(min(weight, float64(len(m.Shards)))+0.5) - 1
	}
	return heats
}
