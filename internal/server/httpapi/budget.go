package httpapi

import (
	"sync/atomic"

	"github.com/latelydb/lately/internal/wire/api"
)

// budgetBytes bounds the memory of all requests in progress. The share that is open to all holds the costliest legal
// request: 16 MiB of one-digit fields.
const budgetBytes = 320 << 20

// arrivingBytes bounds the bodies that are not yet whole. Each leaves as much garbage again in the buffers that it
// outgrew, and callers can hold them for a long time.
const arrivingBytes = 128 << 20

var errOverloaded = api.Errorf(api.CodeOverloaded, "too many requests are in progress here; nothing of this one was done")

// budget counts memory. Its last fifth is a reserve for checks, so that they go on while writes pile up behind a
// failover, or behind callers that send slowly.
type budget struct {
	limit int64
	used  atomic.Int64
}

// take refuses at once rather than queue: a request that waits for memory holds memory.
func (b *budget) take(bytes int64, urgent bool) bool {
	limit := b.limit
	if !urgent {
		limit -= limit / 5
	}
	for {
		used := b.used.Load()
		if used+bytes > limit {
			return false
		}
		if b.used.CompareAndSwap(used, used+bytes) {
			return true
		}
	}
}

func (b *budget) give(bytes int64) { b.used.Add(-bytes) }
