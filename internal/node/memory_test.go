package node

import (
	"testing"

	"github.com/latelydb/lately/internal/host"
)

func TestTheDefaultBudgetLeavesRoomToWork(t *testing.T) {
	const mib = 1 << 20
	for limit, want := range map[int64]int64{256: 64, 512: 128, 1024: 568, 4096: 3072, 65536: 49152} {
		budget := budgetWithin(limit * mib)
		if budget/mib != want || limit >= 1024 && budget+budget/8+384*mib > limit*mib {
			t.Errorf("within %d MiB the budget is %d MiB, want %d", limit, budget/mib, want)
		}
	}
}

func TestAFullNodeFetchesOnlyWhatReplacesACopy(t *testing.T) {
	const budget = 128 << 20
	replacing := host.Fetch{Replaces: true}
	if !fetchFits(replacing, budget+4<<20, budget) {
		t.Error("a full node can't replace a copy that is behind")
	}
	if fetchFits(host.Fetch{}, budget, budget) || fetchFits(replacing, budget+leastWorkingMemory/2, budget) {
		t.Error("a full node takes a new copy, or uses up its working memory")
	}
}
