package node

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/socket"
)

// requestServer is what one goroutine needs in order to serve clients' requests.
type requestServer struct {
	node *Node
	at   flow.Instant // when the turn began
	// served are the sessions that the turn has had room for.
	served []*session
	// skipped says that the last turn had no room for some.
	skipped bool

	// queued are reads that are yet to be answered, so that they can share their waits for memory.
	queued    []queuedRead
	lookahead engine.Lookahead
	held      []heldRead
	answer    []byte
	// queries holds those of the queued reads, since a connection's next read replaces its buffer.
	queries []byte
}

type queuedRead struct {
	wire.Read
	session *session
}

// turn serves what the sessions have sent, and returns when it began.
func (srv *requestServer) turn(sessions []*session) flow.Instant {
	srv.at = now().Mono
	srv.receiveShares(sessions)
	srv.answerQueued()
	if len(srv.held) > 0 {
		srv.node.readHolder.add(srv.held)
		srv.held = srv.held[:0]
	}
	read, wrote := false, false
	for _, s := range srv.served {
		read, wrote = read || s.read, wrote || s.admitted > 0
		s.out.expect(srv.at, s.admitted, s.read)
		if s.read || s.replied {
			s.out.flush()
		}
		s.countRequestBuffer()
	}
	clear(srv.served)
	if wrote {
		srv.node.announceWrites(srv.at)
	}
	if read {
		srv.node.metrics.readSeconds.Observe((now().Mono - srv.at).Seconds())
	}
	return srv.at
}

// receiveShares serves a share of what each session has sent. Those that only write may have to wait for a later turn.
func (srv *requestServer) receiveShares(sessions []*session) {
	if srv.skipped {
		// A poller keeps the order of those that stay ready, so the first few would get every turn.
		slices.SortStableFunc(sessions, func(a, b *session) int { return cmp.Compare(a.servedAt, b.servedAt) })
	}
	readers := 0
	for _, s := range sessions {
		if s.everRead {
			readers++
		}
	}
	var turn flow.Turn
	srv.served = srv.served[:0]
	for _, s := range sessions {
		if s.everRead {
			s.stream.Limit(flow.TurnShare(readers))
			srv.receive(s)
		} else if !turn.Full() {
			s.stream.Limit(flow.TurnShare(len(sessions) - readers))
			turn.Received(srv.receive(s))
		}
	}
	srv.skipped = len(srv.served) < len(sessions)
}

// receive serves a session's requests until it has no more for this turn, and returns their size.
func (srv *requestServer) receive(s *session) (received int) {
	srv.served, s.servedAt = append(srv.served, s), srv.at
	s.rights, s.admitted, s.read, s.replied = s.currentRights(), 0, false, false
	s.heavy = s.stream.Unsent() > 0
	s.announceNodes()
	for _, r := range s.deferred {
		srv.queue(s, r)
	}
	s.deferred = nil
	for !s.mustWait() {
		message, err := s.in.Next()
		if err != nil {
			s.ended = !errors.Is(err, socket.ErrNotReady) && !errors.Is(err, errHeavy)
			break
		}
		request, err := wire.ParseRequest(message)
		if err != nil {
			srv.node.metrics.refuse("malformed", 1)
			s.ended = true
			break
		}
		srv.serve(s, &request)
		received += len(message)
		s.heavy = s.heavy || received > socket.TurnBytes/2
	}
	return received
}

func (srv *requestServer) serve(s *session, r *wire.Request) {
	switch {
	case r.Kind == wire.KindPing:
		s.reply(wire.Reply{Tag: r.Tag})
	case int(r.Shard) >= len(srv.node.config.Map.Shards):
		s.refuse(r.Tag, wire.Invalid, "the cluster has no such shard")
	case !s.rights.Has(rightFor(r)):
		s.refuse(r.Tag, wire.Forbidden, "the token lacks the right")
	case r.Kind == wire.KindRead:
		srv.queue(s, wire.Read{Tag: r.Tag, Shard: r.Shard, Mode: r.Mode, Query: srv.keep(r.Body)})
		if useOfEvent(r.Body) == codec.LeaveOutEvent {
			srv.answerQueued() // before its event, which comes next, can be applied
		}
	default:
		srv.write(s, r)
	}
}

func rightFor(r *wire.Request) wire.Rights {
	switch {
	case r.Kind == wire.KindRead && len(r.Body) == 0:
		return 0 // it only finds the primary
	case r.Kind == wire.KindRead && codec.InspectsStreams(r.Body):
		return wire.RightStream
	case r.Kind == wire.KindRead && codec.IsInspection(r.Body):
		return wire.RightAdmin // it lists keys
	case r.Kind == wire.KindRead && useOfEvent(r.Body).CountsPending():
		return wire.RightRead | wire.RightWrite // other checks will count its event
	case r.Kind == wire.KindRead:
		return wire.RightRead
	case codec.KindOf(r.Body) == codec.KindLive:
		return wire.RightWrite
	case codec.KindOf(r.Body).FromConsumer(), codec.KindOf(r.Body) == codec.KindOpenStream:
		return wire.RightStream
	}
	return wire.RightAdmin
}

