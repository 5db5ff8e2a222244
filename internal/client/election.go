package client

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

// While a node is away, the operations that need it as their primary are parked, and writes that it has been sent stay on
// their connections. They ask no other copy, and share one timer, since the witnesses tell of each successor. If there is none
// after electionTime, they go to their shards' queues and probe.

const (
	electionTime = time.Second
	// parkedReadsEvery is how often parked reads are searched for those that another copy may answer by now.
	parkedReadsEvery = flow.MinSilence
)

// electionWait is the state of one node's parked operations.
type electionWait struct {
	// since is when the first was parked in this outage, or zero.
	since  flow.Instant
	shards []shardmap.ShardID
	// witnesses were asked about the node, and are asked again at inquireAt.
	witnesses []*node
	inquireAt flow.Instant
	// reviewAt is zero unless reads are parked.
	reviewAt flow.Instant
	// returned says that the node has been heard. Its operations wait for the next Tick, since its bytes may name successors.
	returned bool
}

func (w *electionWait) due() flow.Instant {
	if w.returned {
		return w.since
	}
	due := min(w.since+electionTime, w.inquireAt)
	if w.reviewAt != 0 {
		return min(due, w.reviewAt)
	}
	return due
}

// parkForElection parks an operation if it needs a primary that is away, and reports whether it has.
func (c *Client) parkForElection(o *op) bool {
	n := c.knownNode(c.Primary(o.shard))
	if n == nil || !n.isAvoided() || n.removed || o.only != 0 || o.self.copies(c) > primaryToRead {
		return false
	}
	w, s := &n.election, &c.shards[o.shard]
	isAway := n.down != nil || o.kind == writeOp && n.isReported() || n.silence(c.now) >= maxSilence
	if !isAway || !c.awaitElection(n, o.shard) {
		return false
	}
	if len(s.parked) == 0 {
		w.shards = append(w.shards, o.shard)
	}
	if o.kind == readOp && w.reviewAt == 0 {
		w.reviewAt = c.now + parkedReadsEvery
	}
	c.markRerouted(o)
	c.noteRefusal(o, c.whyUnusable(n))
	c.noteNeed(n, o.shard)
	c.probeNode(n, o.kind)
	o.tries, o.parkedAt, s.parked = 0, c.now, append(s.parked, o)
	return true
}

// awaitElection has a witness tell of the successor of a shard's primary. It reports false once it is too late to wait for that.
func (c *Client) awaitElection(primary *node, shard shardmap.ShardID) bool {
	w, witness := &primary.election, c.witnessFor(shard, primary)
	if witness == nil && primary.down != nil || w.since != 0 && c.now-w.since >= electionTime {
		return false
	}
	if w.since == 0 {
		w.since, w.inquireAt = c.now, c.now+flow.InquiryLasts
		c.electing = append(c.electing, primary)
	}
	if witness != nil && !slices.Contains(w.witnesses, witness) {
		w.witnesses = append(w.witnesses, witness)
		c.inquire(witness, primary)
	}
	return true
}

// staysWithPrimary reports whether a write goes on waiting for the silent node that it was sent to. If that node is merely
// stalled, a second attempt would only double its backlog.
func (c *Client) staysWithPrimary(o *op, n *node) bool {
	if o.kind != writeOp || n.id != c.Primary(o.shard) || !c.awaitElection(n, o.shard) {
		return false
	}
	c.noteRefusal(o, c.whyUnusable(n))
	c.markRerouted(o)
	return true
}

// noteSuccessor moves on the operations that have waited for a shard's former primary. One that is well redirects them by itself.
func (c *Client) noteSuccessor(shard shardmap.ShardID, former *node) {
	s := &c.shards[shard]
	leftEventBehind := s.leftEventBehind
	s.leftEventBehind = false
	c.unpark(shard)
	if former != nil && (leftEventBehind || former.isAvoided() || former.owesLateAnswer(c.now)) {
		c.followSuccessors(former)
	}
}

// followSuccessors sends a failed node's operations to the primaries that have replaced it. A check goes together with its event.
func (c *Client) followSuccessors(former *node) {
	for kind := range former.conns {
		conn := former.conns[kind]
		if conn == nil {
			continue
		}
		for _, o := range conn.waitingOps() {
			if r, isRead := o.self.(*read); isRead && (r.mode == wire.Quorum || r.mode == wire.Secondary) {
				continue
			}
			if o.conn == conn && o.only == 0 && c.Primary(o.shard) != former.id {
				c.leave(o, former)
			}
		}
	}
}

// takeEventAlong has a check that goes to a new primary bring its event, if that still waits at an earlier one. The answer would be
// flagged otherwise, and so would all others about the entity until the event had followed.
func (c *Client) takeEventAlong(r *read, to *node) {
	switch w := r.event; {
	case w == nil || w.carrier != r || w.conn == nil || w.conn.node == to:
	case to.id == c.Primary(r.shard):
		c.leaveAttempt(&w.op)
		w.inDoubt, w.parked = true, true
	default:
		c.shards[r.shard].leftEventBehind = true
	}
}

// unpark routes a shard's parked operations.
func (c *Client) unpark(shard shardmap.ShardID) {
	parked := c.shards[shard].parked
	c.shards[shard].parked = nil
	for _, o := range parked {
		if w, isWrite := o.self.(*write); isWrite {
			c.resumeSoon(w)
		} else if !c.discard(o) {
			c.route(o)
		}
	}
}

// endElectionWait routes all operations that are parked for a node. If since is not zero, no more are parked in this outage.
func (c *Client) endElectionWait(n *node, since flow.Instant) {
	shards := n.election.shards
	n.election = electionWait{since: since}
	c.electing = slices.DeleteFunc(c.electing, func(other *node) bool { return other == n })
	for _, shard := range shards {
		c.unpark(shard)
	}
}

func (w *electionWait) noteReturn() {
	if w.returned = w.inquireAt != 0; !w.returned {
		w.since = 0
	}
}

func (c *Client) electionsDue() flow.Instant {
	due := flow.Never
	for _, n := range c.electing {
		due = min(due, max(n.election.due(), c.now))
	}
	return due
}

func (c *Client) tickElections() {
	if c.now < c.electionsDue() {
		return
	}
	for _, n := range slices.Clone(c.electing) {
		w := &n.election
		w.shards = slices.DeleteFunc(w.shards, func(shard shardmap.ShardID) bool { return len(c.shards[shard].parked) == 0 })
		switch _, unacknowledged := n.count(); {
		case w.returned || len(w.shards)+unacknowledged == 0:
			c.endElectionWait(n, 0)
		case c.now-w.since >= electionTime:
			c.endElectionWait(n, w.since)
		case c.now >= w.inquireAt:
			w.inquireAt = c.now + flow.InquiryLasts
			c.probeNode(n, readOp)
			for _, witness := range w.witnesses {
				c.inquire(witness, n)
			}
		case w.reviewAt != 0 && c.now >= w.reviewAt:
			c.reviewParkedReads(w)
		}
	}
}

func (c *Client) reviewParkedReads(w *electionWait) {
	var leaving []*op
	w.reviewAt = 0
	for _, shard := range w.shards {
		c.shards[shard].parked = slices.DeleteFunc(c.shards[shard].parked, func(o *op) bool {
			leaves := o.kind == readOp && (c.discard(o) || o.self.copies(c) != primaryToRead)
			if leaves {
				leaving = append(leaving, o)
			} else if o.kind == readOp {
				w.reviewAt = c.now + parkedReadsEvery
			}
			return leaves
		})
	}
	c.routeAll(leaving)
}
