package placement

import (
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// Only the dead node's zone is short of room. The drained node is in another, where its peer has room for all of its copies.
func TestADrainGoesOnWhileARebuildWaitsForRoom(t *testing.T) {
	f := newFleet(t, 6, 96, inZones(3))
	f.budgets = budgetOfAll(6, 90)
	f.awaitWaitingRebuild()
	awaited := len(f.shardsOn(1))
	f.budgets[5] *= 2
	f.surveyAll()
	f.setState(2, shardmap.Draining)
	f.run(2 * grace)
	work, _ := f.planner.Remaining(f.state.Map())
	if len(work.Waiting) == 0 {
		t.Fatalf("no rebuild waits: %+v", work)
	}
	if left, dead := f.shardsOn(2), f.shardsOn(1); len(left) > 0 || len(dead) != awaited {
		t.Errorf("the drained node keeps %d copies, and the dead one %d of %d", len(left), len(dead), awaited)
	}
}
