package server

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/server/httpapi"
	"github.com/latelydb/lately/internal/server/standby"
	"github.com/latelydb/lately/internal/transport"
)

// dataCalls is the JSON interface, on a client of the node's own cluster. It is
// made for the first call, as a node whose callers speak the binary protocol never needs it.
type dataCalls struct {
	handler       atomic.Pointer[httpapi.Handler]
	standbySender *standby.Sender
	standbyHolder *standby.Holder

	mu     sync.Mutex
	client *transport.Client
	closed bool
}

func (m *member) serveData(w http.ResponseWriter, r *http.Request) error {
	if m.data.handler.Load() == nil {
		// The event of a check that saves after is saved also if its caller hangs up meanwhile.
		if _, err := m.openData(context.WithoutCancel(r.Context())); err != nil {
			return err
		}
	}
	m.data.handler.Load().ServeHTTP(w, r)
	return nil
}

func (m *member) openData(ctx context.Context) (*transport.Client, error) {
	d := &m.data
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return nil, errStopping
	}
	if d.client != nil {
		return d.client, nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	client, err := transport.Dial(ctx, transport.Config{
		Addrs: []string{m.self.Addr}, TLS: m.peerTLS, Logger: m.log,
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == m.self.Addr {
				addr = m.local // the advertised address may not lead back here from inside
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		},
	})
	if err != nil {
		return nil, err
	}
	d.client = client
	d.handler.Store(httpapi.New(client, httpapi.Options{
		Self: m.self.Name, Authorize: m.auth.authorize, Browsers: m.auth.browsers, Metrics: m.metrics,
		BudgetBytes: m.config.MemoryBudget / 16, Standby: d.standbySender, Log: m.log,
	}))
	return client, nil
}

func (d *dataCalls) close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	if d.client == nil {
		return nil
	}
	return d.client.Close()
}
