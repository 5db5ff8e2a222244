package client

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A primary can't know which updates a client is keeping from it. So the client names their keys, and the primary flags its answers
// about those for a stated time. The client names a key again before that time ends, for longer the older its update is.

const (
	// A key is named for leastNaming and half the age of its update, and again once under namingMargin of that is left.
	leastNaming, namingMargin = 2 * time.Second, time.Second
	// namingReviewGap spaces the passes over a whole queue.
	namingReviewGap = flow.MaxHold
)

// naming says on which connection a write's key was last named, and until when.
type naming struct {
	conn  *Conn
	until flow.Instant
}

// flagsAllAnswers reports whether the node has been told of the queue as a backlog, and so needs no names.
func (d *deferredEvents) flagsAllAnswers(c *Client) bool {
	return c.now < d.tellAt && !c.limits.wasCutAsHot()
}

// withKey merges a key with a recent equal one, since most of a bot's updates are of its few hot keys.
func withKey(keys []wire.HeldKey, key wire.HeldKey) []wire.HeldKey {
	for i := max(len(keys)-wire.MaxHotKeys, 0); i < len(keys); i++ {
		if earlier := &keys[i]; earlier.Hash == key.Hash && earlier.Shard == key.Shard {
			earlier.Lasts = max(earlier.Lasts, key.Lasts)
			return keys
		}
	}
	return append(keys, key)
}

// nameHeldKeys names the keys of the updates that are left in a queue. It is called when a packet leaves for the queue's node, or a flight is due.
func (c *Client) nameHeldKeys(d *deferredEvents) {
	if c.view.Rules < codec.RulesV6 || c.closing || d.flagsAllAnswers(c) {
		return
	}
	writes := d.writes[len(d.writes)-min(d.unnamed, len(d.writes)):]
	if d.unnamed = 0; c.now >= d.reviewNamesAt {
		writes, d.reviewNamesAt = d.writes, c.now+namingReviewGap
	}
	told := make([]*Conn, 0, 1) // it has others if shards have moved
	for i, w := range writes {
		if w.done {
			continue
		}
		if c.now-w.save.Began < c.deferredGap() && !d.isPaced(c.now) { // it is about to leave, and its flag would last for seconds
			d.unnamed = len(writes) - i
			break
		}
		primary := c.nodeFor(int(w.shard))
		if primary.conns[readOp] == nil && primary.isAvoided() { // it is dialed by the rules for an outage
			continue
		}
		conn := c.connTo(primary, readOp)
		if w.named.conn == conn && w.named.until-c.now >= namingMargin {
			continue
		}
		if !slices.Contains(told, conn) {
			told = append(told, conn)
		}
		lasts := leastNaming + (c.now-w.save.Began)/2
		w.named = naming{conn, c.now + lasts}
		conn.heldKeys = withKey(conn.heldKeys, wire.HeldKey{Shard: w.shard, Hash: wire.HashKey(codec.ParseQuery(w.eventQuery).Key), Lasts: lasts})
	}
	for _, conn := range told {
		conn.borrowFrames()
		conn.frames.AddHeldKeys(conn.heldKeys)
		conn.heldKeys, conn.usedAt = conn.heldKeys[:0], c.now
		c.listToSend(conn)
	}
}
