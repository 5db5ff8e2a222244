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
	// namingReviewGap spaces the passes over all events.
	namingReviewGap = flow.MaxHold
)

// naming says on which connection a write's key was last named, and until when.
type naming struct {
	conn  *Conn
	until flow.Instant
}

// heldKeysState is the client's part of that.
type heldKeysState struct {
	// reviewAt is when reviewHeldKeysIfDue next goes through the events.
	reviewAt flow.Instant
	// conns are those whose heldKeys have yet to be framed.
	conns []*Conn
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

// nameHeldKeys names the keys of a queue's new updates. It is called when a packet leaves for the queue's node, or a flight is due.
func (c *Client) nameHeldKeys(d *deferredEvents) {
	if c.closing || d.flagsAllAnswers(c) {
		return
	}
	writes := d.writes[len(d.writes)-min(d.unnamed, len(d.writes)):]
	d.unnamed = 0
	for i, w := range writes {
		if w.done {
			continue
		}
		if c.now-w.save.Began < c.deferredGap() && !d.isPaced(c.now) { // it is about to leave, and its flag would last for seconds
			d.unnamed = len(writes) - i
			break
		}
		c.nameKey(w)
	}
	c.sendHeldKeys()
}

// watchHeldKeys has the next review look at the event of a check that was held back, or has failed in an overload.
func (c *Client) watchHeldKeys(s *eventSave) {
	s.isWatched, c.heldKeys.reviewAt = true, min(c.heldKeys.reviewAt, c.now+namingReviewGap)
}

// reviewHeldKeysIfDue names the keys of those events' late updates. One that is in no deferredEvents may wait as long: in an
// outageQueue, for room in an eventThrottle, or behind others on a slow connection.
func (c *Client) reviewHeldKeysIfDue() {
	if c.now < c.heldKeys.reviewAt {
		return
	}
	c.heldKeys.reviewAt = flow.Never
	for k := c.calls.saves.head; k != nil; k = k.next {
		s := k.self.(*eventSave)
		if !s.isWatched {
			continue
		}
		for i := range s.writes {
			w := &s.writes[i]
			if w.done {
				continue
			}
			c.watchHeldKeys(s)
			// A node may take its time to acknowledge an update that came inside its query.
			isLate := c.now-s.Began >= flow.MaxHold && (w.conn == nil || w.inEventWindow)
			if isLate && !c.nodeFor(int(w.shard)).deferred[w.queue].flagsAllAnswers(c) {
				c.nameKey(w)
			}
		}
	}
	c.sendHeldKeys()
}

// nameKey adds an update's key to those for its primary, unless that has a name for it which lasts. Call sendHeldKeys afterwards.
func (c *Client) nameKey(w *write) {
	primary := c.nodeFor(int(w.shard))
	if c.view.Rules < codec.RulesV6 || primary.conns[readOp] == nil && primary.isAvoided() { // it is dialed by the rules for an outage
		return
	}
	conn := c.connTo(primary, readOp)
	if w.named.conn == conn && w.named.until-c.now >= namingMargin {
		return
	}
	if len(conn.heldKeys) == 0 {
		c.heldKeys.conns = append(c.heldKeys.conns, conn)
	}
	lasts := leastNaming + (c.now-w.save.Began)/2
	w.named = naming{conn, c.now + lasts}
	conn.heldKeys = withKey(conn.heldKeys, wire.HeldKey{Shard: w.shard, Hash: wire.HashKey(codec.ParseQuery(w.eventQuery).Key), Lasts: lasts})
}

func (c *Client) sendHeldKeys() {
	for _, conn := range c.heldKeys.conns {
		conn.borrowFrames()
		conn.frames.AddHeldKeys(conn.heldKeys)
		conn.heldKeys, conn.usedAt = conn.heldKeys[:0], c.now
		c.listToSend(conn)
	}
	c.heldKeys.conns = slices.Delete(c.heldKeys.conns, 0, len(c.heldKeys.conns))
}
