package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

// A primary that its peers reach is never replaced, even if a client's work doesn't get through to it. This file tells such a bad
// path from a dead node, by one rule for every kind of fault.
//
// A node's path is stalled while one of its connections fails to open, or brings no reply. After electionTime, a dead node leads no
// shard. So if another copy then still names the node as its primary, that copy vouches for the node, and the path is at fault.
// The client replaces the stalled connections, with the copy as their relay. It asks the copies by its own timer, since a
// caller's calls may be too short and too rare to ask them.

const (
	// pathReviewGap is the time between two questions about one node.
	pathReviewGap = maxSilence
	// vouchLasts outlasts a dial that fails by both routes, so that the next one has a relay too.
	vouchLasts = 2 * time.Second
	// The client works on a path for pathNeededFor after an operation last needed it.
	pathNeededFor = 10 * time.Second
	// A channel's node gets channelGrace more. A zone's cut can take that long to reach all machines, and a fleet's
	// clients would otherwise all dial nodes that are about to be deposed.
	channelGrace = time.Second
	// directHeadStart is how long a direct dial has before the relay is tried too.
	directHeadStart = 500 * time.Millisecond
	// A dial that a node has accepted gets a relay only after relayHandshakeAfter, since the node more likely has many to serve.
	relayHandshakeAfter = 2 * reconnectAfter
	// firstPathSlot is above every slot's index. The question about a shard's primary adds the shard's number to it.
	firstPathSlot = 1 << 30
)

// path is what the client knows of its way to one node.
type path struct {
	// An operation of shard last needed the node as its primary at neededAt.
	shard    shardmap.ShardID
	neededAt flow.Instant
	// failingSince is indexed by opKind. Unless it is zero, no connection of that kind has opened since one stalled then.
	failingSince [2]flow.Instant
	reviewAt     flow.Instant
	// returnedAt is when the node last spoke after it had been unreachable.
	returnedAt flow.Instant
	vouchedAt  flow.Instant
	// relay is for the next dial, and lastRelay was given to the last.
	relay, lastRelay shardmap.NodeID
}

func (p *path) isAtFault(now flow.Instant) bool {
	return p.vouchedAt != 0 && now-p.vouchedAt < vouchLasts
}

// progressAt returns when the connection last showed that requests get through. A node's news shows only the other direction.
func (conn *Conn) progressAt() flow.Instant {
	if conn.heardOnlyNews {
		return conn.repliedAt
	}
	return conn.heardAt
}

// stalledSince returns flow.Never unless the connection is opening, or owes the reply to a ping.
func (conn *Conn) stalledSince() flow.Instant {
	switch {
	case conn == nil || conn.connected && conn.pingedAt == 0:
		return flow.Never
	case conn.connected: // before the ping, the node may have been holding an acknowledgement
		return max(conn.progressAt(), conn.pingLeftAt-maxSilence)
	}
	return conn.heardAt
}

// stalledSince returns flow.Never if all work gets through to the node.
func (n *node) stalledSince() flow.Instant {
	since := flow.Never
	for kind, conn := range n.conns {
		since = min(since, conn.stalledSince(), cmp.Or(n.path.failingSince[kind], flow.Never))
	}
	return since
}

// deposedBy returns the time by which a stalled node leads no shard, unless only its path is at fault.
func (n *node) deposedBy() flow.Instant {
	since := n.stalledSince()
	switch conn := n.conns[readOp]; {
	case since == flow.Never:
		return since
	case conn.stalledSince() == since && conn.channel != nil:
		return since + electionTime + channelGrace
	}
	return since + electionTime
}

// isUnreachable reports whether operations avoid the node, and the time for an election has passed.
func (n *node) isUnreachable(now flow.Instant) bool {
	return n != nil && !n.removed && n.isAvoided() && n.stalledSince() <= now-electionTime
}

// noteFailure is called before the client drops a connection that didn't open, or is dead.
func (c *Client) noteFailure(conn *Conn) {
	since := &conn.node.path.failingSince[conn.kind()]
	*since = cmp.Or(*since, min(conn.stalledSince(), c.now))
	c.schedulePathReview(conn.node)
}

func (c *Client) schedulePathReview(n *node) {
	c.pathsDue = min(c.pathsDue, max(n.deposedBy(), n.path.reviewAt))
}

// noteNeed is called when an operation looks for its shard's primary.
func (c *Client) noteNeed(primary *node, shard shardmap.ShardID) {
	primary.path.shard, primary.path.neededAt = shard, c.now
	if primary.isAvoided() {
		c.watchPath(primary)
	}
}

// watchPath sets the timer for a path that is stalled. A short stall, which is common, costs no timer.
func (c *Client) watchPath(n *node) {
	if n.stalledSince() < c.now-maxSilence && c.needsPath(n) {
		c.schedulePathReview(n)
	}
}

func (c *Client) needsPath(n *node) bool {
	p := &n.path
	return p.neededAt != 0 && c.now-p.neededAt < pathNeededFor && c.Primary(p.shard) == n.id && !n.removed && !c.closed
}

