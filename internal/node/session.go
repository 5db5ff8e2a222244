package node

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	largeRequestBytes   = wire.MaxMessageBytes * 3 / 2
	largeRequestTimeout = 10 * time.Second
)

// session is the state of one client connection. It belongs to a client loop or to its own goroutine, in turn.
type session struct {
	node          *Node
	stream        *socket.Stream
	in            *wire.Reader
	out           *outbox
	buffers       connBuffers
	currentRights func() wire.Rights
	audit         func(command []byte)
	// nodesChanged is the last change to the cluster's nodes that the client needs no word of.
	nodesChanged uint64

	// dedicated says that its own goroutine serves it, and may wait.
	dedicated bool
	returned  signal
	// heavy says that the last turn had a large request or answer, or found the client slow to take its replies.
	heavy, ended bool
	// everRead says that the connection has carried a question. A client sends most of its writes on another.
	everRead bool
	// servedAt is when its last turn began.
	servedAt flow.Instant
	// deferred are reads that a loop had parsed before it found the session heavy.
	deferred []wire.Read
	// reserved is the connection's part of the node's largeRequests, which it may hold until reservedUntil.
	reserved      int64
	reservedUntil time.Time

	// The rest describes the present turn.
	rights        wire.Rights
	admitted      int
	read, replied bool
}

// ServeClient serves a connection from a socket.Listener until it ends, and closes it. It asks
// for the rights anew with each batch of requests, so a revoked token stops working.
// It calls audit with each administrative command that it takes, which audit must not keep.
// rules are the newest that the client's release knows.
func (n *Node) ServeClient(conn net.Conn, rules codec.Rules, rights func() wire.Rights, audit func(command []byte)) {
	stream, err := socket.Detach(conn)
	if err != nil {
		n.log.Warn("can't serve a client's connection", "error", err)
		_ = conn.Close()
		return
	}
	defer stream.Close()
	defer context.AfterFunc(n.ctx, stream.Shutdown)()
	s := &session{
		node: n, stream: stream, in: wire.NewReader(stream, wire.MaxMessageBytes), buffers: connBuffers{conn: stream},
		currentRights: rights, audit: audit, nodesChanged: n.nodesChanged.Load(), returned: newSignal(),
	}
	s.out = &outbox{stream: stream, firstRelease: rules < codec.RulesV2, secondRelease: rules < codec.RulesV3, sent: func() { n.countBuffers(&s.buffers) }}
	defer n.buffers.forget(&s.buffers)
	s.in.Large = s.reserve
	defer func() { n.largeRequests.Release(s.reserved) }()
	number := n.sessions.Add(1)
	for !s.ended && n.ctx.Err() == nil {
		if len(n.loops) > 0 {
			n.loops[number%uint64(len(n.loops))].serve(s)
		}
		s.serveDedicated()
	}
}

// serveDedicated returns once the session has ended, or has been light for a while.
func (s *session) serveDedicated() {
	s.dedicated = true
	defer func() { s.dedicated = false }()
	server, only := requestServer{node: s.node}, []*session{s}
	for lightAt := time.Now().Add(flow.DecayTime); !s.ended; {
		s.stream.AwaitSent()
		server.turn(only)
		if s.heavy {
			lightAt = time.Now().Add(flow.DecayTime)
		}
		deadline := lightAt
		if s.reserved > 0 {
			deadline = s.reservedUntil
		}
		if s.ended || !s.heavy && s.reserved == 0 && time.Now().After(lightAt) {
			return
		}
		if err := s.stream.Await(deadline); err != nil {
			s.ended = s.reserved > 0 || !errors.Is(err, os.ErrDeadlineExceeded)
		}
	}
}

// errHeavy stops a loop from taking in a large request.
var errHeavy = errors.New("the request is too large for a loop")

// reserve bounds the memory of large requests that are still arriving, and how
// long a slow or vanished client can hold it.
func (s *session) reserve(bytes int) error {
	n := s.node
	n.largeRequests.Release(s.reserved)
	s.reserved, s.heavy = 0, true
	switch {
	case bytes == 0:
		return nil
	case !s.dedicated:
		return errHeavy
	}
	ctx, cancel := context.WithTimeout(n.ctx, largeRequestTimeout)
	defer cancel()
	if err := n.largeRequests.Acquire(ctx, int64(bytes)); err != nil {
		n.metrics.refuse("large_requests", 1)
		return err
	}
	s.reserved, s.reservedUntil = int64(bytes), time.Now().Add(largeRequestTimeout)
	return nil
}

// countRequestBuffer ends a turn. A session that has gone quiet gives its buffer back.
func (s *session) countRequestBuffer() {
	if !s.heavy {
		s.in.Shrink(idleBufferBytes)
	}
	bytes := s.in.BufferBytes()
	if bytes <= idleBufferBytes || s.reserved > 0 {
		bytes = 0
	}
	if bytes > 0 || s.buffers.requestBytes.Load() > 0 {
		s.buffers.requestBytes.Store(int64(bytes))
		s.node.countBuffers(&s.buffers)
	}
}

// announceNodes has the next reply bring word of new nodes, so that the client can connect before it needs them.
func (s *session) announceNodes() {
	if version := s.node.nodesChanged.Load(); version > s.nodesChanged && !s.out.firstRelease {
		s.nodesChanged = version
		s.out.add(wire.Reply{Tag: wire.TagNodesChanged, Position: version})
	}
}

func (s *session) reply(r wire.Reply) {
	s.replied = true
	if s.out.add(r) > flow.FullBytes {
		s.heavy = true
		if s.dedicated {
			s.out.flush()
			s.stream.AwaitSent()
		}
	}
}

func (s *session) refuse(tag uint64, status wire.Status, why string) {
	s.node.metrics.refuse(status.String(), 1)
	s.reply(wire.Reply{Tag: tag, Status: status, Body: []byte(why)})
}

// mustWait reports whether the rest of the session's requests are for its own goroutine.
func (s *session) mustWait() bool { return s.heavy && !s.dedicated }
