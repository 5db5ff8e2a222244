package requests

import (
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/prefetch"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/datagram"
)

// Conn is the sending half of a client's connection. Neither method may block.
type Conn interface {
	// Send takes all of the bytes, and doesn't keep them.
	Send(frames []byte)
	// Unsent returns how many of the sent bytes the network has yet to take.
	Unsent() int
}

// Session is the state of one client's connection. The shell gives it to one worker at a time.
type Session struct {
	out           outbox
	currentRights func() wire.Rights
	audit         func(act string)
	// sender is the client's share of the backlog of writes. It belongs to the writeQueue's lock.
	sender flow.Sender

	// number tells it from the node's other sessions. Until hotUntil, its client counts as offering more than its share of reads.
	number   uint64
	hotUntil flow.Instant

	asks bool
	// clockOffset is the node's clock less the client's, plus the fastest delivery of a request, as of offsetAt.
	clockOffset time.Duration
	offsetAt    flow.Instant
	told        told
	// Clock is the client's. Sessions that one goroutine serves may share one.
	Clock    *replicaset.CallerClock
	ownClock replicaset.CallerClock
	// The shell may set LeaseClock before the first request.
	LeaseClock replicaset.LeaseClock

	// The rest describes the present turn.
	inTurn  bool
	rights  wire.Rights
	replied bool
}

// NewSession returns the session of a new connection. Workers call rights once in each turn, so a revoked token stops
// working. They call audit with the name of each administrative command that they admit, and of each inspection.
func (s *Server) NewSession(conn Conn, rights func() wire.Rights, audit func(act string)) *Session {
	const aboveAnyOffset = flow.Never / 2
	session := &Session{out: outbox{conn: conn}, currentRights: rights, audit: audit, number: s.sessions.Add(1), clockOffset: aboveAnyOffset}
	session.out.channel, _ = conn.(*datagram.Channel)
	session.Clock = &session.ownClock
	session.told.nodes.Store(s.news.nodesChanged.Load())
	s.open.Store(session.number, session)
	return session
}

// EndSession must be called once a session's connection has ended, and no worker has the session.
func (s *Server) EndSession(session *Session) {
	s.open.Delete(session.number)
}

// Prefetch starts to load the session into the processor's cache.
func (s *Session) Prefetch() { prefetch.ToWrite(s) }

// Asks reports whether the connection has ever carried a question. A client sends large batches of writes on another
// connection, which the shell serves after those that ask.
func (s *Session) Asks() bool { return s.asks }

// Unsent returns how many bytes of replies the client has yet to take.
func (s *Session) Unsent() int { return s.out.conn.Unsent() }

// Shutdown ends a connection whose client is too slow to take its replies. A Conn that can leave bytes unsent for long has this method.
func (s *Session) Shutdown() {
	if conn, ok := s.out.conn.(interface{ Shutdown() }); ok {
		conn.Shutdown()
	}
}

// arrival estimates when a request reached the node's socket, which was between notBefore and now. Requests that wait
// in the socket together are told apart by the client's clock.
//
// The offset creeps up faster than two clocks drift apart, and each prompt request pulls it down again. Otherwise the
// requests of a client with a slow clock would seem ever older, and a quiet node would refuse them as late.
func (s *Session) arrival(r *wire.Request, notBefore, now flow.Instant) flow.Instant {
	drift := max(now-s.offsetAt, 0) / 1000
	// A request that a cut has held up would seem to have waited since the last poll, and an idle node would cut checks for that.
	if notBefore-r.SentAt > s.clockOffset+drift+flow.MaxHold {
		notBefore = now
	}
	s.clockOffset = min(max(s.clockOffset+drift, notBefore-r.SentAt), now-r.SentAt)
	s.offsetAt = now
	return r.SentAt + s.clockOffset
}

// sending bounds when a request was sent. It reads the clock afresh, since the turn may have begun before a freeze, and the request
// have come after it.
func (s *Server) sending(session *Session, r *wire.Request) replicaset.Sending {
	if s.readPath.FreezesWith(r.Boot) {
		return replicaset.Sending{ReceivedAt: s.config.Clock.Mono()}
	}
	return session.Clock.Note(r.SentAt, s.config.Clock.Now())
}
