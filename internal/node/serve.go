package node

import (
	"bytes"
	"errors"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/socket"
)

// server is what one goroutine needs in order to serve clients' requests.
type server struct {
	node *Node
	at   flow.Instant // when the turn began

	// queued are reads that are yet to be answered, so that they can share their waits for memory.
	queued    []queuedRead
	lookahead engine.Lookahead
	held      []heldRead
	answer    []byte
	// kept holds copies of queries, which outlive their connections' buffers.
	kept []byte
}

type queuedRead struct {
	wire.Read
	session *session
}

// turn serves what the sessions have sent, and returns when it began.
func (v *server) turn(sessions []*session) flow.Instant {
	v.at = now().Mono
	for _, s := range sessions {
		v.receive(s)
	}
	v.answerQueued()
	if len(v.held) > 0 {
		v.node.holder.add(v.held)
		v.held = v.held[:0]
	}
	read, wrote := false, false
	for _, s := range sessions {
		read, wrote = read || s.read, wrote || s.admitted > 0
		s.out.expect(v.at, s.admitted, s.read)
		if s.read || s.replied {
			s.out.flush()
		}
		s.countRequestBuffer()
	}
	if wrote {
		v.node.announceWrites(v.at)
	}
	if read {
		v.node.meters.readSeconds.Observe((now().Mono - v.at).Seconds())
	}
	return v.at
}

// receive serves a session's requests until it has no more for this turn.
func (v *server) receive(s *session) {
	s.rights, s.admitted, s.read, s.replied = s.currentRights(), 0, false, false
	s.heavy = s.stream.Unsent() > 0
	s.announceNodes()
	for _, r := range s.deferred {
		v.queue(s, r)
	}
	s.deferred = nil
	for received := 0; !s.mustWait(); {
		message, err := s.in.Next()
		if err != nil {
			s.ended = !errors.Is(err, socket.ErrNotReady) && !errors.Is(err, errHeavy)
			return
		}
		request, err := wire.ParseRequest(message)
		if err != nil {
			v.node.meters.refuse("malformed", 1)
			s.ended = true
			return
		}
		v.serve(s, &request)
		received += len(message)
		s.heavy = s.heavy || received > socket.TurnBytes/2
	}
}

func (v *server) serve(s *session, r *wire.Request) {
	switch {
	case r.Kind == wire.KindPing:
		s.reply(wire.Reply{Tag: r.Tag})
	case int(r.Shard) >= len(v.node.config.Map.Shards):
		s.refuse(r.Tag, wire.Invalid, "the cluster has no such shard")
	case !s.rights.Has(rightFor(r)):
		s.refuse(r.Tag, wire.Forbidden, "the token lacks the right")
	case r.Kind == wire.KindRead:
		v.queue(s, wire.Read{Tag: r.Tag, Shard: r.Shard, Mode: r.Mode, Query: v.keep(r.Body)})
		if useOfEvent(r.Body) == codec.LeaveOutEvent {
			v.answerQueued() // before its event, which comes next, can be applied
		}
	default:
		v.write(s, r)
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

func (v *server) keep(query []byte) []byte {
	const slabBytes = 8 << 10
	if len(query) > slabBytes {
		return bytes.Clone(query)
	}
	if len(query) > cap(v.kept)-len(v.kept) {
		v.kept = make([]byte, 0, slabBytes)
	}
	v.kept = append(v.kept, query...)
	return v.kept[len(v.kept)-len(query):]
}

func (v *server) queue(s *session, r wire.Read) {
	s.read, v.queued = true, append(v.queued, queuedRead{r, s})
	if len(v.queued) == engine.LookaheadQueries {
		v.answerQueued()
	}
}

func (v *server) answerQueued() {
	for i := range v.queued {
		r := &v.queued[i]
		if view := v.node.readPath.View(r.Shard); view != nil && view.Machine.Shard != nil {
			v.lookahead.Add(view.Machine.Shard, r.Query)
		}
	}
	v.lookahead.Fetch()
	for _, r := range v.queued {
		if r.session.mustWait() {
			r.session.deferred = append(r.session.deferred, r.Read)
		} else {
			v.read(r.session, r.Read)
		}
	}
	clear(v.queued)
	v.queued = v.queued[:0]
}

func (v *server) read(s *session, r wire.Read) {
	reply, next := v.node.readPath.Read(v.answer[:0], r, 0, systemClock{})
	if next == host.Large {
		s.heavy = true // no loop should wait while the answer is copied to its socket
		v.node.largeReader.add(s.out, r, 0)
		return
	}
	if next != host.Reply {
		v.held = append(v.held, newHeldRead(s.out, r))
		return
	}
	v.node.meters.countRead(r.Shard, reply.Status)
	s.reply(reply)
	if cap(reply.Body) > cap(v.answer) && cap(reply.Body) <= flow.FullBytes {
		v.answer = reply.Body
	}
}

func (v *server) write(s *session, r *wire.Request) {
	n, kind := v.node, codec.KindOf(r.Body)
	if err := codec.Validate(r.Body); err != nil {
		s.refuse(r.Tag, wire.Invalid, err.Error())
		return
	}
	switch kind {
	case codec.KindLive, codec.KindImport, codec.KindErase, codec.KindMarkFilled, codec.KindRepair, codec.KindRedact:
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
		r.Query = v.keep(r.Query)
	} else {
		r.Query = nil // asked again as a read, it is refused
	}
	if reply, taken := n.admit(v.at, s.out, r); !taken {
		s.reply(reply)
		return
	}
	if kind != codec.KindLive && !kind.FromConsumer() {
		s.audit(r.Body)
	}
	s.admitted++
}
