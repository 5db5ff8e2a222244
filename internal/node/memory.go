package node

import (
	"fmt"

	"github.com/latelydb/lately/internal/node/memlimit"
)

// DefaultMemoryBudget leaves a quarter of the container's or machine's memory to
// the Go heap, sockets and the page cache.
func DefaultMemoryBudget() (int64, error) {
	limit, err := memlimit.Find()
	if err != nil {
		return 0, fmt.Errorf("finding the memory's size; give --memory instead: %w", err)
	}
	return int64(limit / 4 * 3), nil
}

// memorySlack is more than the sweep wins back by packing the slabs that were last in use. It is not a share of the
// budget, since writes wait until that much has expired.
const memorySlack = 8 << 20

// memoryFull decides whether to refuse events. A full node stays so until it has real room, or else it would open and
// shut with every slab that the sweep frees.
func memoryFull(wasFull bool, used, budget int64) bool {
	if wasFull {
		budget -= min(memorySlack, budget/8)
	}
	return used >= budget
}
