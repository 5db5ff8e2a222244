// Package front stands before an http.Server, and serves a gateway's small checks at a fraction of that server's cost.
//
// It owns each connection, and reads each request's head with net/http's parser (head.go). If the request is a small POST that its
// owner takes, it runs that on the connection's goroutine, with no context, timer or allocation of its own (call.go). For any other
// request it lends the connection to the http.Server (loan.go). journal/gateway-front.md has the reasons and the figures.
package front

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// bufferBytes bounds the head and the body of a request that the front serves itself.
const bufferBytes = 4096

// Server serves HTTP/1.1. Set its exported fields, and call Serve once.
type Server struct {
	// HTTP serves all other requests. The front keeps its ReadHeaderTimeout, ReadTimeout and IdleTimeout, and uses its ErrorLog. Its ConnState
	// sees only StateNew and StateClosed.
	HTTP *http.Server
	// WriteTimeout is how long a caller may take for the reply to a Call.
	WriteTimeout time.Duration
	// Takes reports whether Handle serves the POSTs to a path.
	Takes  func(path string) bool
	Handle func(*Call)
	// Swamped, if set, reports whether requests have been waiting too long for a while. See admission.go.
	Swamped func() bool

	admission admission
	loans     loanListener
	track     func(net.Conn, http.ConnState)
	closing   atomic.Bool
	open      sync.Map // of *conn
	running   sync.WaitGroup
}

// Serve runs until ctx ends, and then gives the requests in progress some time to finish.
func (s *Server) Serve(ctx context.Context, listener net.Listener, grace time.Duration) error {
	s.loans = loanListener{addr: listener.Addr(), offered: make(chan *loan), closed: make(chan struct{})}
	s.track, s.HTTP.ConnState = s.HTTP.ConnState, func(c net.Conn, state http.ConnState) { c.(*loan).enter(state) }
	go func() { _ = s.HTTP.Serve(&s.loans) }() // only Shutdown ends it
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	if err := s.accept(listener); ctx.Err() == nil {
		return err
	}

	s.closing.Store(true)
	for c := range s.open.Range {
		if c := c.(*conn); c.idle.CompareAndSwap(true, false) {
			go c.Close() //nolint:errcheck // with TLS it may wait for a caller that has gone
		}
	}
	finishing, cancel := context.WithTimeout(context.WithoutCancel(ctx), grace)
	defer cancel()
	if err := s.HTTP.Shutdown(finishing); err != nil {
		return err
	}
	finished := make(chan struct{})
	go func() { s.running.Wait(); close(finished) }()
	select {
	case <-finished:
		return nil
	case <-finishing.Done():
		return finishing.Err()
	}
}

func (s *Server) accept(listener net.Listener) error {
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil { // the process may be out of descriptors for a moment
			s.HTTP.ErrorLog.Printf("accept: %v", err)
			time.Sleep(10 * time.Millisecond)
			continue
		}
		s.track(accepted, http.StateNew)
		s.running.Add(1)
		go s.run(accepted)
		s.paceAccepts(accepted)
	}
}

type conn struct {
	net.Conn
	server *Server
	in     *bufio.Reader
	// idle says that it waits for a request. Whoever clears it decides whether that is served or the connection is closed.
	idle atomic.Bool
	// deadlinesAt is when the deadlines for idleness and for replies were set, or zero if others have replaced them.
	deadlinesAt time.Time
	// readTimeout is the one that peek last set in their place.
	readTimeout time.Duration
	last        head
	call        Call
}

func (s *Server) end(accepted net.Conn) {
	_ = accepted.Close() // it may be closed already
	s.track(accepted, http.StateClosed)
	s.running.Done()
}

func (s *Server) run(accepted net.Conn) {
	c := &conn{Conn: accepted, server: s}
	s.open.Store(c, nil)
	defer func() {
		if failure := recover(); failure != nil {
			s.HTTP.ErrorLog.Printf("panic serving %v: %v\n%s", c.RemoteAddr(), failure, debug.Stack())
		}
		s.open.Delete(c)
		s.end(accepted)
	}()
	_ = c.SetDeadline(time.Now().Add(s.HTTP.ReadHeaderTimeout)) // on a closed connection, the next read fails too
	if !c.handshake() {
		return
	}
	c.in = bufio.NewReaderSize(c.Conn, bufferBytes) // it is never recycled, since net/http may still read a loan that it has returned
	for c.awaitRequest() && c.serveRequest() {
		c.renewDeadlines(time.Now())
	}
}

func (c *conn) handshake() bool {
	secured, isTLS := c.Conn.(*tls.Conn)
	if !isTLS {
		return true
	}
	err := secured.Handshake()
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n") // it is closed next
	}
	return err == nil
}

// renewDeadlines does nothing if they were set within a hundredth of the shorter timeout.
func (c *conn) renewDeadlines(now time.Time) {
	idle, write := c.server.HTTP.IdleTimeout, c.server.WriteTimeout
	if c.deadlinesAt.IsZero() || now.Sub(c.deadlinesAt) > min(idle, write)/100 {
		c.deadlinesAt = now
		_, _ = c.SetReadDeadline(now.Add(idle)), c.SetWriteDeadline(now.Add(write)) // as in run
	}
}

// awaitRequest waits for a request's first byte. It skips a line break before that, which some clients send after a body.
func (c *conn) awaitRequest() bool {
	if c.idle.Store(true); c.server.closing.Load() {
		return false
	}
	first, err := c.in.Peek(1)
	for skipped := 0; err == nil && skipped < 4 && (first[0] == '\r' || first[0] == '\n'); skipped++ {
		_, _ = c.in.Discard(1) // it is buffered
		first, err = c.in.Peek(1)
	}
	return c.idle.CompareAndSwap(true, false) && err == nil
}

// peek returns all that is buffered, once that is at least so many bytes. A timeout runs from the first wait that has it.
func (c *conn) peek(bytes int, timeout time.Duration) ([]byte, error) {
	if bytes > c.in.Buffered() && (!c.deadlinesAt.IsZero() || timeout != c.readTimeout) {
		c.deadlinesAt, c.readTimeout = time.Time{}, timeout
		_ = c.SetReadDeadline(time.Now().Add(timeout)) // as in run
	}
	if _, err := c.in.Peek(bytes); err != nil {
		return nil, err
	}
	return c.in.Peek(c.in.Buffered())
}

// serveRequest reports whether the connection may carry another.
func (c *conn) serveRequest() bool {
	text, err := c.peek(1, c.server.HTTP.ReadHeaderTimeout)
	request, headBytes := c.last.match(text)
	if request == nil {
		for headBytes = headLength(text); err == nil && headBytes == 0 && len(text) < bufferBytes; headBytes = headLength(text) {
			text, err = c.peek(len(text)+1, c.server.HTTP.ReadHeaderTimeout)
		}
		if err != nil {
			return false
		}
		if request = parseHead(text[:headBytes]); request == nil {
			return c.lend(forGood)
		}
		if !isPlainPost(request) || !c.server.Takes(request.URL.Path) {
			return c.lend(int64(headBytes) + request.ContentLength)
		}
		request.RemoteAddr = c.RemoteAddr().String()
		c.last = newHead(text[:headBytes], request)
	}
	size := int64(headBytes) + request.ContentLength
	if size > bufferBytes {
		return c.lend(size)
	}
	if text, err = c.peek(int(size), c.server.HTTP.ReadTimeout); err != nil {
		return false
	}
	err = c.call.run(c, request, text[headBytes:size])
	_, _ = c.in.Discard(int(size)) // it is buffered
	return err == nil
}
