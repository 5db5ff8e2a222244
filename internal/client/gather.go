package client

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// gatherer merges the updates of many calls into one write for each shard, and sends all the writes for a node together.
// A node's queue leaves at once if the client is idle. Otherwise it leaves when its time is up or, if it is small, in the
// packet of a read that goes the same way.
type gatherer struct {
	// filling are the nodes that may have open batches, and throttled those whose windows have a bound.
	filling, throttled []*node
	due                flow.Instant
	callers            flow.Callers
	// inFlight counts the writes that are sent and await a reply, apart from the events of checks.
	inFlight int
	// waitingBytes is the sum of the throttled nodes'.
	waitingBytes int
	salts        uint64
	spare        []*write
}

// sendQueue is what has gathered for one node.
type sendQueue struct {
	gatheredSince flow.Instant
	gatheredBytes int
	// gatheredShards may have open batches that leave with the queue.
	gatheredShards []int
	isFilling      bool
	// blocksCaller says that one of the calls is Blocking.
	blocksCaller bool
}

// The gatherer keeps up to maxSpare writes for reuse, and no buffer of more than maxSpareBytes.
const maxSpare, maxSpareBytes = 1024, 16 << 10

// openBatch is the write that is gathering for a shard.
type openBatch struct {
	*write
	builder codec.Builder
	codec   *codec.Codec
	node    *node
}

// pace returns how long the client and the nodes may hold writes and their acknowledgements back.
func (c *Client) pace() flow.Pace { return flow.PaceFor(len(c.view.Nodes), c.config.Gather) }

func (n *node) queueIsSmall() bool {
	return n.gatheredBytes <= flow.SmallQueueBytes && !n.window.Limited()
}

// nodeFor returns the node whose queue takes a shard's updates.
func (c *Client) nodeFor(shard int) *node {
	if n := c.node(c.Primary(shardOf(shard))); n != nil {
		return n
	}
	return c.node(c.view.Shards[shard].Want[0]) // the primary has joined since this map
}

// gather adds a call's encoded updates to their shards' open batches.
func (c *Client) gather(call *Write) {
	e := call.takeEncoding()
	defer e.recycle()
	sizes := e.sizesIfLarge(len(c.shards))
	// A call that may not fit one command gets one for each entity type, which keeps each entity's updates in order.
	byType := len(e.updates) > codec.MaxLiveUpdates
	if byType {
		e.sortByType()
	}
	call.unsettled++ // or a write that fails at once would end the call before the rest are gathered
	for i := range e.updates {
		if i%prefetchWidth == 0 {
			c.prefetchBatches(e.updates[i:])
		}
		encoded, u := &e.updates[i], &call.updates[e.indexes[i]]
		open := c.shards[encoded.Shard].open
		if open == nil {
			open = new(openBatch)
			c.shards[encoded.Shard].open = open
		}
		// The call's first update for a command decides for all of them.
		if open.write == nil || open.members[len(open.members)-1].call != call || open.codec != call.codec ||
			byType && call.updates[open.members[len(open.members)-1].index].entity != u.entity {
			if open.write != nil && len(open.members)+len(e.updates) > codec.MaxLiveUpdates {
				c.seal(encoded.Shard)
			}
			if u.err = c.openBatch(encoded.Shard, call.codec); u.err != nil {
				continue
			}
			if sizes != nil && !byType {
				open.builder.Grow(sizes[encoded.Shard]) // growing by steps would leave five times the size as garbage
			}
		}
		open.builder.Add(encoded.Data)
		open.members = append(open.members, member{call, e.indexes[i]})
		c.charge(&open.op, len(encoded.Data)+bytesPerUpdate)
		open.countIn(&open.node.window, len(encoded.Data))
		c.addToQueue(open, len(encoded.Data))
		open.node.blocksCaller = open.node.blocksCaller || call.Blocking
		u.write = open.write
		call.unsettled++
	}
	call.unsettled--
	call.endIfSettled(c)
}

// openBatch opens a batch for the shard, unless it has one that is neither full nor of another schema version.
func (c *Client) openBatch(shard int, version *codec.Codec) *api.Error {
	if !c.hasRoom(writeOp, shardOf(shard)) {
		return errQueueFull
	}
	open := c.shards[shard].open
	if open.write != nil && open.codec == version && open.builder.Size() < flow.FullBytes {
		return nil
	}
	c.seal(shard)
	open.write, open.codec, open.node = c.gatherer.newWrite(), version, c.nodeFor(shard)
	open.init(shard, 0)
	open.builder.ResetLive(version)
	open.builder.SetSalt(c.newSalt())
	return nil
}

