package client

import (
	"slices"

	"github.com/latelydb/lately/internal/flow"
)

// A caller that hears of a failed check may act on it, and so may its customer, with another attempt. By then the nodes must have been sent the
// first attempt, although the client has held its check back. So such a check returns only in the step in which the last of its updates leaves,
// or the name of that update's key (heldkeys.go). It waits a moment for that, in which those can share the packets of other checks.

// heldChecks are the checks that have ended, and wait so.
type heldChecks struct {
	ended Finished
	// Their updates are in heldKeys.watched, from the number firstWatched on. All leave by due.
	firstWatched int
	due          flow.Instant
	// hasDropped says that one of those updates found no memory. If its event has ended, it is no longer watched, and its name waits on a connection.
	hasDropped bool
}

// isUntold reports whether the client keeps a held-back update, and no name stands for it.
func (c *Client) isUntold(w *write) bool {
	return w.wasHeldBack && !w.done && !w.hasLeft() && w.watch.name == nil && !c.namesAtOnce(w)
}

func (w *write) wasDropped() bool { return w.wasHeldBack && w.done && !w.isSettled }

func (w *write) hasLeft() bool { return w.conn != nil || w.isMerged }

// finishedListFor returns where a check goes that is ending.
func (c *Client) finishedListFor(k *Check) *Finished {
	h, wait, isUntold := &c.heldChecks, flow.HeldCheckWait, false
	for i := 0; k.saveAfter != nil && i < len(k.saveAfter.writes); i++ {
		w := &k.saveAfter.writes[i]
		h.hasDropped = h.hasDropped || w.wasDropped()
		isUntold = isUntold || w.wasDropped() || c.isUntold(w)
	}
	if !isUntold {
		return &c.out.Finished
	}
	if h.due == flow.Never {
		h.firstWatched = c.heldKeys.passed + len(c.heldKeys.watched)
	}
	if k.Timeout > 0 {
		wait = min(wait, k.timeLeft(c.now)/2)
	}
	h.due = min(h.due, c.now+wait)
	return &h.ended
}

// returnHeldChecks runs at the end of each step, and returns when it is next due.
func (c *Client) returnHeldChecks() flow.Instant {
	h, keys := &c.heldChecks, &c.heldKeys
	if c.now < h.due && !c.closing && !c.closed {
		return h.due
	}
	var flown []*node
	for i := max(h.firstWatched-keys.passed, 0); i < len(keys.watched) && h.due != flow.Never && !c.closed; i++ {
		w := keys.watched[i]
		if w == nil || !w.wasHeldBack || w.hasLeft() {
			continue
		}
		if n := c.nodeFor(int(w.shard)); !w.isOfFlood && !slices.Contains(flown, n) {
			flown = append(flown, n)
			c.sendFlight(n)
		}
		if keys.watched[i] == w && !w.hasLeft() { // its window has no room, or it is a flood's first
			keys.watched[i] = nil
			c.nameKeyOf(w)
			c.hurryName(w.watch.name, c.Primary(w.shard))
		}
	}
	for i := 0; h.hasDropped && i < len(keys.conns); i++ {
		keys.conns[i].heldKeysDue, keys.sendAt = c.now, c.now
	}
	c.out.Finished.include(h.ended)
	*h = heldChecks{due: flow.Never}
	return flow.Never
}
