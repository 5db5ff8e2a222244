package placement

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownANodeIsGivenNoCopiesBeforeItsSurvey(t *testing.T) {
	bug := knownbug.Open(t, "moves-overfill-nodes")
	f := newFleet(t, 3, 24, inZones(3))
	load := Load{MemoryUsed: 500, MemoryBudget: 1000}
	for id := range shardmap.ShardID(24) {
		load.Primaries = append(load.Primaries, ShardLoad{Shard: id, Bytes: 100})
	}
	f.growTo(4)
	f.run(5 * time.Second) // the least that a round of surveys takes
	early := f.copied
	load.MemoryUsed += 100 * int64(early)
	f.planner.ObserveLoad(4, load)
	if copied := early + f.settle(); copied > 3 {
		bug.Errorf("a node with room for 3 copies got %d", copied)
	}
}
