package placement

import (
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/proof/knownbug"
)

// Only the dead node's zone is short of room. The drained node is in another, where its peer has room for all of its copies.
func TestKnownARebuildThatWaitsForRoomStopsADrain(t *testing.T) {
	f := newFleet(t, 6, 96, inZones(3))
	f.budgets = budgetOfAll(6, 90)
	f.awaitWaitingRebuild()
	f.budgets[5] *= 2
	f.surveyAll()
	f.setState(2, shardmap.Draining)
	f.run(2 * grace)
	work, _ := f.planner.Remaining(f.state.Map())
	if len(work.Waiting) == 0 {
		t.Fatalf("no rebuild waits: %+v", work)
	}
	left := f.shardsOn(2)
	for _, shard := range left {
		if !slices.Contains(f.shardsOn(1), shard) {
			t.Fatalf("shard %d stays, though it awaits no rebuild", shard)
		}
	}
	knownbug.Expect(t, "journal/bugs/outages-at-the-limits.md", len(left) > 0, "the drained node keeps %d copies", len(left))
}
