package eventloop

import (
	"slices"
	"sync/atomic"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/requests"
)

// asker is a source of checks: a session, or a datagramSocket.
type asker interface {
	receive(worker *requests.Worker, bytes int)
	leavesLoop() bool
	// weight is how many connections' work one call of receive may be, up to askersAtOnce.
	weight() int
}

// A loop takes askers up to a weight of askersAtOnce at a time. Other loops can then take the rest, and few checks wait for one that loses its core.
const askersAtOnce = 8

// askerQueue holds the askers that some loop has claimed from the poller and none is serving, oldest first. If a loop kept all that it
// claims, the others would idle beside its backlog. If it left them in the poller, peers' frames would wait behind them.
type askerQueue struct {
	count atomic.Int64

	mu      adaptive.Mutex
	waiting []asker
}

func (q *askerQueue) len() int { return int(q.count.Load()) }

// exchange adds a loop's askers at the end, and refills their list from the head, until it has so much weight.
func (q *askerQueue) exchange(askers []asker, weight int) []asker {
	if q.len() == 0 && countUpTo(askers, weight) == len(askers) {
		return askers
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, askers...)
	taken := countUpTo(q.waiting, weight)
	askers = append(slices.Delete(askers, 0, len(askers)), q.waiting[:taken]...)
	q.waiting = slices.Delete(q.waiting, 0, taken)
	q.count.Store(int64(len(q.waiting)))
	return askers
}

// countUpTo returns how many of the first askers it takes to reach a weight, or else their number.
func countUpTo(askers []asker, weight int) (count int) {
	for ; count < len(askers) && weight > 0; count++ {
		weight -= askers[count].weight()
	}
	return count
}
