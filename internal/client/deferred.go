package client

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// deferredEvents is one queue of the updates that a client has for a node, from the checks that it has held back. In a packet of its own, each
// would cost the overloaded node most of what its check would have. So they leave together, if possible with a read.
//
// The node's answers lack them meanwhile. So an update waits for the node's spare time, at the pace of a flow.DeferredPace, only if its check has a
// hot key, or in a flood. The node flags its answers about the keys that the client names (heldkeys.go), and all of them while it is told of a flood's backlog.
type deferredEvents struct {
	writes []*write // oldest first
	pace   flow.DeferredPace
	// All of the node's replies from floodFrom to floodTo have shown a flood. Both are zero if the latest has not.
	floodFrom, floodTo flow.Instant
	// ofFlood counts the writes up to the last one that was queued in a flood. They wait for spare time until pacedUntil.
	ofFlood    int
	pacedUntil flow.Instant
	// tellAt is when the node must next be told of a backlog, so that it goes on flagging its answers.
	tellAt flow.Instant
	// unnamed counts the last writes, which nameHeldKeys has yet to see.
	unnamed int
}

// pacedPerFlood bounds the wait of a flood's updates, as a multiple of the flood's length so far. So a short flood flags answers only briefly.
const pacedPerFlood = 3

// deferredQueue names one of a node's queues.
type deferredQueue uint8

const (
	// ofHotChecks is for the updates of checks with a hot key, apart from those in ofBots. Once they can wait no longer, they are sent whatever that
	// costs. It includes an event's only hot entity among several, such as a merchant in its sale. Giving that one up would spare the nodes
	// little, and would flag all of the merchant's payments until a repair.
	ofHotChecks deferredQueue = iota
	ofOrdinaryChecks
	// ofBots is for other hot keys. Their updates never go at the cost of ordinary checks. If that loses them, the marks concern only those keys,
	// and one span covers any number of them.
	ofBots
	deferredQueues
)

// queueFor returns the queue for the update that a query of a held-back check brings.
func (k *Check) queueFor(c *Client, query *codec.Query) deferredQueue {
	switch {
	case k.draw.hotKeys == 0:
		return ofOrdinaryChecks
	case !c.isHot(query) || k.draw.hotKeys == 1 && len(k.saveAfter.writes) > 1:
		return ofHotChecks
	}
	return ofBots
}

func (n *node) hasDeferred() bool {
	return len(n.deferred[ofOrdinaryChecks].writes)+len(n.deferred[ofHotChecks].writes)+len(n.deferred[ofBots].writes) > 0
}

// noteCuts takes the cuts in the reply to a check that saves after.
func (d *deferredEvents) noteCuts(now flow.Instant, cuts wire.Cuts) {
	switch {
	case !cuts.IsFlood():
		d.floodFrom, d.floodTo = 0, 0
	case d.floodTo == 0 || now-d.floodTo > 2*flow.DecayTime: // a fleet's client may hear no more until the cut has lapsed
		d.floodFrom, d.floodTo = now, now
	default:
		d.floodTo = now
	}
}

// isFlooded reports false for the deep cuts that follow a stall for a moment.
func (d *deferredEvents) isFlooded(now flow.Instant) bool {
	return d.floodTo-d.floodFrom >= flow.MaxHold && now-d.floodTo < flow.DecayTime
}

// isPaced reports whether the oldest update may wait for the node's spare time.
func (d *deferredEvents) isPaced(now flow.Instant) bool {
	return d.ofFlood > 0 && now < min(d.tellAt, d.pacedUntil) || d.writes[0].queue != ofOrdinaryChecks
}

// oldest returns when the check of the first update began. It is zero if that update has ended, and so has only to be discarded.
func (d *deferredEvents) oldest() flow.Instant {
	if d.writes[0].done {
		return 0
	}
	return d.writes[0].save.Began
}

// isBacklog reports whether the queue has a flood's updates, or has been stuck behind the node's eventThrottle.
func (d *deferredEvents) isBacklog(now flow.Instant) bool {
	return d.ofFlood > 0 || len(d.writes) > 0 && !d.writes[0].done && now-d.writes[0].save.Began > flow.MaxHold
}

// mayBeMissed reports whether an answer that arrives now may lack a backlog, whose last updates may still be on their way.
func (d *deferredEvents) mayBeMissed(now flow.Instant) bool {
	return now < d.tellAt || d.isBacklog(now)
}

// tellBacklog is isBacklog for an operation that is about to leave.
func (d *deferredEvents) tellBacklog(now flow.Instant) bool {
	isBacklog := d.isBacklog(now)
	if isBacklog {
		d.tellAt = now + flow.BacklogShows/2
	}
	return isBacklog
}

var errHotEventsFull = api.Errorf(api.CodeOverloaded, "a hot key has more events than its node has time for, or the client has memory for")

// isUnsent reports whether no node has been sent the event of a check, and so none has counted it.
func (w *write) isUnsent() bool { return w.parked && w.tries == 0 && !w.rerouted }

// mayWait reports whether a shard would still accept the event after all the time for which it is tried.
func (s *eventSave) mayWait() bool {
	return s.Wall.Sub(s.event[0].Time) < api.MaxLateness-flow.SaveAfterTimeout
}

// deferEvent keeps the event of a check that was held back. It shares the memory of refused events, so that a flood leaves room for
// the events of the checks that are sent.
func (c *Client) deferEvent(w *write) {
	// A hot key's updates stop short of keepRefusedEvent's limit, which leaves room for the other keys of their shard.
	if w.queue == ofBots && c.retries.refusedEvents+c.shards[w.shard].refusedEvents > c.config.MaxPendingBytes/16*7 {
		c.fail(&w.op, errHotEventsFull)
		return
	}
	if !c.keepRefusedEvent(&w.op) {
		c.fail(&w.op, errQueueFull)
		return
	}
	c.queueDeferred(w)
}

