package flow

import "time"

// Waitlist holds the calls that wait for room in a Window. Each may wait for nearly as long as its caller does, so the backlog of a
// stall or a peak is saved afterwards. While the wait is short they go in order. Once it is long the newest go first, so that
// new events count promptly and the backlog gets the room that they leave.
//
// A call that has waited in vain shows that the overload outlasts its callers. From then on calls with such timeouts expire
// after sheddingWait, as in CoDel, so that they fail fast and little is left to work off when the overload ends.
type Waitlist[T any] struct {
	calls []waitingCall[T]
	// inVain is the patience of the last call that used up all of it. It counts until sheddingUntil, which is DecayTime after a call last expired.
	inVain        time.Duration
	sheddingUntil Instant
}

type waitingCall[T any] struct {
	call     T
	since    Instant
	patience time.Duration
	// expiresAt is earlier than since plus patience if the call has already waited for another node.
	expiresAt Instant
}

// Empty reports whether no call waits.
func (l *Waitlist[T]) Empty() bool { return len(l.calls) == 0 }

// Push adds a call that was made at began. A timeout of zero means no limit.
func (l *Waitlist[T]) Push(now Instant, call T, began Instant, timeout time.Duration) {
	patience := max(timeout-sheddingWait, MaxWait)
	if timeout == 0 {
		patience = PendingTimeout
	}
	l.calls = append(l.calls, waitingCall[T]{call, now, patience, began + patience})
}

// Next removes the call that should go next. There must be one.
func (l *Waitlist[T]) Next(now Instant) T {
	if now-l.calls[0].since < sheddingWait/2 {
		return l.RemoveOldest()
	}
	last := len(l.calls) - 1
	newest := l.calls[last]
	l.calls[last] = waitingCall[T]{}
	l.calls = l.calls[:last]
	return newest.call
}

// ExpiresOldest reports whether the oldest call has waited too long. If so, the caller must remove it.
func (l *Waitlist[T]) ExpiresOldest(now Instant) bool {
	switch oldest := &l.calls[0]; {
	case now > oldest.expiresAt:
		l.inVain = oldest.patience
	case now >= l.sheddingUntil || now-oldest.since <= sheddingWait || oldest.patience > l.inVain+MaxWait:
		return false
	}
	l.sheddingUntil = now + DecayTime
	return true
}

// RemoveOldest removes the call that has waited longest. There must be one.
func (l *Waitlist[T]) RemoveOldest() T {
	oldest := l.calls[0]
	l.calls[0] = waitingCall[T]{}
	l.calls = l.calls[1:]
	return oldest.call
}
