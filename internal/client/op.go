package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

type opKind uint8

const (
	readOp opKind = iota
	writeOp
)

// op is the part that reads and writes have in common: the search for a copy that will serve them.
type op struct {
	self  operation
	kind  opKind
	shard shardmap.ShardID
	only  shardmap.NodeID // if not zero, the one node that may be asked
	done  bool
	// rerouted says that it was retried, queued, or sent past the primary.
	rerouted bool
	// paid says that the retry budget has paid for an attempt of it.
	paid bool
	// refusedEvent marks the event of a check that a shard has had no memory or disk space for, or whose check was held back.
	refusedEvent bool

	// conn and slot name its present attempt, if it is sent. Earlier attempts may still get a reply.
	conn *Conn
	slot uint32
	// attempts counts the slots that have held it, and replies those that have let it go.
	attempts, replies uint16
	links             listLinks
	// tried[:tries] are the nodes that it has asked since it was last queued.
	tries uint8
	tried [7]shardmap.NodeID
	// refusal is the most telling of the refusals so far.
	refusal *api.Error
	// bytes is the memory that its shard is charged.
	bytes int
	// backoff is its last pause after a node was too busy for it, and retryAt is when that ends.
	backoff time.Duration
	retryAt flow.Instant
	// parkedAt is when it last began to wait for an election.
	parkedAt flow.Instant
}

// operation is a *read or a *write.
type operation interface {
	// wanted reports whether any call still waits for it.
	wanted() bool
	// copies says which copies may serve it now.
	copies(c *Client) copies
	// patience is how long it waits for a silent node, if another could serve it.
	patience(n *node) time.Duration
	sendTo(c *Client, n *node)
	// served takes a reply that another copy would not improve on.
	served(c *Client, reply *wire.Reply, from *node)
	// failed takes the reason for giving it up.
	failed(c *Client, reason *api.Error)
}

// copies says which copies may serve an operation. The first three index a shard's queues.
type copies uint8

const (
	primaryToWrite copies = iota
	primaryToRead
	anyFreshCopy
	anySecondary
)

func (o *op) hasTried(node shardmap.NodeID) bool { return slices.Contains(o.tried[:o.tries], node) }

// An unfinished update or question is charged an estimate of what it keeps alive, its share of the caller's data included.
const bytesPerUpdate, bytesPerQuestion = 256, 512

var errQueueFull = api.Errorf(api.CodeOverloaded, "the client has too many unfinished requests for this shard")

// hasRoom reports whether a shard can take another operation. A shard may hold as much as is still free, so stuck
// shards always leave room for the others: n of them take n/(n+1) of the whole.
func (c *Client) hasRoom(kind opKind, shard shardmap.ShardID) bool {
	return c.shards[shard].pending[kind] < c.config.MaxPendingBytes-c.usedBytes(kind)
}

// charge counts more bytes against an operation's shard, until it is done.
func (c *Client) charge(o *op, bytes int) {
	o.bytes += bytes
	c.shards[o.shard].pending[o.kind] += bytes
	c.pending[o.kind] += bytes
	c.calls.shared.add(o.kind, bytes)
	if o.refusedEvent {
		c.shards[o.shard].refusedEvents += bytes
		c.retries.refusedEvents += bytes
	}
}

// submit charges and routes a new operation, or fails it if there is no room. A pending event that is encoded again has been
// let in already, and its caller won't send it again.
func (c *Client) submit(o *op, bytes int) {
	w, isWrite := o.self.(*write)
	if isPending := isWrite && w.isOfPendingEvent(); !isPending && !c.hasRoom(o.kind, o.shard) {
		c.fail(o, errQueueFull)
		return
	}
	c.charge(o, bytes)
	c.route(o)
}

// retire ends an operation. A reply that comes later is ignored.
func (c *Client) retire(o *op) {
	c.charge(o, -o.bytes)
	c.leaveAttempt(o)
	o.unlist()
	o.done = true
	if w, ok := o.self.(*write); ok {
		w.leaveWindow()
		w.passChargeOn(c)
	}
}

// discard retires an operation that no call waits for, and reports whether it is done.
func (c *Client) discard(o *op) bool {
	if !o.done && !o.self.wanted() {
		c.retire(o)
	}
	return o.done
}

func (c *Client) fail(o *op, reason *api.Error) {
	c.retire(o)
	if o.self.wanted() {
		o.self.failed(c, reason)
	}
}

// explain adds to the reason that an operation ends its shard, and the last refusal or else the node that owes a reply.
func (c *Client) explain(o *op, reason *api.Error) *api.Error {
	refusal, secondary := o.refusal, o.self.copies(c) == anySecondary
	if refusal == nil && o.rerouted {
		refusal = c.shards[o.shard].refusal
	}
	if refusal == nil && (o.conn == nil || !o.conn.connected) {
		refusal = c.whyUnconnected(c.Primary(o.shard))
	}
	if refusal == nil && o.conn == nil || reason == ErrClosed || reason == errQueueFull {
		return reason
	}
	if refusal == nil {
		unanswered := *reason
		unanswered.Message = fmt.Sprintf("%v: %s, with no reply from %s", o.shard, reason.Message, o.conn.node.name)
		return &unanswered
	}
	code, why := refusal.Code, reason.Message
	switch {
	case secondary && (code == api.CodeNotPrimary || code == api.CodeUnavailable && o.only == 0):
		// The code must not depend on whether a stale copy or a silent one was asked last.
		code, why = api.CodeTooStale, "no secondary could answer"
	case o.only == 0 && code == api.CodeNotPrimary:
		code, why = api.CodeUnavailable, why+", and it has no primary"
	}
	explained := api.Errorf(code, "%v: %s; %s", o.shard, why, refusal.Message)
	explained.Cause = reason.Cause
	return explained
}
