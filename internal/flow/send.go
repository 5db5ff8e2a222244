package flow

import "time"

// SendQueue is the updates that a client has gathered for one node.
type SendQueue struct {
	// Backlogged says that the node's Window has a bound. The queue then leaves only in a flight that the window allows.
	Backlogged bool

	since Instant
	bytes int
}

// Add notes an update.
func (q *SendQueue) Add(now Instant, bytes int) {
	if q.bytes == 0 {
		q.since = now
	}
	q.bytes += bytes
}

// Empty reports whether nothing waits.
func (q *SendQueue) Empty() bool { return q.bytes == 0 }

// Bytes is the size of what waits.
func (q *SendQueue) Bytes() int { return q.bytes }

// Small reports whether the queue is worth less than a packet of its own, and delays no read that it is sent with.
func (q *SendQueue) Small() bool { return q.bytes <= smallQueueBytes && !q.Backlogged }

// PiggybackFrom returns when the queue may leave with a read, if it is small. Before that it can't tell whether it will
// stay so.
func (q *SendQueue) PiggybackFrom(gather time.Duration) Instant { return q.since + gather/4 }

// Due returns when the queue must leave.
func (q *SendQueue) Due(gather time.Duration) Instant {
	if q.Backlogged {
		return Never
	}
	return q.since + gather
}

// Take empties the queue, and returns how long its node may hold the replies. Those to a large queue fill a packet
// anyway. A client that gathers for longer than usual gives the node more time in proportion, so one setting trades
// packets for waits.
func (q *SendQueue) Take(now Instant, gather time.Duration) (replyWithin time.Duration) {
	switch {
	case q.Backlogged:
		replyWithin = MaxBacklog
	case q.Small():
		const nodeDeadlinePerGather = int64(NodeDeadline / Gather)
		deadline := q.since + gather + gather*time.Duration(nodeDeadlinePerGather)
		replyWithin = max(deadline-now, 0)
	}
	q.bytes = 0
	return replyWithin
}

// Callers tells callers that are blocked on their writes from a stream that only passes through. A stream gains from
// gathering. Blocked callers only lose, since nobody else comes until they are answered. Their sign is that each
// answer brings the next call.
type Callers struct {
	unanswered int
	// away is how many were answered and haven't called again. They are expected until awayUntil, which later answers
	// don't put off: a busy stream always has a recent answer.
	away      int
	awayUntil Instant
	// streak counts the calls in a row that were expected.
	streak int
}

// Called notes a call.
func (c *Callers) Called(now Instant) {
	c.unanswered++
	if c.away > 0 && now < c.awayUntil {
		c.away, c.streak = c.away-1, c.streak+1
	} else {
		c.away, c.streak = 0, 0
	}
}

// Answered notes the end of a call.
func (c *Callers) Answered(now Instant) {
	if c.away > 0 && now >= c.awayUntil {
		c.away, c.streak = 0, 0
	}
	if c.away == 0 {
		c.awayUntil = now + ShortWait
	}
	c.unanswered, c.away = c.unanswered-1, c.away+1
}

// Blocked reports whether the callers' writes are urgent.
func (c *Callers) Blocked() bool { return c.streak >= max(blockedAfter, c.unanswered) }

// ExpectedBy returns when a client that has nothing in flight has waited enough for the callers that it has just answered.
func (c *Callers) ExpectedBy() Instant {
	if c.away == 0 {
		return 0
	}
	return c.awayUntil
}
