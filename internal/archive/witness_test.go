package archive

import (
	"maps"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Node 1 was replaced, and its segments have been pruned. Its snapshot starts at time 100.
func TestCheckpointsShowWhereALogEndsAfterItsShardHasMoved(t *testing.T) {
	timeline := Keyless(t.TempDir()).TimelineOf(new(shardmap.Map))
	for index, stamp := range map[uint64]int64{5: 50, 9: 90, 12: 120} {
		name := timeline.nameOf(Checkpoint{At: codec.LogPosition{Index: index}, Stamp: stamp, ID: 1})
		if err := timeline.archive.putJSON(t.Context(), name, manifest{}); err != nil {
			t.Fatal(err)
		}
	}
	ends, err := timeline.LogEnds(t.Context(), []shardmap.NodeID{1}, []shardmap.ShardID{0, 1}, 100)
	if want := (map[shardmap.ShardID]LogEnd{0: {codec.LogPosition{Index: 9}, 90}}); err != nil || !maps.Equal(ends, want) {
		t.Errorf("got %v (%v), want %v", ends, err, want)
	}
}
