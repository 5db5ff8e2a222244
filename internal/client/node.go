package client

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	minRedialGap, maxRedialGap = 10 * time.Millisecond, 250 * time.Millisecond
	// A node that answers pings but has sat on an operation for maxReplyWait is broken.
	maxReplyWait = 30 * time.Second
)

// node is what the client knows of one node, and has waiting for it.
type node struct {
	id   shardmap.NodeID
	name string
	// removed is set once the map has removed the node, which may be running all the same.
	removed bool
	// conns is indexed by opKind. Each is nil until it is needed.
	conns [2]*Conn

	// down says why the last dial failed, and gone that the node's machine refused it. Any word from the node clears both.
	down      *api.Error
	gone      bool
	redialAt  flow.Instant
	redialGap time.Duration
	// predial says that the node is to be dialed before any operation needs it.
	predial bool
	// gaveMapVersion says that it has replied since PingLostMembers.
	gaveMapVersion bool
	path           path

	channelHistory
	liveness
	sendQueue
	throttle
	outbox   outbox
	election electionWait

	// Refusals come in runs, so the last one's error is kept.
	lastRefusal struct {
		status wire.Status
		body   string
		err    *api.Error
	}
	cuts nodeCuts
	// overloadedUntil is when its last cut lapses, or any other sign that it has too many checks.
	overloadedUntil flow.Instant
}

// knownNode returns nil for a node that the client hasn't used.
func (c *Client) knownNode(id shardmap.NodeID) *node {
	cached := c.cacheSlot(id)
	if n := *cached; n == nil || n.id != id {
		*cached = c.byID[id]
	}
	return *cached
}

// node returns nil for a node that the map doesn't have.
func (c *Client) node(id shardmap.NodeID) *node {
	if n := c.knownNode(id); n != nil {
		return n
	}
	member, ok := c.view.Node(id)
	if !ok {
		c.out.Refresh.Suggested = true
		return nil
	}
	n := &node{id: id, name: member.Name, removed: member.IsGivenUp()}
	c.byID[id], c.nodes = n, append(c.nodes, n)
	*c.cacheSlot(id) = n
	return n
}

func (c *Client) cacheSlot(id shardmap.NodeID) **node {
	return &c.nodeCache[uint(id)%uint(len(c.nodeCache))]
}

// connTo returns a node's connection for reads or for writes, and dials it if need be.
func (c *Client) connTo(n *node, kind opKind) *Conn {
	if n.conns[kind] == nil {
		n.conns[kind] = &Conn{Node: n.id, node: n, usedAt: c.now, heardAt: c.now}
		c.giveRelay(n.conns[kind])
		c.out.Dial = append(c.out.Dial, n.conns[kind])
		c.scheduleMaintenance()
	}
	return n.conns[kind]
}

// scheduleMaintenance picks another moment in each client, so that a thousand don't dial a new node together.
func (c *Client) scheduleMaintenance() {
	if c.maintainAt == flow.Never {
		c.maintainAt = c.now + time.Duration(c.config.Rand.Int64N(int64(c.maintenanceInterval())))
	}
}

// probeNode dials or pings a node that operations are avoiding, so that the client learns when it is back. One of its
// connections may be open and idle, and would then never bring a word. A witness tells of the return of a node that it has reported.
func (c *Client) probeNode(n *node, kind opKind) {
	if c.now < n.redialAt || c.closed || n.awaitsWitness() {
		return
	}
	if c.prefersChannel(n) {
		kind = readOp
	}
	if n.conns == [2]*Conn{} {
		c.connTo(n, kind)
	}
	if conn := n.conns[readOp]; conn.isDormant() && !c.channels.areAllSilent(c.now) {
		c.probeChannel(conn)
	}
	c.pingConnections(n)
}

// seekReturn is for news that an avoided node may be back. A datagram costs so little that the client tries one at once.
func (c *Client) seekReturn(n *node) {
	if conn := n.conns[readOp]; conn != nil {
		c.probeChannel(conn)
	} else if c.prefersChannel(n) && !c.closed && !n.removed {
		c.connTo(n, readOp)
	}
}

func (c *Client) pingConnections(n *node) {
	for _, conn := range n.conns {
		if conn != nil && conn.connected && conn.pingedAt == 0 {
			c.ping(conn)
		}
	}
}

func (n *node) isDialing() bool {
	return slices.ContainsFunc(n.conns[:], func(conn *Conn) bool { return conn != nil && !conn.connected })
}

func (c *Client) dropAll(n *node, reason *api.Error) {
	for kind := range n.conns {
		if conn := n.conns[kind]; conn != nil {
			c.drop(conn, reason, false)
		}
	}
}

