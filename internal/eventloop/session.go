package eventloop

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/requests"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	largeRequestBytes   = wire.MaxMessageBytes * 3 / 2
	largeRequestTimeout = 10 * time.Second
)

// session is one client's connection. Loops read it, unless that would make them wait: for memory to hold a large
// request, or for the client to take its replies. Its own goroutine then reads it until that has passed.
type session struct {
	readState
	node    *Node
	served  *requests.Session
	in      *wire.Reader
	buffers connBuffers

	// mayWait says that its own goroutine is reading it, and mustWait that a loop has found that necessary.
	mayWait, mustWait bool
	// reserved is the connection's part of the node's largeRequests, which it may hold until reservedUntil.
	reserved      int64
	reservedUntil time.Time
}

// ServeClient serves a connection from a socket.Listener until it or ctx ends, and closes it. It asks
// for the rights anew with each batch of requests, so a revoked token stops working.
// It calls audit with the name of each administrative command that it admits, and of each inspection.
func (n *Node) ServeClient(ctx context.Context, conn net.Conn, clockOriginMs int64, rights func() wire.Rights, audit func(act string)) {
	stream, err := socket.Detach(conn)
	if err != nil {
		n.log.Warn("can't serve a client's connection", "error", err)
		_ = conn.Close()
		return
	}
	defer stream.Close()
	defer context.AfterFunc(n.ctx, stream.Shutdown)()
	defer context.AfterFunc(ctx, stream.Shutdown)()
	s := &session{
		readState: readState{stream: stream, returned: newSignal()},
		node:      n, in: wire.NewReader(stream, wire.MaxMessageBytes), buffers: connBuffers{conn: stream},
	}
	s.served = n.server.NewSession(s, rights, audit)
	s.served.LeaseClock = replicaset.NewLeaseClock(clockOriginMs, now())
	defer n.server.EndSession(s.served)
	s.in.Large = s.reserve
	defer n.buffers.forget(&s.buffers)
	defer func() { n.largeRequests.Release(s.reserved) }()
	if n.loops.poller.Add(stream, s) != nil {
		return
	}
	defer n.loops.poller.Remove(stream)
	for n.loops.awaitReturn(&s.readState) && !s.ended && s.receiveWaiting() {
	}
}

// Send implements requests.Conn.
func (s *session) Send(frames []byte) {
	if _, err := s.stream.Write(frames); err != nil {
		s.stream.Shutdown()
	}
	s.node.countBuffers(&s.buffers)
}

// Unsent implements requests.Conn.
func (s *session) Unsent() int { return s.stream.Unsent() }

// Shutdown is for requests.Session.Shutdown.
func (s *session) Shutdown() { s.stream.Shutdown() }

func (s *session) joinQueue(l *loop) {
	s.served.Prefetch()
	prefetch.ToWrite(s.in)
	prefetch.ToWrite(s.stream)
	if s.served.Asks() {
		l.askers = append(l.askers, s)
	} else {
		l.writers = append(l.writers, s)
	}
}

func (s *session) weight() int { return 1 }

// receive passes up to about so many bytes of requests to a worker.
func (s *session) receive(worker *requests.Worker, bytes int) {
	s.mustWait = s.stream.Unsent() > 0
	if s.mustWait && !s.mayWait {
		return
	}
	s.allow(bytes)
	for {
		message, err := s.in.Next()
		if err == nil {
			err = worker.Receive(s.served, message, s.notBefore)
		}
		if err != nil {
			s.ended = !errors.Is(err, socket.ErrNotReady) && !errors.Is(err, errMustWait)
			return
		}
	}
}

// leavesLoop is called once the worker has flushed. It reports false if the loop is to read the session again.
func (s *session) leavesLoop() bool {
	s.countRequestBuffer()
	if s.ended || s.mustWait {
		s.returned.raise()
		return true
	}
	return s.release()
}

// receiveWaiting serves the session on its own goroutine. It reports whether it has given the session back to the
// loops, and false if the session has ended.
func (s *session) receiveWaiting() bool {
	worker := s.node.server.NewWorker()
	for {
		s.stream.AwaitSent()
		s.mayWait = true
		worker.Begin(now().Mono)
		s.receive(worker, flow.FullBytes)
		worker.End()
		s.mayWait = false
		s.countRequestBuffer()
		s.node.wakeLoop()
		switch {
		case s.ended:
			return false
		case s.reserved == 0 && s.release():
			return true
		case s.reserved > 0 && s.stream.Await(s.reservedUntil) != nil:
			return false
		}
	}
}

// errMustWait stops a loop from reading a large request.
var errMustWait = errors.New("the request is too large for a loop")

// reserve bounds the memory of large requests that are still arriving, and how
// long a slow or vanished client can hold it.
func (s *session) reserve(bytes int) error {
	n := s.node
	n.largeRequests.Release(s.reserved)
	s.reserved = 0
	switch {
	case bytes == 0:
		return nil
	case !s.mayWait:
		s.mustWait = true
		return errMustWait
	}
	ctx, cancel := context.WithTimeout(n.ctx, largeRequestTimeout)
	defer cancel()
	if err := n.largeRequests.Acquire(ctx, int64(bytes)); err != nil {
		n.metrics.Refused("large_requests", 1)
		return err
	}
	s.reserved, s.reservedUntil = int64(bytes), time.Now().Add(largeRequestTimeout)
	return nil
}

// countRequestBuffer ends a turn. A session that has been drained gives a large buffer back.
func (s *session) countRequestBuffer() {
	if s.stream.Drained() {
		s.in.Shrink(requests.IdleBufferBytes)
	}
	bytes := s.in.BufferBytes()
	if bytes <= requests.IdleBufferBytes || s.reserved > 0 {
		bytes = 0
	}
	if bytes > 0 || s.buffers.requestBytes.Load() > 0 {
		s.buffers.requestBytes.Store(int64(bytes))
		s.node.countBuffers(&s.buffers)
	}
}
