// Package daemon is a node's process around the data plane: its one listener,
// its credentials, its membership of a cluster, the spreading of the map, the
// admin interface, and the planner that runs beside the catalog's primary.
//
// A process is in one of two phases. In the first, bootstrap, it waits until it
// has an identity and a map, from its directory, from "lately init" or from a
// running node. From then on it is a member, and runs the loops that
// member.start lists. routes.go lists the calls that it serves in either phase.
package daemon

import (
	"cmp"
	"container/list"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/buildinfo"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/daemon/httpapi"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// DefaultReplaceAfter outlasts a restart and most reboots.
	DefaultReplaceAfter = time.Minute

	shutdownTimeout = 5 * time.Second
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
	// SafeStopWait is how long a node that is told to stop goes on serving while a shard needs it.
	SafeStopWait time.Duration
	// IdleIfRemoved keeps the process alive after the node's removal from its cluster.
	IdleIfRemoved bool

	MemoryBudget int64
	// These are passed to the data plane too; zero means its default.
	MarkDir     string
	LogTail     int64
	EraseWithin time.Duration

	// Archive, if set, gets the cluster's history, and keeps it for ArchiveRetention once all nodes agree on that.
	Archive          *archive.Archive
	ArchiveRetention time.Duration

	// Version is that of the program, for the status.
	Version string
	Logger  *slog.Logger
}

// server holds what a process has in both phases.
type server struct {
	config  Config
	log     *slog.Logger
	self    shardmap.Node // as configured, without an ID
	process string        // drawn at random, to tell apart two processes that claim to be one node
	local   string        // the listener's address, as this process can dial it

	dir       *dataDir
	auth      *authorizer
	peerTLS   *tls.Config // nil without certificates
	peers     *admin.Client
	addresses addressBook
	metrics   *prometheus.Registry
	traffic   *catalogTraffic
	audit     *auditLog

	clients        clientConnections
	maxConnections int

	bootstrap *bootstrap
	member    atomic.Pointer[member]
	stopping  atomic.Bool
}

// Run serves until the context ends, then hands its primaries over and stops.
// It returns nil after a planned stop, and after the node's removal from its cluster.
func Run(ctx context.Context, config Config) error {
	s := &server{config: config, process: rand.Text(), metrics: prometheus.NewRegistry()}
	err := s.run(ctx)
	removed := err == nil && ctx.Err() == nil || errors.Is(err, errWasRemoved)
	if removed && config.IdleIfRemoved {
		return s.idle(ctx)
	}
	return err
}

func (s *server) run(ctx context.Context) error {
	s.metrics.MustRegister(buildinfo.Collector("node"), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	s.traffic = newCatalogTraffic(s.metrics)
	s.clients.byToken = map[string]*list.List{}
	var err error
	s.auth, err = newAuthorizer(s.config.CertsDir, s.metrics)
	if err != nil {
		return err
	}
	listener, err := s.listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	s.dir, err = openDataDir(s.config.Dir)
	if err != nil {
		return err
	}
	defer s.dir.Close()
	saved, err := s.loadIdentity(listener.Addr())
	if err != nil {
		return err
	}
	if err := s.setUpGuards(listener.Addr()); err != nil {
		return err
	}
	defer s.audit.Flush()
	s.peers = admin.NewClient(nil, "", s.peerTLS).From(s.self.Addr).Counting(s.traffic.made)
	defer s.peers.Close()
	s.bootstrap = newBootstrap(s, saved)

	// Background work outlives ctx, as the handover needs the map and the peers.
	lifetime, endLifetime := context.WithCancel(context.WithoutCancel(ctx))
	var background sync.WaitGroup
	defer background.Wait()
	defer endLifetime()
	web := httpapi.NewServer(s.routes(), s.auth.connections, s.log)
	defer web.Close()
	served := make(chan error, 1)
	background.Go(func() { served <- web.Serve(listener) })
	background.Go(func() { s.auth.watchCertificates(lifetime, s.log) })
	background.Go(func() { every(lifetime, auditFlushInterval, s.audit.Flush) })
	s.log.Info("listening", "addr", listener.Addr().String(), "advertised", s.self.Addr, "tls", s.peerTLS != nil)

	m, err := s.bootstrap.await(ctx)
	if m == nil {
		return err
	}
	if err := m.node.ServeDatagrams(listener.Addr().(*net.TCPAddr).AddrPort(), m); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		s.log.Warn("can't listen for datagrams, so clients will use TCP", "error", err)
	}
	s.member.Store(m)
	close(s.bootstrap.joined)
	m.start(lifetime, &background)

	// A node that waits to stop is still serving, so each of the other cases must be able to end it.
	mayStop := make(chan struct{})
	grace, endGrace := context.WithCancel(context.WithoutCancel(ctx))
	defer endGrace()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(s.config.SafeStopWait, endGrace) })()
	background.Go(func() {
		select {
		case <-ctx.Done():
			m.awaitSafeStop(lifetime)
			close(mayStop)
		case <-lifetime.Done():
		}
	})
	halt := func(successor *shardmap.Map) error {
		_ = web.Close() // no caller may get another answer from this node
		endLifetime()
		err := m.node.Close()
		m.passEventsOn(grace, successor)
		m.closeData()
		background.Wait() // or saveMaps could replace the map that bars the directory
		return err
	}
	select {
	case <-mayStop:
		m.stop(lifetime)
	case err = <-m.cannotSave:
		m.stop(lifetime)
	case <-m.removed:
		m.reportVoidedLogs(lifetime, codec.Period{})
		m.stayForIdleClients(ctx)
		s.log.Info("removed from the cluster; the data directory can be deleted")
	case recovered := <-m.givenUp:
		return errors.Join(halt(recovered), m.leaveRecoveredCluster(grace, recovered))
	case intactUntil := <-m.rolledBack:
		return errors.Join(halt(nil), m.barAfterRollback(intactUntil))
	case <-m.node.Done():
		err = m.node.Err()
	case err = <-served:
	}
	if err == nil {
		finish, cancel := context.WithTimeout(lifetime, shutdownTimeout)
		_ = web.Shutdown(finish) // what is unfinished by then is cut off
		cancel()
	}
	endLifetime()
	return cmp.Or(err, m.close())
}
