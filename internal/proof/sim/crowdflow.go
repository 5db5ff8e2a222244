package sim

import (
	"time"

	"github.com/latelydb/lately/internal/flow"
)

// The crowd imitates a client and its connection with these.

// sendQueue is the updates that a client has gathered for one node.
type sendQueue struct {
	// Backlogged says that the node's Window has a bound. The queue then leaves only in a flight that the window allows.
	Backlogged bool

	since flow.Instant
	bytes int
}

// Add notes an update.
func (q *sendQueue) Add(now flow.Instant, bytes int) {
	if q.bytes == 0 {
		q.since = now
	}
	q.bytes += bytes
}

// Empty reports whether nothing waits.
func (q *sendQueue) Empty() bool { return q.bytes == 0 }

// Bytes is the size of what waits.
func (q *sendQueue) Bytes() int { return q.bytes }

// Small reports whether the queue is worth less than a packet of its own, and delays no read that it is sent with.
func (q *sendQueue) Small() bool { return q.bytes <= flow.SmallQueueBytes && !q.Backlogged }

// PiggybackFrom returns when the queue may leave with a read, if it is small. Before that it can't tell whether it will
// stay so.
func (q *sendQueue) PiggybackFrom(gather time.Duration) flow.Instant { return q.since + gather/4 }

// Due returns when the queue must leave.
func (q *sendQueue) Due(gather time.Duration) flow.Instant {
	if q.Backlogged {
		return flow.Never
	}
	return q.since + gather
}

// Take empties the queue, and returns how long its node may hold the replies. Those to a large queue fill a packet
// anyway. A client that gathers for longer than usual gives the node more time in proportion, so one setting trades
// packets for waits.
func (q *sendQueue) Take(now flow.Instant, gather time.Duration) (replyWithin time.Duration) {
	switch {
	case q.Backlogged:
		replyWithin = flow.MaxBacklog
	case q.Small():
		const nodeDeadlinePerGather = int64(flow.NodeDeadline / flow.Gather)
		deadline := q.since + gather + gather*time.Duration(nodeDeadlinePerGather)
		replyWithin = max(deadline-now, 0)
	}
	q.bytes = 0
	return replyWithin
}

// heldReplies decides when one connection's acknowledgements leave. They wait only while another packet
// is likely to go the same way, and never past the deadline of any of them.
type heldReplies struct {
	unanswered int
	// readsUntil is how long another read is expected.
	readsUntil flow.Instant
	// due is zero if nothing is held.
	due flow.Instant
}

// Requested notes writes that were admitted, and whether reads came with them.
func (r *heldReplies) Requested(now flow.Instant, writes int, read bool) {
	r.unanswered += writes
	if read {
		r.readsUntil = now + flow.NodeDeadline
	}
}

// Acknowledged notes the reply to an admitted write, and reports whether it may be held. If so, see Due.
func (r *heldReplies) Acknowledged(now, deadline flow.Instant) (held bool) {
	r.unanswered--
	if deadline-now <= flow.ShortWait || r.unanswered <= 0 && now >= r.readsUntil {
		return false
	}
	if r.due == 0 || deadline < r.due {
		r.due = deadline
	}
	return true
}

// Holding reports whether any reply is held.
func (r *heldReplies) Holding() bool { return r.due != 0 }

// Due reports whether the held replies must leave now, given that it is asked once in each flow.ShortWait.
func (r *heldReplies) Due(now flow.Instant) bool { return r.Holding() && r.due-now <= flow.ShortWait }

// Sent notes that all replies have left.
func (r *heldReplies) Sent() { r.due = 0 }
