package transport

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
)

// waitingCall is a call whose present round has not been sent, since one of its nodes has no room.
type waitingCall struct {
	*writeCall
	encoded *encoding
}

// errShed never claims that nothing was sent. A check's first attempt, a round with an older schema, or an earlier try by
// whoever passes this error on may have saved a part of the event.
var errShed = api.Errorf(api.CodeOverloaded,
	"the cluster has more writes than it can save; this event may count for some of its entities, so send it again with the same ID")

// refusedBatch has its size beside it, since a late reply to an earlier attempt may yet take it out of the window.
type refusedBatch struct {
	*batch
	bytes int
}

// congested keeps a batch that a node has refused because it is behind.
func (w *writer) congested(b *batch, node shardmap.NodeID) {
	q := w.queueOf(node)
	if b.window != &q.window {
		b.leaveWindow()
		b.countIn(&q.window, b.wireBytes)
	}
	if !q.window.Limited() {
		w.limited = append(w.limited, q)
	}
	q.window.Refused(now(), b.windowBytes)
	q.Backlogged = true
	q.refused = append(q.refused, refusedBatch{b, b.windowBytes})
}

func (w *writer) resendRefused(q *nodeQueue) {
	for len(q.refused) > 0 {
		b := q.refused[0]
		gone := w.discard(b.batch)
		if !gone && !q.window.MayResend() {
			return
		}
		q.refused[0], q.refused = refusedBatch{}, q.refused[1:]
		q.window.Resent(b.bytes)
		if !gone {
			w.client.counters.retries.Add(1)
			b.replyWithin = w.allowedHold(flow.MaxBacklog)
			w.submit(b.batch)
		}
	}
}

// waitForRoom keeps a call back if it needs a node whose window is full. It waits for the fullest.
func (w *writer) waitForRoom(at instant, c *writeCall, e *encoding) bool {
	if len(w.limited) == 0 {
		return false
	}
	var fullest *nodeQueue
	for i := range e.updates {
		q := w.queueFor(e.updates[i].Shard)
		if q.window.Fullness() >= 1 && (fullest == nil || q.window.Fullness() > fullest.window.Fullness()) {
			fullest = q
		}
	}
	if fullest == nil {
		return false
	}
	fullest.waiting.Push(at, waitingCall{c, e}, len(e.bytes)+len(e.updates)*bytesPerUpdate)
	w.shedExpired(at, fullest)
	return true
}

func (w *writer) shedExpired(at instant, q *nodeQueue) {
	for {
		c, expired := q.waiting.Expired(at, w.client.config.MaxPendingBytes/2/len(w.limited))
		if !expired {
			return
		}
		w.recycle(c.encoded)
		w.abortCall(&c.call, errShed)
	}
}

// releaseWaiting sends the flights that may leave.
func (w *writer) releaseWaiting(at instant) {
	for _, q := range w.limited {
		w.shedExpired(at, q)
		if q.window.BeginFlight(at, q.Bytes()) {
			w.sendFlight(at, q)
		}
	}
	w.limited = slices.DeleteFunc(w.limited, func(q *nodeQueue) bool { return !q.window.Limited() })
}

// sendFlight sends the refused batches and the waiting calls that there is room for, unless their callers have gone.
func (w *writer) sendFlight(at instant, q *nodeQueue) {
	w.cork()
	defer w.uncork()
	w.resendRefused(q)
	for !q.waiting.Empty() && q.window.Fullness() < 1 {
		if c := q.waiting.Next(at); c.state == callWaiting {
			w.add(at, c.writeCall, c.encoded)
		}
	}
	w.sendQueue(at, q, false)
	if q.waiting.Empty() && len(q.refused) == 0 {
		q.window.LiftIfRecovered(at)
	}
	q.Backlogged = q.window.Limited()
}
