package client

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/datagram"
)

// A trial is a channel that opens while no call waits for it. If it opens, it becomes its node's connection for reads.
//
// After a channel has failed to open, the next trial waits minTrialGap, and twice as long after each further failure. So a node that
// only stalled is soon back on datagrams, and a blocked path costs three datagrams a minute.
const minTrialGap, maxTrialGap = time.Second, time.Minute

// Connect opens a connection for reads to every node, so that no check waits for a handshake. With a ticket it opens channels,
// flow.DialBurst at a time, and dials only if none of the first opens.
func (c *Client) Connect() {
	for _, i := range c.config.Rand.Perm(len(c.view.Nodes)) { // so that clients which start together spread over the nodes
		if member := &c.view.Nodes[i]; !member.IsGivenUp() {
			c.channels.unopened = append(c.channels.unopened, c.node(member.ID))
		}
	}
	c.connectMore()
}

// Connecting reports whether some connection has yet to open or fail.
func (c *Client) Connecting() bool {
	return c.channels.trials > 0 || slices.ContainsFunc(c.nodes, (*node).isDialing)
}

// connectMore dials only a few nodes at a time. If the nodes were merely slow, a late trial then opens before most are dialed.
func (c *Client) connectMore() {
	s := &c.channels
	if len(s.unopened) == 0 || c.closed {
		return
	}
	byDatagrams, room := c.hasTicket() && !s.seemBlocked(), len(s.unopened)
	switch {
	case byDatagrams:
		room = flow.DialBurst - s.trials
	case s.trials > 0:
		room = 0
	case c.hasTicket():
		room = flow.DialBurst / 4
		for _, n := range c.nodes {
			if conn := n.conns[readOp]; conn != nil && !conn.connected && c.now-conn.usedAt < minTrialGap {
				room--
			}
		}
	}
	for ; len(s.unopened) > 0 && room > 0; s.unopened = s.unopened[1:] {
		switch n := s.unopened[0]; {
		case n.conns[readOp] != nil || byDatagrams && c.now < n.trialAt || c.byID[n.id] != n:
			continue
		case byDatagrams:
			c.startTrial(n)
		default:
			c.connTo(n, readOp)
		}
		room--
	}
}

func (c *Client) startTrial(n *node) {
	if n.trial != nil {
		c.closeTrial(n)
	}
	n.trial, n.trialAt = &Conn{Node: n.id, node: n}, flow.Never
	c.channels.trials++
	c.scheduleMaintenance()
	c.startChannel(n.trial)
	n.trial.channel.counted = true
}

func (c *Client) closeTrial(n *node) {
	c.uncountTrial(n)
	c.closeChannel(n.trial)
	n.trial.dropped, n.trial, n.passedTrial = true, nil, false
}

func (c *Client) uncountTrial(n *node) {
	if ch := n.trial.channel; ch.counted {
		ch.counted = false
		c.channels.trials--
	}
}

// endTrial takes a trial that has opened, or has failed to. One that has failed sends no more hellos, but a late reply still opens it.
func (c *Client) endTrial(n *node, opened bool) {
	conn, s := n.trial, &c.channels
	c.uncountTrial(n)
	switch {
	case !opened:
		if s.seemBlocked() && n.trialGap == minTrialGap {
			s.unopened = append(s.unopened, n)
		} else if c.isCheapToDial(conn) && n.conns[readOp] == nil && !c.closed && c.byID[n.id] == n {
			n.tcpUntil = c.now + maxTrialGap
			c.connTo(n, readOp)
		}
	case n.conns[readOp] == nil && !c.closed && !n.removed && c.byID[n.id] == n:
		n.trial, n.passedTrial, conn.usedAt, n.conns[readOp] = nil, false, c.now, conn
		c.Connected(conn)
		c.scheduleMaintenance()
	case n.conns[readOp] != nil && n.conns[readOp].channel == nil:
		n.passedTrial = true
		c.giveWayToTrial(n.conns[readOp])
	case n.conns[readOp].isProbing():
		n.passedTrial = true
		c.endForgotten(n.conns[readOp])
	default:
		c.closeTrial(n)
	}
}

// isCheapToDial reports whether a trial gives way to TCP at once, although other nodes answer datagrams. One node's port may be closed
// to them, and every new client would then lose its first checks. Only a fleet's clients are too many to dial a node that is merely slow.
func (c *Client) isCheapToDial(conn *Conn) bool {
	n := conn.node
	return conn == n.trial && !n.hadChannel && !n.isAvoided() && !flow.IsFleet(len(c.view.Nodes))
}

