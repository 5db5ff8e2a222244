package client

import (
	"cmp"
	"net/netip"

	"github.com/latelydb/lately/internal/flow"
)

// A node that answers no datagram is far more often dead than behind a firewall of its own. If every client replaced its channel, or
// dialed, a zone that returns would meet tens of thousands of handshakes. So while other nodes answer datagrams, a client leaves a channel only
// on evidence that its node lives: bytes by TCP, or a copy that vouches for it (path.go).
//
// Until then the channel is dormant. No operation waits on it, the failure detector ignores it, and it sends one datagram in each
// maxResendGap unless a witness is to tell of the node's return. It works again, without a handshake, as soon as its node answers.

// presumesDead notes that a node has answered no datagram since some time, and reports whether it is therefore not worth a dial.
func (c *Client) presumesDead(n *node, since flow.Instant) bool {
	s := &c.channels
	n.missedSince = cmp.Or(n.missedSince, since)
	othersAnswer := s.worked && (s.silence.since > n.missedSince || !s.areAllSilent(c.now))
	return othersAnswer && n.aliveAt <= n.missedSince && !n.path.isAtFault(c.now) && (n.hadChannel || n.down != nil || n.isReported())
}

func (conn *Conn) isDormant() bool { return conn != nil && conn.channel != nil && conn.channel.dormant }

// makeDormant sends a channel's operations elsewhere, as if it had been dropped.
func (c *Client) makeDormant(conn *Conn) {
	n := conn.node
	conn.channel.dormant, n.owedSince = true, cmp.Or(n.owedSince, conn.heardAt)
	c.detector.owed -= conn.owed
	c.evacuate(conn, c.whyUnusable(n), false)
}

// wake gives a dormant channel back to the failure detector, which replaces it unless one more datagram is answered within maxSilence.
func (c *Client) wake(conn *Conn) {
	if !conn.isDormant() {
		return
	}
	c.probeChannel(conn)
	conn.Addr = netip.AddrPort{}
	conn.channel.dormant, conn.channel.resends, conn.heardAt = false, 0, c.now+maxSilence-reconnectAfter
	c.detector.owed += conn.owed
	c.detector.readsDue = min(c.detector.readsDue, c.now+maxSilence)
}

// willHearOfReturn reports whether the client will hear of a node's return from the witness that has reported it. An idle client hears nothing.
func (c *Client) willHearOfReturn(n *node) bool {
	return n.isReported() && !n.report.by.isAvoided() && c.now-c.detector.heardAt < maxSilence
}

// probeChannel has a channel that waits send at once, because its node may be back.
func (c *Client) probeChannel(conn *Conn) {
	if conn != nil && conn.channel != nil && conn.channel.resendAt != 0 && (conn.connected || conn.isDormant()) {
		conn.channel.probeDue, conn.node.redialAt = true, c.now+resendAfter
		conn.channel.await(0)
	}
}

// noteElected takes the news that an avoided node leads a new epoch. If its channel is dormant, the node has most likely returned, so
// operations needn't wait for its first word. Should the news be old, the failure detector finds the silence again.
func (c *Client) noteElected(n *node) {
	if conn := n.conns[readOp]; conn.isDormant() {
		conn.pingLeftAt = c.now // or the node would count as backed up
		c.Heard(conn)
	} else {
		c.seekReturn(n)
	}
}

// reviewDormant drops a dormant channel that is of no more use, and wakes it once no other node answers datagrams either.
func (c *Client) reviewDormant(conn *Conn) {
	if _, member := c.view.Node(conn.Node); !member || c.now-conn.usedAt >= c.config.IdleTimeout {
		c.drop(conn, c.whyUnusable(conn.node), false)
	} else if !c.presumesDead(conn.node, conn.heardAt) {
		c.wake(conn)
	}
}
