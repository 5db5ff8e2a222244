package client

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/datagram"
)

// outbox holds the updates of checks' events that go to one node without their queries: the client has held the check back, the node has
// refused the update, or an outage has stranded it. New calls never wait behind them.
//
// They leave in flights, with a read if there is one, and merged by shard (merge.go). Each hot key of a bot has a lane of its own, so its backlog delays no
// other key. The node's answers lack an update while it is here, so the client names the key of one that is late (heldkeys.go).
type outbox struct {
	// lanes are in the order of their turns. None is empty after a flight.
	lanes []*lane
	// prompt bounds the updates in flight that the node must take, and spare those that yield.
	prompt, spare flow.EventWindow
	// bytes is the size of the waiting updates. They have waited for a flight since flightAt.
	bytes    int
	flightAt flow.Instant
	// isStalled says that updates wait only for room in the prompt window, and so leave as soon as it has some.
	isStalled bool
	// hasBacklog says that the last flight has left updates behind that yield, and are old.
	hasBacklog bool
}

// outboxes is what a client's outboxes share.
type outboxes struct {
	// nodes are those whose outboxes have lanes.
	nodes []*node
	// turn is the update that a flight is routing, and flight lists those that it is about to merge.
	turn    *write
	flight  []*write
	builder codec.Builder
	// flightBytes is the size of the updates that the present flight has taken.
	flightBytes int
	// posts counts the updates that have entered a lane.
	posts uint64
}

// yielding says when an update gives way to its node's other work. The node pushes such an update back while it is short of time.
type yielding uint8

const (
	neverYields yielding = iota
	// yieldsUntilOverdue is for the updates of a flood, of a hot client, or of a check with a hot key. That includes an event's only hot entity
	// among several, such as a merchant in its sale. Giving it up would flag all of the merchant's payments until a repair.
	yieldsUntilOverdue
	// alwaysYields is for a bot's hot keys. If that loses their updates, the marks concern only those keys.
	alwaysYields
)

// assignLanes runs when a check starts to save its event.
func (k *Check) assignLanes(c *Client) {
	s := k.saveAfter
	// One hot key among several may be a merchant, whose withheld attempt flags all of its other payments. So a short or shallow cut delays none.
	isFloodedOut := func(f *flood) bool { return k.draw.cut.IsFlood() && f.isOn(c.now) }
	isHot := k.draw.hotKeys > 1 || c.now < c.limits.hotUntil ||
		k.draw.hotKeys == 1 && (len(s.writes) == 1 || k.draw.metDeepQueue || isFloodedOut(&c.limits.floodOfHot))
	isOfFlood := !isHot && isFloodedOut(&c.limits.flood)
	if !isHot && !isOfFlood || s.Wall.Sub(s.event[0].Time) >= api.MaxLateness-flow.SaveAfterTimeout {
		return // an old event that waited could become too late
	}
	for i := range k.plan.Queries {
		query := &k.plan.Queries[i]
		w := s.writeOf(query)
		if w == nil {
			continue
		}
		if w.isOfHotKey = c.isHot(query); w.isOfHotKey && (k.draw.hotKeys > 1 || len(s.writes) == 1) {
			w.lane = laneID{alwaysYields, wire.HashKey(query.Key())}
		} else {
			w.lane.yielding, w.isOfFlood = yieldsUntilOverdue, isOfFlood
		}
	}
}

// passLaneOn gives a write for a newer schema the place of those that it replaces. If it has several updates, the most urgent counts.
func (s *eventSave) passLaneOn(next *write) {
	for i, m := range next.members {
		var lane laneID
		for j := range s.writes {
			if former := &s.writes[j]; former.entity == s.updates[m.index].entity {
				lane, next.refusedEvent = former.lane, next.refusedEvent || former.refusedEvent
			}
		}
		if i == 0 || lane.yielding < next.lane.yielding {
			next.lane = lane
		}
	}
}

