package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
)

// One budget pays for dials, for tests of silent connections, and for the fetches of the map that failures suggest. Each use
// must leave so many tokens, so that a guess never holds up what is more surely needed.
const (
	leftByDial        = 0
	leftByTest        = flow.DialBurst / 4
	leftByReplacement = flow.DialBurst / 2
	leftByFetch       = flow.DialBurst * 3 / 4
)

// earnedByRepair lets a client whose firewall has forgotten a hundred connections replace them in three rounds.
const earnedByRepair = 8

// dialState holds what waits for the budget.
type dialState struct {
	budget flow.DialBudget
	// held are the connections that the shell has yet to hear of, oldest first. Operations treat them as any slow dial.
	held []*Conn
	// fetchWanted says that a suggestion to fetch the map waits, and fetchPaid that the shell has one which it has yet to act on.
	fetchWanted, fetchPaid bool
	// These are for needsMap.
	doubtedAt, fetchAt flow.Instant
	fetchGap           time.Duration
}

// dialPayment says how a connection's dial stands with the budget.
type dialPayment uint8

const (
	dialSettled dialPayment = iota
	dialHeld
	dialOnDeposit     // its token comes back when it ends
	dialReplacing     // it is paid for
	dialAwaitingReply // a replacement that is open
)

// limitHandshakes keeps back the part of the output that the budget has no room for. It returns when it is next due.
func (c *Client) limitHandshakes() flow.Instant { return min(c.limitDials(), c.limitFetch()) }

func (c *Client) limitDials() flow.Instant {
	d := &c.dials
	for _, conn := range c.out.Dial {
		if conn.payment != dialReplacing {
			conn.payment, d.held = dialHeld, append(d.held, conn)
		}
	}
	if len(d.held) == 0 {
		return flow.Never
	}
	isHeld := func(conn *Conn) bool { return conn.payment == dialHeld }
	c.out.Dial, c.out.Close = slices.DeleteFunc(c.out.Dial, isHeld), slices.DeleteFunc(c.out.Close, isHeld)
	for ; len(d.held) > 0; d.held[0], d.held = nil, d.held[1:] {
		switch conn := d.held[0]; {
		case conn.dropped:
		case d.budget.Spend(c.now, leftByDial):
			conn.payment, c.out.Dial = dialOnDeposit, append(c.out.Dial, conn)
		default:
			return d.budget.RoomAt(leftByDial)
		}
	}
	return flow.Never
}

// settleDial returns the token of a dial that has ended. One that succeeded earns another, so a client connects as fast as
// the nodes accept, even while its dials to some of them hang.
func (c *Client) settleDial(conn *Conn) {
	switch {
	case conn.payment == dialReplacing:
		conn.payment = dialAwaitingReply
	case conn.payment != dialOnDeposit:
	case conn.connected:
		conn.payment = dialSettled
		c.dials.budget.Earn(2)
	default:
		conn.payment = dialSettled
		c.dials.budget.Earn(1)
	}
}

// payForReplacement reports whether a silent connection may be replaced. Until then it stays open, and is of use again as
// soon as its node speaks.
func (c *Client) payForReplacement(conn *Conn) bool {
	leave := leftByReplacement
	// A client that hears no node fetches the map from this part of the budget, and would leave nothing for its first new connection.
	if conn.channel == nil && c.needsPath(conn.node) && !c.hearsSomeNode() && !slices.ContainsFunc(c.nodes, (*node).isDialing) {
		leave = leftByTest
	}
	paid := (conn.channel == nil || c.channels.mayReplace(c.now)) && c.dials.budget.Spend(c.now, leave)
	if paid && conn.channel != nil {
		c.channels.silence.replaced, c.channels.silence.replacedAt = conn.node, c.now
	}
	return paid
}

// payForTest pays for the test of a silent connection, and for the dial that may follow.
func (c *Client) payForTest() bool {
	return c.dials.budget.Spend(c.now, leftByTest+1) && c.dials.budget.Spend(c.now, leftByTest)
}

