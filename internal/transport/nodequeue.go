package transport

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/codec"
)

// nodeQueue is what a writer has for one node.
type nodeQueue struct {
	flow.SendQueue
	node shardmap.NodeID
	// shards may have open batches that leave with it.
	shards []int
	// listed says that it is among the writer's filling.
	listed bool

	window flow.Window
	// refused are batches to be sent again, which go before the waiting calls.
	refused []refusedBatch
	waiting flow.Waitlist[waitingCall]
}

func (w *writer) queueFor(shard int) *nodeQueue {
	d := w.client.directory
	return w.queueOf(d.primary(d.view(), shardmap.ShardID(shard)))
}

func (w *writer) queueOf(node shardmap.NodeID) *nodeQueue {
	q := w.queues[node]
	if q == nil {
		q = &nodeQueue{node: node}
		w.queues[node] = q
	}
	return q
}

// enqueue notes an update that was added to an open batch.
func (w *writer) enqueue(at instant, q *nodeQueue, b *batch, bytes int) {
	if len(b.members) == 1 {
		q.shards = append(q.shards, int(b.shard))
	}
	first := q.Empty()
	q.Add(at, bytes)
	if !first {
		return
	}
	if !q.listed {
		q.listed, w.filling = true, append(w.filling, q)
	}
	gather := w.client.config.Gather
	w.sendBy(at, q.Due(gather))
	if reads := w.client.readPipe(q.node); reads != nil {
		reads.piggybackFrom.Store(int64(q.PiggybackFrom(gather)))
	}
}

func (w *writer) sendBy(at, due instant) {
	if due < w.sendAt {
		w.sendAt = due
		w.sendTimer.Reset(due - at)
	}
}

// sendIfIdle sends all queues if nothing is in flight and no caller is about to return, since nothing is gained by
// waiting then.
func (w *writer) sendIfIdle(at instant) {
	switch expectedBy := w.callers.ExpectedBy(); {
	case w.client.config.Gather < 0 || w.sent == 0 && at >= expectedBy:
		w.filling = slices.DeleteFunc(w.filling, func(q *nodeQueue) bool {
			q.listed = q.Backlogged
			if !q.listed {
				w.sendQueue(at, q, true)
			}
			return !q.listed
		})
	case w.sent == 0:
		w.sendBy(at, expectedBy)
	}
}

func (w *writer) onSendTimer() {
	w.mu.Lock()
	defer w.unlock()
	if w.closed {
		return
	}
	at, gather := now(), w.client.config.Gather
	w.sendAt = flow.Never
	w.sendIfIdle(at)
	w.filling = slices.DeleteFunc(w.filling, func(q *nodeQueue) bool {
		// One that is nearly due goes too, which spares the timer.
		if q.Due(gather) <= at+gather/8 {
			w.sendQueue(at, q, false)
		}
		q.listed = !q.Empty()
		if q.listed {
			w.sendBy(at, q.Due(gather))
		}
		return !q.listed
	})
}

// piggyback is called by the connection that is about to send reads to a node.
func (w *writer) piggyback(node shardmap.NodeID) {
	w.mu.Lock()
	defer w.unlock()
	if q := w.queues[node]; q != nil && q.Small() && !w.closed {
		w.sendQueue(now(), q, false)
	}
}

// sendQueue seals a queue's batches. idle says that the client has nothing else in flight.
func (w *writer) sendQueue(at instant, q *nodeQueue, idle bool) {
	if q.Empty() {
		return
	}
	small, blocked := q.Small(), w.callers.Blocked()
	replyWithin := w.allowedHold(q.Take(at, w.client.config.Gather))
	if idle || blocked {
		replyWithin = 0
	}
	for _, shard := range q.shards {
		if open := w.open[shard]; open.queue == q {
			open.small, open.urgent, open.replyWithin = small, blocked && (idle || small), replyWithin
			w.seal(shard)
		}
	}
	q.shards = q.shards[:0]
}

// allowedHold is how long a node may be told that it can hold a reply. The first release takes no such word.
func (w *writer) allowedHold(wanted time.Duration) time.Duration {
	if w.client.directory.view().Rules < codec.RulesV2 {
		return 0
	}
	return wanted
}
