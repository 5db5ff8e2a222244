package node

import "testing"

func TestTheDefaultBudgetLeavesRoomToWork(t *testing.T) {
	const mib = 1 << 20
	for limit, want := range map[int64]int64{256: 64, 512: 227, 1024: 682, 2048: 1536, 65536: 49152} {
		budget := budgetWithin(limit * mib)
		if budget/mib != want || limit >= 512 && budget+WorkingMemory(budget) > limit*mib {
			t.Errorf("within %d MiB the budget is %d MiB, want %d", limit, budget/mib, want)
		}
	}
}