// dialReplacement follows the drop of a silent connection, whose test or replacement has paid for the dial.
func (c *Client) dialReplacement(n *node, kind opKind) {
	conn := c.connTo(n, kind)
	conn.payment = dialReplacing
	if conn.owed == 0 {
		c.ping(conn)
	}
}

// settleReplacement is called when bytes come. An overloaded node completes handshakes too, so only a prompt reply on the
// new connection shows that the old one was at fault. The other silent connections then get their turns sooner.
func (c *Client) settleReplacement(conn *Conn) {
	if conn.payment != dialAwaitingReply {
		return
	}
	conn.payment = dialSettled
	if c.now-conn.connectedAt < max(minDialSilence, conn.node.readPatience()) {
		c.dials.budget.Earn(earnedByRepair)
		c.detector.readsDue = c.now
		if conn.triedChannel {
			c.channels.noteReplyByTCP(c.now)
		}
	}
}

func (c *Client) limitFetch() flow.Instant {
	d := &c.dials
	if d.fetchPaid || c.closed || !d.fetchWanted && !c.out.Refresh.Suggested {
		return flow.Never
	}
	leave := leftByFetch
	if !c.hearsSomeNode() { // they may all have moved
		leave = leftByTest
	}
	d.fetchPaid = d.budget.Spend(c.now, leave)
	c.out.Refresh.Suggested, d.fetchWanted = d.fetchPaid, !d.fetchPaid
	if d.fetchPaid {
		return flow.Never
	}
	return d.budget.RoomAt(leave)
}

// hearsSomeNode reports whether any node is left to announce that another has moved or been replaced.
func (c *Client) hearsSomeNode() bool {
	isOpen := func(conn *Conn) bool { return conn != nil && conn.connected }
	return slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.isAvoided() && slices.ContainsFunc(n.conns[:], isOpen) })
}

// isMerelyDead reports whether a node's failure is no reason to fetch the map. An election changes no map, and all
// clients would ask the survivors just when those are busiest.
func (c *Client) isMerelyDead(n *node) bool { return n != nil && n.gone && c.hearsSomeNode() }

// A client with channels may be one of a fleet's many, whose fetches would cost the nodes seconds of TLS handshakes. Stalls and
// elections change no map, and nodes announce new addresses. So it fetches only once failures have suggested that for one to two times
// fleetFetchesAfter, without a break of doubtEndsAfter, or if a node has said that it has no copy of the shard. While it hears any node, or
// no dial has failed, it only asks for the map's version. Otherwise the gaps between its fetches double, up to maxFleetFetchGap.
const fleetFetchesAfter, doubtEndsAfter, maxFleetFetchGap = 2 * time.Second, 10 * time.Second, 8 * time.Second

// needsMap is suggestsMap with the patience of a client that has channels.
func (c *Client) needsMap(o *op, since flow.Instant) bool {
	if suggests := c.suggestsMap(o, since); !suggests || !c.channels.worked || c.shards[o.shard].lostCopy {
		return suggests
	}
	d := &c.dials
	if d.fetchAt == 0 || c.now-d.doubtedAt > doubtEndsAfter {
		d.fetchGap = fleetFetchesAfter + time.Duration(c.config.Rand.Int64N(int64(fleetFetchesAfter)))
		d.fetchAt = c.now + d.fetchGap
	}
	if d.doubtedAt = c.now; c.now < d.fetchAt {
		return false
	}
	if c.now-c.detector.heardAt < fleetFetchesAfter || c.DialFailure() == nil {
		d.fetchAt = c.now + suggestMapAfter
		c.AskMapVersion()
		return false
	}
	d.fetchGap = min(2*d.fetchGap, maxFleetFetchGap)
	d.fetchAt = c.now + d.fetchGap
	return true
}

// suggestsMap reports whether a newer map may help an operation whose shard has been unserved since some time.
func (c *Client) suggestsMap(o *op, since flow.Instant) bool {
	switch {
	case o.refusal == nil || o.refusal == errBackedUp:
		return false
	case c.isMerelyDead(c.byID[c.Primary(o.shard)]):
		return c.now-cmp.Or(c.byID[c.Primary(o.shard)].election.since, since) >= electionTime
	}
	return !isSilence(o.refusal) || c.now-since > suggestMapAfter
}
