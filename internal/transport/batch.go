package transport

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// bytesPerUpdate estimates what an unfinished update keeps alive, its share
// of the caller's event included.
const bytesPerUpdate = 256

// batch is one command for one shard. All that a call has for a shard is in one
// batch, in the call's order. A shard logs a command whole, so that order holds
// through any retry, and batches need no order among themselves.
type batch struct {
	route
	writer      *writer
	codec       *codec.Codec
	builder     codec.Builder // until it is sealed
	command     []byte
	members     []member // one for each outcome that the command yields
	replyWithin time.Duration
	urgent      bool
	backoff     time.Duration // after its last pushback

	// A check that saves its event sends a query along, and its answer follows the outcomes.
	queryOwner *writeCall
	planned    *codec.Query // valid while queryOwner waits
	query      []byte
}

// member points at one update of a call.
type member struct {
	call  *writeCall
	index int
}

func (m member) waiting() bool { return m.call.state == callWaiting }

func (w *writer) newBatch(shard int, only shardmap.NodeID) *batch {
	b := w.spare.Get().(*batch)
	b.route = route{shard: shardmap.ShardID(shard), only: only}
	b.writer, b.urgent, b.replyWithin, b.backoff, b.query = w, false, 0, 0, b.query[:0]
	return b
}

// newSalt lets a shard tell a batch's own retry from a caller's. A client counts on from a random start, so that only
// batches far apart, or from different clients, can have the same.
func (w *writer) newSalt() uint16 { return uint16(1 + w.salts.Add(1)%codec.MaxSalt) }

func (b *batch) appendFrame(dst []byte, tag uint64) []byte {
	b.wireBytes = len(b.command)
	if b.inDoubt {
		codec.MarkResent(b.command)
	}
	return wire.AppendWrite(dst, wire.Write{Tag: tag, Shard: b.shard, Urgent: b.urgent, Command: b.command, Query: b.query, ReplyWithin: b.replyWithin})
}

func (b *batch) wanted() bool { return slices.ContainsFunc(b.members, member.waiting) }

// acceptsLateReply spares a false alarm the wait for a second reply. Pushback rewrites
// a batch, so with any of that the outcomes might not match its members.
// And a duplicate may be the work of a later attempt, which overtook this one.
func (b *batch) acceptsLateReply(reply *wire.Reply) bool {
	outcomes := reply.Body[:min(len(reply.Body), len(b.members))]
	return b.backoff == 0 && !slices.ContainsFunc(outcomes, mustResend) && !slices.Contains(outcomes, byte(codec.Duplicate))
}

func (b *batch) failed(reason *api.Error) {
	for _, m := range b.members {
		b.settle(m, codec.Unavailable, reason)
	}
}

func (b *batch) settle(m member, outcome codec.Outcome, reason *api.Error) {
	if !m.waiting() {
		return
	}
	u := &m.call.updates[m.index]
	u.batch, u.outcome, u.err = nil, outcome, reason
	u.inDoubt = u.inDoubt || b.inDoubt
	m.call.stale = m.call.stale || outcome == codec.WrongSchema
	m.call.unsettled--
	b.writer.endIfSettled(m.call)
}

func (b *batch) answered(reply *wire.Reply, from *peer) {
	w := b.writer
	if reply.RefusingWrites {
		b.failRefusedChecks(reply, from)
	}
	switch {
	case reply.Congested:
		b.noteRefusal(from.refusal(reply))
		w.congested(b, from.id)
	case reply.Status == wire.Overloaded:
		b.leaveWindow() // sending less would not help
		b.pushedBack(from.refusal(reply))
	case reply.Status == wire.WrongSchema:
		w.retire(&b.route)
		for _, m := range b.members {
			b.settle(m, codec.WrongSchema, nil)
		}
	case reply.Status != wire.OK:
		w.fail(b, from.refusal(reply))
	case len(reply.Body) < len(b.members), len(reply.Body) > len(b.members) && b.queryOwner == nil:
		b.inDoubt = true
		w.fail(b, api.Errorf(api.CodeUnavailable, "%s sent a malformed reply", from.name))
	default:
		b.takeAnswer(reply, from)
		b.applied(reply.Body[:len(b.members)])
	}
}

