package daemon

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/socket"
)

// dataCalls is the JSON interface, on a client of the node's own cluster. It is
// made for the first call, as a node whose callers speak the binary protocol never needs it.
type dataCalls struct {
	handler atomic.Pointer[httpapi.Handler]

	// running counts the calls in progress. No call begins once refusing is set, and finished says that the client is closed.
	running            atomic.Int64
	refusing, finished atomic.Bool

	mu     sync.Mutex
	client *transport.Client
}

func (m *member) serveData(w http.ResponseWriter, r *http.Request) error {
	m.data.running.Add(1)
	defer m.data.running.Add(-1)
	if m.data.refusing.Load() {
		w.Header().Set("Connection", "close")
		return errStopping
	}
	if m.latest.Load().FollowsArchive() {
		return errStandby
	}
	if m.data.handler.Load() == nil {
		// The event of a check that saves after is saved also if its caller hangs up meanwhile.
		if err := m.openData(context.WithoutCancel(r.Context())); err != nil {
			return err
		}
	}
	m.data.handler.Load().ServeHTTP(w, r)
	return nil
}

func (m *member) openData(ctx context.Context) error {
	d := &m.data
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.refusing.Load() {
		return errStopping
	}
	if d.client != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	client, err := transport.Dial(ctx, transport.Config{
		Addrs: []string{m.self.Addr}, TLS: m.peerTLS, Logger: m.log,
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == m.self.Addr {
				addr = m.local // the advertised address may not lead back here from inside
			}
			return socket.Dial(ctx, network, addr)
		},
	})
	if err != nil {
		return err
	}
	d.client = client
	d.handler.Store(httpapi.New(client, httpapi.Options{
		Self: m.self.Name, Authorize: m.auth.authorize, Browsers: m.auth.browsers, Metrics: m.metrics,
		BudgetBytes: m.config.MemoryBudget / 16, Log: m.log,
	}))
	return nil
}

// closeData refuses further calls, lets those in progress end, and closes the client. The node keeps the marks that it couldn't send.
func (m *member) closeData() {
	d := &m.data
	if d.refusing.Swap(true) {
		return
	}
	defer d.finished.Store(true)
	for end := time.Now().Add(shutdownTimeout); d.running.Load() > 0 && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	d.mu.Lock()
	client := d.client
	d.mu.Unlock()
	if client == nil {
		return
	}
	if err := client.Close(); err != nil {
		m.log.Warn("closing the client of the HTTP interface", "error", err)
	}
	for _, mark := range client.UnsentMarks() {
		m.node.Owe(shardmap.ShardID(mark.Shard), mark.Command)
	}
}
