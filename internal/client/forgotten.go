package client

import (
	"cmp"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

// handshakeBytes is about the size of a TLS handshake. On a slow link, a handshake can overtake a larger write.
const handshakeBytes = 4 << 10

// suspectIfForgotten lists a silent connection in Output.Suspect if a firewall or a NAT may have forgotten it. They forget a
// connection that was idle, or all of a client's at once. Any other silence is far more likely a busy node, which a
// handshake from each client would slow further. For that reason too, a connection is listed again only after another idle spell.
// A channel needs no test, since its node resets it once a NAT has forgotten it.
func (c *Client) suspectIfForgotten(conn *Conn) {
	if conn == nil || conn.channel != nil || !conn.connected || conn.suspected || conn.pingedAt == 0 || conn.unacknowledgedBytes > handshakeBytes {
		return
	}
	patience := max(minDialSilence, conn.node.readPatience())
	allFellSilent := conn.hasReplied && c.detector.heardAt <= conn.pingLeftAt
	if c.now-max(conn.pingLeftAt, conn.heardAt) >= patience && (conn.unproven || allFellSilent) && c.payForTest() {
		conn.suspected = true
		c.out.Suspect = append(c.out.Suspect, conn)
	}
}

// Forgotten is Disconnected for a connection of Output.Suspect that has proved dead. The others may have died with it.
func (c *Client) Forgotten(dead *Conn, reason *api.Error) {
	if dead.dropped {
		return
	}
	kind := dead.kind()
	for _, n := range c.nodes {
		for _, conn := range n.conns {
			switch {
			case conn == nil:
			case n == dead.node && conn.owed+conn.unacknowledged == 0:
				c.drop(conn, reason, false) // or the retries would take it
			default:
				conn.unproven = true
			}
		}
	}
	c.Disconnected(dead, reason, false)
	c.dialReplacement(dead.node, kind)
}

// pingIfUnproven asks at once for a sign of life from a connection that was idle. An acknowledgement may be held, so a
// write alone would show only late that the connection is dead. A node resets a channel that it doesn't know.
func (c *Client) pingIfUnproven(conn *Conn) {
	if conn.unproven && conn.connected && conn.owed == 0 && conn.channel == nil {
		c.ping(conn)
	}
}

// pingPatience sets how soon the detector looks at a ping, which is after half of it.
func (conn *Conn) pingPatience() time.Duration {
	if conn.unproven {
		return 2 * minDialSilence
	}
	return maxSilence
}

// whySilent tells a node that doesn't reply from one that the client can't connect to.
func (c *Client) whySilent(n *node) *api.Error {
	err := cmp.Or(c.whyUnconnected(n.id), api.Errorf(api.CodeUnavailable, "%s is silent", n.name))
	err.Cause = errSilent
	return err
}

// whyUnconnected returns an error that names the node's address if the client is still dialing it, and otherwise nil.
func (c *Client) whyUnconnected(id shardmap.NodeID) *api.Error {
	member, ok := c.view.Node(id)
	if n := c.byID[id]; !ok || n == nil || !n.isDialing() {
		return nil
	}
	return api.Errorf(api.CodeUnavailable, "%s is silent: no connection has opened to its advertised address, %s", member.Name, member.Addr)
}

// DialFailure returns why the last dial of some node failed, or nil if the client has since heard from every such node.
func (c *Client) DialFailure() *api.Error {
	for _, n := range c.nodes {
		if n.down != nil {
			return n.down
		}
	}
	return nil
}
