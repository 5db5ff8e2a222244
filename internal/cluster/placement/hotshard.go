package placement

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// HotShard is a shard that has just come to weigh on its primary. Surveys would take ten seconds to show that, and a sale may not last twenty.
type HotShard struct {
	Shard shardmap.ShardID `json:"shard"`
	// Weight is its rate as a multiple of the median of that node's shards.
	Weight float64 `json:"weight"`
}

// HotShardWatch finds such shards on one node. The zero value is ready for use.
type HotShardWatch struct {
	last []HotShard
	led  int
}

// Observe takes the node's load since the last call, and returns the shards that were hot in both stretches of time.
func (w *HotShardWatch) Observe(m *shardmap.Map, load Load) (hot []HotShard) {
	last, led := w.last, w.led
	// Shards that have just come were led for only a part of the time, and would make the others seem hot.
	if w.last, w.led = nil, len(load.Primaries); load.MostlyIdle || w.led != led {
		return nil
	}
	usual := usualRate(slices.Values(load.Primaries))
	for _, s := range load.Primaries {
		if found := (HotShard{s.Shard, s.Rate / usual}); outweighsItsHeat(m, found.Shard, found.Weight) {
			if w.last = append(w.last, found); slices.ContainsFunc(last, func(h HotShard) bool { return h.Shard == s.Shard }) {
				hot = append(hot, found)
			}
		}
	}
	return hot
}

// ObserveHotShard takes the place of the two surveys that would have found the same.
func (p *Planner) ObserveHotShard(hot HotShard) {
	p.loads.weights[hot.Shard], p.loads.reported[hot.Shard] = [2]float64{hot.Weight, hot.Weight}, true
}
