package httpapi

import (
	"container/list"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"
)

const (
	// maxConnections bounds the memory that idle callers can take.
	maxConnections = 16384
	// One in newcomersShare of the places is never kept for known callers, so that a newcomer has time to show its token.
	newcomersShare  = 8
	warningInterval = time.Minute
)

// MaxConnections gives how many HTTP connections a process may hold, and as many streams of the binary protocol. That
// leaves a third of its file descriptors to its log and its peers.
func MaxConnections() (int, error) {
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	return int(min(maxConnections, files.Cur/3)), nil
}

// Connections keeps a server's connections within a limit. A newcomer always gets in, since it may be a peer or a
// health check: the oldest connection that has shown no credentials makes room for it, or else the least recently used.
type Connections struct {
	limit   int
	log     *slog.Logger
	evicted prometheus.Counter
	// failedHandshakes shows callers whose calls fail before any handler can count them.
	failedHandshakes prometheus.Counter

	mu               sync.Mutex
	anonymous, known list.List // of *connection, the next to be closed first
	byConn           map[net.Conn]*connection
	byRemoteAddr     map[string]*connection // which is all that a request says of its connection
	warned           time.Time
}

type connection struct {
	net.Conn
	remoteAddr string
	list       *list.List
	element    *list.Element
}

// NewConnections returns a limit, whose Track is for an http.Server's ConnState.
func NewConnections(limit int, log *slog.Logger, metrics prometheus.Registerer) *Connections {
	return &Connections{
		limit: limit, log: log, byConn: map[net.Conn]*connection{}, byRemoteAddr: map[string]*connection{},
		evicted: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
			Name: "lately_evicted_connections_total", Help: "HTTP connections closed to make room for new ones.",
		}),
		failedHandshakes: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
			Name: "lately_failed_handshakes_total", Help: "TLS handshakes that a caller began and that didn't finish, as when it timed out or distrusted the certificate.",
		}),
	}
}

// Track notes that a connection has come or gone.
func (c *Connections) Track(conn net.Conn, state http.ConnState) {
	if state == http.StateActive || state == http.StateIdle {
		return
	}
	if state == http.StateClosed && handshakeFailed(conn) {
		c.failedHandshakes.Inc()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if state != http.StateNew {
		if gone := c.byConn[conn]; gone != nil {
			c.forget(gone)
		}
		return
	}
	if len(c.byConn) >= c.limit {
		c.evict()
	}
	added := &connection{Conn: conn, remoteAddr: conn.RemoteAddr().String(), list: &c.anonymous}
	added.element = c.anonymous.PushBack(added)
	c.byConn[conn], c.byRemoteAddr[added.remoteAddr] = added, added
}

// handshakeFailed is false for a connection that sent no TLS greeting, such as a load balancer's probe.
func handshakeFailed(conn net.Conn) bool {
	secured, isTLS := conn.(*tls.Conn)
	if !isTLS {
		return false
	}
	state := secured.ConnectionState()
	return state.Version != 0 && !state.HandshakeComplete
}

// Authenticated notes that a request had valid credentials, or needed none.
func (c *Connections) Authenticated(r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch conn := c.byRemoteAddr[r.RemoteAddr]; {
	case conn == nil:
	case conn.list == &c.known:
		c.known.MoveToBack(conn.element)
	default:
		c.anonymous.Remove(conn.element)
		conn.list, conn.element = &c.known, c.known.PushBack(conn)
	}
}

func (c *Connections) evict() {
	from := &c.anonymous
	if c.anonymous.Len() <= c.limit/newcomersShare {
		from = &c.known
	}
	oldest := from.Front().Value.(*connection)
	c.evicted.Inc()
	if time.Since(c.warned) > warningInterval {
		c.warned = time.Now()
		c.log.Warn("too many HTTP connections; closing old ones to let new ones in",
			"limit", c.limit, "without_credentials", c.anonymous.Len(), "closed", oldest.remoteAddr)
	}
	c.forget(oldest)
	go oldest.Close() //nolint:errcheck // with TLS it may wait for a caller that has gone
}

func (c *Connections) forget(conn *connection) {
	conn.list.Remove(conn.element)
	delete(c.byConn, conn.Conn)
	if c.byRemoteAddr[conn.remoteAddr] == conn {
		delete(c.byRemoteAddr, conn.remoteAddr)
	}
}
