package flow

import (
	"slices"
	"time"
)

// ApplyQueue orders a node's committed entries. Those that clients wait for go first.
type ApplyQueue[T any] struct {
	// awaited holds the tasks that clients wait for, and others the rest.
	awaited, others []queuedTask[T]
	bytes           int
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
	*queue = append(*queue, queuedTask[T]{task, bytes, now})
	q.bytes += bytes
}

// ApplyBacklog describes the tasks that wait.
type ApplyBacklog struct {
	Bytes int
	// Awaited says that a client waits for one of them.
	Awaited bool
	// Lag is how long the oldest has waited, and AwaitedLag the oldest that a client waits for.
	Lag, AwaitedLag time.Duration
}

// Behind reports whether the node is short of CPU.
func (b ApplyBacklog) Behind() bool { return b.Lag > behindBy }

// IsOverdue reports whether the tasks have given way to checks for long enough.
func (b ApplyBacklog) IsOverdue() bool { return b.AwaitedLag > ChoreWait || b.Lag > unawaitedChoreWait }

// Empty reports whether no task waits.
func (q *ApplyQueue[T]) Empty() bool { return len(q.awaited)+len(q.others) == 0 }

// Backlog describes the tasks that wait now.
func (q *ApplyQueue[T]) Backlog(now Instant) ApplyBacklog {
	return ApplyBacklog{Bytes: q.bytes, Awaited: len(q.awaited) > 0, Lag: q.lag(now), AwaitedLag: lagOf(q.awaited, now)}
}

func (q *ApplyQueue[T]) lag(now Instant) time.Duration {
	return max(lagOf(q.awaited, now), lagOf(q.others, now))
}

func lagOf[T any](queue []queuedTask[T], now Instant) time.Duration {
	if len(queue) == 0 {
		return 0
	}
	return max(now-queue[0].since, 0)
}

// Take appends the next tasks to a batch: at least one if there is any, and about as many as take the time to apply.
func (q *ApplyQueue[T]) Take(now Instant, batch []T, within time.Duration) []T {
	queue := &q.awaited
	if len(q.awaited) == 0 || q.othersOverdue(now) {
		queue = &q.others
	}
	count, bytes, limit := 0, 0, max(int(min(within, maxBatchTime)/applyTimePerByte), 1)
	for ; count < len(*queue) && bytes < limit; count++ {
		batch = append(batch, (*queue)[count].task)
		bytes += (*queue)[count].bytes
	}
	*queue = slices.Delete(*queue, 0, count)
	q.bytes -= bytes
	return batch
}

// othersOverdue reports whether the tasks that nobody waits for have given way for long enough. If they had to once,
// this is an overload and no slow second. Giving way then only hides the node's true speed from admission, so they do
// less of it, until the node has caught up.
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
