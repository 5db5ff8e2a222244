package eventloop

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"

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
	const heapBytes = leastWorkingMemory / 3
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

// CheckMemoryBudget refuses a budget above the limit of the process's control group. The kernel would kill the node before
// it refused any event, and its peers too, since they hold the same data. It warns of a budget that leaves too little working memory.
func CheckMemoryBudget(budget int64, log *slog.Logger) error {
	return checkMemoryBudget(os.DirFS("/"), budget, log)
}

func checkMemoryBudget(root fs.FS, budget int64, log *slog.Logger) error {
	limit, err := cgroupLimit(root)
	switch {
	case err != nil:
		log.Warn("can't compare --memory with the container's limit", "error", err)
	case limit == noMemoryLimit:
	case uint64(budget) > limit:
		return fmt.Errorf("%d MiB is more than the container's limit of %d MiB; raise the limit, or leave the flag out to get %d MiB",
			budget>>20, limit>>20, budgetWithin(int64(limit))>>20)
	case uint64(budget+budget/workingShare+leastWorkingMemory) > limit:
		log.Warn("--memory leaves too little of the container's limit for requests and answers, so a full node may be killed",
			"budget", budget, "limit", limit, "default", budgetWithin(int64(limit)))
	}
	return nil
}

func budgetWithin(limit int64) int64 {
	fitting := (limit - leastWorkingMemory) / (workingShare + 1) * workingShare
	return min(max(fitting, limit/4), limit/4*3)
}
