package serve

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// maxUnsentBytes is how much of its replies a client may leave untaken before its reads are deferred.
const maxUnsentBytes = 4 * flow.FullBytes

// Worker serves operations on one goroutine. A turn is Begin, any number of calls of Receive, and End.
type Worker struct {
	server *Server
	// Busy says that the node is short of CPU, so the worker declines hedged reads. The shell sets it.
	Busy bool

	// now is the clock's last reading in this turn.
	now     flow.Instant
	shedder flow.Shedder
	// sessions are those that the turn has received from.
	sessions []*Session
	// queued are the operations that wait to share their cache misses, and queries holds their bytes.
	queued    []queuedOp
	queries   []byte
	lookahead engine.Lookahead

	answerBuffer, commandBuffer []byte
	// retried are the outboxes that retryHeld has added to.
	retried []*outbox
}

type queuedOp struct {
	wire.Op
	session *Session
	arrival flow.Instant
}

// NewWorker returns a worker for one goroutine.
func (s *Server) NewWorker() *Worker { return &Worker{server: s} }

// Begin starts a turn.
func (w *Worker) Begin(now flow.Instant) {
	w.now = now
	w.shedder.BeginTurn(now)
}

// Receive serves one message, which reached the node's socket no earlier than notBefore. It doesn't keep the message.
// After an error, the shell closes the connection.
func (w *Worker) Receive(s *Session, message []byte, notBefore flow.Instant) error {
	var request wire.Request
	if err := request.Open(message); err != nil {
		return w.malformed(err)
	}
	if !s.inTurn {
		s.inTurn, s.rights = true, s.currentRights()
		w.sessions = append(w.sessions, s)
		w.server.news.tell(s)
	}
	op := queuedOp{session: s, arrival: s.arrival(&request, notBefore, w.now)}
	for request.More() {
		if err := request.Next(&op.Op); err != nil {
			return w.malformed(err)
		}
		w.enqueue(&op)
	}
	return nil
}

func (w *Worker) malformed(err error) error {
	w.server.config.Metrics.Refused("malformed", 1)
	return err
}

// enqueue lets a small read wait for others. Any other operation runs at once, after those that wait, so that a
// connection's operations keep their order.
func (w *Worker) enqueue(op *queuedOp) {
	if !op.Asks || len(op.Command) > 0 || len(w.queries)+len(op.Query) > IdleBufferBytes {
		if n := len(w.queued); n > 0 && w.queued[n-1].session == op.session {
			w.runQueued()
		}
		w.run(op)
		return
	}
	w.queries = append(w.queries, op.Query...) // the connection's next read replaces the message
	op.Query = w.queries[len(w.queries)-len(op.Query):]
	w.queued = append(w.queued, *op)
	if len(w.queued) == engine.LookaheadQueries {
		w.runQueued()
		w.flushReplies(len(w.sessions) - 1) // the last session may have more
		w.now = w.server.config.Clock.Mono()
	}
}

func (w *Worker) runQueued() {
	for i := range w.queued {
		op := &w.queued[i]
		if view := w.server.readPath.View(op.Shard); view != nil && view.Machine.Shard != nil {
			w.lookahead.Add(view.Machine.Shard, op.Query)
		}
	}
	w.lookahead.Fetch()
	for i := range w.queued {
		w.run(&w.queued[i])
	}
	w.queued, w.queries = slices.Delete(w.queued, 0, len(w.queued)), w.queries[:0]
}

// run admits an operation's update, and then answers its questions. No other operation of the worker comes between,
// so a check counts exactly the attempts that arrived before it.
func (w *Worker) run(op *queuedOp) {
	s := op.session
	s.asks = s.asks || len(op.Query) > 0
	if op.Writes() {
		w.write(s, &op.Op)
	}
	switch {
	case op.Asks && len(op.Command) == 0:
		w.read(op)
	case !op.Writes():
		w.send(s, wire.Reply{Tag: op.AnswerTag}) // a ping
	}
}

// Flush runs the queued operations, and sends the replies so far. The sessions may then go to another worker.
func (w *Worker) Flush() {
	w.runQueued()
	w.flushReplies(len(w.sessions))
}

// flushReplies ends the turn for the first so many of its sessions, which have no queued operations.
func (w *Worker) flushReplies(count int) {
	for _, s := range w.sessions[:count] {
		if s.replied {
			s.out.flush()
		}
		s.inTurn, s.replied, s.excludingWaits = false, false, false
	}
	w.sessions = slices.Delete(w.sessions, 0, count)
}

// End flushes and ends a turn.
func (w *Worker) End() {
	w.Flush()
	w.shedder.EndTurn(w.server.config.Clock.Mono())
}

