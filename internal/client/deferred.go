package client

import (
	"slices"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
)

// deferredEvents holds the events of the checks that the client has held back, for one node. Sent at once, each would cost the
// overloaded node most of what its check would have. So they leave together, at the pace of a flow.DeferredPace.
type deferredEvents struct {
	writes []*write // oldest first
	pace   flow.DeferredPace
}

// isUnsent reports whether no node has been sent the event of a check, and so none has counted it.
func (w *write) isUnsent() bool { return w.parked && w.tries == 0 && !w.rerouted }

// mayWait reports whether a shard would still accept the event after all the time for which it is tried.
func (s *eventSave) mayWait() bool {
	return s.Wall.Sub(s.event[0].Time) < api.MaxLateness-flow.SaveAfterTimeout
}

// deferEvent keeps the event of a check that was held back. It shares the memory of refused events, so that a flood leaves room for
// the events of the checks that are sent.
func (c *Client) deferEvent(w *write) {
	if !c.keepRefusedEvent(&w.op) {
		c.fail(&w.op, errQueueFull)
		return
	}
	n := c.nodeFor(int(w.shard))
	if len(n.deferred.writes) == 0 {
		n.deferred.pace.Begin(c.now)
		if !slices.Contains(c.deferring, n) {
			c.deferring = append(c.deferring, n)
		}
	}
	n.deferred.writes = append(n.deferred.writes, w)
	if c.deferredDue == flow.Never {
		c.deferredDue = c.now + c.pace().AcknowledgeCheck
	}
}

// sendDeferredAlong lets a node's next flight share the packet of a read.
func (c *Client) sendDeferredAlong(n *node) {
	if d := &n.deferred; len(d.writes) > 0 && (d.pace.Waited(c.now) >= flow.Gather || d.fillsAPacket(c.now)) {
		c.sendDeferred(n)
	}
}

// sendDeferredIfDue sends the flights that have found no read to leave with.
func (c *Client) sendDeferredIfDue() {
	if c.now < c.deferredDue {
		return
	}
	wait := c.pace().AcknowledgeCheck
	for _, n := range c.deferring {
		if d := &n.deferred; len(d.writes) > 0 && (d.isWorthAPacket(c.now) || c.isOverdue(d.writes[0])) {
			if d.fillsAPacket(c.now) && !n.cutsOrdinaryChecks(c.now) {
				wait = flow.Gather
			}
			c.sendDeferred(n)
		}
	}
	c.deferring = slices.DeleteFunc(c.deferring, func(n *node) bool { return len(n.deferred.writes) == 0 })
	if c.deferredDue = flow.Never; len(c.deferring) > 0 {
		c.deferredDue = c.now + wait
	}
}

// isWorthAPacket reports whether the next flight would fill one, or has long found no read. A packet and its reply cost a node as much as twenty updates.
func (d *deferredEvents) isWorthAPacket(now flow.Instant) bool {
	return d.pace.Waited(now) >= flow.MaxWait/4 || d.fillsAPacket(now)
}

// fillsAPacket asks for only half of what a flight may hold, since the pace grows only while all of its room is used.
func (d *deferredEvents) fillsAPacket(now flow.Instant) bool {
	return d.pace.Room(now, len(d.writes))*len(d.writes[0].eventQuery) >= flow.SmallQueueBytes/2
}

// sendDeferred sends one flight. A node that has ordinary checks cut gets only the events that can wait no longer.
func (c *Client) sendDeferred(n *node) {
	d := &n.deferred
	room, sent := d.pace.Room(c.now, len(d.writes)), 0
	if n.cutsOrdinaryChecks(c.now) {
		room = 0
	}
	for bytes := 0; len(d.writes) > 0 && len(n.events.shards) == 0; {
		w := d.writes[0]
		// The rest of a large flight would delay the reads on their connection, and isn't worth a handshake for the other.
		w.small = bytes == 0 || bytes+len(w.eventQuery) <= flow.SmallQueueBytes
		if hasRoom := sent < room && (w.small || n.conns[writeOp] != nil); !hasRoom && !c.isOverdue(w) {
			break
		}
		d.writes[0], d.writes = nil, d.writes[1:]
		if !c.discard(&w.op) {
			sent, bytes = sent+1, bytes+len(w.eventQuery)
			c.route(&w.op)
		}
	}
	d.pace.Sent(c.now, sent, len(d.writes) > 0 && !n.cutsOrdinaryChecks(c.now))
}

func (n *node) cutsOrdinaryChecks(now flow.Instant) bool {
	for class := range n.cuts {
		if n.cutFor(now, class, 0) > 0 {
			return true
		}
	}
	return false
}

// isOverdue reports whether the client would risk giving an event up by keeping it: it has used half of its time, or such events
// half of the memory that one shard's may take.
func (c *Client) isOverdue(w *write) bool {
	return c.closing || w.done || c.now-w.save.Began >= flow.MaxDeferred || c.retries.refusedEvents > c.config.MaxPendingBytes/8
}