// laneID returns the first lane for an event whose caller was told that it is pending.
func (w *write) laneID() laneID {
	if w.isOfPendingEvent() {
		return laneID{}
	}
	return w.lane
}

// isOverdue reports whether the client would risk giving an update up by keeping it: it has used half of its time, or waiting events
// have taken a quarter of the client's memory.
func (c *Client) isOverdue(w *write) bool {
	return c.now-w.members[0].call.Began >= flow.MaxYield || c.retries.refusedEvents > c.config.MaxPendingBytes/4
}

// windowFor returns the spare window for an update that yields now.
func (c *Client) windowFor(n *node, w *write) *flow.EventWindow {
	if y := w.laneID().yielding; !c.closing && (y == alwaysYields || y == yieldsUntilOverdue && !c.isOverdue(w)) {
		return &n.outbox.spare
	}
	return &n.outbox.prompt
}

var errOutboxFull = api.Errorf(api.CodeOverloaded, "the client has more unsaved events of checks than its nodes have time for, or it has memory for")

// postUnsent takes an update that no node has been sent, since its check was held back. Such updates share the memory of refused events, which
// leaves room for the events of the checks that are sent. A bot's stop short of that limit, which leaves room for other keys.
func (c *Client) postUnsent(w *write) {
	limit := c.config.MaxPendingBytes / 16 * 7
	if w.lane.yielding == alwaysYields {
		limit = c.config.MaxPendingBytes / 8 * 3
	}
	if c.retries.refusedEvents >= limit {
		c.fail(&w.op, errOutboxFull)
		return
	}
	c.chargeAsRefused(&w.op)
	c.post(c.nodeFor(int(w.shard)), w)
}

// postAgain takes an update that the node has refused, or that has found no room in its window.
func (c *Client) postAgain(n *node, w *write) {
	c.post(n, w)
	w.tries = 0
	n.outbox.isStalled = n.outbox.isStalled || w.laneID().yielding == neverYields
}

// post adds an update to its lane in a node's outbox.
func (c *Client) post(n *node, w *write) {
	if c.discard(&w.op) {
		return
	}
	o, id := &n.outbox, w.laneID()
	if len(o.lanes) == 0 {
		if o.flightAt = c.now; !slices.Contains(c.outboxes.nodes, n) {
			c.outboxes.nodes = append(c.outboxes.nodes, n)
		}
	}
	w.postedBytes = max(len(w.eventQuery), len(w.command))
	o.bytes += w.postedBytes
	i := slices.IndexFunc(o.lanes, func(l *lane) bool { return l.id == id })
	if i < 0 {
		i, o.lanes = len(o.lanes), append(o.lanes, &lane{id: id})
	}
	c.outboxes.posts++
	o.lanes[i].push(w, c.outboxes.posts)
}

// sendEvent sends the update of a check's event to the node that routing has chosen, or has it wait for room there.
func (c *Client) sendEvent(n *node, w *write) {
	switch window := c.windowFor(n, w); {
	case n.id != c.Primary(w.shard): // it is the shard's scout
		w.transmit(c, n)
	case c.now < window.RoomAt():
		window.NoteFull(c.now)
		c.postAgain(n, w)
	default:
		window.Sent(c.now)
		w.eventWindow = window
		if w == c.outboxes.turn && w.mayMerge() {
			c.outboxes.flight = append(c.outboxes.flight, w)
		} else {
			w.transmit(c, n)
		}
	}
}

// eventConn returns the connection for an outbox's flights and for the names of keys. They share the packets of reads unless those are
// queued deeply. A node reads its connections in turn, so they would then arrive long after other clients' checks.
//
// A large flight leaves a channel as a large batch does, since it would take many datagrams. In a fleet that isn't worth a handshake.
func (c *Client) eventConn(n *node) *Conn {
	conn := n.conns[readOp]
	if conn == nil {
		return c.connTo(n, readOp)
	}
	isLarge := conn.channel != nil && c.outboxes.flightBytes > flow.SmallQueueBytes && (n.conns[writeOp] != nil || !flow.IsFleet(len(c.view.Nodes)))
	if isLarge || conn.owed > flow.DeepQueue || conn.unacknowledgedBytes >= flow.FullBytes {
		conn = c.connTo(n, writeOp)
	}
	return n.unlessItWaits(conn)
}