// RunDue retries held reads and sends the acknowledgements that are due. Unless the shell is about to apply more
// entries that clients wait for, it sets idle, and those that are nearly due leave too.
func (w *Worker) RunDue(now flow.Instant, idle bool) {
	w.retryHeld(now)
	if idle {
		now += flow.ShortWait
	}
	w.server.acks.flushUntil(now)
}

func (w *Worker) read(op *queuedOp) {
	s, server := op.session, w.server
	switch {
	case int(op.Shard) >= len(server.config.Map.Shards):
		w.refuse(s, op.AnswerTag, wire.Invalid, noSuchShard)
		return
	case !s.rights.Has(rightToAsk(op.Query)):
		w.refuse(s, op.AnswerTag, wire.Forbidden, lacksRight)
		return
	case op.Hedge && w.Busy:
		// This is counted as no refusal, since the primary's answer is on its way.
		w.send(s, wire.Reply{Tag: op.AnswerTag, Status: wire.Overloaded, Body: tooBusyForHedges})
		return
	case w.shedsAsHot(op):
		server.config.Metrics.Refused("hot_entity_checks", 1)
		w.send(s, wire.Reply{Tag: op.AnswerTag, Status: wire.Overloaded, Concerns: wire.HotEntityReads, Body: tooHot})
		return
	case w.shedder.Sheds(w.now, op.arrival, op.TimeLeft):
		server.config.Metrics.Refused("deadline", 1)
		w.send(s, wire.Reply{Tag: op.AnswerTag, Status: wire.Overloaded, Body: tooLate})
		return
	}
	if rightToAsk(op.Query) == wire.RightAdmin {
		s.audit("inspect")
	}
	read := wire.Read{Tag: op.AnswerTag, Shard: op.Shard, Mode: op.Mode, Query: op.Query}
	reply, next := w.answer(s, read, 0)
	if next != host.Reply {
		_, _, event := codec.EventOfQuery(op.Query)
		s.excludingWaits = s.excludingWaits || event.Use == codec.LeaveOutEvent
	}
	switch next {
	case host.Large:
	case host.Reply:
		w.reply(s, op.Shard, reply)
		s.replied = true
	default:
		held := &heldRead{Read: read, session: s, until: w.now + holdLimit(&op.Op), needsTicket: next == host.AskTicket}
		if !server.held.add(held) {
			server.config.Metrics.Refused("too_many_waiting", 1)
			w.send(s, wire.Reply{Tag: op.AnswerTag, Status: wire.Overloaded, Body: []byte("too many reads are waiting")})
		}
	}
}

func (w *Worker) shedsAsHot(op *queuedOp) bool {
	if !w.shedder.Overloaded() || len(op.Query) == 0 {
		return false
	}
	_, key, _ := codec.EventOfQuery(op.Query)
	return len(key) > 0 && w.shedder.ShedsAsHot(w.now, op.TimeLeft, xxh3.Hash(key))
}

const (
	noSuchShard = "the cluster has no such shard"
	lacksRight  = "the token lacks the right"
)

var (
	tooBusyForHedges = []byte("the node is too busy for hedged reads")
	tooHot           = []byte("the node has more checks than it can answer, and one of this check's entities has more than its share")
	tooLate          = []byte("the node has more checks than it can answer within this one's timeout")
)

// answer tries a read. If it returns host.Large, it has deferred the read. The reply is valid until the next call.
func (w *Worker) answer(s *Session, r wire.Read, ticket replica.Ticket) (reply wire.Reply, next host.Next) {
	next = host.Large
	if s.Unsent() <= maxUnsentBytes {
		reply, next = w.server.readPath.Read(w.answerBuffer[:0], r, ticket, w.server.config.Clock)
	}
	if next == host.Large {
		r.Query = bytes.Clone(r.Query)
		w.server.config.Defer(DeferredRead{Read: r, Session: s, ticket: ticket})
	}
	if cap(reply.Body) > cap(w.answerBuffer) && cap(reply.Body) <= flow.FullBytes {
		w.answerBuffer = reply.Body
	}
	return reply, next
}

// reply counts the final reply to a read, and adds it to the outbox. Unless the outbox is full, the caller flushes it.
func (w *Worker) reply(s *Session, shard shardmap.ShardID, reply wire.Reply) {
	w.server.countRead(shard, reply.Status)
	if s.out.add(reply) > flow.FullBytes {
		s.out.flush()
	}
}

// send adds a reply that leaves with this turn.
func (w *Worker) send(s *Session, reply wire.Reply) {
	s.replied = true
	s.out.add(reply)
}

func (w *Worker) refuse(s *Session, tag uint64, status wire.Status, why string) {
	w.server.config.Metrics.Refused(status.String(), 1)
	w.send(s, wire.Reply{Tag: tag, Status: status, Body: []byte(why)})
}
