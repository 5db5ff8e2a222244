package transport

import (
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// query is the request for one entity's answers.
type query struct {
	route
	call    *checkCall
	planned *codec.Query
	// watchedAt is when it was sent, if it may be hedged.
	watchedAt instant
	hedged    bool
}

// bytesPerQuestion estimates what an unanswered question keeps alive.
const bytesPerQuestion = 512

func (q *query) wanted() bool { return q.call.state == callWaiting }

func (q *query) acceptsLateReply(*wire.Reply) bool { return true }

func (q *query) appendFrame(dst []byte, tag uint64) []byte {
	return wire.AppendRead(dst, wire.Read{Tag: tag, Shard: q.shard, Mode: q.mode(), Query: q.planned.Data})
}

func (q *query) refuseAll(reason *api.Error) { q.call.refuseAll(q.planned, reason) }

func (c *checkCall) refuseAll(planned *codec.Query, reason *api.Error) {
	for _, i := range planned.Questions {
		c.refuse(i, reason, false)
	}
}

func (q *query) failed(reason *api.Error) {
	if q.wanted() {
		q.refuseAll(reason)
		q.call.settleOne()
	}
}

func (q *query) answered(reply *wire.Reply, from *peer) {
	c, d := q.call, q.call.dispatcher
	d.retire(&q.route)
	d.unwatch(q, reply)
	if !q.wanted() {
		return
	}
	switch reply.Status {
	case wire.OK:
		c.decode(q.planned, reply.Body, reply, from)
	case wire.WrongSchema:
		c.stale = true
	case wire.Overloaded: // asking again, here or elsewhere, would only add to the load
		d.client.counters.pushedBack.Add(1)
		fallthrough
	default:
		q.refuseAll(from.refusal(reply))
	}
	c.settleOne()
}

func (c *checkCall) decode(planned *codec.Query, answers []byte, reply *wire.Reply, from *peer) {
	if c.holdAnswer != nil {
		if err := c.holdAnswer(len(answers)); err != nil {
			c.refuseAll(planned, err)
			return
		}
	}
	if err := planned.Decode(answers, c.result.Answers); err != nil {
		c.refuseAll(planned, err)
		return
	}
	if reply.Role == wire.RoleQuorum {
		c.dispatcher.client.counters.quorumReads.Add(1)
	}
	served := api.Served{
		Role: reply.Role.String(), Node: from.name, Shard: planned.Shard, Epoch: reply.Epoch, Position: reply.Position,
		Staleness: time.Duration(reply.StalenessMs) * time.Millisecond, RefusingWrites: reply.RefusingWrites,
		StreamLag: time.Duration(reply.StreamLagMs) * time.Millisecond,
		// A node of the second release doesn't say so.
		MayMissConcurrent: reply.MayMissConcurrent || planned.Use.CountsPending() && reply.Role != wire.RolePrimary,
	}
	for _, i := range planned.Questions {
		answer := &c.result.Answers[i]
		answer.Served = served
		if answer.Err != nil {
			c.refuse(i, answer.Err, false)
		}
	}
}

// mode says which copies may answer the query's next attempt.
func (q *query) mode() wire.Mode {
	c, d := q.call, q.call.dispatcher
	mayUseQuorum := q.rerouted && q.only == 0 && c.check.Read != api.ReadPrimaryOnly
	switch {
	case q.secondary:
		return wire.Secondary
	case mayUseQuorum && (d == d.client.reads || d.primaryIsGone(&q.route)):
		return wire.Quorum
	case d == d.client.primaryReads && c.upgraded:
		return wire.PrimaryOnly
	}
	return wire.Primary
}

// primaryIsGone reports whether the machine of a shard's primary says that no such process runs.
func (d *dispatcher) primaryIsGone(rt *route) bool {
	dir := d.client.directory
	p := d.peers[dir.primary(dir.view(), rt.shard)]
	return p != nil && p.down != nil && p.refusedDial
}
