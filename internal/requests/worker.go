package requests

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// maxUnsentBytes is how much of its replies a client may leave untaken before its reads are deferred.
const maxUnsentBytes = 4 * flow.FullBytes

// Worker serves operations on one goroutine. A turn is Begin, any number of calls of Receive, and End.
type Worker struct {
	server *Server

	// now is the clock's last reading in this turn.
	now    flow.Instant
	counts readCounts
	// sessions are those that the turn has received from.
	sessions []*Session
	// holdsReplies lasts from HoldReplies until Flush.
	holdsReplies bool
	// queued are the operations that wait to share their cache misses, and queries holds their bytes. The next one is decoded in the place
	// after them, so there is always room for it.
	queued    []operation
	queries   []byte
	lookahead engine.Lookahead
	// unreadPages is for the answers that can't wait for the disk.
	unreadPages engine.Pages

	answerBuffer, commandBuffer []byte
	// retried are the outboxes that held, parked or confirmed reads have added to.
	retried []*outbox
	// confirmedShards is scratch space.
	confirmedShards []shardmap.ShardID
}

// NewWorker returns a worker for one goroutine.
func (s *Server) NewWorker() *Worker {
	return &Worker{server: s, counts: newReadCounts(), queued: make([]operation, 0, engine.LookaheadQueries)}
}

// Begin starts a turn.
func (w *Worker) Begin(now flow.Instant) { w.now = now }

// Receive serves one message, which reached the node's socket no earlier than notBefore. It doesn't keep the message.
// After an error, the shell closes the connection.
func (w *Worker) Receive(s *Session, message []byte, notBefore flow.Instant) error {
	if wire.IsHeldKeys(message) {
		return w.receiveHeldKeys(s, message)
	}
	var request wire.Request
	if err := request.Open(message); err != nil {
		return w.malformed(err)
	}
	if !s.inTurn {
		s.inTurn, s.rights = true, s.currentRights()
		w.sessions = append(w.sessions, s)
		w.server.news.tell(s, w.now)
	}
	if request.Boot != 0 && !s.out.takesOrigin.Load() {
		s.out.takesOrigin.Store(true)
	}
	arrival, sent := s.arrival(&request, notBefore, w.now), w.server.sending(s, &request)
	pastRegionLease := w.server.readPath.RefutesRegionLease(&s.LeaseClock, request.SentAt, sent.ReceivedAt)
	for done := 0; request.More(); done++ {
		if !s.asks && done%prefetchedCommands == 0 {
			w.prefetchCommands(request)
		}
		op := &w.queued[:len(w.queued)+1][len(w.queued)]
		if err := request.Next(&op.Op); err != nil {
			*op = operation{}
			return w.malformed(err)
		}
		op.server, op.session, op.rights, op.arrival, op.scratch = w.server, s, s.rights, arrival, &w.commandBuffer
		op.check.Sent, op.pastRegionLease = sent, pastRegionLease
		if !w.enqueue(op) {
			*op = operation{}
		}
	}
	return nil
}

func (w *Worker) malformed(err error) error {
	w.server.config.Metrics.Refused("malformed", 1)
	return err
}

// enqueue lets a small read wait for others, and then reports true. Any other operation runs at once, after those that wait, so that a
// connection's operations keep their order.
func (w *Worker) enqueue(op *operation) bool {
	if !op.Asks || len(op.Command) > 0 || len(w.queries)+len(op.Query) > IdleBufferBytes {
		if w.hasQueued(op.session) {
			w.runQueued()
		}
		op.parse()
		w.run(op)
		return false
	}
	w.server.readPath.Prefetch(op.Shard)
	w.queries = append(w.queries, op.Query...) // the connection's next read replaces the message
	op.Query = w.queries[len(w.queries)-len(op.Query):]
	op.parse()
	if w.queued = w.queued[:len(w.queued)+1]; len(w.queued) == cap(w.queued) {
		session := op.session
		w.runQueued()
		if !w.holdsReplies {
			w.flushReplies(session) // its message may have more operations
		}
		w.now = w.server.config.Clock.Mono()
		w.reportReads()
	}
	return true
}

// hasQueued looks at the whole queue, since a socket for datagrams mixes its sessions' messages.
func (w *Worker) hasQueued(s *Session) bool {
	for i := range w.queued {
		if w.queued[i].session == s {
			return true
		}
	}
	return false
}

func (w *Worker) runQueued() {
	for i := range w.queued {
		op := &w.queued[i]
		if view := w.server.readPath.View(op.Shard); view != nil && view.Machine.Shard != nil {
			w.lookahead.Add(view.Machine.Shard, &op.check.Query)
		}
	}
	w.prefetchEvents()
	w.lookahead.Fetch()
	for i := range w.queued {
		w.run(&w.queued[i])
	}
	w.queued, w.queries = slices.Delete(w.queued, 0, len(w.queued)), w.queries[:0]
}

func (w *Worker) run(op *operation) {
	s := op.session
	s.asks = s.asks || len(op.Query) > 0
	op.now, op.sessionAsks = w.now, s.asks
	if len(op.check.Query.Notes) > 0 && op.rights.Has(rightsOfSender) {
		if view := w.server.readPath.View(op.Shard); view != nil {
			op.mayMissRacer = w.server.visits.Take(w.now, uint64(view.Epoch), &op.check.Query)
		}
	}
	switch {
	case op.readsNow():
		if !op.savesFirst() { // the backlog of writes bounds those
			w.counts.count(op)
		}
		if w.read(op) {
			s.replied = op.end() || s.replied
		}
	case op.Writes():
		s.replied = op.settleWrite() || s.replied
	case op.Suspect != 0:
		w.server.inquiries.add(inquiry{op.Suspect, s, w.now + flow.InquiryLasts})
		s.replied = true // with any news that the client has missed
	default: // a ping
		if op.Urgent {
			s.out.hurriedAt.Store(int64(w.now))
		}
		s.out.add(w.server.pong(op))
		s.replied = true
	}
}

