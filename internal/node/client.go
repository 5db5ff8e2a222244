package node

import (
	"context"
	"net"
	"time"

	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	largeRequestBytes   = 3 * wire.MaxMessageBytes
	largeRequestTimeout = 10 * time.Second

	// Waking for a few reads costs twice what answering them does, and reads go ahead of the appliers. So
	// while those lag by readPauseLag, a connection takes its reads once in each readPause.
	readPause    = time.Millisecond
	readPauseLag = 8 * time.Millisecond
)

// session is the state of one client connection, used only by its own goroutine.
type session struct {
	node   *Node
	out    *outbox
	rights wire.Rights
	audit  func(command []byte)
	answer []byte
	// queued are parsed and yet to be served, so that their reads can share their waits for memory.
	queued    []wire.Request
	lookahead engine.Lookahead
	// reserved is the connection's part of the node's largeRequests.
	reserved int64
	// held, reads, wrote and urgent describe the requests since the last flush.
	held          []heldRead
	reads         int
	wrote, urgent bool
	unflushed     int
}

// ServeClient serves a client's connection until it ends, and closes it. It asks
// for the rights anew with each batch of requests, so a revoked token stops working.
// It calls audit with each administrative command that it takes, which audit must not keep.
func (n *Node) ServeClient(conn net.Conn, rights func() wire.Rights, audit func(command []byte)) {
	defer n.closeWithNode(conn)()
	in := wire.NewReader(conn, wire.MaxMessageBytes)
	s := &session{node: n, out: newOutbox(conn), audit: audit}
	defer s.handOn()
	in.Large = s.reserve
	defer func() { n.largeRequests.Release(s.reserved) }()
	for {
		message, err := in.Next()
		if err != nil {
			return
		}
		started := time.Now()
		for s.rights = rights(); ; {
			request, err := wire.ParseRequest(message)
			if err != nil {
				s.serveQueued()
				n.meters.refuse("malformed", 1)
				return
			}
			if s.queued = append(s.queued, request); len(s.queued) == engine.LookaheadQueries || !in.Buffered() {
				s.serveQueued()
			}
			if !in.Buffered() || len(s.queued) == 0 && s.unflushed > outboxFlushBytes {
				break
			}
			if message, err = in.Next(); err != nil {
				return
			}
		}
		if s.reads > 0 {
			n.meters.readSeconds.Observe(time.Since(started).Seconds())
		}
		// Writes alone send no lazy replies early, and no read waits for a round to be proposed.
		answered := s.unflushed > 0 || len(s.held) > 0 || s.out.backlogged()
		if s.reads > 0 && s.wrote {
			s.out.flush()
		}
		reads := s.reads
		if s.handOn(); answered {
			s.out.flush()
		}
		if reads > 0 && !in.Buffered() && n.tasks.lags(readPauseLag) {
			time.Sleep(readPause - time.Since(started))
		}
	}
}

// reserve bounds the memory of large requests that are still arriving, and how
// long a slow or vanished client can hold it.
func (s *session) reserve(bytes int) error {
	n := s.node
	n.largeRequests.Release(s.reserved)
	if s.reserved = 0; bytes == 0 {
		return s.out.conn.SetReadDeadline(time.Time{})
	}
	ctx, cancel := context.WithTimeout(n.ctx, largeRequestTimeout)
	defer cancel()
	if err := n.largeRequests.Acquire(ctx, int64(bytes)); err != nil {
		n.meters.refuse("large_requests", 1)
		return err
	}
	s.reserved = int64(bytes)
	return s.out.conn.SetReadDeadline(time.Now().Add(largeRequestTimeout))
}

// handOn passes on what the requests so far have left for other goroutines.
func (s *session) handOn() {
	if len(s.held) > 0 {
		s.node.holder.add(s.held)
	}
	if s.wrote {
		s.node.gatherer.proposeSoon(s.urgent)
	}
	s.held, s.reads, s.wrote, s.urgent, s.unflushed = s.held[:0], 0, false, false, 0
}

func (s *session) reply(r wire.Reply) { s.unflushed = s.out.add(r) }