// noteOpening records whether a channel to a node has opened. One failed trial is more likely a stall than a firewall,
// so connections use TCP only after a second, or after a call has waited in vain.
func (c *Client) noteOpening(conn *Conn, opened bool) {
	n := conn.node
	if opened {
		c.channels.noteHeard(c.now)
		n.trialGap, n.trialAt, n.tcpUntil, n.hadChannel = 0, 0, 0, true
		return
	}
	c.channels.failed = true
	n.trialGap = min(max(2*n.trialGap, minTrialGap), maxTrialGap)
	n.trialAt, n.passedTrial = c.now+n.trialGap, false
	if conn != n.trial || n.trialGap > minTrialGap {
		n.tcpUntil = c.now + maxTrialGap
	}
}

// avoidChannels is for a node that datagrams reach, but whose traffic suits TCP better.
func (c *Client) avoidChannels(n *node) {
	n.tcpUntil, n.trialAt, n.passedTrial = c.now+maxTrialGap, c.now+maxTrialGap, false
}

// noteDeclined ends a channel whose node asks for TCP. If the channel has not opened, the cause may be its ticket, as after a promotion.
func (c *Client) noteDeclined(conn *Conn) {
	n, wasOpen, hadOldTicket := conn.node, conn.connected, conn.channel.startedAt < c.channels.ticketAt
	c.endChannel(conn, "asks for a connection in place of datagrams")
	if wasOpen || !hadOldTicket {
		c.avoidChannels(n)
		n.declinedTicket = !wasOpen
	}
}

// forgetDeclinedTickets has the next trials show a new ticket to the nodes that declined the last.
func (c *Client) forgetDeclinedTickets() {
	for _, n := range c.nodes {
		if n.declinedTicket {
			n.declinedTicket, n.trialAt = false, 0
		}
	}
}

func (s *channels) seemBlocked() bool { return s.failed && !s.worked }

func (c *Client) hasTicket() bool {
	return c.channels.byID != nil && c.now-c.channels.ticketAt < datagram.TicketLifetime
}

// prefersChannel reports whether a new connection for reads should use datagrams.
func (c *Client) prefersChannel(n *node) bool {
	return c.hasTicket() && (c.now >= n.tcpUntil || n.isReported()) && !c.channels.seemBlocked()
}

var errBackToDatagrams = api.Errorf(api.CodeUnavailable, "the connection gives way to datagrams")

// returnToChannel repeats a node's first failed trial. It also tries datagrams beside a TCP connection for reads, and replaces
// that once they work.
func (c *Client) returnToChannel(n *node) {
	conn := n.conns[readOp]
	usesTCP := conn != nil && conn.channel == nil && (conn.connected || conn.triedChannel && n.hadChannel && !c.channels.areAllSilent(c.now))
	switch {
	case !c.hasTicket() || c.now < n.trialAt:
	case usesTCP && n.passedTrial:
		c.giveWayToTrial(conn)
	case (usesTCP || conn == nil && n.trialGap == minTrialGap) && c.channels.trials < flow.DialBurst:
		c.startTrial(n)
	}
}

// giveWayToTrial replaces a TCP connection for reads by the channel that has opened beside it, unless a later read could overtake an earlier one.
// A busy client is always owed acknowledgements. Its connection then stays to bring them, as the one for writes.
func (c *Client) giveWayToTrial(conn *Conn) {
	n := conn.node
	switch other := n.conns[writeOp]; {
	case !conn.connected && conn.triedChannel: // the node had only stalled, and is spared a handshake
		c.closeTrial(n)
		n.path.vouchedAt = 0
		c.drop(conn, errBackToDatagrams, true)
		c.connTo(n, readOp)
		return
	case !conn.connected || conn.owed > 0:
		return
	case conn.unacknowledged == 0:
		c.Disconnected(conn, errBackToDatagrams, false)
	case other == nil:
		n.conns[readOp], n.conns[writeOp] = nil, conn
	default:
		if other.connected && other.owed+other.unacknowledged == 0 && c.now-other.usedAt > c.maintenanceInterval() {
			c.drop(other, errBackToDatagrams, false) // which makes room for the next try
		}
		return
	}
	c.endTrial(n, true)
}