// reviewPaths works on each path that has been stalled for electionTime, for as long as its node is needed.
func (c *Client) reviewPaths() {
	if c.now < c.pathsDue {
		return
	}
	c.pathsDue = flow.Never
	for _, n := range c.nodes {
		switch due := n.deposedBy(); {
		case due == flow.Never:
		case !c.needsPath(n):
			n.path.failingSince = [2]flow.Instant{}
		default:
			if c.now >= max(due, n.path.reviewAt) {
				n.path.reviewAt = c.nextReview(pathReviewGap)
				if p := &n.path; !p.isAtFault(c.now+vouchLasts/2) || p.relay == p.lastRelay {
					c.askWhoLeads(p.shard)
				}
				c.dialThroughRelay(n)
			}
			c.schedulePathReview(n)
		}
	}
}

// nextReview returns the end of the client's present period of this length. All its stalled nodes and shards so share one timer.
func (c *Client) nextReview(period time.Duration) flow.Instant {
	return c.now + period - (c.now+c.phase)%period
}

// askWhoLeads asks one of a shard's secondaries which node is its primary. The failure detector expects no reply.
func (c *Client) askWhoLeads(shard shardmap.ShardID) {
	s := &c.shards[shard]
	if c.now < s.askWhoLeadsAt {
		return
	}
	s.askWhoLeadsAt = c.nextReview(pathReviewGap)
	copies := slices.DeleteFunc(slices.Collect(c.secondaries(shard, 0)), func(id shardmap.NodeID) bool {
		other := c.node(id)
		if other == nil || other.removed {
			return true
		}
		if other.isAvoided() {
			c.probeNode(other, readOp)
		}
		return !other.mayWitness(c.now) || other.conns[readOp].stalledSince() < c.now-maxSilence
	})
	if len(copies) == 0 {
		return
	}
	conn := c.connTo(c.node(copies[s.askedWhoLeads%len(copies)]), readOp)
	if s.askedWhoLeads++; conn.askedWhoLeadsAt == 0 {
		conn.askedWhoLeadsAt = c.now
	}
	question := wire.Op{Shard: shard, Asks: true, Mode: wire.PrimaryOnly, TimeLeft: electionTime}
	question.SetSlot(firstPathSlot + uint32(shard))
	c.appendOp(conn, &question)
	if c.now-conn.askedWhoLeadsAt > flow.MaxHold { // this connection may be dead too
		c.pingConnections(conn.node)
	}
}

func (c *Client) receiveWhoLeads(conn *Conn, shard shardmap.ShardID, reply *wire.Reply) {
	askedAt := conn.askedWhoLeadsAt
	conn.askedWhoLeadsAt = 0
	if reply.Status == wire.OK && reply.Role == wire.RolePrimary {
		reply.Primary = conn.Node
	}
	c.learnFrom(conn, shard, reply, askedAt)
}

// noteFollowed takes a reply in which one copy has named another node as its primary.
//
// A slow reply vouches only for a node that can't be dialed, and never in a fleet. Otherwise the client or the whole cluster is more
// likely overloaded, and a relay would add handshakes.
func (c *Client) noteFollowed(n, by *node, roundTrip time.Duration) {
	if n == nil || c.now < n.deposedBy() || roundTrip > electionTime/2 && (n.down == nil || c.channels.worked) {
		return
	}
	p := &n.path
	if !p.isAtFault(c.now) || p.relay == p.lastRelay { // the client may be unable to dial that copy too
		p.relay = by.id
	}
	p.vouchedAt = c.now
	c.wake(n.conns[readOp])
}

// dialThroughRelay replaces the connections that a bad path has ended, and gives a relay to those whose handshakes hang.
func (c *Client) dialThroughRelay(n *node) {
	if !n.path.isAtFault(c.now) {
		return
	}
	c.pingConnections(n) // or the next call would have to find out that an idle one is dead too
	for kind, conn := range n.conns {
		switch {
		case conn == nil && n.path.failingSince[kind] != 0:
			c.connTo(n, opKind(kind))
		case conn == nil || conn.connected || conn.channel != nil || conn.Relay != 0 || conn.Shell == nil:
		case c.now-conn.heardAt >= relayHandshakeAfter && c.payForReplacement(conn):
			c.giveRelay(conn)
			c.out.Relay = append(c.out.Relay, conn)
		}
	}
}

// giveRelay gives a relay to a connection that is to be dialed, if its path is bad. A node's second connection uses that of its first.
func (c *Client) giveRelay(conn *Conn) {
	n := conn.node
	conn.RelayAfter = directHeadStart
	for _, other := range n.conns {
		if other != nil && other.connected && other.channel == nil && other.Relay != 0 {
			conn.Relay, conn.RelayAfter = other.Relay, 0
		}
	}
	if p := &n.path; p.isAtFault(c.now) {
		conn.Relay, p.lastRelay = p.relay, p.relay
	}
}
