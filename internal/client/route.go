package client

import (
	"iter"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// shardState is what the client knows of one shard, and has waiting for it.
type shardState struct {
	// primary is zero until a node has named one. The client then guesses the one that the map prefers.
	primary shardmap.NodeID
	// lostCopy says that a node which the present map gives a copy has none.
	lostCopy bool
	epoch    uint64
	// position is that of the last reply which had one. Whatever is sent from now on is logged after it.
	position uint64
	furthest furthestReply
	// The primary has refused reads from refusingSince to refusedAt, as it does without a lease. Both are zero if it hasn't.
	refusingSince, refusedAt flow.Instant
	// leftEventBehind says that a check has asked another copy, while its event waited at the primary.
	leftEventBehind bool
	// replacedAt is when the client last learned of another primary.
	replacedAt flow.Instant
	// parked are the operations that wait for the successor of a primary that is away.
	parked []*op
	// scout is the one operation that may ask the other copies until scoutUntil.
	scout      *op
	scoutUntil flow.Instant
	// askedWhoLeads counts the questions of askWhoLeads, so that the copies take turns. The next may leave at askWhoLeadsAt.
	askedWhoLeads int
	askWhoLeadsAt flow.Instant

	// pending is the memory of its unfinished operations, by opKind, and backingOff is the part that a busy node refused.
	pending    [2]int
	backingOff int
	// refusedEvents is the part that operations with refusedEvent hold.
	refusedEvents int
	// queues hold the operations that no copy serves, by their copies. It is nil until the first outage. refusal is the latest reason.
	queues  *[anySecondary]outageQueue
	refusal *api.Error
	// open is where batches gather. It is nil until the first does.
	open *openBatch
}

// avoidFor is how long reads that another copy may answer skip a primary that has refused one.
const avoidFor = 50 * time.Millisecond

// Primary returns the node that the client takes for a shard's primary.
func (c *Client) Primary(shard shardmap.ShardID) shardmap.NodeID {
	if primary := c.shards[shard].primary; primary != 0 {
		return primary
	}
	return c.view.Shards[shard].Want[0]
}

// learnFrom takes what a reply says of its shard.
func (c *Client) learnFrom(conn *Conn, shard shardmap.ShardID, reply *wire.Reply, askedAt flow.Instant) {
	if reply.Status == wire.OK && reply.Position != 0 {
		c.shards[shard].position = reply.Position
	}
	if reply.Status == wire.OK {
		c.shards[shard].furthest.check(reply, askedAt, c.now)
	}
	c.learn(wire.Leadership{Shard: shard, Primary: reply.Primary, Epoch: reply.Epoch})
	if reply.Primary != 0 && reply.Primary != conn.Node {
		c.noteFollowed(c.byID[reply.Primary], conn.node, c.now-max(askedAt, conn.connectedAt))
	}
}

// learn takes a node's word for who leads a shard, unless a later epoch is known.
func (c *Client) learn(l wire.Leadership) {
	if l.Primary == 0 || int(l.Shard) >= len(c.shards) {
		return
	}
	s := &c.shards[l.Shard]
	if l.Epoch < s.epoch || l.Epoch == s.epoch && l.Primary == s.primary {
		return
	}
	newEpoch, former := l.Epoch > s.epoch, c.byID[c.Primary(l.Shard)]
	if s.primary != 0 {
		s.replacedAt = c.now
	}
	s.primary, s.epoch = l.Primary, l.Epoch
	s.refusingSince, s.refusedAt = 0, 0
	c.noteSuccessor(l.Shard, former)
	c.renameSoon()
	// Within an epoch, copies may name the old primary and its successor in turn. Only probes follow those.
	if newEpoch {
		if n := c.byID[l.Primary]; n != nil && n.isAvoided() {
			c.noteElected(n)
		}
		c.moveOutboxes(l.Shard)
		c.releaseAll(l.Shard)
		c.resendRefusedEvents(l.Shard)
	}
}

// route sends an operation, or queues it behind those that wait for its shard.
func (c *Client) route(o *op) {
	if c.shards[o.shard].queues != nil {
		if q := c.queueOf(o); q != nil && len(q.waiting) > 0 {
			c.enqueue(q, o)
			return
		}
	}
	c.tryNextCopy(o)
}

var (
	errNoCopy  = api.Errorf(api.CodeUnavailable, "no copy could serve it")
	errGivenUp = api.Errorf(api.CodeUnavailable, "its primary was removed, and the client knows of no successor")
)

// tryNextCopy sends an operation to the best copy that it hasn't asked. If none is left, it queues the operation.
func (c *Client) tryNextCopy(o *op) {
	if c.parkForElection(o) {
		return
	}
	n := c.choose(o, false)
	if n == nil {
		n = c.choose(o, true)
	}
	if n != nil && n.id != c.Primary(o.shard) && o.only == 0 {
		c.markRerouted(o)
		if !c.mayLeavePrimary(o) {
			n = c.usable(o, c.Primary(o.shard), true)
		}
	}
	if n != nil {
		o.tried[o.tries] = n.id
		o.tries++
		o.self.sendTo(c, n)
		return
	}
	o.tries = 0
	if o.refusal == nil && c.view.WasRemoved(c.Primary(o.shard)) { // no copy may be left to refuse, and only a refusal suggests the map
		c.noteRefusal(o, errGivenUp)
	}
	if q := c.queueOf(o); q != nil {
		c.enqueue(q, o)
		return
	}
	c.out.Refresh.Suggested = true
	c.fail(o, c.explain(o, errNoCopy))
}

// mayLeavePrimary reports whether an operation may ask a copy that the client doesn't take for the primary.
//
// A primary that is backed up is alive, and its peers are likely as busy. And to an operation that needs the primary, another
// copy can mostly just name it. So one such operation at a time asks, and the shard's others wait in its queue. While the
// primary is merely silent, that one pays as a probe does. Once it is unreachable, askWhoLeads asks in place of the writes.
func (c *Client) mayLeavePrimary(o *op) bool {
	s, primary, copies := &c.shards[o.shard], c.byID[c.Primary(o.shard)], o.self.copies(c)
	switch {
	case copies == anySecondary:
		return true
	case primary != nil && primary.silent == nil && primary.isBackedUp(c.now):
		return false
	case copies == anyFreshCopy:
		return true
	case copies == primaryToWrite && primary.isUnreachable(c.now):
		return false
	case c.now < s.scoutUntil:
		return s.scout == o
	case primary != nil && primary.silent != nil && !o.paid && (c.now < c.retries.budget.ProbeAt(c.now) || !c.payForRetry(o)):
		return false
	}
	s.scout, s.scoutUntil = o, c.now+minProbeGap
	return true
}

// choose returns the next node to ask, or nil. A lenient choice also takes a node that has only just fallen silent.
func (c *Client) choose(o *op, lenient bool) *node {
	if int(o.tries) == len(o.tried) {
		return nil
	}
	if o.only != 0 {
		if o.hasTried(o.only) {
			return nil
		}
		return c.node(o.only)
	}
	primary, copies := c.Primary(o.shard), o.self.copies(c)
	s := &c.shards[o.shard]
	avoided := copies == anyFreshCopy && s.refusedAt != 0 && c.now-s.refusedAt < avoidFor
	primaryLast := copies == anySecondary || avoided
	if !primaryLast {
		if n := c.usable(o, primary, lenient); n != nil {
			return n
		}
	}
	first := 0
	if copies == anySecondary {
		first = c.config.Rand.IntN(1 << 16)
	}
	for id := range c.secondaries(o.shard, first) {
		if n := c.usable(o, id, lenient); n != nil {
			return n
		}
	}
	if primaryLast && lenient {
		return c.usable(o, primary, lenient) // it may be serving again or have been deposed, and otherwise says why not
	}
	return nil
}

// secondaries yields the nodes of a shard's other copies, voters first. Unless first rotates them, the planned successor leads the
// list. So all clients ask the same stand-in, racing attempts meet there, and no client has to move again after the election.
func (c *Client) secondaries(shard shardmap.ShardID, first int) iter.Seq[shardmap.NodeID] {
	return func(yield func(shardmap.NodeID) bool) {
		group, primary := &c.view.Shards[shard], c.Primary(shard)
		lists := [...][]shardmap.NodeID{group.Want, nil}
		if group.Moving() {
			lists = [...][]shardmap.NodeID{group.Have, group.Want}
		}
		for _, ids := range lists {
			for i := range ids {
				if id := ids[(first+i)%len(ids)]; id != primary && !yield(id) {
					return
				}
			}
		}
	}
}

// usable returns a node unless the operation has asked it, or it seems down.
func (c *Client) usable(o *op, id shardmap.NodeID, lenient bool) *node {
	n := c.node(id)
	if n == nil || n.removed || o.hasTried(id) {
		return nil
	}
	if id == c.Primary(o.shard) {
		c.noteNeed(n, o.shard)
	}
	silence := n.silence(c.now)
	if n.down == nil && (silence == 0 || silence < c.patience(o, n) || lenient && silence < maxSilence) {
		if n.isBackedUp(c.now) {
			c.noteRefusal(o, errBackedUp)
			c.keepKeyHot(o, n)
			return nil
		}
		return n
	}
	c.probeNode(n, o.kind)
	// A read that can't queue would otherwise fail for an outage that is over.
	if lenient && n.down != nil && n.isDialing() && o.self.copies(c) == anySecondary {
		return n
	}
	if o.refusal == nil {
		c.noteRefusal(o, c.whyUnusable(n))
	}
	return nil
}

func (c *Client) markRerouted(o *op) {
	o.rerouted = true
	if w, ok := o.self.(*write); ok {
		w.leaveWindow() // it now waits for something other than its node's speed
	}
}

func (c *Client) noteRefusal(o *op, refusal *api.Error) {
	// "Not the primary" is the least that a copy can say about what is wrong.
	if o.refusal == nil || refusal.Code != api.CodeNotPrimary {
		o.refusal = refusal
	}
	c.shards[o.shard].refusal = o.refusal
}

// retry is where every failed attempt ends: it moves the operation on to the next copy.
func (c *Client) retry(o *op, refusal *api.Error) {
	if w, ok := o.self.(*write); ok && w.eventWindow != nil && isSilence(refusal) {
		w.eventWindow.TimedOut(c.now)
	}
	c.leaveAttempt(o)
	if w, ok := o.self.(*write); ok && w.parts != nil {
		w.split(c, func(_ int, part *write) { c.retry(&part.op, refusal) })
	}
	if c.discard(o) {
		return
	}
	c.stats.Retries++
	// The events of checks are small, and a backlog of them would only hide the next silence.
	if w, ok := o.self.(*write); ok && !w.fromCheck && isSilence(refusal) {
		w.doublings = min(w.doublings+1, maxDoublings)
	}
	c.markRerouted(o)
	c.noteRefusal(o, refusal)
	if w, ok := o.self.(*write); ok && w.carrier != nil {
		w.parked = true
		return
	}
	c.tryNextCopy(o)
}

// handle acts on the reply to an operation's present attempt.
func (c *Client) handle(o *op, reply *wire.Reply, from *node, sentAt flow.Instant) {
	r, isRead := o.self.(*read)
	// A stand-in may reveal that the node which is away was no longer the primary. Racing attempts must meet at the real one.
	if isRead && r.mode == wire.Quorum && reply.Role == wire.RoleQuorum && r.copies(c) == primaryToRead && !o.hasTried(c.Primary(o.shard)) {
		c.retry(o, from.whyHolding())
		return
	}
	switch reply.Status {
	case wire.Unknown, wire.NotPrimary, wire.Unavailable, wire.TooStale:
		if w, ok := o.self.(*write); ok {
			w.inDoubt = w.inDoubt || reply.Status == wire.Unknown
		} else if reply.Status != wire.TooStale && from.id == c.Primary(o.shard) {
			c.shards[o.shard].notePrimaryRefused(sentAt, c.now)
		}
		if reply.Status == wire.NotPrimary && reply.Epoch == 0 {
			c.shards[o.shard].lostCopy = true
		}
		c.retry(o, from.refusal(reply))
	default:
		c.deliver(o, reply, from)
	}
}

// deliver passes a reply to its operation. It shows that the shard is being served, so the operations that wait follow.
func (c *Client) deliver(o *op, reply *wire.Reply, from *node) {
	c.leaveAttempt(o)
	if reply.Status == wire.OK {
		c.retries.budget.Served(c.now, o.paid)
		o.paid = false
	}
	var q *outageQueue
	if o.rerouted {
		q = c.queueOf(o)
	}
	shard, isPrimarysAnswer := o.shard, o.kind == readOp && from.id == c.Primary(o.shard)
	o.self.served(c, reply, from)
	if q != nil {
		c.release(q)
	}
	// A probe may have left the queue of reads that need the primary, and since have waited for so long that any copy would do.
	if q != nil && isPrimarysAnswer {
		c.release(&c.shards[shard].queues[primaryToRead])
	}
}

func (s *shardState) notePrimaryRefused(askedAt, now flow.Instant) {
	if s.replacedAt != 0 && now-s.replacedAt < avoidFor { // it is about to serve
		return
	}
	if s.refusedAt == 0 || askedAt-s.refusedAt > maxProbeGap+avoidFor {
		s.refusingSince = askedAt
	}
	s.refusedAt = now
}

// primaryAwayFor returns how long a shard's primary has been silent or refusing reads, or flow.Never if it can't be dialed.
func (c *Client) primaryAwayFor(shard shardmap.ShardID) time.Duration {
	s, away := &c.shards[shard], time.Duration(0)
	if n := c.node(c.Primary(shard)); n != nil {
		if n.down != nil {
			return flow.Never
		}
		away = n.silence(c.now)
	}
	if s.refusedAt != 0 && c.now-s.refusedAt <= maxProbeGap+avoidFor {
		away = max(away, c.now-s.refusingSince)
	}
	return away
}
