package flow

import "time"

// Window bounds what a client has in flight to a node that is refusing writes. Until a refusal it has no bound.
type Window struct {
	inFlight int
	// limit is zero if there is none.
	limit int
	cutAt Instant
}

// Add counts bytes as in flight, or with a negative number as no longer so.
func (w *Window) Add(bytes int) { w.inFlight += bytes }

// Limited reports whether there is a bound.
func (w *Window) Limited() bool { return w.limit > 0 }

// Fullness is 1 or more if new calls must wait.
func (w *Window) Fullness() float64 {
	if !w.Limited() {
		return 0
	}
	return float64(w.inFlight) / float64(w.limit)
}

// Refused narrows the window by a quarter, once for all the refusals of one NodeTime.
func (w *Window) Refused(now Instant) {
	switch {
	case !w.Limited():
		w.limit, w.cutAt = max(w.inFlight/2, 1), now
	case now-w.cutAt >= NodeTime:
		w.limit, w.cutAt = max(min(w.limit, w.inFlight)*3/4, 1), now
	}
}

// Served widens a full window, the faster the longer ago it was narrowed. So it stays near the node's capacity while
// refusals go on, and doubles with each round trip well before the calls that wait for it expire.
func (w *Window) Served(now Instant, bytes int) {
	if w.Fullness() >= 1 {
		w.limit += int(float64(bytes) * min(float64(max(now-w.cutAt, 0))/float64(MaxWait/4), 1))
	}
}

// Relax lifts the bound once the node has refused nothing for a while. Call it only while no call waits for room.
func (w *Window) Relax(now Instant) {
	if now-w.cutAt > Memory {
		w.limit = 0
	}
}

// Backoff returns a refused batch's next pause, given its last one or zero.
func Backoff(last time.Duration) time.Duration { return min(max(2*last, Round), maxBackoff) }

// Waitlist holds the calls that wait for room in a Window. While the wait is short they go in order. Once it is long
// the newest go first, since their callers are the likeliest to be still waiting, and the oldest expire.
type Waitlist[T any] struct {
	calls []waitingCall[T]
	bytes int
}

type waitingCall[T any] struct {
	call  T
	bytes int
	since Instant
}

// Empty reports whether no call waits.
func (l *Waitlist[T]) Empty() bool { return len(l.calls) == 0 }

// Push adds a call.
func (l *Waitlist[T]) Push(now Instant, call T, bytes int) {
	l.calls, l.bytes = append(l.calls, waitingCall[T]{call, bytes, now}), l.bytes+bytes
}

// Next removes the call that should go next. There must be one.
func (l *Waitlist[T]) Next(now Instant) T {
	if now-l.calls[0].since < MaxWait/2 {
		return l.removeOldest()
	}
	last := len(l.calls) - 1
	newest := l.calls[last]
	l.calls[last] = waitingCall[T]{}
	l.calls, l.bytes = l.calls[:last], l.bytes-newest.bytes
	return newest.call
}

// Expired removes the oldest call, if it has waited too long or the list holds more than maxBytes.
func (l *Waitlist[T]) Expired(now Instant, maxBytes int) (call T, ok bool) {
	if l.Empty() || now-l.calls[0].since <= MaxWait && l.bytes <= maxBytes {
		return call, false
	}
	return l.removeOldest(), true
}

func (l *Waitlist[T]) removeOldest() T {
	oldest := l.calls[0]
	l.calls[0] = waitingCall[T]{}
	l.calls, l.bytes = l.calls[1:], l.bytes-oldest.bytes
	return oldest.call
}
