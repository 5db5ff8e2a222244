package flow

import "time"

// EventWindow bounds how many events of checks a client has in flight to one node, apart from those that travel inside
// their queries. Such events are never shed, so a flood leaves up to SaveAfterTimeout of them in the clients. If those
// were sent at once, reading them would keep the node from its peers and from new calls.
//
// It works as TCP's congestion window does. It starts small, doubles with each round trip while events wait, and halves
// at a refusal, after which it grows slowly. The zero value is ready for use.
type EventWindow struct {
	inFlight int
	// extra is the limit less firstEvents.
	extra     float64
	refusedAt Instant
	// Nothing leaves before resumeAt. The pause grows while the node saves nothing.
	pause    time.Duration
	resumeAt Instant
}

// RoomAt returns when the next event may leave, or Never if one in flight must end first.
func (w *EventWindow) RoomAt() Instant {
	if float64(w.inFlight) >= firstEvents+w.extra {
		return Never
	}
	return w.resumeAt
}

// Sent counts an event as in flight.
func (w *EventWindow) Sent() { w.inFlight++ }

// Ended notes that an event is no longer in flight. A window that falls out of use loses what it has gained.
func (w *EventWindow) Ended(othersWait bool) {
	w.inFlight--
	if w.inFlight == 0 && !othersWait {
		w.extra = min(w.extra, 0)
	}
}

// TimedOut narrows the window to its least, since the node has fallen silent and may yet read all that was in flight.
func (w *EventWindow) TimedOut(now Instant) { w.extra, w.refusedAt = fewestEvents-firstEvents, now }

// Served notes that the node has saved an event. The window grows only if it has held others back.
func (w *EventWindow) Served(now Instant, othersWait bool) {
	w.pause = 0
	if othersWait {
		w.extra += min(float64(now-w.refusedAt)/float64(DecayTime), 1)
	}
}

// Refused notes that the node has refused an event because it is behind. The refusals of one pause count once.
func (w *EventWindow) Refused(now Instant) {
	w.refusedAt = now
	if now >= w.resumeAt {
		w.extra = max((firstEvents+w.extra)/2, fewestEvents) - firstEvents
		w.pause = Backoff(w.pause)
		w.resumeAt = now + w.pause
	}
}