func useOfEvent(query []byte) codec.EventUse {
	_, _, event := codec.EventOfQuery(query)
	return event.Use
}

// keep returns a copy of a query that lasts until answerQueued returns.
func (srv *requestServer) keep(query []byte) []byte {
	if len(srv.queries)+len(query) > idleBufferBytes {
		return bytes.Clone(query)
	}
	srv.queries = append(srv.queries, query...)
	return srv.queries[len(srv.queries)-len(query):]
}

func (srv *requestServer) queue(s *session, r wire.Read) {
	s.read, s.everRead = true, s.everRead || len(r.Query) > 0
	srv.queued = append(srv.queued, queuedRead{r, s})
	if len(srv.queued) == engine.LookaheadQueries {
		srv.answerQueued()
	}
}

func (srv *requestServer) answerQueued() {
	for i := range srv.queued {
		r := &srv.queued[i]
		if view := srv.node.readPath.View(r.Shard); view != nil && view.Machine.Shard != nil {
			srv.lookahead.Add(view.Machine.Shard, r.Query)
		}
	}
	srv.lookahead.Fetch()
	for _, r := range srv.queued {
		if r.session.mustWait() {
			r.Query = bytes.Clone(r.Query)
			r.session.deferred = append(r.session.deferred, r.Read)
		} else {
			srv.read(r.session, r.Read)
		}
	}
	clear(srv.queued)
	srv.queued, srv.queries = srv.queued[:0], srv.queries[:0]
}

var tooBusyForHalf = []byte("the node is too busy for hedged reads")

func (srv *requestServer) read(s *session, r wire.Read) {
	if r.Mode == wire.Half && !srv.node.tasks.hasRoomForHedges(srv.at) {
		// This is counted as no refusal, since the primary's answer is on its way.
		s.reply(wire.Reply{Tag: r.Tag, Status: wire.Overloaded, Body: tooBusyForHalf})
		return
	}
	reply, next := srv.node.readPath.Read(srv.answer[:0], r, 0, systemClock{})
	if next == host.Large {
		s.heavy = true // no loop should wait while the answer is copied to its socket
		srv.node.largeReader.add(s.out, r, 0)
		return
	}
	if next != host.Reply {
		srv.held = append(srv.held, newHeldRead(s.out, r))
		return
	}
	srv.node.metrics.countRead(r.Shard, reply.Status)
	s.reply(reply)
	if cap(reply.Body) > cap(srv.answer) && cap(reply.Body) <= flow.FullBytes {
		srv.answer = reply.Body
	}
}

func (srv *requestServer) write(s *session, r *wire.Request) {
	n, kind := srv.node, codec.KindOf(r.Body)
	if err := codec.Validate(r.Body); err != nil {
		s.refuse(r.Tag, wire.Invalid, err.Error())
		return
	}
	switch kind {
	case codec.KindLive, codec.KindImport, codec.KindErase, codec.KindMarkFilled, codec.KindRepair, codec.KindRedact:
	case codec.KindBlock, codec.KindVouch, codec.KindBackedUp:
	case codec.KindStream, codec.KindAdvanceStream, codec.KindOpenStream, codec.KindRetireStream:
	case codec.KindRestoreBegin, codec.KindRestorePage, codec.KindRestoreEnd:
		if !n.shards.Load().Restoring {
			s.refuse(r.Tag, wire.Invalid, "a backup can only be restored into a cluster that was created for it")
			return
		}
	default:
		s.refuse(r.Tag, wire.Invalid, "only the cluster itself sends this command")
		return
	}
	refusal := host.NotPrimary
	if view := n.readPath.View(r.Shard); view != nil {
		refusal = view.RefusalOf(r.Body)
	}
	if refusal != host.Accepted && (!refusal.OnlyEvents() || kind.HasUpdates()) {
		reply := n.refusalReply(r.Shard, refusal)
		reply.Tag = r.Tag
		s.reply(reply)
		return
	}
	if len(r.Query) > 0 && s.rights.Has(wire.RightRead) && !codec.IsInspection(r.Query) {
		r.Query = bytes.Clone(r.Query)
	} else {
		r.Query = nil // asked again as a read, it is refused
	}
	if reply, taken := n.admit(srv.at, s.out, r); !taken {
		s.reply(reply)
		return
	}
	if kind != codec.KindLive && !kind.FromConsumer() {
		s.audit(r.Body)
	}
	s.admitted++
}
