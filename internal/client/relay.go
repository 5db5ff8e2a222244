package client

import "github.com/latelydb/lately/internal/cluster/shardmap"

// A primary that its peers reach is never replaced, even if a client can't reach it. The client then has one of those peers
// relay its connections. It asks only a node that names the primary after a dial has failed, so the dials of a dead node, whose
// shards have failed over by then, cost its peers nothing.

// relays holds a node's relay for the next dial, and the one of its last dial.
type relays struct {
	next, last shardmap.NodeID
	// wasDown says that an idle client has forgotten a failure of the node, and has not reached it since.
	wasDown bool
}

// noteNamedPrimary takes a reply in which a copy has named another node as its primary. Such copies take turns, since one of
// them may be cut off too.
func (c *Client) noteNamedPrimary(by *node, primary shardmap.NodeID) {
	n := c.byID[primary]
	if n == nil || n == by || n.down == nil && !n.relays.wasDown || n.gone {
		return
	}
	if n.relays.next == 0 || n.relays.next == n.relays.last {
		n.relays.next = by.id
	}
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