// HoldReplies is for a shell that may receive from a session several times before the next Flush. Its replies then share a packet.
func (w *Worker) HoldReplies() { w.holdsReplies = true }

// Flush runs the queued operations, and sends the replies so far. The sessions may then go to another worker.
func (w *Worker) Flush() {
	w.runQueued()
	w.server.startPageReads()
	w.flushReplies(nil)
	w.holdsReplies = false
}

// flushReplies ends the turn for all of its sessions but one, which may be nil. They have no queued operations.
func (w *Worker) flushReplies(except *Session) {
	w.sessions = slices.DeleteFunc(w.sessions, func(s *Session) bool {
		if s == except {
			return false
		}
		if s.replied {
			s.out.flush()
		}
		s.inTurn, s.replied = false, false
		return true
	})
}

// End flushes and ends a turn.
func (w *Worker) End() {
	w.Flush()
	w.reportReads()
}

// RunDue retries held reads, and sends the answers and acknowledgements that are due. Unless the shell is about to apply more
// entries that clients wait for, it sets idle, and those that are nearly due leave too.
func (w *Worker) RunDue(now flow.Instant, idle bool) {
	w.server.inquiries.tell(&w.server.news, now)
	w.SendConfirmed(now)
	w.retryHeld(now)
	w.expireParked(now)
	w.server.startPageReads()
	if idle {
		now += flow.ShortWait
	}
	w.server.acks.flushUntil(now)
}

// read sets the reply to an operation's questions, unless it has held, parked or deferred the operation.
func (w *Worker) read(op *operation) (ended bool) {
	server, right, reply := w.server, rightToAsk(&op.check.Query), &op.check.Reply
	switch {
	case int(op.Shard) >= len(server.config.Map.Shards):
		*reply = server.refusal(wire.Invalid, noSuchShard)
		return true
	case !op.rights.Has(right), op.rights == 0: // a revoked token may not even find the primary
		*reply = server.refusal(wire.Forbidden, lacksRight)
		return true
	case op.outOfTime && op.check.Query.IsSpare:
		server.config.Metrics.Refused(ShadowRefusal, 1)
		*reply = wire.Reply{Status: wire.Overloaded, Body: noSpareTime}
		return true
	case op.outOfTime:
		server.config.Metrics.Refused("deadline", 1)
		*reply = wire.Reply{Status: wire.Overloaded, Body: tooLate}
		return true
	}
	if right == wire.RightAdmin || right == wire.RightExtend {
		op.session.audit("inspect")
	} else if right.Has(wire.RightRead) {
		server.checksUntil.Extend(w.now.Truncate(flow.DecayTime) + 2*flow.DecayTime) // the loops then seldom write it
	}
	return w.answerOrHold(op, 0, true)
}

func (w *Worker) answerOrHold(op *operation, ticket replica.Ticket, mayWait bool) (ended bool) {
	server := w.server
	switch next := w.answer(op, ticket, mayWait); {
	case next == replicaset.Large, next == replicaset.NeedsPages:
		return false
	case next == replicaset.Reply, !mayWait:
		server.countRead(op.Shard, &op.check.Reply)
		return true
	case server.held.add(&heldRead{operation: op, until: w.now + holdLimit(op), ticket: ticket, needsTicket: next == replicaset.AskTicket}):
		return false
	}
	server.config.Metrics.Refused("too_many_waiting", 1)
	op.check.Reply = wire.Reply{Status: wire.Overloaded, Body: []byte("too many reads are waiting")}
	return true
}

// ShadowRefusal is the cause under which a node counts the reads of shadow values that it had no time for.
const ShadowRefusal = "shadow_values"

const (
	noSuchShard = "the cluster has no such shard"
	lacksRight  = "the token lacks the right"
)

var (
	noSpareTime = []byte("the node has no time to spare for shadow values")
	tooLate     = []byte("the node has more checks than it can answer within this one's timeout")
)

// answer tries an operation. If it returns replicaset.Large, it has deferred it. The reply is valid until the next call.
func (w *Worker) answer(op *operation, ticket replica.Ticket, mayWait bool) replicaset.Next {
	next := replicaset.Large
	if op.session.Unsent() <= maxUnsentBytes && (!op.savesFirst() || w.server.HeldAnswerBytes() <= maxHeldBytes) {
		next = op.try(w.answerBuffer[:0], ticket, 0, mayWait)
		if body := op.check.Reply.Body; cap(body) > cap(w.answerBuffer) && cap(body) <= flow.FullBytes {
			w.answerBuffer = body
		}
	}
	if next == replicaset.Large {
		if op.SavesEvent && op.check.Query.Event.Use == codec.CountEvent && !op.admitted && op.refusal == nil {
			op.write(nil) // its answer will count the event whether or not that is applied by then
		}
		w.server.config.Defer(DeferredRead{Session: op.session, op: op.detach(), ticket: ticket})
	}
	return next
}
