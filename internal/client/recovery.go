package client

import (
	"bytes"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// errRecovered ends a call that may have been encoded with a schema which the recovered cluster never had.
var errRecovered = api.Errorf(api.CodeUnavailable, "the cluster was recovered during the call")

// followRecoveries runs when the client has taken a newer map than old. A node that a recovery has given up may still be serving
// behind a cut, so the client drops its connections. In a new lineage, it drops them all, and all that it knew of the shards.
func (c *Client) followRecoveries(old *View) {
	forked := c.view.Lineage() != old.Lineage()
	if forked {
		c.forkedAt = c.now
		c.shards = append(c.shards, make([]shardState, len(c.view.Shards)-len(c.shards))...)
		if c.continued = old; !c.view.Includes(old.Lineage(), old.SchemaChanged) || areRivals(old.Schema, c.view.Schema) {
			c.continued = nil
			c.abortAll(errRecovered)
		}
		c.abortPinnedCalls()
		if c.isDoubled() {
			c.moveCalls()
			defer c.releaseMoved()
		}
		if c.hasNewNodes() {
			c.abortCallsForOneNode()
		}
		for i := range c.shards {
			s := &c.shards[i]
			s.primary, s.epoch, s.position, s.furthest = 0, 0, 0, furthestReply{}
		}
	}
	for _, n := range c.nodes {
		if listed, isListed := c.view.Node(n.id); isListed {
			n.name = listed.Name // two lineages may give one ID to different nodes
		}
		n.removed = c.view.WasRemoved(n.id)
	}
	for _, n := range c.nodes {
		if forked || n.removed {
			c.dropAll(n, api.Errorf(api.CodeUnavailable, "%s was removed, or the cluster was recovered", n.name))
		}
	}
}

// errNodeReplaced ends a call for one node, whose ID names another in a promoted cluster.
var errNodeReplaced = api.Errorf(api.CodeNotPrimary, "the call was for one node, whose cluster a standby has replaced")

// hasNewNodes reports whether the calls that go on from an earlier lineage have come to a promoted cluster.
func (c *Client) hasNewNodes() bool {
	return c.continued != nil && c.continued.FoundingLineage() != c.view.FoundingLineage()
}

func (c *Client) abortPinnedCalls() {
	for _, k := range c.calls.all() {
		if k.IsPinned {
			c.abort(k, errRecovered)
		}
	}
}

func (c *Client) abortCallsForOneNode() {
	for _, k := range c.calls.all() {
		if k.Only != 0 {
			c.abort(k, errNodeReplaced)
		}
	}
}

// continues reports whether calls of an earlier lineage go on in the present one. A caller may have encoded one just before the change.
func (c *Client) continues(lineage shardmap.Lineage) bool {
	return c.continued != nil && c.continued.Lineage() == lineage
}

// areRivals reports whether two schemas have one version and differ. A recovery commits what its catalog had logged behind a cut,
// while the other side may have given that version to another change.
func areRivals(a, b *schema.Schema) bool {
	return a.Version == b.Version && !bytes.Equal(codec.SetSchema(a), codec.SetSchema(b))
}

// LostMembers lists the members that their peers seem to have lost, and where an operator may therefore recover the cluster: those
// that the map calls dead, and the preferred primaries whose shards others lead. A fleet's client lists only the first kind, since
// primaries also move in an overload, when the nodes can't afford its questions.
//
// It leaves out those that have replied since PingLostMembers. A node ends its connections when it enters another lineage.
func (c *Client) LostMembers() []shardmap.Node {
	return slices.DeleteFunc(c.seemLost(), func(member shardmap.Node) bool {
		n := c.byID[member.ID]
		return n != nil && n.gaveMapVersion
	})
}

// PingLostMembers asks those that have an open connection for the version of their map, which costs no handshake. It reports whether there are any.
func (c *Client) PingLostMembers() (pinged bool) {
	for _, member := range c.seemLost() {
		if n := c.byID[member.ID]; n != nil {
			n.gaveMapVersion = false
			pinged = c.pingIfOpen(n, mapVersionSlot, 0) || pinged
		}
	}
	return pinged
}

func (c *Client) seemLost() (lost []shardmap.Node) {
	deposed := map[shardmap.NodeID]bool{}
	if !flow.IsFleet(len(c.view.Nodes)) {
		for shard := range c.shards {
			// One that is still being sent its copy has never led, and is no voter that a recovery could start from.
			if s := &c.view.Shards[shard]; c.Primary(shardmap.ShardID(shard)) != s.Want[0] && slices.Contains(s.Have, s.Want[0]) {
				deposed[s.Want[0]] = true
			}
		}
	}
	for _, member := range c.view.Nodes {
		if !member.IsGivenUp() && (member.State == shardmap.Dead || deposed[member.ID]) {
			lost = append(lost, member)
		}
	}
	return lost
}
