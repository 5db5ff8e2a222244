// Package server is a node's process around the data plane: its one listener,
// its credentials, its membership of a cluster, the spreading of the map, the
// admin interface, and the planner that runs beside the catalog's primary.
//
// A process is in one of two phases. It waits until it has an identity and a
// map, from its directory, from "lately init" or from a running node. From then
// on it is a member.
package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sys/unix"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/server/audit"
	"github.com/latelydb/lately/internal/server/httpapi"
	"github.com/latelydb/lately/internal/server/security"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	// DefaultReplaceAfter outlasts a restart and most reboots.
	DefaultReplaceAfter = time.Minute

	handOverPatience = 10 * time.Second
	requestPatience  = 5 * time.Second
)

// Config describes one node.
type Config struct {
	// Name defaults to the one in Dir, else to the advertised address.
	Name string
	Dir  string
	// Listen is a HOST:PORT; Advertise is how others reach it, if that differs.
	Listen, Advertise string
	// Machine defaults to the host name.
	Zone, Machine string
	// Join holds addresses of other nodes, through which an empty directory finds its cluster.
	Join []string
	// CertsDir turns on TLS and tokens. Without it, listening beyond loopback needs Insecure.
	CertsDir string
	Insecure bool
	// AllowedHosts are more names by which a node without TLS may be called.
	AllowedHosts []string
	// ReplaceAfter is how long a node may be silent before its copies are rebuilt,
	// whenever this node leads the catalog.
	ReplaceAfter time.Duration

	MemoryBudget int64
	// These are passed to the data plane too; zero means its default.
	MarkDir     string
	LogTail     int64
	EraseWithin time.Duration

	// Version is that of the program, for the status.
	Version string
	Logger  *slog.Logger
}

// server holds what a process has in both phases.
type server struct {
	config  Config
	log     *slog.Logger
	self    shardmap.Node // as configured, without an ID
	process string
	local   string // the listener's address, as this process can dial it

	dir     *dataDir
	gate    *gate
	peerTLS *tls.Config // nil without certificates
	peers   *admin.Client
	metrics *prometheus.Registry
	traffic *catalogTraffic
	audit   *audit.Log

	// streams counts the clients of the binary protocol.
	streams        atomic.Int64
	maxConnections int

	enrolment *enrolment
	member    atomic.Pointer[member]
	stopping  atomic.Bool
}

// Run serves until the context ends, then hands its primaries over and stops.
// It returns nil after a planned stop, and after the node's removal from its cluster.
func Run(ctx context.Context, config Config) error {
	s := &server{config: config, process: rand.Text(), metrics: prometheus.NewRegistry()}
	s.metrics.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	s.traffic = newCatalogTraffic(s.metrics)
	var err error
	s.gate, err = newGate(config.CertsDir, s.metrics)
	if err != nil {
		return err
	}
	listener, err := s.listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	s.dir, err = openDataDir(config.Dir)
	if err != nil {
		return err
	}
	defer s.dir.Close()
	saved, err := s.recall(listener.Addr())
	if err != nil {
		return err
	}
	if err := s.guard(listener.Addr()); err != nil {
		return err
	}
	defer s.audit.Flush()
	s.peers = admin.NewClient(nil, "", s.peerTLS).From(s.self.Addr).Counting(s.traffic.made)
	defer s.peers.Close()
	s.enrolment = newEnrolment(s, saved)

	// Background work outlives ctx, as the handover needs the map and the peers.
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	var background sync.WaitGroup
	defer background.Wait()
	defer end()
	web := httpapi.NewServer(s.routes(), s.gate.connections, s.log)
	defer web.Close()
	served := make(chan error, 1)
	background.Go(func() { served <- web.Serve(listener) })
	background.Go(func() { s.gate.watchCertificates(life, s.log) })
	background.Go(func() { every(life, audit.FlushEvery, s.audit.Flush) })
	s.log.Info("listening", "addr", listener.Addr().String(), "advertised", s.self.Addr, "tls", s.peerTLS != nil)

	m, err := s.enrolment.await(ctx)
	if m == nil {
		return err
	}
	s.member.Store(m)
	close(s.enrolment.open)
	m.start(life, &background)

	select {
	case <-ctx.Done():
		s.log.Info("stopping; handing primaries over")
		s.stopping.Store(true)
		handOver, cancel := context.WithTimeout(life, handOverPatience)
		m.node.HandOver(handOver)
		cancel()
		m.node.LeaveReceipts(life)
	case <-m.removed:
		s.log.Info("removed from the cluster; the data directory can be deleted")
	case <-m.node.Done():
		err = m.node.Err()
	case err = <-served:
	}
	if err == nil {
		finish, cancel := context.WithTimeout(life, requestPatience)
		_ = web.Shutdown(finish) // what is unfinished by then is cut off
		cancel()
	}
	end()
	return cmp.Or(err, m.close())
}

