package front

import (
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// forGood is the size of a loan that never ends.
const forGood = math.MaxInt64

// loan is a connection as the http.Server sees it: one request, and then the end.
type loan struct {
	*conn
	// unread is what the server has yet to read of the request.
	unread int64
	// served says that the server has replied, and would keep the connection.
	served   atomic.Bool
	returned chan struct{}
}

// lend has the http.Server serve the connection's next bytes. It reports whether the connection may carry another request.
func (c *conn) lend(bytes int64) bool {
	l := &loan{conn: c, unread: bytes, returned: make(chan struct{})}
	c.deadlinesAt = time.Time{}
	_ = c.SetDeadline(time.Time{}) // on a closed connection, the next read fails too
	select {
	case c.server.loans.offered <- l:
		<-l.returned
	case <-c.server.loans.closed:
	}
	return l.served.Load()
}

func (l *loan) enter(state http.ConnState) {
	if state == http.StateIdle && l.unread == 0 {
		l.served.Store(true)
	} else if state == http.StateClosed {
		close(l.returned)
	}
}

// Read gives no byte of the next request. While its handler runs, the server reads on only to learn whether the caller has left.
func (l *loan) Read(p []byte) (int, error) {
	if l.served.Load() {
		return 0, io.EOF
	}
	if l.unread == 0 {
		_, err := l.in.Peek(1)
		return 0, err
	}
	n, err := l.in.Read(p[:min(int64(len(p)), l.unread)])
	l.unread -= int64(n)
	return n, err
}

func (l *loan) Close() error {
	if l.served.Load() {
		return nil
	}
	return l.conn.Close()
}

// CloseWrite lets the server end a reply before it closes, so that a caller which is still sending gets that and no reset.
func (l *loan) CloseWrite() error {
	if half, ok := l.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// loanListener passes loans to the http.Server.
type loanListener struct {
	addr    net.Addr
	offered chan *loan
	closed  chan struct{}
	once    sync.Once
}

func (l *loanListener) Addr() net.Addr { return l.addr }

func (l *loanListener) Accept() (net.Conn, error) {
	select {
	case offered := <-l.offered:
		return offered, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *loanListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}
