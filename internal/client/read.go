package client

import (
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// read is the operation that asks one query.
type read struct {
	op
	policy readPolicy
	// mode and the class of its timeout are those of its present attempt.
	mode  wire.Mode
	class uint8
	call  *call
	owner reader
	// query is valid while the call waits.
	query *codec.Query
	// event is the write that saves the event inside the query. The two leave as one operation whenever that write is parked.
	event *write
}

// reader is a call that has reads.
type reader interface {
	// answered takes a reply that another copy would not improve on.
	answered(c *Client, r *read, reply *wire.Reply, from *node)
	refused(c *Client, r *read, reason *api.Error)
}

// readPolicy says which copies may answer a read.
type readPolicy uint8

const (
	// leaveWhenSilent lets a secondary answer for a quorum as soon as the primary is silent, or refuses.
	leaveWhenSilent readPolicy = iota
	// leaveAtHalfTimeout is for a check that saves after. Only the primary knows the attempts that race with it, so it
	// takes a quorum's answer only once it is about to fail, or the primary's process is gone.
	leaveAtHalfTimeout
	primaryOnly
	secondaryOnly
)

func (r *read) init(owner reader, k *call, query *codec.Query, policy readPolicy) {
	r.self, r.kind, r.shard, r.only = r, readOp, shardOf(query.Shard), k.Only
	r.owner, r.call, r.query, r.policy = owner, k, query, policy
}

func (r *read) wanted() bool { return r.call.waiting() }

func (r *read) copies(c *Client) copies {
	switch {
	case r.policy == secondaryOnly:
		return anySecondary
	case r.policy == primaryOnly || r.only != 0:
		return primaryToRead
	case r.policy == leaveAtHalfTimeout && r.rerouted && c.now-r.call.Began >= r.call.halfTimeout():
	case r.policy == leaveAtHalfTimeout && c.primaryAwayFor(r.shard) < r.call.halfTimeout():
		return primaryToRead
	}
	return anyFreshCopy
}

func (r *read) patience(n *node) time.Duration {
	switch r.policy {
	case leaveWhenSilent, secondaryOnly:
		return min(n.readPatience(), r.call.halfTimeout())
	case leaveAtHalfTimeout:
		return min(maxSilence, r.call.halfTimeout())
	}
	return maxSilence
}

func (r *read) chooseMode(c *Client) wire.Mode {
	switch {
	case r.policy == secondaryOnly:
		return wire.Secondary
	case r.policy == leaveWhenSilent && (!r.rerouted || r.only != 0):
		return wire.Primary
	case r.rerouted && r.copies(c) == anyFreshCopy:
		return wire.Quorum
	}
	return wire.PrimaryOnly
}

func (r *read) sendTo(c *Client, n *node) {
	conn := c.connTo(n, readOp)
	r.mode = r.chooseMode(c)
	encoded := wire.Op{Shard: r.shard, Asks: true, Mode: r.mode, Query: r.query.Data}
	encoded.TakesStandIn = r.mode == wire.PrimaryOnly && r.policy == leaveAtHalfTimeout && r.only == 0
	if encoded.TimeLeft = r.call.timeLeft(c.now); !c.passesLimit(r, n, &encoded) {
		return
	}
	var event *write
	c.takeEventAlong(r, n)
	if w := r.event; w != nil && w.parked && !w.done {
		event, w.parked = w, false
		w.tried[0], w.tries = n.id, 1
		w.describe(&encoded)
		encoded.SavesEvent, encoded.Salt = true, w.salt
		if w.mayBeSaved() {
			encoded.Salt |= codec.ResentSalt
		}
	}
	if r.event != nil {
		r.event.noteTry(c)
		r.event.wasAsked = true
	}
	c.announceNames(conn)
	c.send(conn, r, event, &encoded)
	c.sendGatheredAlong(n)
	c.sendOutboxAlong(n)
}

func (r *read) served(c *Client, reply *wire.Reply, from *node) {
	if !r.wanted() {
		c.retire(&r.op)
		return
	}
	r.owner.answered(c, r, reply, from)
}

func (r *read) failed(c *Client, reason *api.Error) { r.owner.refused(c, r, reason) }
