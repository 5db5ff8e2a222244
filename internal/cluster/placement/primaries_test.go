package placement

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// A big merchant's shard is several times as busy as most, and yet a small part of its node's work.
func TestAShardThatAddsLittleToItsNodeMovesNothing(t *testing.T) {
	f := newFleet(t, 6, 192, inZones(3))
	var load Load
	for id := range shardmap.ShardID(192) {
		load.Primaries = append(load.Primaries, ShardLoad{Shard: id, Rate: 1000})
	}
	load.Primaries[5].Rate = 4000
	f.settle()
	before := f.state.Map()
	for range 2 {
		f.planner.ObserveLoad(before.Shards[5].Want[0], load)
	}
	if f.settle(); f.state.Map().Version != before.Version {
		t.Error("the map has changed")
	}
}

// A bot's card and device are on two of three nodes.
func TestNoNodeCollectsTheShardsThatMakeWayForHotOnes(t *testing.T) {
	m := *newFleet(t, 3, 192, inZones(3)).state.Map()
	m.Shards = append([]shardmap.Shard(nil), m.Shards...)
	heated := map[shardmap.NodeID]bool{}
	for i, s := range m.Shards {
		if len(heated) < 2 && !heated[s.Want[0]] {
			m.Shards[i].Heat, heated[s.Want[0]] = 150, true
		}
	}
	led := map[shardmap.NodeID]int{}
	for _, node := range Primaries(&m) {
		led[node]++
	}
	for node, count := range led {
		if count > 96 || heated[node] && count >= 64 {
			t.Errorf("node %d leads %d shards; hot ones are on %v", node, count, heated)
		}
	}
}