// dialForEvents is for a node that has its client hold checks back. The reads may queue deeply at any moment, and a handshake would then
// wait for the node too. A fleet's clients are too many to dial a busy node.
func (c *Client) dialForEvents(n *node) {
	if !flow.IsFleet(len(c.view.Nodes)) && n.path.failingSince[writeOp] == 0 && !c.closed {
		c.connTo(n, writeOp)
	}
}

// unlessItWaits returns the node's other connection if only that one sends at once. A client that is paused keeps whatever waits in it,
// and no node would know of those attempts. A TCP connection for reads is no substitute, since no window bounds the queue ahead of them.
func (n *node) unlessItWaits(preferred *Conn) *Conn {
	switch reads, writes := n.conns[readOp], n.conns[writeOp]; {
	case preferred.sendsAtOnce():
	case writes.sendsAtOnce():
		return writes
	case reads.sendsAtOnce() && reads.channel != nil:
		return reads
	}
	return preferred
}

// sendsAtOnce is false for a connection that is nil or still dialing, or whose channel may be full by the end of the step.
func (conn *Conn) sendsAtOnce() bool {
	return conn != nil && conn.connected && (conn.channel == nil || conn.channel.HasRoomFor(conn.frames.Len()+datagram.WindowBytes/4))
}

// noteEventServed widens the window that an update has left, unless it yields and the node has no time to spare.
func (c *Client) noteEventServed(n *node, w *write, nodeIsBehind bool) {
	if !nodeIsBehind {
		n.cuts.endOrdinary()
	}
	switch window := c.windowFor(n, w); {
	case !nodeIsBehind || window == &n.outbox.prompt:
		window.Served(c.now)
	case c.isOverdue(w):
		window.Force(c.now)
	default:
		window.Slow(c.now)
	}
}

// noteEventRefused narrows a window, and keeps the update that the node has refused because it is behind.
func (c *Client) noteEventRefused(n *node, w *write, reason *api.Error) {
	c.stats.Retries++
	if w.refusal = reason; !w.mayMerge() {
		w.backoff = flow.Backoff(w.backoff)
	}
	if w.yields {
		n.outbox.spare.Refused(c.now)
	} else {
		n.outbox.prompt.Refused(c.now)
	}
	c.postAgain(n, w)
}

// longestGather is how long a few updates may wait for a read to leave with. A packet and its reply cost a node as much as twenty updates.
func (c *Client) longestGather() flow.Instant { return flow.PaceFor(len(c.view.Nodes), 0).Acknowledge }

// flightDue returns when an outbox's next flight leaves without a read.
func (c *Client) flightDue(n *node) flow.Instant {
	o := &n.outbox
	due := o.flightAt + c.longestGather()
	if o.bytes >= flow.SmallQueueBytes && slices.ContainsFunc(o.lanes, func(l *lane) bool { return c.fillsAPacket(n, l) }) {
		due = o.flightAt + flow.Gather
	}
	if o.isStalled {
		due = min(due, o.prompt.RoomAt())
	}
	return due
}

// fillsAPacket reports whether a lane's window is large enough for a flight to be worth a packet of its own.
func (c *Client) fillsAPacket(n *node, l *lane) bool {
	window := &n.outbox.spare
	if !l.isEmpty() && !l.front().done {
		window = c.windowFor(n, l.front().write)
	}
	return window.IsWide(c.now)
}

// sendOutboxAlong lets a flight share the packet of a read.
func (c *Client) sendOutboxAlong(n *node) {
	if o := &n.outbox; len(o.lanes) > 0 && c.now-o.flightAt >= flow.Gather/4 && c.outboxes.turn == nil {
		c.sendFlight(n)
	}
}

