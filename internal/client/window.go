package client

import (
	"slices"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
)

// throttle slows a client's writes to a node that has refused some because it is behind. An event needs all of its
// updates, on several nodes, so dropping updates at random would save almost no event whole. The client therefore sends
// the refused writes again, and keeps whole calls back until the node's window has room. A call fails once its caller can wait no longer.
type throttle struct {
	window flow.Window
	// refused are the writes to be sent again, which go before the waiting calls.
	refused      []refusedWrite
	waiting      flow.Waitlist[waitingCall]
	waitingBytes int
}

// waitingCall has its size beside it, since a call that ends gives up its encoding.
type waitingCall struct {
	*Write
	bytes int
}

// refusedWrite has its size beside it, since a late reply to an earlier attempt may yet take it out of the window.
type refusedWrite struct {
	*write
	bytes int
}

// errShed never claims that nothing was sent. A round with an older schema, or an earlier try by whoever passes this
// error on, may have saved a part of the event.
var errShed = api.Errorf(api.CodeOverloaded,
	"the cluster has more writes than it can save; this event may count for some of its entities, so send it again with the same ID")

// countIn adds bytes to what the write has in a window.
func (w *write) countIn(window *flow.Window, bytes int) {
	window.Add(bytes)
	w.window = window
	w.windowBytes += bytes
}

// leaveWindow is for a write that has ended, or that waits for something other than its node's speed.
func (w *write) leaveWindow() {
	if w.window != nil {
		w.window.Add(-w.windowBytes)
		w.window, w.windowBytes = nil, 0
	}
}

// throttle keeps a write that a node has refused because it is behind, and narrows the node's window.
func (c *Client) throttle(n *node, w *write, reason *api.Error) {
	w.refusal, w.small, w.tries, w.backoff = reason, false, 0, flow.Backoff(w.backoff)
	if w.window != &n.window {
		w.leaveWindow()
		w.countIn(&n.window, len(w.command))
	}
	if !n.window.Limited() {
		c.gatherer.throttled = append(c.gatherer.throttled, n)
	}
	n.window.Refused(c.now, w.windowBytes)
	n.refused = append(n.refused, refusedWrite{w, w.windowBytes})
}

// waitForRoom keeps a call back if it needs a node whose window is full, and reports so. It waits for the fullest.
func (c *Client) waitForRoom(call *Write) bool {
	if len(c.gatherer.throttled) == 0 {
		return false
	}
	e := call.encoding
	var fullest *node
	for i := range e.updates {
		n := c.nodeFor(e.updates[i].Shard)
		if n.window.Fullness() >= 1 && (fullest == nil || n.window.Fullness() > fullest.window.Fullness()) {
			fullest = n
		}
	}
	if fullest == nil {
		return false
	}
	bytes := len(e.bytes) + len(e.updates)*bytesPerUpdate
	fullest.waiting.Push(c.now, waitingCall{call, bytes}, call.Began, call.Timeout)
	fullest.waitingBytes, c.gatherer.waitingBytes = fullest.waitingBytes+bytes, c.gatherer.waitingBytes+bytes
	c.shedExpired(fullest)
	return true
}

// shedExpired fails the calls that have waited too long, or that there is no memory for.
func (c *Client) shedExpired(n *node) {
	for !n.waiting.Empty() && (c.hasTooManyWaiting(n) || n.waiting.ExpiresOldest(c.now)) {
		c.abort(&c.stopWaiting(n, n.waiting.RemoveOldest()).call, errShed)
	}
}

// hasTooManyWaiting reports whether the waiting calls fill their half of the client's memory for writes, and this node has more than its share.
func (c *Client) hasTooManyWaiting(n *node) bool {
	g, limit := &c.gatherer, c.config.MaxPendingBytes/2
	return g.waitingBytes > limit && n.waitingBytes > limit/len(g.throttled)
}

func (c *Client) stopWaiting(n *node, w waitingCall) *Write {
	n.waitingBytes, c.gatherer.waitingBytes = n.waitingBytes-w.bytes, c.gatherer.waitingBytes-w.bytes
	return w.Write
}

// sendThrottled sends each throttled node its next batch, once the last is answered or has timed out.
func (c *Client) sendThrottled() {
	g := &c.gatherer
	if len(g.throttled) == 0 || c.closed {
		return
	}
	for _, n := range g.throttled {
		c.shedExpired(n)
		if n.window.BeginFlight(c.now, n.gatheredBytes) {
			c.sendWithinWindow(n)
		}
	}
	g.throttled = slices.DeleteFunc(g.throttled, func(n *node) bool { return !n.window.Limited() })
}

// scheduleThrottled keeps the timer running while a node is throttled, since no reply need come to end its pause. It is
// the last thing in a step, because sending the other queues resets the gatherer's due time.
func (c *Client) scheduleThrottled() {
	if g := &c.gatherer; len(g.throttled) > 0 && !c.closed {
		g.due = min(g.due, c.now+flow.RoundInterval/2)
	}
}

// sendWithinWindow sends the refused writes and the waiting calls that there is room for, unless their callers have gone.
func (c *Client) sendWithinWindow(n *node) {
	for len(n.refused) > 0 {
		w := n.refused[0]
		if !c.discard(&w.op) && !n.window.MayResend() {
			break
		}
		n.refused[0], n.refused = refusedWrite{}, n.refused[1:]
		n.window.Resent(w.bytes)
		if !w.done {
			c.stats.Retries++
			w.ackWithin = flow.MaxBacklog
			c.route(&w.op)
		}
	}
	for !n.waiting.Empty() && n.window.Fullness() < 1 {
		if call := c.stopWaiting(n, n.waiting.Next(c.now)); call.waiting() {
			c.gather(call)
		}
	}
	c.sendQueue(n, false)
	if n.waiting.Empty() && len(n.refused) == 0 {
		n.window.LiftIfRecovered(c.now)
	}
}
