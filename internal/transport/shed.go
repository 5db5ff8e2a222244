package transport

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// waitingCall is a call of which nothing has been sent, since one of its nodes has no room.
type waitingCall struct {
	*writeCall
	encoded *encoding
}

var errShed = api.Errorf(api.CodeOverloaded, "the cluster has more writes than it can save, and this one was not sent")

// congested takes note of a batch that a node has refused because it is behind.
func (w *writer) congested(t *trip, node shardmap.NodeID) {
	q := w.queueOf(node)
	if t.window != &q.window {
		t.leaveWindow()
		t.countIn(&q.window, t.wireBytes)
	}
	if !q.window.Limited() {
		w.limited = append(w.limited, q)
	}
	q.window.Refused(now())
}

// waitForRoom keeps a call back if it needs a node whose window is full. It waits for the fullest.
func (w *writer) waitForRoom(t instant, c *writeCall, e *encoding) bool {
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
	fullest.waiting.Push(t, waitingCall{c, e}, len(e.bytes)+len(e.updates)*bytesPerUpdate)
	w.shedExpired(t, fullest)
	return true
}

func (w *writer) shedExpired(t instant, q *nodeQueue) {
	for {
		c, expired := q.waiting.Expired(t, w.client.config.MaxPendingBytes/2/len(w.limited))
		if !expired {
			return
		}
		w.recycle(c.encoded)
		w.abortCall(&c.call, errShed)
	}
}

// releaseWaiting sends on the calls that there is now room for, unless their callers have gone.
func (w *writer) releaseWaiting(t instant) {
	for _, q := range w.limited {
		w.shedExpired(t, q)
		for !q.waiting.Empty() && q.window.Fullness() < 1 {
			if c := q.waiting.Next(t); c.state == callWaiting {
				w.add(t, c.writeCall, c.encoded)
			}
		}
		q.Backlogged = !q.waiting.Empty()
		if !q.Backlogged {
			q.window.Relax(t)
		}
	}
	w.limited = slices.DeleteFunc(w.limited, func(q *nodeQueue) bool { return !q.window.Limited() })
}
