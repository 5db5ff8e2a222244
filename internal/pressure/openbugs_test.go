package pressure

import (
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

// A table's first load was wrong, and was stopped in the reserve. The right one would fit into a quarter of the reserve, and its end would free the wrong rows.
func TestKnownALargeRightSnapshotStaysOutAfterAWrongLoad(t *testing.T) {
	const budget = 8 << 30
	used := ReserveStart(budget)
	level, right := None.Next(used, budget), Snapshot{Rows: 2e6, Bytes: reserveOf(budget) / 4}
	if level == None {
		t.Fatal("the node isn't short of memory")
	}
	knownbug.Expect(t, "journal/bugs/a-wrong-load-keeps-the-right-one-out.md", !right.MayUseReserve(level, used, budget), "the snapshot is refused, though the reserve is unused")
}
