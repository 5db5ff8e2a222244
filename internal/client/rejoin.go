package client

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

// A node that crashes leaves its senders on its shards' rosters, and a shard that hears nothing from one may have to mark all its
// entities. So a sender whose connection has ended goes to the nodes that may call the roll, even if it has no call to make.
// One that closes with nothing unsettled says so, which answers the roll calls that are yet to come.

const (
	// maxRejoinGap and pingIdleAfter together are within a roll call, which lasts for rollCallTime.
	maxRejoinGap = 8 * time.Second
	// A channel shows that its node has restarted only when the client sends on it, and so does TCP after a power cut.
	pingIdleAfter = 25 * time.Second
	rollCallTime  = 40 * time.Second
)

// rejoinState is a node's part in that.
type rejoinState struct {
	// wasLost says that the node may have crashed with the client on its rosters, and isOwed that the client has yet to reach it.
	wasLost, isOwed bool
	dialAt          flow.Instant
	gap             time.Duration
	// No connection is closed as idle before stayUntil.
	stayUntil flow.Instant
}

// noteLost is called when a connection has ended, unless the client has closed it in good health.
func (c *Client) noteLost(conn *Conn) {
	if n := conn.node; conn.named && conn.connected && !c.closed && !n.rejoin.wasLost {
		n.rejoin.wasLost = true
		c.rejoinAround(n)
	}
}

// rejoinAround has the client reach a node, and all that may succeed it.
func (c *Client) rejoinAround(n *node) {
	n.rejoin.isOwed = true
	for _, id := range c.view.Peers(n.id) {
		if peer := c.node(id); peer != nil {
			peer.rejoin.isOwed = true
		}
	}
	c.scheduleMaintenance()
}

func (n *node) openConn() *Conn {
	for _, conn := range n.conns {
		if conn != nil && conn.connected && !conn.isDormant() {
			return conn
		}
	}
	return nil
}

// rejoin runs at each maintenance. A client in use leaves the nodes that it avoids to its failure detector.
func (c *Client) rejoin(inUse bool) {
	// When a lost node returns after long, the primaries mark the last events that it has counted for senders that aren't connected.
	stays := slices.ContainsFunc(c.nodes, func(n *node) bool { return n.rejoin.wasLost })
	for _, n := range c.nodes {
		if stays {
			n.rejoin.stayUntil = c.now + rollCallTime
		}
		if conn := n.openConn(); conn != nil && conn.named && conn.owed+conn.unacknowledged == 0 && c.now-conn.heardAt >= pingIdleAfter {
			c.ping(conn)
		}
		if n.rejoin.wasLost && n.openConn() != nil { // its shards may have waited for it to elect anybody
			n.rejoin.wasLost = false
			c.rejoinAround(n)
		}
	}
	for _, n := range c.nodes {
		r := &n.rejoin
		if !r.isOwed {
			continue
		}
		switch member, isMember := c.view.Node(n.id); {
		case !isMember || member.IsGivenUp() || n.openConn() != nil:
			*r = rejoinState{stayUntil: c.now + rollCallTime}
		case n.conns == [2]*Conn{} && c.now >= r.dialAt && (!inUse || !n.isAvoided()):
			r.gap = min(max(2*r.gap, time.Second), maxRejoinGap)
			r.dialAt = c.now + r.gap
			c.connTo(n, readOp)
		}
	}
}

// SayFarewell tells the nodes that no roll call need wait for the client. The shell may call it after BeginClose, once no event is
// Unsaved and every mark is logged. It then closes the client, preferably after IsSayingFarewell has ended.
func (c *Client) SayFarewell() {
	if c.closed || c.sender.saidFarewell {
		return
	}
	c.sender.saidFarewell = true
	for _, n := range c.nodes {
		n.rejoin.dialAt = 0
		if conn := n.openConn(); conn != nil {
			c.sendFarewell(conn)
		}
	}
	c.rejoin(false)
}

// sendFarewell adds a ping, whose reply shows that the node has read it.
func (c *Client) sendFarewell(conn *Conn) {
	if !c.sender.saidFarewell || !conn.named {
		return
	}
	conn.frames.AddPresence(wire.Presence{Sender: c.sender.id, RollCall: wire.EveryRollCall})
	if c.listToSend(conn); conn.pingedAt == 0 {
		c.ping(conn)
	}
}

// IsSayingFarewell reports whether a node that seems well has yet to confirm the farewell. It dials those that have only now proved to have restarted.
func (c *Client) IsSayingFarewell() bool {
	if c.closed || !c.sender.saidFarewell {
		return false
	}
	c.rejoin(false)
	return slices.ContainsFunc(c.nodes, func(n *node) bool {
		conn := n.openConn()
		return !n.isAvoided() && conn != nil && conn.named && conn.pingedAt != 0 || n.rejoin.isOwed && n.silent == nil && n.isDialing()
	})
}
