package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// Express is an http.Server that serves runs of checks and events more cheaply. For each request, net/http starts a
// goroutine to watch the connection, allocates a few KB, and sends a check's reply with two system calls.
//
// So when a Handler gets a plain data call (see isPlain), it takes the connection over, and serves such calls in a
// loop of its own. At the first request of any other kind, the connection goes back to net/http with that request
// unread. All that is rare or malformed in HTTP is thus still net/http's to judge.
type Express struct {
	*http.Server
	returned returnedConns
	stopping atomic.Bool

	mu      sync.Mutex
	conns   map[*expressConn]struct{}
	serving sync.WaitGroup
}

type expressKey struct{}

// NewExpress takes charge of a server that has not started. It honours the server's IdleTimeout, ReadHeaderTimeout
// and ConnState, and sets its BaseContext.
func NewExpress(server *http.Server) *Express {
	e := &Express{Server: server, conns: map[*expressConn]struct{}{}}
	e.returned = returnedConns{conns: make(chan net.Conn), closed: make(chan struct{})}
	server.BaseContext = func(net.Listener) context.Context { return context.WithValue(context.Background(), expressKey{}, e) }
	return e
}

// Serve serves one listener, until Shutdown or Close.
func (e *Express) Serve(listener net.Listener) error {
	e.returned.addr = listener.Addr()
	go e.Server.Serve(&e.returned) //nolint:errcheck // it ends only when closed
	defer e.returned.Close()
	return e.Server.Serve(listener)
}

// Shutdown closes idle connections, and waits for the requests in progress until ctx ends.
func (e *Express) Shutdown(ctx context.Context) error {
	e.closeConns(func(c *expressConn) bool { return c.state.CompareAndSwap(connIdle, connClosed) })
	finished := make(chan struct{})
	go func() {
		e.serving.Wait()
		close(finished)
	}()
	err := e.Server.Shutdown(ctx)
	select {
	case <-finished:
		return err
	case <-ctx.Done():
		return errors.Join(err, ctx.Err())
	}
}

// Close closes every connection at once.
func (e *Express) Close() error {
	e.closeConns(func(*expressConn) bool { return true })
	return e.Server.Close()
}

func (e *Express) closeConns(chosen func(*expressConn) bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.stopping.Store(true)
	for c := range e.conns {
		if chosen(c) {
			go c.conn.Close() //nolint:errcheck // with TLS it may wait for a caller that has gone
		}
	}
}

// takeOver serves r and the requests after it, unless it returns false.
func takeOver(h *Handler, w http.ResponseWriter, r *http.Request) bool {
	e, isExpress := r.Context().Value(expressKey{}).(*Express)
	if !isExpress || !isPlain(r) {
		return false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.stopping.Load() {
		return false
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return false
	}
	unread, _ := buffered.Peek(buffered.Reader.Buffered()) // which can't fail
	if back, wasReturned := conn.(interface{ unwrap() (net.Conn, []byte) }); wasReturned {
		var more []byte
		conn, more = back.unwrap()
		unread = append(unread[:len(unread):len(unread)], more...)
	}
	c := newExpressConn(e, conn, unread, r)
	e.conns[c] = struct{}{}
	e.noteState(conn, http.StateNew)
	e.serving.Go(func() {
		handBack := c.serve(h)
		e.mu.Lock()
		delete(e.conns, c)
		e.mu.Unlock()
		e.noteState(conn, http.StateClosed)
		if !handBack || !e.returned.add(conn, c.unread) {
			_ = conn.Close() // nobody is left to tell
		}
	})
	return true
}

// noteState keeps a count of connections right, which would else miss those that were taken over.
func (e *Express) noteState(conn net.Conn, state http.ConnState) {
	if e.ConnState != nil {
		e.ConnState(conn, state)
	}
}

// returnedConns is the listener through which net/http gets connections back.
type returnedConns struct {
	conns     chan net.Conn
	addr      net.Addr
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *returnedConns) add(conn net.Conn, unread []byte) bool {
	plain := &returnedConn{conn, unread}
	var back net.Conn = plain
	if secure, isTLS := conn.(*tls.Conn); isTLS {
		back = returnedTLSConn{plain, secure}
	}
	select {
	case l.conns <- back:
		return true
	case <-l.closed:
		return false
	}
}

func (l *returnedConns) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *returnedConns) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *returnedConns) Addr() net.Addr { return l.addr }

// returnedConn first gives the bytes that were read and not used.
type returnedConn struct {
	net.Conn
	unread []byte
}

func (c *returnedConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// CloseWrite lets net/http deliver a refusal to a caller that is still sending.
func (c *returnedConn) CloseWrite() error {
	if conn, can := c.Conn.(interface{ CloseWrite() error }); can {
		return conn.CloseWrite()
	}
	return errors.ErrUnsupported
}

// NetConn lets a stream of the binary protocol reach its socket.
func (c *returnedConn) NetConn() net.Conn { return c.Conn }

func (c *returnedConn) unwrap() (net.Conn, []byte) { return c.Conn, c.unread }

// returnedTLSConn has the method by which net/http fills in Request.TLS.
type returnedTLSConn struct {
	*returnedConn
	secure *tls.Conn
}

func (c returnedTLSConn) ConnectionState() tls.ConnectionState { return c.secure.ConnectionState() }
