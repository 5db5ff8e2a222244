package node

import (
	"fmt"

	"github.com/latelydb/lately/internal/heaplimit"
)

// Beside its budget a node needs leastWorkingMemory and 1/workingShare of the budget, for requests,
// answers, log entries on their way, and garbage.
const (
	leastWorkingMemory = 384 << 20
	workingShare       = 8
)

// LimitHeap makes the collector keep garbage within the working memory. By default it lets the heap double, and
// so doubles whatever large requests hold. It is for a process that runs one node. A lower GOMEMLIMIT stands.
func LimitHeap(budget int64) {
	// Garbage gets far less than all, since what is live can pass the limit, and the program and the pool take some too.
	const heapBytes = leastWorkingMemory / 2
	heaplimit.Set(heapBytes + budget/workingShare)
}

// DefaultMemoryBudget leaves a quarter of the container's or machine's memory to the working memory, sockets and
// the page cache, or more if the working memory needs it. A very small machine still gives a quarter to the budget.
func DefaultMemoryBudget() (int64, error) {
	limit, err := memoryLimit()
	if err != nil {
		return 0, fmt.Errorf("finding the memory's size; give --memory instead: %w", err)
	}
	return budgetWithin(int64(limit)), nil
}

func budgetWithin(limit int64) int64 {
	fitting := (limit - leastWorkingMemory) / (workingShare + 1) * workingShare
	return min(max(fitting, limit/4), limit/4*3)
}
