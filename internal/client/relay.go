package client

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// A primary that its peers reach is never replaced, even if a client can't reach it. The client then has one of those peers
// relay its connections. It asks only a node that names the primary after a dial has failed, so the dials of a dead node, whose
// shards have failed over by then, cost its peers nothing but the one try of a client that has fallen idle.

// relays holds a node's relay for the next dial, and the one of its last dial.
type relays struct {
	next, last shardmap.NodeID
	// triedWhileIdle says that seekWayRound has dialed the node since its present failure.
	triedWhileIdle bool
}

// noteNamedPrimary takes a reply in which a copy has named another node as its primary. Such copies take turns, since one of
// them may be cut off too.
func (c *Client) noteNamedPrimary(by *node, primary shardmap.NodeID) {
	n := c.byID[primary]
	if n == nil || n == by || n.down == nil || n.gone {
		return
	}
	if n.relays.next == 0 || n.relays.next == n.relays.last {
		n.relays.next = by.id
	}
}

// seekWayRound is for an idle client, whose calls may all end before a dial fails or a copy names the primary. It dials a failed node
// once more, with any other as its relay, and reports false once that has failed too. It first pings a connection that is still open.
func (c *Client) seekWayRound(n *node) bool {
	others := slices.DeleteFunc(slices.Clone(c.view.Nodes), func(member shardmap.Node) bool {
		other := c.byID[member.ID]
		return member.State == shardmap.Dead || other != nil && other.isAvoided()
	})
	if n.gone || n.relays.triedWhileIdle || len(others) == 0 {
		n.relays.triedWhileIdle = false
		return false
	}
	if n.conns == [2]*Conn{} {
		n.relays.next = others[c.config.Rand.IntN(len(others))].ID
		n.relays.triedWhileIdle = true
	}
	n.redialAt = c.now
	c.probeNode(n, readOp)
	return true
}

// takeRelay returns the relay for a new connection, or zero. The node's second connection uses that of its first.
func (n *node) takeRelay() shardmap.NodeID {
	for _, conn := range n.conns {
		if conn != nil && conn.connected {
			n.relays.next = 0
			return conn.Relay
		}
	}
	n.relays.next, n.relays.last = 0, n.relays.next
	return n.relays.last
}
