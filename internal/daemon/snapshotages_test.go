package daemon

import (
	"testing"

	"github.com/latelydb/lately/internal/archive/crosscheck"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// The reinstated node's shards are intact until 90. Another shard's snapshots end at 40, and go on at 101.
func TestTheOldestSnapshotIsTakenFromAMajorityOfEachShard(t *testing.T) {
	current := &shardmap.Map{Shards: []shardmap.Shard{{Have: []shardmap.NodeID{1, 2, 3}}}}
	held, nodes := []shardmap.ShardID{0}, map[shardmap.NodeID]*crosscheck.RollbackCheck{}
	for id, startedAt := range map[shardmap.NodeID]int64{1: 100, 2: 100, 3: 110} {
		nodes[id] = crosscheck.NewRollbackCheck(held, startedAt)
		nodes[id].SuspectSnapshot(false)
	}
	apply := func(id shardmap.NodeID, first replica.Index, stamps ...int64) {
		for i, stamp := range stamps {
			nodes[id].Applied(0, []replica.Entry{{Position: replica.Position{Index: first + replica.Index(i)}, Stamp: stamp}})
		}
	}
	ask := func(own int64) (int64, error) {
		answers := map[shardmap.NodeID]intactStamps{}
		for id, p := range nodes {
			answers[id] = p.IntactStamps(held, own)
		}
		return oldestSnapshot(current, answers, own)
	}
	apply(3, 4, 40, 101, 111)
	if oldest, err := ask(90); err == nil {
		t.Errorf("the copy that started late has decided alone on %d", oldest)
	}
	nodes[1].SetArchived(nil, func(bool) {})
	apply(1, 4, 40, 101, 111)
	saved := nodes[1].Starts()
	nodes[1] = crosscheck.NewRollbackCheck(held, 120)
	nodes[1].Resume(saved)
	apply(1, 6, 111, 121)
	for own, want := range map[int64]int64{90: 40, 30: 30, 200: 200} {
		if oldest, err := ask(own); err != nil || oldest != want {
			t.Errorf("intact until %d: got %d (%v), want %d", own, oldest, err, want)
		}
	}
}