// failRefusedChecks ends the checks whose events a shard won't take for a while. Their callers
// can't wait for memory or disk space to be found, as those of Record may.
func (b *batch) failRefusedChecks(reply *wire.Reply, from *peer) {
	for i, m := range b.members {
		switch {
		case !m.waiting() || m.call.check == nil:
		case reply.Status == wire.Overloaded:
			b.refusal = from.refusal(reply)
			b.writer.abortCall(&m.call.call, b.refusal)
		case reply.Status == wire.OK && i < len(reply.Body) && codec.Outcome(reply.Body[i]) == codec.Overloaded:
			b.refusal = codec.Overloaded.Err()
			b.writer.abortCall(&m.call.call, b.refusal)
		}
	}
}

// attachQuery sends along one of the check's queries for this shard, if it has any.
func (b *batch) attachQuery(c *writeCall) {
	queries := c.check.plan.Queries
	if i := slices.IndexFunc(queries, func(q codec.Query) bool { return q.Shard == int(b.shard) && !q.ExcludesEvent }); i >= 0 {
		b.queryOwner, b.planned, b.query = c, &queries[i], append(b.query[:0], queries[i].Data...)
	}
}

// takeAnswer keeps an answer only if no update that it should include may yet be sent again.
func (b *batch) takeAnswer(reply *wire.Reply, from *peer) {
	outcomes, answer := reply.Body[:len(b.members)], reply.Body[len(b.members):]
	undecided := func(outcome byte) bool { return codec.Outcome(outcome).Retryable() }
	if len(answer) > 0 && b.queryOwner.state == callWaiting && b.backoff == 0 && !slices.ContainsFunc(outcomes, undecided) {
		b.queryOwner.check.decode(b.planned, answer, reply, from)
	}
}

func mustResend(outcome byte) bool {
	return codec.Outcome(outcome) == codec.Overloaded || codec.Outcome(outcome) == codec.Unavailable
}

func (b *batch) applied(outcomes []byte) {
	w := b.writer
	first := slices.IndexFunc(outcomes, mustResend)
	if b.window != nil {
		b.window.Served(w.tickedAt, b.windowBytes)
		b.leaveWindow()
	}
	if first < 0 {
		for i, m := range b.members {
			b.settle(m, codec.Outcome(outcomes[i]), nil)
		}
		w.retire(&b.route)
		if !b.rerouted && cap(b.command) <= 2*flow.FullBytes { // a retry may have left it in another link's slot
			clear(b.members)
			b.members, b.command, b.queryOwner, b.planned = b.members[:0], b.command[:0], nil, nil
			w.spare.Put(b)
		}
		return
	}
	if codec.KindOf(b.command) == codec.KindLive {
		// A node pushes back all of one entity's updates or none, so the order
		// among the rest is kept.
		var rest []member
		b.command = codec.Filter(nil, b.command, func(i int) bool {
			m := b.members[i]
			if mustResend(outcomes[i]) && m.waiting() {
				rest = append(rest, m)
				return true
			}
			b.settle(m, codec.Outcome(outcomes[i]), nil)
			return false
		})
		b.members = rest
		w.charge(&b.route, len(b.command)+len(rest)*bytesPerUpdate-b.bytes)
	}
	b.pushedBack(codec.Outcome(outcomes[first]).Err())
}

func (b *batch) noteRefusal(reason *api.Error) {
	b.writer.client.counters.pushedBack.Add(uint64(len(b.members)))
	b.refusal, b.small, b.asked, b.backoff = reason, false, 0, flow.Backoff(b.backoff)
}

// pushedBack sends the batch again after a growing pause, if there is room to wait.
func (b *batch) pushedBack(reason *api.Error) {
	w := b.writer
	b.noteRefusal(reason)
	if !b.wanted() || !w.backOff(b, b.backoff) {
		w.fail(b, reason)
	}
}
