package daemon

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// The reinstated node's shards are intact until 90. Another shard's snapshots end at 40, and go on at 101.
func TestTheOldestSnapshotIsTakenFromAMajorityOfEachShard(t *testing.T) {
	current := &shardmap.Map{Shards: []shardmap.Shard{{Have: []shardmap.NodeID{1, 2, 3}}}}
	nodes := map[shardmap.NodeID]*rollbackProcess{1: startRollbackProcess(100, nil), 2: startRollbackProcess(100, nil), 3: startRollbackProcess(110, nil)}
	ask := func(own int64) (int64, error) {
		answers := map[shardmap.NodeID]intactStamps{}
		for id, p := range nodes {
			answers[id] = p.intactStamps([]shardmap.ShardID{0}, own)
		}
		return oldestSnapshot(current, answers, own)
	}
	nodes[3].apply(4, 40, 101, 111)
	if oldest, err := ask(90); err == nil {
		t.Errorf("the copy that started late has decided alone on %d", oldest)
	}
	nodes[1].meet(0, 0)
	nodes[1].apply(4, 40, 101, 111)
	nodes[1] = startRollbackProcess(120, nodes[1])
	nodes[1].apply(6, 111, 121)
	for own, want := range map[int64]int64{90: 40, 30: 30, 200: 200} {
		if oldest, err := ask(own); err != nil || oldest != want {
			t.Errorf("intact until %d: got %d (%v), want %d", own, oldest, err, want)
		}
	}
}
