package node

import (
	"runtime"
	"sync"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/store"
)

// spareThreads are Go's threads beyond one for each applier and one for each client loop. With a thread for all that
// has work, the kernel puts a read ahead of an applier, which Go would not, and some thread always watches the network.
const spareThreads = 2

// cores is how many cores the process may use.
var cores = sync.OnceValue(func() int {
	cores := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(2*cores + spareThreads)
	return cores
})

// taskQueue hands committed entries to the appliers.
type taskQueue struct {
	node *Node
	due  signal

	mu    sync.Mutex
	tasks flow.ApplyQueue[*store.Task]
}

func (q *taskQueue) init(n *Node) {
	q.node, q.due, q.tasks.Cores = n, newSignal(), cores()
	for range cores() {
		n.goroutines.Go(q.runApplier)
	}
}

func (q *taskQueue) push(at flow.Instant, tasks []*store.Task) {
	if len(tasks) == 0 {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range tasks {
		q.tasks.Push(at, t, t.Bytes(), t.Awaited)
	}
	if q.tasks.WantsApplier(at) {
		q.due.raise()
	}
}

// take returns an applier's next batch, and whether more waits behind it. again says that it has just run one.
func (q *taskQueue) take(batch []*store.Task, again bool) (_ []*store.Task, more bool) {
	at := now().Mono
	q.mu.Lock()
	defer q.mu.Unlock()
	if again {
		q.tasks.Done()
	}
	batch, more = q.tasks.Take(at, batch)
	if q.tasks.WantsApplier(at) {
		q.due.raise()
	}
	return batch, more
}

// backlog describes the waiting tasks, and takes note of whether imports are in flight.
func (q *taskQueue) backlog(at flow.Instant, importing bool) flow.ApplyBacklog {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tasks.Importing = importing
	return q.tasks.Backlog(at)
}

func (q *taskQueue) hasRoomForHedges(at flow.Instant) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.tasks.HasRoomForHedges(at)
}

func (q *taskQueue) behind(at flow.Instant) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.tasks.Behind(at)
}