// listen opens the one port, and refuses to expose it without credentials.
func (s *server) listen() (net.Listener, error) {
	addr, err := net.ResolveTCPAddr("tcp", s.config.Listen)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	credentials := s.gate.credentials
	switch {
	case credentials != nil && s.config.Insecure:
		return nil, errors.New("--certs and --insecure contradict each other")
	case credentials == nil && !s.config.Insecure && !addr.IP.IsLoopback():
		return nil, fmt.Errorf("%s is beyond loopback: give --certs (made by \"lately certs\"), "+
			"or --insecure to let anyone who can reach it read, write and erase", s.config.Listen)
	}
	var listener net.Listener
	err = whileTaken(unix.EADDRINUSE, func() (err error) {
		listener, err = net.ListenTCP("tcp", addr)
		return err
	})
	if err != nil {
		return nil, err
	}
	listener = (socket.Listener{Listener: listener})
	if credentials == nil {
		return listener, nil
	}
	s.peerTLS = credentials.PeerTLS()
	return tls.NewListener(listener, credentials.ServerTLS()), nil
}

// guard sets up the defences that need the node's names.
func (s *server) guard(listening net.Addr) (err error) {
	s.audit = audit.New(s.log)
	s.maxConnections, err = httpapi.MaxConnections()
	if err != nil {
		return err
	}
	s.gate.connections = httpapi.NewConnections(s.maxConnections, s.log, s.metrics)
	if s.gate.credentials == nil {
		// One of the --join names may stand for all the nodes.
		names := slices.Concat([]string{s.self.Addr, s.config.Listen}, s.config.Join, s.config.AllowedHosts)
		s.gate.browsers, err = security.NewBrowserGuard(listening, names...)
	}
	return err
}

// recall reads the directory, and settles what the node calls itself.
func (s *server) recall(listening net.Addr) (*identity, error) {
	saved, loadErr := s.dir.load()
	if loadErr != nil && !errors.Is(loadErr, disk.ErrDamaged) {
		return nil, loadErr
	}
	hostname, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(listening.String())
	s.local = listening.String()
	if net.ParseIP(host).IsUnspecified() {
		host, s.local = hostname, net.JoinHostPort("localhost", port)
	} else if named, _, _ := net.SplitHostPort(s.config.Listen); named != "" {
		host = named
	}
	c := s.config
	s.self = shardmap.Node{Name: c.Name, Addr: cmp.Or(c.Advertise, net.JoinHostPort(host, port)), Zone: c.Zone, Machine: c.Machine}
	if saved != nil {
		name := saved.Map.Name(saved.Self)
		s.self.Name = cmp.Or(c.Name, name)
		if s.self.Name != name {
			return nil, fmt.Errorf("%s holds the data of node %s, not of %s", c.Dir, name, c.Name)
		}
		// A forgotten flag shouldn't set copies moving.
		known, _ := saved.Map.Node(saved.Self)
		s.self.Zone = cmp.Or(c.Zone, known.Zone)
	}
	s.self.Name = cmp.Or(s.self.Name, strings.NewReplacer("[", "ip6-", "]", "").Replace(s.self.Addr))
	s.self.Machine = cmp.Or(c.Machine, hostname)
	if err := s.self.Validate(); err != nil {
		return nil, err
	}
	s.log = cmp.Or(c.Logger, slog.Default()).With("node", s.self.Name)
	if loadErr != nil {
		s.log.Warn("the saved map is damaged; fetching another from a peer", "error", loadErr)
	}
	return saved, nil
}

func (s *server) identity(*http.Request) (admin.Identity, error) {
	identity := admin.Identity{Node: s.self, Process: s.process, NewestRules: codec.NewestRules}
	if m := s.member.Load(); m != nil {
		identity.Node.ID, identity.Cluster = m.id, m.cluster
	} else {
		identity.Nonce, identity.FirstTokens = s.enrolment.currentNonce(), s.gate.firstTokens
	}
	return identity, nil
}

// whileTaken repeats an attempt for as long as a killed predecessor may take to let go.
func whileTaken(taken error, attempt func() error) error {
	for giveUp := time.Now().Add(2 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if err := attempt(); !errors.Is(err, taken) || time.Now().After(giveUp) {
			return err
		}
	}
}

// every calls step at intervals until the context ends.
func every(ctx context.Context, interval time.Duration, step func()) {
	for sleep(ctx, interval) {
		step()
	}
}

// sleep reports whether the whole time passed before the context ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
