package server

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/node"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// member is a process that belongs to a cluster, and runs the data plane.
type member struct {
	*server
	id      shardmap.NodeID
	cluster [16]byte
	node    *node.Node
	opened  *shardmap.Map // the map on disk at the start
	removed chan struct{} // closed when the map says so

	// latest is the newest map heard of. The data plane gets it once it is on disk.
	latest    atomic.Pointer[shardmap.Map]
	installed atomic.Uint64 // the version that the data plane has
	learning  sync.Mutex    // orders changes to latest
	unsaved   chan struct{} // latest has changed
	newMap    chan struct{} // the data plane has been given one
	newerAt   chan string   // the address of a node with a newer map
	addresses addressBook
	fence     *rulesFence

	oldReleaseWarned atomic.Int64 // in minutes since 1970

	catalogPrimary atomic.Uint32 // the node that last took a proposal
	leader         leader
	data           dataCalls
	tokens         tokenLookUps
	readiness      readiness
	statuses       statusCache
	recovering     sync.Mutex
}

func openMember(s *server, saved identity, fresh bool) (*member, error) {
	m := &member{
		server: s, id: saved.Self, cluster: saved.Map.Cluster, opened: saved.Map,
		removed: make(chan struct{}), unsaved: make(chan struct{}, 1), newMap: make(chan struct{}, 1),
		readiness: readiness{self: saved.Self, opened: saved.Map},
		newerAt:   make(chan string, 1), fence: newRulesFence(s.dir, s.log),
	}
	m.latest.Store(saved.Map)
	m.installed.Store(saved.Map.Version)
	s.gate.setTokens(saved.Map.Tokens)
	dialer := &wire.Dialer{TLS: s.peerTLS, Cluster: m.cluster, From: m.id, FromAddr: s.self.Addr}
	var err error
	m.node, err = node.Open(node.Config{
		Self: m.id, Map: saved.Map, Fresh: fresh,
		Dir: s.dir.copies(), MarkDir: s.config.MarkDir, MemoryBudget: s.config.MemoryBudget, LogTail: s.config.LogTail,
		EraseWithin: s.config.EraseWithin, Logger: s.log, Metrics: s.metrics,
		Dial: func(ctx context.Context, to shardmap.Node, purpose wire.Purpose) (net.Conn, error) {
			return m.fence.dial(ctx, dialer, m.addresses.of(to), to.ID, purpose)
		},
		OnNewerMap: func(from shardmap.NodeID) {
			if peer, ok := m.latest.Load().Node(from); ok {
				offer(m.newerAt, m.addresses.of(peer))
			}
		},
		OnCatalog: m.learn,
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", s.config.Dir, err)
	}
	m.tokens.upToDate = fresh
	s.gate.lookUp.Store(new(m.lookUpToken))
	promauto.With(s.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lately_map_version", Help: "The version of the map that the data plane runs on.",
	}, func() float64 { return float64(m.installed.Load()) })
	promauto.With(s.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "lately_shards", Help: "The number of the cluster's shards.",
	}).Set(float64(len(saved.Map.Shards)))
	return m, nil
}

// start runs the member's background work until the context ends.
func (m *member) start(ctx context.Context, background *sync.WaitGroup) {
	for _, loop := range []func(context.Context){m.saveMaps, m.gossip, m.poll, m.reportMembership, m.reportNodes, m.lead, m.raiseRules, m.watchLapses} {
		background.Go(func() { loop(ctx) })
	}
}

func (m *member) close() error {
	m.data.close()
	return m.node.Close()
}

// upgrade turns a request into a client's or a peer's stream.
func (s *server) upgrade(w http.ResponseWriter, r *http.Request) error {
	hello, err := wire.ParseHello(r)
	if err != nil {
		return api.Errorf(api.CodeInvalid, "%v", err)
	}
	need := anyRight
	if hello.Purpose != wire.Client {
		need = nodesOnly
	}
	if err := s.admit(r, need); err != nil {
		return err
	}
	m := s.member.Load()
	switch {
	case m == nil:
		if hello.Purpose != wire.Client && hello.FromAddr != "" {
			offer(s.enrolment.callers, hello)
		}
		return errNotMember
	case hello.Cluster != m.cluster:
		return api.Errorf(api.CodeUnavailable, "%s belongs to another cluster", s.self.Name)
	case hello.To != m.id:
		return api.Errorf(api.CodeUnavailable, "this is node %d (%s), not node %d", m.id, s.self.Name, hello.To)
	case hello.Purpose == wire.Client:
		return m.serveClient(w, r)
	}
	return m.servePeer(w, r, hello)
}

func (m *member) serveClient(w http.ResponseWriter, r *http.Request) error {
	defer m.streams.Add(-1)
	if m.streams.Add(1) > int64(m.maxConnections) {
		return api.Errorf(api.CodeOverloaded, "%s has %d clients already", m.self.Name, m.maxConnections)
	}
	if conn, err := wire.Accept(w); err == nil {
		m.node.ServeClient(conn, wire.RulesIn(r.Header, wire.HeaderNewestRules), m.gate.rights(r), m.commandAuditor(r))
	}
	return nil
}

func (m *member) servePeer(w http.ResponseWriter, r *http.Request, hello wire.Hello) error {
	if err := m.checkRelease(r); err != nil {
		return err
	}
	current := m.latest.Load()
	peer, known := current.Node(hello.From)
	if !known {
		if current.WasRemoved(hello.From) {
			return api.Errorf(api.CodeForbidden, "node %d was removed from the cluster", hello.From)
		}
		offer(m.newerAt, hello.FromAddr)
		return api.Errorf(api.CodeUnavailable, "%s hasn't heard of node %d yet", m.self.Name, hello.From)
	}
	m.addresses.note(peer, hello.FromAddr)
	return m.fence.accept(w, hello, func(conn net.Conn) { m.node.ServePeer(conn, hello.From, hello.Purpose) })
}

// addressBook holds where nodes say that they are, while the map says otherwise.
// It lets a cluster whose nodes have all moved reach the catalog that must record the move.
type addressBook struct{ moved sync.Map } // a shardmap.Node, as the map has it, to its address

func (b *addressBook) note(n shardmap.Node, addr string) {
	if addr == n.Addr {
		b.moved.Delete(n)
	} else if addr != "" {
		b.moved.Store(n, addr)
	}
}

func (b *addressBook) of(n shardmap.Node) string {
	if addr, ok := b.moved.Load(n); ok {
		return addr.(string)
	}
	return n.Addr
}
