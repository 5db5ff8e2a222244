package node

import "testing"

func TestTheDefaultBudgetLeavesRoomToWork(t *testing.T) {
	const mib = 1 << 20
	for limit, want := range map[int64]int64{256: 64, 512: 128, 1024: 568, 4096: 3072, 65536: 49152} {
		budget := budgetWithin(limit * mib)
		if budget/mib != want || limit >= 1024 && budget+budget/8+384*mib > limit*mib {
			t.Errorf("within %d MiB the budget is %d MiB, want %d", limit, budget/mib, want)
		}
	}
}
