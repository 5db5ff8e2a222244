package client

import (
	"bytes"
	"cmp"
	"math"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
)

// These are no slot's index. Questions about the map's changes take the changesSlots from firstChangesSlot on, in turn.
const (
	mapVersionSlot   = pingSlot - 2
	changesSlots     = 1 << 16
	firstChangesSlot = pingSlot - 2*changesSlots
)

// AskMapVersion pings a node at random, whose reply has the version of its map. If that is newer, a later output has Refresh.Announced.
func (c *Client) AskMapVersion() { c.pingAnyNode(0, mapVersionSlot, 0) }

// AskMapChanges asks a node for the changes since the client's map, and reports whether one is connected. It prefers source, unless
// that is zero. The reply comes in a later Output.MapChanges.
func (c *Client) AskMapChanges(source shardmap.NodeID) bool {
	c.changesAsked++
	return c.view.Version <= math.MaxUint32 && c.pingAnyNode(source, firstChangesSlot+uint32(c.changesAsked), uint32(c.view.Version))
}

// pingIfOpen uses only an open connection, and the failure detector expects no reply.
func (c *Client) pingIfOpen(n *node, slot, mapSince uint32) bool {
	conn := cmp.Or(n.conns[readOp], n.conns[writeOp])
	if conn == nil || !conn.connected || n.isAvoided() {
		return false
	}
	ping := wire.Op{MapSince: mapSince}
	ping.SetSlot(slot)
	c.appendOp(conn, &ping)
	return true
}

func (c *Client) pingAnyNode(preferred shardmap.NodeID, slot, mapSince uint32) bool {
	if n := c.byID[preferred]; n != nil && c.pingIfOpen(n, slot, mapSince) {
		return true
	}
	first := c.config.Rand.IntN(len(c.nodes) + 1)
	for i := range c.nodes {
		if c.pingIfOpen(c.nodes[(first+i)%len(c.nodes)], slot, mapSince) {
			return true
		}
	}
	return false
}

func (c *Client) receiveMapVersion(conn *Conn, reply *wire.Reply) {
	conn.node.gaveMapVersion = true
	c.noteMapVersion(conn, reply.Position)
	if c.now-conn.usedAt > reconnectAfter { // the client is idle, so its next call tests each connection, this one too
		conn.unproven, conn.suspected = true, false
	}
}

// receiveMapChanges passes on only the reply to the last question. An earlier one can't confirm the schema for calls that have come since.
func (c *Client) receiveMapChanges(conn *Conn, question uint16, reply *wire.Reply) {
	if question == c.changesAsked {
		c.out.MapChanges = &MapChanges{bytes.Clone(reply.Body)}
	}
	c.receiveMapVersion(conn, reply)
}

// MapChanges is a node's reply to AskMapChanges.
type MapChanges struct {
	// JSON is a shardmap.Delta. It is empty if the changes are many, or the node is of an earlier release.
	JSON []byte
}

// noteMapVersion has a newer map fetched from the node that has it. Any other may be behind a cut, and answer with an old one.
func (c *Client) noteMapVersion(conn *Conn, version uint64) {
	if version > c.view.Version {
		c.out.Refresh.Announced, c.out.Refresh.Source = max(c.out.Refresh.Announced, version), cmp.Or(conn.Relay, conn.Node)
	}
}