func (s *session) refuse(tag uint64, status wire.Status, why string) {
	s.node.meters.refuse(status.String(), 1)
	s.reply(wire.Reply{Tag: tag, Status: status, Body: []byte(why)})
}

func (s *session) serveQueued() {
	for i := range s.queued {
		if r := &s.queued[i]; r.Kind == wire.KindRead {
			if v := s.node.gate.View(r.Shard); v != nil && v.Machine.Shard != nil {
				s.lookahead.Add(v.Machine.Shard, r.Body)
			}
		}
	}
	s.lookahead.Fetch()
	for i := range s.queued {
		if s.unflushed > outboxFlushBytes {
			s.out.flush()
			s.unflushed = 0
		}
		s.serve(s.queued[i])
	}
	clear(s.queued)
	s.queued = s.queued[:0]
}

func (s *session) serve(r wire.Request) {
	switch {
	case r.Kind == wire.KindPing:
		s.reply(wire.Reply{Tag: r.Tag})
	case int(r.Shard) >= len(s.node.config.Map.Shards):
		s.refuse(r.Tag, wire.Invalid, "the cluster has no such shard")
	case !s.rights.Has(rightFor(r)):
		s.refuse(r.Tag, wire.Forbidden, "the token lacks the right")
	case r.Kind == wire.KindRead:
		s.read(wire.Read{Tag: r.Tag, Shard: r.Shard, Mode: r.Mode, Query: r.Body})
	default:
		s.write(r)
	}
}

func rightFor(r wire.Request) wire.Rights {
	switch {
	case r.Kind == wire.KindRead && len(r.Body) == 0:
		return 0 // it only finds the primary
	case r.Kind == wire.KindRead && codec.IsInspection(r.Body):
		return wire.RightAdmin // it lists keys
	case r.Kind == wire.KindRead:
		return wire.RightRead
	case codec.KindOf(r.Body) == codec.KindLive:
		return wire.RightWrite
	}
	return wire.RightAdmin
}

func (s *session) read(r wire.Read) {
	s.reads++
	reply, next := s.node.gate.Read(s.answer[:0], r, 0, systemClock{})
	if next != host.Reply {
		s.held = append(s.held, newHeldRead(s.out, r))
		return
	}
	s.node.meters.countRead(r.Shard, reply.Status)
	s.reply(reply)
	if cap(reply.Body) > cap(s.answer) && cap(reply.Body) <= outboxFlushBytes {
		s.answer = reply.Body
	}
}

func (s *session) write(r wire.Request) {
	kind := codec.KindOf(r.Body)
	if err := codec.Validate(r.Body); err != nil {
		s.refuse(r.Tag, wire.Invalid, err.Error())
		return
	}
	switch kind {
	case codec.KindLive, codec.KindImport, codec.KindErase, codec.KindMarkFilled, codec.KindRepair:
	case codec.KindRestoreBegin, codec.KindRestorePage, codec.KindRestoreEnd:
		if !s.node.shards.Load().Restoring {
			s.refuse(r.Tag, wire.Invalid, "a backup can only be restored into a cluster that was created for it")
			return
		}
	default:
		s.refuse(r.Tag, wire.Invalid, "only the cluster itself sends this command")
		return
	}
	refusal := host.NotPrimary
	if v := s.node.gate.View(r.Shard); v != nil {
		refusal = v.RefusalOf(r.Body)
	}
	if refusal != host.Accepted && (!refusal.OnlyEvents() || kind == codec.KindLive || kind == codec.KindImport) {
		reply := s.node.refusalReply(r.Shard, refusal)
		reply.Tag = r.Tag
		s.reply(reply)
		return
	}
	if !s.rights.Has(wire.RightRead) || codec.IsInspection(r.Query) {
		r.Query = nil // asked again as a read, it is refused
	}
	if reply, taken := s.node.gatherer.admit(s.out, r, kind); !taken {
		s.reply(reply)
		return
	}
	if kind != codec.KindLive {
		s.audit(r.Body)
	}
	s.wrote, s.urgent = true, s.urgent || r.Urgent
}
