package client

import (
	"cmp"

	"github.com/latelydb/lately/internal/wire"
)

// mapVersionSlot is no slot's index.
const mapVersionSlot = pingSlot - 2

// AskMapVersion pings a node at random, whose reply has the version of its map. If that is the client's, a later output has
// Refresh.Needless, and if it is newer, Refresh.Announced. It uses only an open connection, and the failure detector expects no reply.
func (c *Client) AskMapVersion() {
	first := c.config.Rand.IntN(len(c.nodes) + 1)
	for i := range c.nodes {
		n := c.nodes[(first+i)%len(c.nodes)]
		if conn := cmp.Or(n.conns[readOp], n.conns[writeOp]); conn != nil && conn.connected && !n.isAvoided() {
			var ping wire.Op
			ping.SetSlot(mapVersionSlot)
			c.appendOp(conn, &ping)
			return
		}
	}
}

func (c *Client) receiveMapVersion(conn *Conn, reply *wire.Reply) {
	version, archived := reply.MapOfPong()
	c.out.Refresh.Needless = version == c.view.Version
	c.noteMapVersion(conn, version)
	c.out.Refresh.Archived = archived
	if c.now-conn.usedAt > reconnectAfter { // the client is idle, so its next call tests each connection, this one too
		conn.unproven, conn.suspected = true, false
	}
}

// noteMapVersion has a newer map fetched from the node that has it. Any other may be behind a cut, and answer with an old one.
func (c *Client) noteMapVersion(conn *Conn, version uint64) {
	if version > c.view.Version {
		c.out.Refresh.Announced, c.out.Refresh.Source = max(c.out.Refresh.Announced, version), cmp.Or(conn.Relay, conn.Node)
	}
}
