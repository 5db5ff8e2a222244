package client

import (
	"cmp"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

const (
	// nearestSlot is no slot's index.
	nearestSlot = pingSlot - 3
	// requestsPerPing keeps the pings a small part of a quiet client's packets.
	requestsPerPing = 200
)

// nearestNode is the one with the shortest bare round trip. Primaries have a secondary in its zone pass their answers on. An answer's
// own round trip can't tell, since it crosses zones twice whichever node is asked. A wrong choice costs only time.
type nearestNode struct {
	id        shardmap.NodeID
	roundTrip time.Duration
	// pinged has had the last ping, at pingedAt and after so many requests. turn counts the tries.
	pinged   *Conn
	pingedAt flow.Instant
	requests uint64
	turn     int
}

// timeNode takes the round trip of a channel's first hello, or of a ping. One slow reply of the nearest node counts for little.
func (c *Client) timeNode(id shardmap.NodeID, sentAt flow.Instant) {
	if n, roundTrip := &c.nearest, c.now-sentAt; n.id == 0 || roundTrip < n.roundTrip {
		n.id, n.roundTrip = id, roundTrip
	} else if id == n.id {
		n.roundTrip = min(roundTrip, n.roundTrip+n.roundTrip/4)
	}
}

// seekNearest pings the nearest node and each of the others in turn, since the hellos may have met a busy moment.
func (c *Client) seekNearest() {
	n := &c.nearest
	if _, isMember := c.view.Node(n.id); !isMember {
		n.id = 0
	}
	if c.stats.Requests < n.requests+requestsPerPing || len(c.nodes) == 0 {
		return
	}
	n.turn, n.requests = n.turn+1, c.stats.Requests
	next := c.nodes[n.turn/2%len(c.nodes)]
	if n.turn%2 == 0 {
		next = cmp.Or(c.knownNode(n.id), next)
	}
	conn := next.conns[readOp]
	if conn == nil || conn.channel == nil || !conn.connected || conn.node.isAvoided() {
		return
	}
	var ping wire.Op
	ping.SetSlot(nearestSlot)
	c.appendOp(conn, &ping)
	n.pinged, n.pingedAt = conn, c.now
}

func (c *Client) receiveNearestPong(conn *Conn) {
	if n := &c.nearest; conn == n.pinged {
		n.pinged = nil
		c.timeNode(conn.Node, n.pingedAt)
	}
}
