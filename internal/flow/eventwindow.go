package flow

import (
	"math"
	"time"
)

// EventWindow bounds how many updates of checks a client has in flight to one node, apart from those that travel inside
// their queries. Such updates are never shed, so an overload leaves up to SaveAfterTimeout of them in the clients. If those
// were sent at once, reading them would keep the node from its peers and from new calls.
//
// It works as TCP's congestion window does. It starts small, doubles with each round trip while updates wait, and narrows
// when the node is behind, after which it grows slowly. The zero value is ready for use.
type EventWindow struct {
	inFlight int
	// extra is the limit less firstEvents.
	extra float64
	// fullAt is when it last held an update back.
	narrowedAt, fullAt, sentAt Instant
	// forcedAt is when it last grew although the node was behind, from forcedLimit. harmless, unless it is zero, is half of the
	// forcedLimit that overloaded the node at overloadedAt.
	forcedAt, overloadedAt Instant
	forcedLimit, harmless  float64
	// Nothing leaves before resumeAt. The pause grows while the node saves nothing.
	pause    time.Duration
	resumeAt Instant
}

func (w *EventWindow) limit() float64 { return firstEvents + w.extra }

// RoomAt returns when the next update may leave, or Never if one in flight must end first.
func (w *EventWindow) RoomAt() Instant {
	if float64(w.inFlight) >= w.limit() {
		return Never
	}
	return w.resumeAt
}

// IsWide reports whether the window has no pause, and is at least as large as at its start.
func (w *EventWindow) IsWide(now Instant) bool { return w.extra >= 0 && now >= w.resumeAt }

// NoteFull notes that an update has had to wait.
func (w *EventWindow) NoteFull(now Instant) { w.fullAt = now }

// Sent counts an update as in flight. A window that has fallen out of use loses what it has gained.
func (w *EventWindow) Sent(now Instant) {
	if w.inFlight == 0 && now-w.sentAt > MaxHold {
		w.extra = min(w.extra, 0)
	}
	w.inFlight, w.sentAt = w.inFlight+1, now
}

// Ended notes that so many updates are no longer in flight.
func (w *EventWindow) Ended(updates int) { w.inFlight -= updates }

// TimedOut narrows the window to its least, since the node has fallen silent and may yet read all that was in flight.
func (w *EventWindow) TimedOut(now Instant) { w.narrow(now, min(w.limit(), fewestEvents)) }

// Served notes that the node has dealt with an update. The window grows only while it holds others back.
func (w *EventWindow) Served(now Instant) {
	if w.pause = 0; now-w.fullAt < MaxBacklog {
		w.extra += min(float64(now-w.narrowedAt)/float64(DecayTime), 1)
	}
}

// Slow notes that the node has saved an update, but has no time to spare. The acknowledgements of one round trip count once.
func (w *EventWindow) Slow(now Instant) {
	if w.pause = 0; now-w.narrowedAt >= MaxBacklog/2 {
		w.narrow(now, w.limit()*3/4)
	}
}

// Force is Served for a node that has no time to spare, if the updates can wait no longer. After an overload the window grows slowly,
// is back at the size of that overload after retryOverloadAfter, and then grows ever faster.
func (w *EventWindow) Force(now Instant) {
	periods := float64(now-w.overloadedAt) / float64(retryOverloadAfter)
	if w.pause, w.forcedAt, w.forcedLimit = 0, now, w.limit(); w.harmless == 0 || w.limit() < w.harmless*math.Exp2(periods*periods) {
		w.Served(now)
	}
}

// Overloaded pauses the window, since the node is failing ordinary checks. If it was forced, it takes the blame and halves.
func (w *EventWindow) Overloaded(now Instant) {
	if w.forcedAt > w.overloadedAt && now-w.forcedAt < DecayTime && now-w.overloadedAt > MaxHold {
		w.harmless, w.overloadedAt = max(w.forcedLimit/2, 1), now
		w.narrow(now, min(w.harmless, w.limit())) // refusals may have narrowed it already
	}
	w.resumeAt = max(w.resumeAt, now+RoundInterval)
}

// Refused notes that the node has refused an update because it is behind. The refusals of one pause count once.
func (w *EventWindow) Refused(now Instant) {
	if w.narrowedAt = now; now >= w.resumeAt {
		w.narrow(now, max(w.limit()/2, min(w.limit(), fewestEvents)))
		w.pause = Backoff(w.pause)
		w.resumeAt = now + w.pause
	}
}

func (w *EventWindow) narrow(now Instant, limit float64) {
	w.extra, w.narrowedAt = max(limit, 1)-firstEvents, now
}
