package flow

import "time"

// Window bounds what a client has in flight to a node that is refusing writes. Until a refusal it has no bound.
//
// With many clients each one's window holds only a few writes, and their packets would cost the node more than the
// writes do. So a client with a bound sends in flights: one packet, and the next when that has been answered. The
// slower the node, the fewer packets it gets.
type Window struct {
	// pending is all that is gathered, sent or to be sent again, and refused is the last of those.
	pending, refused int
	// limit is zero if there is none. The refusals of the present pause narrow it to no less than least.
	limit, least int
	refusedAt    Instant
	// No flight leaves before resumeAt. The pause grows while the node serves nothing.
	pause    time.Duration
	resumeAt Instant
	// sentAt is when the last flight left.
	sentAt Instant
}

// Add counts bytes as pending, or with a negative number as no longer so.
func (w *Window) Add(bytes int) { w.pending += bytes }

// Limited reports whether there is a bound.
func (w *Window) Limited() bool { return w.limit > 0 }

// Fullness is 1 or more if new calls must wait.
func (w *Window) Fullness() float64 {
	if !w.Limited() {
		return 0
	}
	return float64(w.pending) / float64(w.limit)
}

// Refused narrows the window to what the node has taken, but by at most half in each pause, since a node that has stalled takes
// nothing. The bytes stay pending, and wait for MayResend.
func (w *Window) Refused(now Instant, bytes int) {
	w.refused, w.refusedAt = w.refused+bytes, now
	if !w.Limited() {
		w.limit, w.resumeAt = max(w.pending, 1), now
	}
	if now >= w.resumeAt {
		w.pause, w.least = Backoff(w.pause), (w.limit+1)/2
		w.resumeAt = now + w.pause
	}
	w.limit = min(w.limit, max(w.pending-w.refused, w.least))
}

// BeginFlight reports whether the client may send now, given how many of the pending bytes are only gathered. If so,
// those leave in one packet with all that there is room for.
func (w *Window) BeginFlight(now Instant, gathered int) bool {
	inFlight := w.pending - w.refused - gathered
	idle, full, due := inFlight <= 0, w.limit-inFlight >= FullBytes, now-w.sentAt >= sheddingWait
	if now < w.resumeAt || !idle && !full && !due {
		return false
	}
	w.sentAt = now
	return true
}

// MayResend reports whether there is room for a refused batch.
func (w *Window) MayResend() bool { return w.pending-w.refused < w.limit }

// Resent notes that refused bytes no longer wait.
func (w *Window) Resent(bytes int) { w.refused -= bytes }

// Served widens a full window, the faster the longer ago it was narrowed. So it stays near the node's capacity while
// refusals go on, and doubles with each round trip well before the calls that wait for it expire.
func (w *Window) Served(now Instant, bytes int) {
	w.pause = 0
	if w.Fullness() >= 1 {
		w.limit += int(float64(bytes) * min(float64(max(now-w.refusedAt, 0))/float64(recoveredAfter), 1))
	}
}

// LiftIfRecovered lifts the bound once the node has refused nothing for a while. Call it only while nothing waits for room.
func (w *Window) LiftIfRecovered(now Instant) {
	if now-w.refusedAt > recoveredAfter {
		w.limit = 0
	}
}

// Backoff returns a refused batch's next pause, given its last one or zero.
func Backoff(last time.Duration) time.Duration { return min(max(2*last, RoundInterval), maxBackoff) }