func (c *Client) maintenanceInterval() time.Duration { return min(time.Second, c.config.IdleTimeout) }

// maintain closes the connections that are idle or stuck, and forgets nodes that have left.
//
// It also dials the nodes that have joined, or whose connection broke. Such a node soon gets primaries, and if every
// client dialed it only then, checks would wait behind a thousand handshakes.
func (c *Client) maintain() {
	var inUse [2]bool
	for _, n := range c.nodes {
		for kind := range n.conns {
			if conn := n.conns[kind]; conn != nil {
				inUse[kind] = inUse[kind] || len(conn.slots) > 0 && c.now-conn.usedAt <= c.maintenanceInterval()
				c.reviewConnection(conn)
			}
		}
		c.returnToChannel(n)
	}
	for _, member := range c.view.Nodes {
		if member.Changed > c.predialedVersion && !member.IsGivenUp() {
			c.node(member.ID).predial = true
		}
	}
	c.predialedVersion = c.view.Version
	c.nodes = slices.DeleteFunc(c.nodes, func(n *node) bool {
		_, member := c.view.Node(n.id)
		if member || n.conns != [2]*Conn{} {
			return false
		}
		if n.trial != nil {
			c.endTrial(n, false)
			c.closeTrial(n)
		}
		delete(c.byID, n.id)
		*c.cacheSlot(n.id) = nil
		return true
	})
	c.seekNearest()
	c.forgetCooledKeys()
	c.withdrawMarkedNames()
	c.maintainAt = flow.Never
	for _, n := range c.nodes {
		for kind, used := range inUse {
			if isReplaced := n.awaitsWitness() && c.now-n.report.since < electionTime; used && n.predial && !isReplaced {
				c.connTo(n, opKind(kind))
			}
		}
		c.reviewFailure(n, inUse != [2]bool{})
	}
	if slices.ContainsFunc(c.nodes, func(n *node) bool { return n.conns != [2]*Conn{} }) {
		c.maintainAt = c.now + c.maintenanceInterval()
	}
}

// reviewFailure keeps the client from acting on an old failure of a node that no operation has needed since. A client
// in use looks at the node again. An idle one forgets the failure.
func (c *Client) reviewFailure(n *node, inUse bool) {
	switch owed, _ := n.count(); {
	case !n.isAvoided() || n.conns[readOp].isDormant():
	case inUse || len(n.election.shards) > 0: // forgetting would start the wait of its parked operations again, each second
		c.probeNode(n, readOp)
	case owed == 0 && !n.isDialing():
		n.forgetFailure()
		n.election.noteReturn()
	}
}

var errIdle = api.Errorf(api.CodeUnavailable, "the connection was idle")

func (c *Client) reviewConnection(conn *Conn) {
	if conn.isDormant() {
		c.reviewDormant(conn)
		return
	}
	idle := conn.owed+conn.unacknowledged == 0 && c.now-conn.usedAt >= c.config.IdleTimeout
	limit := maxReplyWait + conn.sendTime()
	stuck := slices.ContainsFunc(conn.slots, func(s slot) bool { return (s.read != nil || s.write != nil) && c.now-s.sentAt > limit })
	if idle {
		c.drop(conn, errIdle, false)
	} else if stuck {
		c.drop(conn, api.Errorf(api.CodeUnavailable, "%s did not reply", conn.node.name), false)
	}
}

var refusalCodes = map[wire.Status]api.Code{
	wire.NotPrimary:  api.CodeNotPrimary,
	wire.Unavailable: api.CodeUnavailable,
	wire.Unknown:     api.CodeUnavailable,
	wire.TooStale:    api.CodeTooStale,
	wire.Overloaded:  api.CodeOverloaded,
	wire.WrongSchema: api.CodeUnavailable,
	wire.Invalid:     api.CodeInvalid,
	wire.Forbidden:   api.CodeForbidden,
}

func (n *node) malformedReply() *api.Error {
	return api.Errorf(api.CodeUnavailable, "%s sent a malformed reply", n.name)
}

// refusal turns a reply into an error.
func (n *node) refusal(reply *wire.Reply) *api.Error {
	last := &n.lastRefusal
	if last.err == nil || last.status != reply.Status || last.body != string(reply.Body) {
		last.status, last.body = reply.Status, string(reply.Body)
		last.err = api.Errorf(refusalCodes[reply.Status], "%s said %v", n.name, reply.Status)
		if last.body != "" {
			last.err.Message += ": " + last.body
		}
	}
	return last.err
}