// sendOutboxes sends the flights that are due, and returns when the next is.
func (c *Client) sendOutboxes() flow.Instant {
	s, due := &c.outboxes, flow.Never
	if c.closed {
		return due
	}
	for i := 0; i < len(s.nodes); i++ { // the list may grow meanwhile
		if n := s.nodes[i]; len(n.outbox.lanes) > 0 && c.now >= c.flightDue(n) {
			c.sendFlight(n)
		}
	}
	s.nodes = slices.DeleteFunc(s.nodes, func(n *node) bool { return len(n.outbox.lanes) == 0 })
	for _, n := range s.nodes {
		due = min(due, c.flightDue(n))
	}
	return due
}

// sendFlight sends as much as the windows have room for. The shared lanes go first, since each of their updates is about to flag another key.
// The hot keys then take turns.
func (c *Client) sendFlight(n *node) {
	o := &n.outbox
	if o.flightAt, o.isStalled = c.now, false; n.cutsOrdinaryChecks(c.now) { // the node would push back all that yields
		o.spare.Overloaded(c.now)
	}
	for c.sendShared(n) {
	}
	for passed := 0; passed < len(o.lanes); {
		l := o.lanes[0]
		copy(o.lanes, o.lanes[1:])
		o.lanes[len(o.lanes)-1] = l
		if passed++; c.sendFront(n, l) {
			passed = 0
		}
	}
	o.lanes = slices.DeleteFunc(o.lanes, (*lane).isEmpty)
	o.hasBacklog = slices.ContainsFunc(o.lanes, func(l *lane) bool {
		oldest := l.front()
		return l.id.yielding != neverYields && !oldest.done && c.now-oldest.members[0].call.Began > flow.MaxBacklog
	})
	c.sendMerged()
	c.outboxes.flightBytes = 0
}

// sendShared takes the most urgent update of the two shared lanes that its window has room for, and reports whether there was one.
func (c *Client) sendShared(n *node) bool {
	var first, second *lane
	for _, l := range n.outbox.lanes {
		switch {
		case l.id.yielding == alwaysYields || l.isEmpty():
		case first == nil || l.front().precedes(first.front()):
			first, second = l, first
		default:
			second = l
		}
	}
	return first != nil && c.sendFront(n, first) || second != nil && c.sendFront(n, second)
}

// sendFront reports whether it has taken an update from a lane.
func (c *Client) sendFront(n *node, l *lane) bool {
	if l.isEmpty() {
		return false
	}
	o, w := &n.outbox, l.front().write
	if !c.discard(&w.op) {
		if window := c.windowFor(n, w); c.now < window.RoomAt() {
			window.NoteFull(c.now)
			o.isStalled = o.isStalled || window == &o.prompt
			return false
		}
	}
	l.pop()
	o.bytes -= w.postedBytes
	c.outboxes.flightBytes += w.postedBytes
	switch c.outboxes.turn = w; {
	case w.done:
	case n.isBackedUp(c.now) && !n.isAvoided() && w.only == 0 && n.id == c.Primary(w.shard): // the windows keep its queue from growing
		w.sendTo(c, n)
	default:
		c.route(&w.op)
	}
	c.outboxes.turn = nil
	return true
}

// moveOutboxes is for a shard that has a new primary.
func (c *Client) moveOutboxes(shard shardmap.ShardID) {
	to := c.nodeFor(int(shard))
	for _, n := range c.outboxes.nodes {
		if n == to {
			continue
		}
		moves := func(w *write) bool {
			if w.shard != shard {
				return false
			}
			if n.outbox.bytes -= w.postedBytes; !c.discard(&w.op) {
				c.postAgain(to, w)
			}
			return true
		}
		for _, l := range n.outbox.lanes {
			l.removeIf(moves)
		}
	}
}

// hurryOutboxes is for a client that is closing, whose updates no longer yield.
func (c *Client) hurryOutboxes() {
	for _, n := range c.outboxes.nodes {
		n.outbox.isStalled = true
	}
}
