package requests

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
)

const (
	maxHeldBytes = 16 << 20
	// heldOverhead stands for a held read's own size.
	heldOverhead = 384
)

// heldRead waits for an election, a handover or a change of the schema to end, a lease to be renewed, or a tail exchange.
type heldRead struct {
	*operation
	until flow.Instant
	// The host gives a read that needsTicket its ticket in the next step.
	needsTicket bool
	ticket      replica.Ticket
	// seen is the view of the last try. Another try is useless until the view changes.
	seen *replicaset.View
}

func (r *heldRead) size() int64 { return int64(len(r.Query)+len(r.Command)) + heldOverhead }

// heldReads keeps waiting reads off their connections, so that one shard's election doesn't delay the reads of others.
type heldReads struct {
	// due is when a worker should next try them, or flow.Never.
	due         atomic.Int64
	needTickets atomic.Bool
	bytes       atomic.Int64

	// retrying lets one worker at a time try the reads, in the order of their arrival.
	retrying sync.Mutex
	spare    []*heldRead

	// mu guards reads, asking, and each read's ticket. Nothing waits for a shard's lock while it holds mu.
	mu     sync.Mutex
	reads  []*heldRead
	asking []*heldRead
}

// holdLimit returns how long a node holds a read. It leaves the client the time to ask another copy, if one may answer.
func holdLimit(op *operation) flow.Instant {
	limit, share := flow.MaxHold, flow.Instant(1)
	switch {
	case op.check.AwaitsKeptAnswer:
		limit, share = 5*flow.MinSilence, 2
	case op.check.AwaitsRenewal:
		share = 2
	case op.check.Mode == wire.Primary:
		limit, share = flow.MinSilence, 4
	case op.check.Mode == wire.PrimaryOnly:
		share = 2
	}
	if op.TimeLeft == 0 {
		return limit
	}
	return min(limit, op.TimeLeft/share)
}

// add reports whether there was room.
func (h *heldReads) add(r *heldRead) bool {
	if h.bytes.Load() > maxHeldBytes {
		return false
	}
	r.operation = r.detach()
	h.bytes.Add(r.size())
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reads = append(h.reads, r)
	if r.needsTicket {
		h.askTicket(r)
	}
	h.due.Store(0) // the view may have changed since the read's first try
	return true
}

// askTicket is called under mu.
func (h *heldReads) askTicket(r *heldRead) {
	r.needsTicket = true
	h.asking = append(h.asking, r)
	h.needTickets.Store(true)
}

// takeTickets starts a tail exchange for each read that needs one.
func (h *heldReads) takeTickets(from *replicaset.Host) {
	if !h.needTickets.Load() {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.needTickets.Store(false)
	for _, r := range h.asking {
		r.ticket, r.needsTicket = from.TicketFor(r.Shard), false
	}
	h.asking = slices.Delete(h.asking, 0, len(h.asking))
}

func (h *heldReads) viewsChanged() {
	if h.bytes.Load() > 0 {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.due.Store(0)
	}
}

// retryHeld tries the reads whose views have changed, and refuses those that have waited too long.
func (w *Worker) retryHeld(now flow.Instant) {
	h := &w.server.held
	if now < flow.Instant(h.due.Load()) || !h.retrying.TryLock() {
		return
	}
	defer h.retrying.Unlock()
	h.mu.Lock()
	reads := h.reads
	h.reads = h.spare
	h.due.Store(int64(flow.Never))
	h.mu.Unlock()

	due := flow.Never
	reads = slices.DeleteFunc(reads, func(r *heldRead) bool {
		if w.retry(now, r) {
			h.bytes.Add(-r.size())
			return true
		}
		due = min(due, r.until)
		return false
	})
	w.flushRetried()

	h.mu.Lock()
	defer h.mu.Unlock()
	arrived := h.reads
	h.reads = append(reads, arrived...)
	h.spare = slices.Delete(arrived, 0, len(arrived))
	h.due.Store(min(h.due.Load(), int64(due)))
}

func (w *Worker) flushRetried() {
	for _, out := range w.retried {
		out.flush() // an outbox that is listed again has nothing left to send
	}
	w.retried = slices.Delete(w.retried, 0, len(w.retried))
}

// retry reports whether the read has ended.
func (w *Worker) retry(now flow.Instant, r *heldRead) (ended bool) {
	server, expired := w.server, now >= r.until
	view := server.readPath.View(r.Shard)
	if view == r.seen && view != nil && !expired && !r.check.AwaitsKeptAnswer {
		return false
	}
	r.seen = view
	server.held.mu.Lock()
	ticket, asked := r.ticket, r.needsTicket
	server.held.mu.Unlock()

	r.now = now
	next := w.answer(r.operation, ticket, !expired)
	r.until = min(r.until, now+holdLimit(r.operation)) // it may now wait for something else
	switch {
	case next == replicaset.Large, next == replicaset.NeedsPages:
	case next == replicaset.Reply || expired:
		server.countRead(r.Shard, &r.check.Reply)
		if r.end() {
			w.retried = append(w.retried, &r.session.out)
		}
	case next == replicaset.AskTicket && !asked:
		server.held.mu.Lock()
		server.held.askTicket(r)
		server.held.mu.Unlock()
		return false
	default:
		return false
	}
	return true
}
