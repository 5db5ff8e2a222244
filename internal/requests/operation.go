package requests

import (
	"bytes"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// operation is a client's read, write or check, parsed once. It depends on no other operation of its connection, so a node may hold it,
// defer it or get it twice. A check's event waits with its questions, and the node admits it when it has answered or refused them.
type operation struct {
	wire.Op
	check   replicaset.Check
	pages   engine.Pages
	server  *Server
	session *Session
	// rights and sessionAsks are the session's, as of the turn that received the operation.
	rights      wire.Rights
	sessionAsks bool
	// arrival is when it reached the node's socket, and now when its present try began.
	arrival, now flow.Instant
	// hotKey and hotClient say whether its entity and its client offered more than their shares of reads when it arrived.
	hotKey, hotClient bool
	// mayMissRacer is what package visits has found for its query.
	mayMissRacer bool
	// mayLackHeldBack says that a client had named its key when the present try began.
	mayLackHeldBack bool
	// pastRegionLease says that, by its client's clock, it was sent after the end of the region's lease.
	pastRegionLease bool
	// outOfTime says that the node is to refuse its questions for lack of time.
	outOfTime bool
	parkings  uint8
	// scratch is where it builds the command of a check that saves after.
	scratch *[]byte

	// admitted says that its command is in an entry. refusal is the reply to the command, if the present try has refused it.
	admitted bool
	refusal  *wire.Reply
	// failedEntries is what ReadPath.FailedEntries gave before the present try.
	failedEntries uint64
	// unreduced is the answer that the present try has admitted with the event, and has yet to complete.
	unreduced *heldAnswer
}

// parse reads the query. A check that saves first and excludes its event must be answered before that event is admitted, from
// the updates that are ahead of it in the log.
func (op *operation) parse() {
	op.check.Tag, op.check.Shard, op.check.Mode, op.check.SavesFirst = op.AnswerTag, op.Shard, op.Mode, op.savesFirst()
	op.check.TakesStandIn = op.TakesStandIn && !op.savesFirst()
	op.check.Salt, op.check.HasSalt = op.Salt&^codec.ResentSalt, op.SavesEvent
	op.check.Query.Parse(op.Query)
	if event := &op.check.Query.Event; op.savesFirst() && event.Use == codec.UnsentEvent && len(event.Body) > 0 {
		event.Use, op.check.Mode = codec.LeaveOutEvent, wire.PrimaryOnly
	}
}

func (op *operation) savesFirst() bool { return op.Asks && len(op.Command) > 0 }

// readsNow reports whether the operation has questions that don't wait for its command to be applied.
func (op *operation) readsNow() bool {
	return op.Asks && (!op.savesFirst() || op.check.Query.Event.Use.CountsPending())
}

// detach returns a copy that outlasts the turn.
func (op *operation) detach() *operation {
	kept := *op
	kept.Query, kept.Command, kept.scratch = bytes.Clone(op.Query), bytes.Clone(op.Command), new([]byte)
	kept.check.Reply = wire.Reply{}
	kept.parse()
	kept.pages.List = appendPages(nil, op.pages.List)
	return &kept
}

// try sets the check's Reply, and admits the event if it could answer. room is as in replicaset.Check.
// If it returns replicaset.NeedsPages, it has parked a copy of the operation.
func (op *operation) try(dst []byte, ticket replica.Ticket, room int, mayWait bool) replicaset.Next {
	readPath, check := op.server.readPath, &op.check
	check.Ticket, check.Room, check.Needs, check.MayWait, check.Event = ticket, room, 0, mayWait, nil
	check.Pages, check.AwaitsRenewal = &op.pages, false
	if op.Writes() && !op.admitted {
		check.Event, op.refusal, op.failedEntries = op, nil, readPath.FailedEntries(op.Shard)
	}
	if op.pastRegionLease {
		check.Reply = wire.Reply{Tag: check.Tag, Status: wire.Unavailable, Body: append(dst, replicaset.NoRegionLease.String()...)}
		return replicaset.Reply
	}
	op.mayLackHeldBack = op.server.heldBack.mayLackHeldBack(check, op.arrival)
	check.IsFlagged = op.mayLackHeldBack || op.mayMissRacer
	next := readPath.Answer(dst, check, op.server.config.Clock)
	if check.AwaitsRenewal {
		op.server.renewals.add(check)
	}
	if op.unreduced != nil {
		op.unreduced.complete(&check.Reply)
		op.unreduced = nil
	}
	if next == replicaset.NeedsPages && !op.park() {
		return op.try(dst, ticket, room, mayWait)
	}
	return next
}

// Admit implements replicaset.Admitter.
func (op *operation) Admit(onTime bool) bool {
	reply := &op.check.Reply
	if op.hasPassingRejection(reply) { // in the log it could count, although its check was told otherwise
		op.refusal = &wire.Reply{Body: []byte{reply.Body[0]}}
		return false
	}
	var answer *heldAnswer
	if op.savesFirst() && onTime {
		answer = &heldAnswer{Reply: *reply, failedEntries: op.failedEntries, charged: int64(len(reply.Body))}
		answer.Body, answer.MayMissConcurrent = bytes.Clone(reply.Body), reply.MayMissConcurrent || op.mayLackHeldBack
		if op.check.Room > 0 {
			answer.unreduced, op.unreduced = true, answer
		}
	}
	op.write(answer)
	return op.admitted
}

// hasPassingRejection reports whether the answer to a check that saves after rejects its event for a reason that time can end: it is too
// early, or conflicts with an ID that the shard may be about to forget.
func (op *operation) hasPassingRejection(answer *wire.Reply) bool {
	return op.SavesEvent && op.check.Query.Event.Use.CountsPending() && answer.Status == wire.OK &&
		(answer.Body[0] == byte(codec.TooEarly) || answer.Body[0] == byte(codec.IDConflict))
}

// write admits the operation's command, or else sets its refusal.
func (op *operation) write(answer *heldAnswer) {
	s, command := op.server, op.Command
	if op.SavesEvent {
		*op.scratch = op.check.Query.AppendCommand((*op.scratch)[:0], op.Salt)
		command = *op.scratch
	}
	if status, why := s.vet(op.rights, op.Shard, command); status != wire.OK {
		op.refusal = new(s.refusal(status, why))
		return
	}
	if op.refusal = s.admit(op, command, answer); op.refusal != nil {
		return
	}
	op.admitted = true
	if kind := codec.KindOf(command); kind != codec.KindLive && kind != codec.KindMarkMissing && !kind.FromConsumer() && !kind.IsConsumersNote() {
		op.session.audit(kind.String())
	}
}

// settleWrite admits the command unless that has been tried, and reports whether it has added a refusal to the outbox.
func (op *operation) settleWrite() (replied bool) {
	switch {
	case !op.Writes() || op.admitted || op.refusal != nil:
	case op.savesFirst():
		op.server.readPath.BetweenChecks(op.Shard, func() { op.write(nil) })
	default:
		op.write(nil)
	}
	if op.refusal != nil {
		op.refusal.Tag = op.AckTag
		op.session.out.add(*op.refusal)
	}
	return op.refusal != nil
}

// end adds the check's Reply to the outbox, which the caller flushes unless it is full. A primary's answer
// first waits for its confirmation.
//
// The event of a check that saves after is admitted even if its questions are refused. A check that saves first has one reply. If
// another try may answer its questions, the node refuses its event too, since no later answer could leave a saved event out.
//
// It reports whether it has added anything. A flush would otherwise give the waiting acknowledgements a packet of their own.
func (op *operation) end() (replied bool) {
	reply := &op.check.Reply
	hopeless := reply.Status == wire.Invalid || reply.Status == wire.Forbidden
	if op.savesFirst() && reply.Status != wire.OK && !hopeless && !op.admitted {
		op.refusal = new(*reply)
	}
	if replied = op.settleWrite(); op.admitted && op.hasPassingRejection(reply) { // it was admitted ahead of a large answer
		reply.Body[0] |= byte(codec.VerdictTentative)
	}
	reply.MayMissConcurrent = reply.MayMissConcurrent || (op.mayMissRacer || op.mayLackHeldBack) && reply.Status == wire.OK
	// A refused key's senders may back off for longer than their last refusal shows.
	if reply.Status == wire.OK && reply.Role == wire.RolePrimary && op.server.refusedKeys().has(op.check.Query.Key) {
		reply.RefusingWrites = true
	}
	op.server.noteAnswer(op.now, op.tardyAt(0))
	if reply.Status == wire.OK {
		op.server.delays.note(op.now, op.lateAt(0))
	}
	op.addLimit(reply)
	if see := op.server.config.OnAnswer; see != nil {
		see(op.session.out.conn, *reply)
	}
	switch reply.Tag = op.AnswerTag; {
	case op.savesFirst():
	case reply.Status == wire.OK && op.check.Awaits.IsAwaited():
		return op.server.awaitConfirmation(op) || replied
	case op.session.out.add(*reply) > flow.FullBytes:
		op.session.out.flush()
	}
	return true
}

// DeferredRead is an operation that a worker has passed to Config.Defer.
type DeferredRead struct {
	Session *Session
	op      *operation
	ticket  replica.Ticket
}

// Key returns the encoded key of the read's entity.
func (r DeferredRead) Key() []byte { return r.op.check.Query.Key }

// TimeLeft returns how much longer the read's caller would wait when it was deferred, or flow.Never.
func (r DeferredRead) TimeLeft() time.Duration {
	if r.op.TimeLeft == 0 {
		return flow.Never
	}
	return r.op.arrival + r.op.TimeLeft - r.op.now
}

// IsHot reports whether the read's entity, or another of its check's, has far more than its share of reads.
func (r DeferredRead) IsHot() bool { return r.op.hotKey || r.op.HotKeys > 0 }

// IsSpare reports whether only shadow values need the read.
func (r DeferredRead) IsSpare() bool { return r.op.check.Query.IsSpare }

// IsRerouted reports whether the client has tried the read before, or has held it through an outage.
func (r DeferredRead) IsRerouted() bool { return r.op.Rerouted }

// AnswerDeferred builds an answer of any legal size, and ends the operation if that fits the room. Otherwise it returns the room that
// it needs. It passes a refusal on even where a worker would have held the read, and the client then asks again.
func (s *Server) AnswerDeferred(r DeferredRead, room int) (needs int) {
	r.op.now = s.config.Clock.Mono()
	next := r.op.try(nil, r.ticket, room, false)
	needs = r.op.check.Needs
	if s.startPageReads(); needs == 0 && next != replicaset.NeedsPages {
		s.countRead(r.op.Shard, &r.op.check.Reply)
		r.op.end()
		r.Session.out.flush()
	}
	return needs
}

// RefuseDeferred refuses a deferred read at once. Any goroutine may call it.
func (s *Server) RefuseDeferred(r DeferredRead) {
	const why = "too many large answers are being asked for; ask for fewer items, or reduce fewer rows"
	r.op.now = s.config.Clock.Mono()
	r.op.check.Reply = wire.Reply{Status: wire.Overloaded, Body: []byte(why)}
	r.op.end()
	r.Session.out.flush()
}
