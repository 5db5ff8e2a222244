package node

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
)

const (
	holdLimit    = 250 * time.Millisecond
	maxHeldBytes = 8 << 20
	// heldOverhead stands for a held read's own size.
	heldOverhead = 128
)

// heldRead waits for an election to end, a lease to be renewed, a quorum round, or entries to be applied.
type heldRead struct {
	wire.Read
	out    *outbox
	until  time.Time
	ticket replica.Ticket
	// seen is the view of the last try. Another try is useless until it changes.
	seen *host.View
}

func newHeldRead(out *outbox, r wire.Read) heldRead {
	r.Query = bytes.Clone(r.Query)
	return heldRead{Read: r, out: out, until: time.Now().Add(holdLimit)}
}

func (r *heldRead) size() int64 { return int64(len(r.Query)) + heldOverhead }

// readHolder keeps waiting reads off their connections, so that one shard's election
// doesn't delay the reads of others.
type readHolder struct {
	node  *Node
	due   signal
	bytes atomic.Int64

	mu      sync.Mutex
	arrived []heldRead

	// The rest belongs to run.
	reads   []heldRead
	answer  []byte
	toFlush flushList
}

func (h *readHolder) init(n *Node) { h.node, h.due = n, newSignal() }

func (h *readHolder) add(reads []heldRead) {
	h.mu.Lock()
	for _, r := range reads {
		if h.bytes.Load() > maxHeldBytes {
			h.node.metrics.refuse("too_many_waiting", 1)
			r.out.add(wire.Reply{Tag: r.Tag, Status: wire.Overloaded, Body: []byte("too many reads are waiting")})
			continue
		}
		h.bytes.Add(r.size())
		h.arrived = append(h.arrived, r)
	}
	h.mu.Unlock()
	h.due.raise()
}

func (h *readHolder) viewsChanged() {
	if h.bytes.Load() > 0 {
		h.due.raise()
	}
}

func (h *readHolder) run() {
	expiry := time.NewTimer(holdLimit)
	defer expiry.Stop()
	for {
		select {
		case <-h.node.ctx.Done():
			return
		case <-h.due:
		case <-expiry.C:
		}
		h.mu.Lock()
		h.reads, h.arrived = append(h.reads, h.arrived...), slices.Delete(h.arrived, 0, len(h.arrived))
		h.mu.Unlock()
		h.retry()
		if len(h.reads) > 0 {
			expiry.Reset(time.Until(h.reads[0].until))
		}
	}
}

func (h *readHolder) retry() {
	now, kept := time.Now(), 0
	var asking []int
	for _, r := range h.reads {
		expired := !now.Before(r.until)
		if view := h.node.readPath.View(r.Shard); view != r.seen || view == nil || expired {
			r.seen = view
			reply, next := h.node.readPath.Read(h.answer[:0], r.Read, r.ticket, systemClock{})
			if next == host.Large {
				h.node.largeReader.add(r.out, r.Read, r.ticket)
				h.bytes.Add(-r.size())
				continue
			}
			if next == host.Reply || expired {
				h.node.metrics.countRead(r.Shard, reply.Status)
				if r.out.add(reply) > flow.FullBytes {
					r.out.flush()
				}
				h.toFlush.note(r.out)
				h.bytes.Add(-r.size())
				h.answer = reply.Body
				continue
			}
			if next == host.AskTicket {
				asking = append(asking, kept)
			}
		}
		h.reads[kept] = r
		kept++
	}
	h.reads = slices.Delete(h.reads, kept, len(h.reads))
	h.toFlush.flush()
	if len(asking) > 0 {
		h.node.step(func(host *host.Host) {
			for _, i := range asking {
				r := &h.reads[i]
				r.ticket = host.TicketFor(r.Shard, r.Mode)
				if r.Mode == wire.Quorum {
					h.node.metrics.quorumReads.Inc()
				}
			}
		})
	}
}
