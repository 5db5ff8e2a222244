package flow

import (
	"slices"
	"time"
)

// ApplyQueue orders a node's committed entries, and says how many appliers should run. Fewer
// appliers mean fuller batches, fewer wake-ups, and a core for reads.
type ApplyQueue[T any] struct {
	// Cores is the most appliers that there are.
	Cores int
	// Importing gives up the core for reads sooner. Imports are let in only while few tasks wait, so they never look
	// far behind.
	Importing bool

	// awaited holds the tasks that clients wait for, and others the rest.
	awaited, others []queuedTask[T]
	bytes, running  int
	overloadedUntil Instant
}

type queuedTask[T any] struct {
	task  T
	bytes int
	since Instant
}

// Push adds a task.
func (q *ApplyQueue[T]) Push(now Instant, task T, bytes int, awaited bool) {
	queue := &q.others
	if awaited {
		queue = &q.awaited
	}
	*queue, q.bytes = append(*queue, queuedTask[T]{task, bytes, now}), q.bytes+bytes
}

// ApplyBacklog describes the tasks that wait.
type ApplyBacklog struct {
	Bytes int
	// Lag is how long the oldest has waited.
	Lag time.Duration
}

// Backlog describes the tasks that wait now.
func (q *ApplyQueue[T]) Backlog(now Instant) ApplyBacklog { return ApplyBacklog{q.bytes, q.lag(now)} }

// Behind reports whether the node is short of CPU, so that it should make reads share their wake-ups.
func (q *ApplyQueue[T]) Behind(now Instant) bool { return q.lag(now) > behindBy }

// HasRoomForHedges reports whether the node takes hedged reads. If it is behind they nearly always lose to the primary,
// and take CPU that it lacks. One that waits for its entity's entries would also put imports ahead of live writes.
func (q *ApplyQueue[T]) HasRoomForHedges(now Instant) bool { return !q.Importing && !q.Behind(now) }

func (q *ApplyQueue[T]) lag(now Instant) (lag time.Duration) {
	for _, queue := range [...][]queuedTask[T]{q.awaited, q.others} {
		if len(queue) > 0 {
			lag = max(lag, now-queue[0].since)
		}
	}
	return lag
}

// WantsApplier reports whether one more applier should start.
func (q *ApplyQueue[T]) WantsApplier(now Instant) bool {
	switch {
	case len(q.awaited)+len(q.others) == 0:
		return false
	case q.running == 0:
		return true
	case q.Importing:
		return q.bytes > q.running*FullBytes
	case q.running < q.Cores-1:
		return q.Behind(now)
	}
	return q.lag(now) > 2*RoundInterval
}

// Take appends an applier's next batch, and reports whether more of its kind waits behind it. If the batch
// is empty the applier should sleep, and otherwise it calls Done.
func (q *ApplyQueue[T]) Take(now Instant, batch []T) (_ []T, more bool) {
	if !q.WantsApplier(now) {
		return batch, false
	}
	q.running++
	queue := &q.awaited
	if len(q.awaited) == 0 || q.othersOverdue(now) {
		queue = &q.others
	}
	count, bytes := 0, 0
	for ; count < len(*queue) && bytes < applyBytes; count++ {
		batch, bytes = append(batch, (*queue)[count].task), bytes+(*queue)[count].bytes
	}
	*queue, q.bytes = slices.Delete(*queue, 0, count), q.bytes-bytes
	return batch, len(*queue) > 0
}

// othersOverdue reports whether the tasks that nobody waits for have given way for long enough. If they had to once,
// this is an overload and no slow second. Giving way then only hides the node's true speed from admission, so they do
// less of it, until the appliers have caught up.
func (q *ApplyQueue[T]) othersOverdue(now Instant) bool {
	limit := SecondaryLag
	if now < q.overloadedUntil {
		limit = MaxBacklog
	}
	overdue := len(q.others) > 0 && q.awaited[0].since-q.others[0].since > limit
	if overdue || now < q.overloadedUntil && q.lag(now) > limit {
		q.overloadedUntil = now + DecayTime
	}
	return overdue
}

// Done notes that an applier has finished its batch.
func (q *ApplyQueue[T]) Done() { q.running-- }
