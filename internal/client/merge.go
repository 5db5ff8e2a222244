package client

import (
	"cmp"
	"slices"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A flight sends one shard's updates as one command, so they cost the node no more than those of Record do. The merged write lasts for one
// attempt. Whatever ends that attempt then happens to each of its parts, as if that had been sent alone.

// maxParts bounds the work of split, which is quadratic.
const maxParts = 128

// mayMerge is false once an update has been sent in a command of its own, since a shard knows a retry only by the header of its command.
func (w *write) mayMerge() bool {
	return len(w.command) == 0 && w.attempts == 0 && w.backoff == 0 && w.carrier == nil && !w.mayBeSaved()
}

// sendMerged sends the updates that a flight has gathered.
func (c *Client) sendMerged() {
	flight := c.outboxes.flight
	slices.SortStableFunc(flight, func(a, b *write) int { return cmp.Compare(a.shard, b.shard) })
	for rest := flight; len(rest) > 0; {
		builder := &c.outboxes.builder
		builder.ResetLive(c.view.Codec)
		first, count := rest[0], 0
		n := c.nodeFor(int(first.shard)) // which may have taken over since the update was posted
		for _, w := range rest[:min(len(rest), maxParts)] {
			var query codec.ParsedQuery
			if query.Parse(w.eventQuery); w.shard != first.shard || w.eventWindow != first.eventWindow || w.mayYield(n) != first.mayYield(n) || !builder.AddOwnEvent(&query) {
				break
			}
			w.isMerged, w.wasMerged, w.yields = true, true, w.mayYield(n)
			count++
		}
		builder.SetSalt(c.newSalt())
		merged := c.gatherer.newWrite() // a bot's garbage would have the collector slow the client's other callers
		merged.command, merged.parts, merged.fromCheck, merged.gathered = builder.AppendTo(merged.command), slices.Clone(rest[:count]), true, true
		if len(merged.command) > maxSpareBytes {
			*builder = codec.Builder{}
		}
		merged.eventWindow, merged.ackWithin = first.eventWindow, first.ackWithin
		merged.init(int(first.shard), 0)
		merged.transmit(c, n)
		rest = rest[count:]
	}
	c.outboxes.flight = slices.Delete(flight, 0, len(flight))
}

// split ends a merged write, and calls visit for each part that is still wanted. If the attempt may take effect, each part gets the command
// that the shard will know as its retry.
func (w *write) split(c *Client, visit func(i int, part *write)) {
	parts := w.parts
	c.retire(&w.op)
	w.parts = nil
	for i, part := range parts {
		part.isMerged, part.eventWindow = false, nil
		if c.discard(&part.op) {
			continue
		}
		if w.inDoubt {
			part.inDoubt, part.sentAfter, part.members[0].call.wasMerged = true, w.sentAfter, true
			part.command = codec.Filter(nil, w.command, func(kept int) bool { return kept == i })
		}
		visit(i, part)
	}
}

// serveParts gives each part its own outcome.
func (w *write) serveParts(c *Client, reply *wire.Reply, from *node) {
	if reply.Status == wire.OK && len(reply.Body) != len(w.parts) {
		w.inDoubt = true
		w.failParts(c, from.malformedReply())
		return
	}
	own := *reply
	w.split(c, func(i int, part *write) {
		if reply.Status == wire.OK {
			own.Body, part.attempts, part.replies = reply.Body[i:i+1], 1, 1
		}
		part.served(c, &own, from)
	})
	if w.wentStraight() {
		c.gatherer.recycle(w)
	}
}

func (w *write) failParts(c *Client, reason *api.Error) {
	w.split(c, func(_ int, part *write) { c.fail(&part.op, reason) })
}