func (g *gatherer) newWrite() *write {
	last := len(g.spare) - 1
	if last < 0 {
		return new(write)
	}
	w := g.spare[last]
	g.spare = slices.Delete(g.spare, last, last+1) // a pointer left behind would keep the write's next calls alive
	return w
}

// recycle keeps a write that is done for reuse, if it came from newWrite and no earlier attempt or queue can still name it.
func (g *gatherer) recycle(w *write) {
	if !w.gathered || w.rerouted || w.backoff > 0 || cap(w.command) > maxSpareBytes || len(g.spare) == maxSpare {
		return
	}
	clear(w.members)
	*w = write{command: w.command[:0], members: w.members[:0]}
	g.spare = append(g.spare, w)
}

func (c *Client) addToQueue(open *openBatch, bytes int) {
	n, g := open.node, &c.gatherer
	if len(open.members) == 1 {
		n.gatheredShards = append(n.gatheredShards, int(open.shard))
	}
	if n.gatheredBytes == 0 {
		n.gatheredSince = c.now
		g.due = min(g.due, c.now+c.pace().Gather)
	}
	n.gatheredBytes += bytes
	if !n.isFilling {
		n.isFilling, g.filling = true, append(g.filling, n)
	}
}

// seal sends a shard's open batch, if it has one.
func (c *Client) seal(shard int) {
	open := c.shards[shard].open
	if w := open.write; w != nil {
		open.write, w.gathered = nil, true
		w.command = open.builder.AppendTo(w.command)
		if len(w.command) > maxSpareBytes {
			open.builder = codec.Builder{} // or each shard would keep the room of its largest batch
		}
		c.route(&w.op)
	}
}

// sendQueue seals a node's batches. idle says that the client has nothing else in flight.
func (c *Client) sendQueue(n *node, idle bool) {
	small, blocked, pace := n.queueIsSmall(), c.gatherer.callers.Blocked(), c.pace()
	var ackWithin time.Duration // the acknowledgements of a large queue fill a packet anyway
	switch {
	case n.window.Limited():
		ackWithin = flow.MaxBacklog
	case small && !idle && !blocked:
		ackWithin = max(n.gatheredSince+pace.Acknowledge-c.now, 0)
	}
	lone := idle && small && (n.blocksCaller || !flow.IsFleet(len(c.view.Nodes)))
	n.gatheredBytes, n.blocksCaller = 0, false
	for _, shard := range n.gatheredShards {
		if open := c.shards[shard].open; open.write != nil && open.node == n {
			open.small, open.ackWithin = small, ackWithin
			open.urgent = blocked && (idle || small)
			open.lone = lone
			c.seal(shard)
		}
	}
	n.gatheredShards = n.gatheredShards[:0]
}

// sendGatheredAlong lets a small queue share the packet of a read. A younger queue can't tell whether it will stay small.
func (c *Client) sendGatheredAlong(n *node) {
	if n.gatheredBytes > 0 && n.queueIsSmall() && c.now-n.gatheredSince >= c.pace().Gather/4 {
		c.sendQueue(n, false)
	}
}

// sendGatheredIfIdle sends all queues if nothing is in flight and no caller is about to return, since nothing is gained
// by waiting then.
func (c *Client) sendGatheredIfIdle() {
	g := &c.gatherer
	switch expectedBy := g.callers.ExpectedBy(); {
	case len(g.filling) == 0:
	case c.config.Gather < 0 || g.inFlight == 0 && c.now >= expectedBy:
		c.sendQueuesDueBy(flow.Never, true)
	case g.inFlight == 0:
		g.due = min(g.due, expectedBy)
	}
}

// sendGatheredIfDue also sends the queues that are nearly due, which spares the timer.
func (c *Client) sendGatheredIfDue() {
	if c.now >= c.gatherer.due {
		c.sendQueuesDueBy(c.now+c.pace().Gather/8, false)
	}
}

// sendQueuesDueBy leaves the queues of throttled nodes to sendThrottled.
func (c *Client) sendQueuesDueBy(limit flow.Instant, idle bool) {
	g, gather := &c.gatherer, c.pace().Gather
	g.due = flow.Never
	c.prefetchQueues(limit - gather)
	g.filling = slices.DeleteFunc(g.filling, func(n *node) bool {
		due := n.gatheredSince + gather
		switch {
		case n.gatheredBytes == 0 || n.window.Limited():
		case due <= limit:
			c.sendQueue(n, idle)
		default:
			g.due = min(g.due, due)
			return false
		}
		n.isFilling = false
		return true
	})
}