func (c *Client) queueDeferred(w *write) {
	n := c.nodeFor(int(w.shard))
	d := &n.deferred[w.queue]
	if len(d.writes) == 0 {
		d.pace.Begin(c.now)
		if !slices.Contains(c.deferring, n) {
			c.deferring = append(c.deferring, n)
		}
	}
	d.unnamed++
	c.watchHeldKeys(w.save)
	if d.writes = append(d.writes, w); d.isFlooded(c.now) {
		d.ofFlood, d.pacedUntil = len(d.writes), max(d.pacedUntil, c.now+pacedPerFlood*(d.floodTo-d.floodFrom))
	}
	c.deferredDue = min(c.deferredDue, c.now+c.deferredGap())
}

// deferredGap is how long an update that isn't paced may wait for a read to leave with.
func (c *Client) deferredGap() flow.Instant { return flow.PaceFor(len(c.view.Nodes), 0).Acknowledge }

// moveDeferred is for a shard that has a new primary, which knows nothing of its predecessor's flood.
func (c *Client) moveDeferred(shard shardmap.ShardID) {
	for _, n := range c.deferring {
		if n == c.nodeFor(int(shard)) {
			continue
		}
		d, kept := &n.deferred[ofOrdinaryChecks], 0
		d.writes = slices.DeleteFunc(d.writes, func(w *write) bool {
			if w.shard != shard {
				kept++
				return false
			}
			if kept < d.ofFlood {
				d.ofFlood--
			}
			c.queueDeferred(w)
			return true
		})
	}
}

// sendDeferredAlong lets a node's next flight share the packet of a read.
func (c *Client) sendDeferredAlong(n *node) {
	for i := range n.deferred {
		switch d := &n.deferred[i]; {
		case len(d.writes) == 0:
		case !d.isPaced(c.now) || d.pace.Waited(c.now) >= flow.Gather || d.fillsAPacket(c.now):
			c.sendDeferredFlight(n, d)
		default:
			c.nameHeldKeys(d)
		}
	}
}

// sendDeferredIfDue sends the flights that have found no read to leave with.
func (c *Client) sendDeferredIfDue() {
	if c.now < c.deferredDue {
		return
	}
	wait := c.deferredGap()
	for _, n := range c.deferring {
		for i := range n.deferred {
			if d := &n.deferred[i]; len(d.writes) > 0 && (!d.isPaced(c.now) || d.isWorthAPacket(c.now) || c.isOverdue(d.writes[0])) {
				if d.fillsAPacket(c.now) && !n.cutsOrdinaryChecks(c.now) {
					wait = flow.Gather
				}
				c.sendDeferredFlight(n, d)
			}
		}
	}
	c.deferring = slices.DeleteFunc(c.deferring, func(n *node) bool { return !n.hasDeferred() })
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

// sendDeferred sends one flight from each of the node's queues.
func (c *Client) sendDeferred(n *node) {
	for i := range n.deferred {
		if d := &n.deferred[i]; len(d.writes) > 0 {
			c.sendDeferredFlight(n, d)
		}
	}
}

// sendDeferredFlight gives a node that has ordinary checks cut only the updates that must leave.
func (c *Client) sendDeferredFlight(n *node, d *deferredEvents) {
	// Behind a bot's endless updates, older ordinary ones would keep all of the node's answers flagged.
	if ordinary := &n.deferred[ofOrdinaryChecks]; len(ordinary.writes) > 0 && ordinary.oldest() < d.oldest() {
		c.sendDeferredFlight(n, ordinary)
	}
	room, sent := d.pace.Room(c.now, len(d.writes)), 0
	if n.cutsOrdinaryChecks(c.now) {
		room = 0
		n.deferred[ofBots].pace.NodeIsOverloaded(c.now)
	} else if d.writes[0].queue == ofBots && c.isOverdue(d.writes[0]) && len(n.events.shards) == 0 {
		d.pace.Urge(c.now, len(d.writes))
	}
	for bytes := 0; len(d.writes) > 0 && len(n.events.shards) == 0; {
		w := d.writes[0]
		// The rest of a large flight would delay the reads on their connection, and isn't worth a handshake for the other.
		w.small = bytes == 0 || bytes+len(w.eventQuery) <= flow.SmallQueueBytes
		if hasRoom := sent < room && (w.small || n.conns[writeOp] != nil); !hasRoom && d.isPaced(c.now) && !c.mustLeave(w) {
			break
		}
		d.writes[0], d.writes, d.ofFlood = nil, d.writes[1:], max(d.ofFlood-1, 0)
		if !c.discard(&w.op) {
			sent, bytes = sent+1, bytes+len(w.eventQuery)
			c.route(&w.op)
		}
	}
	d.pace.Sent(c.now, sent, len(d.writes) > 0 && !n.cutsOrdinaryChecks(c.now))
	c.nameHeldKeys(d)
}

func (n *node) cutsOrdinaryChecks(now flow.Instant) bool {
	for class := range n.cuts {
		if n.cutFor(now, class, 0) > 0 {
			return true
		}
	}
	return false
}

func (c *Client) mustLeave(w *write) bool {
	return c.closing || w.done || !w.wanted() || w.queue != ofBots && c.isOverdue(w)
}

// isOverdue reports whether the client would risk giving an event up by keeping it: it has used half of its time, or such events
// half of the memory that one shard's may take.
func (c *Client) isOverdue(w *write) bool {
	return c.closing || w.done || c.now-w.save.Began >= flow.MaxDeferred || c.retries.refusedEvents > c.config.MaxPendingBytes/8
}
