package placement

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

const (
	// quietRate is the work per second below which no shard is worth a handover.
	quietRate = 200
	// fullShare is the part of its memory budget beyond which a node is given no copies.
	fullShare = 0.85
)

// Load is what one node bears.
type Load struct {
	MemoryUsed   int64       `json:"memory_used"`
	MemoryBudget int64       `json:"memory_budget"`
	Primaries    []ShardLoad `json:"primaries"`
}

// ShardLoad is what one shard costs its primary.
type ShardLoad struct {
	Shard shardmap.ShardID `json:"shard"`
	// Rate counts reads and updates per second.
	Rate  float64 `json:"rate"`
	Bytes int64   `json:"bytes"`
}

// loads holds the latest survey of nodes and shards.
type loads struct {
	room   map[shardmap.NodeID]int64 // the bytes that each node can still take
	shards map[shardmap.ShardID]ShardLoad
	// weights holds each shard's last two rates, the older first, each as a multiple of the median rate at its time.
	weights map[shardmap.ShardID][2]float64
}

func (l *loads) observe(node shardmap.NodeID, load Load) {
	if load.MemoryBudget > 0 {
		l.room[node] = int64(fullShare*float64(load.MemoryBudget)) - load.MemoryUsed
	}
	for _, s := range load.Primaries {
		l.shards[s.Shard] = s
	}
	rates := make([]float64, 0, len(l.shards))
	for _, s := range l.shards {
		rates = append(rates, s.Rate)
	}
	slices.Sort(rates)
	for _, s := range load.Primaries {
		l.weights[s.Shard] = [2]float64{l.weights[s.Shard][1], max(1, s.Rate/max(quietRate, rates[len(rates)/2]))}
	}
}

// reserve takes room for a copy from a node until its next survey. A node not yet surveyed has room.
func (l *loads) reserve(node shardmap.NodeID, shard shardmap.ShardID) bool {
	room, known := l.room[node]
	if known && room < l.shards[shard].Bytes {
		return false
	}
	if known {
		l.room[node] -= l.shards[shard].Bytes
	}
	return true
}

// heats gives each shard's load beyond the median shard's, as a multiple of that. A value
// changes only when two surveys in a row find it far off. One alone may be noise,
// or may have seen traffic start before the other shards' surveys did.
func (l *loads) heats(m *shardmap.Map) []int {
	heats := make([]int, len(m.Shards))
	for i, s := range m.Shards {
		weight := float64(1 + s.Heat)
		if seen := l.weights[shardmap.ShardID(i)]; seen[0] > 0 {
			if low, high := min(seen[0], seen[1]), max(seen[0], seen[1]); low >= 2*weight {
				weight = low
			} else if high <= 0.6*weight {
				weight = high
			}
		}
		heats[i] = int(min(weight, float64(len(m.Shards)))+0.5) - 1
	}
	return heats
}
