package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/latelydb/lately/internal/archive/crosscheck"
	"github.com/latelydb/lately/internal/archive/lease"
	"github.com/latelydb/lately/internal/archive/ship"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/eventloop"
	"github.com/latelydb/lately/internal/wire"
)

// member is a process that belongs to a cluster, and runs the data plane.
type member struct {
	*server
	id      shardmap.NodeID
	cluster [16]byte
	peers   *admin.Client // the server's, naming the cluster and the lineage in every call
	node    *eventloop.Node
	shipper *ship.Shipper // nil without an archive
	leases  *lease.Holder
	opened  *shardmap.Map      // the map on disk at the start
	removed chan struct{}      // closed once the map says that the node was removed
	givenUp chan *shardmap.Map // gets the map of a recovery that excludes the node
	// rolledBack gets the verdict of the rollback check.
	rollback     *crosscheck.RollbackCheck
	rolledBack   chan int64
	archiveCheck archiveCheck
	// cannotSave gets the error with which saveMaps has given up.
	cannotSave chan error
	follower   followerWatch

	// latest is the newest map heard of. The data plane gets it once it is on disk.
	latest      atomic.Pointer[shardmap.Map]
	installed   atomic.Pointer[shardmap.Map] // the map that the data plane has
	updatingMap sync.Mutex                   // orders changes to latest
	unsaved     chan struct{}                // signals that latest has changed
	newMap      chan struct{}                // the data plane has been given a new map
	newerAt     chan string                  // the address of a node with a newer map
	fence       *rulesFence

	oldReleaseWarned atomic.Int64 // when an older release was last warned of, in minutes since 1970

	catalogPrimary atomic.Uint32 // the node that last took a proposal
	planner        plannerMailbox
	data           dataCalls
	tokens         tokenLookUps
	readiness      readiness
	arrivals       arrivals
	missed         missedPeriod
	waitsToStop    atomic.Bool
	claimsStop     atomic.Bool
	statuses       statusCache
	recovering     sync.Mutex // held by a recovery or a give-up
	askingSchema   sync.Mutex
	// holderRights maps each datagram.Holder to the function that Grant returns for it.
	holderRights sync.Map
}

// openMember opens the data plane. It talks to no peer until it runs on the map that newest returns.
func openMember(ctx context.Context, s *server, saved identity, fresh bool, newest func(inArchive context.Context) *shardmap.Map) (*member, error) {
	inArchive, stop := context.WithCancel(ctx)
	defer stop()
	wait := archiveWait{sync.OnceValue(func() *shardmap.Map { return newest(inArchive) }), stop, inArchive.Done()}
	go wait.newest()
	m := &member{
		server: s, id: saved.Self, cluster: saved.Map.Cluster, opened: saved.Map,
		removed: make(chan struct{}), cannotSave: make(chan error, 1), unsaved: make(chan struct{}, 1), newMap: make(chan struct{}, 1),
		readiness: readiness{self: saved.Self, opened: saved.Map}, givenUp: make(chan *shardmap.Map, 1),
		newerAt: make(chan string, 1), fence: newRulesFence(s.dir, s.log),
	}
	m.rollback, m.rolledBack = crosscheck.NewRollbackCheck(heldShards(saved.Map, m.id), time.Now().UnixMilli()), make(chan int64, 1)
	m.rollback.Resume(saved.KeptStarts)
	m.archiveCheck.newSince.Store(saved.NewArchiveSince)
	m.peers = s.peers.Of(m.cluster).In(m.lineage)
	m.latest.Store(saved.Map)
	m.installed.Store(saved.Map)
	s.auth.setTokens(saved.Map.Tokens)
	dialer := &wire.Dialer{TLS: s.peerTLS, Cluster: m.cluster, From: m.id, FromAddr: s.self.Addr}
	mayDial := make(chan struct{})
	var err error
	m.node, err = eventloop.Open(eventloop.Config{
		Self: m.id, Map: saved.Map, Fresh: fresh, WasFounding: saved.Founding && !fresh,
		Dir: s.dir.copies(), MarkDir: s.config.MarkDir, MemoryBudget: s.config.MemoryBudget, LogTail: s.config.LogTail,
		EraseWithin: s.config.EraseWithin, Logger: s.log, Metrics: s.metrics,
		Dial: func(ctx context.Context, to shardmap.Node, lineage shardmap.Lineage, purpose wire.Purpose) (net.Conn, error) {
			bound := dialer.In(lineage)
			if purpose == wire.Pages { // such a dial also tests a peer, and must fail wherever large packets are lost
				bound = bound.Padded()
			}
			select {
			case <-mayDial:
				return m.dialPeer(ctx, bound, to, purpose)
			case <-ctx.Done():
				return nil, errors.New("this node is still asking its peers for their maps")
			}
		},
		OnNewerMap: func(from shardmap.NodeID) {
			if peer, ok := m.latest.Load().Node(from); ok {
				trySend(m.newerAt, m.addresses.of(peer))
			}
		},
		OnCatalog: m.updateMap, OnApplied: m.openShipper(), Archived: s.config.Archive != nil,
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", s.config.Dir, err)
	}
	m.keepVoidedLogs(saved)
	if saved.Founding {
		if err := s.dir.save(identity{Self: m.id, Map: saved.Map}); err != nil {
			return nil, errors.Join(fmt.Errorf("save the map: %w", err), m.node.Close())
		}
	}
	go m.compareWithArchive(ctx, fresh)
	first := m.awaitArchive(wait)
	m.holdIfReinstated(saved.Missed)
	m.leases = lease.NewHolder(slices.Concat(saved.Map.Standbys, first.Standbys), eventloop.Now, m.node.SetRegionLease)
	if err := m.catchUpWith(first); err != nil {
		return nil, errors.Join(err, m.node.Close())
	}
	if len(m.givenUp) > 0 {
		return nil, errors.Join(m.node.Close(), m.leaveRecoveredCluster(ctx, <-m.givenUp))
	}
	close(mayDial)
	m.tokens.upToDate = fresh
	s.auth.lookUp.Store(new(tokenLookUp(m.lookUpToken)))
	promauto.With(s.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lately_map_version", Help: "The version of the map that the data plane runs on.",
	}, func() float64 { return float64(m.installed.Load().Version) })
	promauto.With(s.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lately_nodes", Help: "The number of the cluster's nodes, up or down.",
	}, func() float64 { return float64(len(m.installed.Load().Nodes)) })
	promauto.With(s.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "lately_shards", Help: "The number of the cluster's shards.",
	}).Set(float64(len(saved.Map.Shards)))
	return m, nil
}

// catchUpWith gives the data plane a map that was fetched at the start. If the disk doesn't take it, saveMaps goes on trying.
func (m *member) catchUpWith(newest *shardmap.Map) error {
	m.takeSuccessor(newest)
	next := m.latest.Load()
	if next != m.opened && m.saveMap(next) == nil && !next.WasRemoved(m.id) {
		m.installMap(next)
	}
	if next.WasRemoved(m.id) {
		return m.errRemoved()
	}
	return nil
}

// dialPeer also fetches the map of a peer that refuses this node, since the node may have been removed.
func (m *member) dialPeer(ctx context.Context, dialer *wire.Dialer, to shardmap.Node, purpose wire.Purpose) (net.Conn, error) {
	addr := m.addresses.of(to)
	conn, err := m.fence.dial(ctx, dialer, addr, to.ID, purpose)
	if refused, ok := errors.AsType[*wire.RefusedError](err); ok && refused.StatusCode == http.StatusForbidden {
		trySend(m.newerAt, addr)
	}
	if err != nil {
		return nil, err
	}
	if err := m.warnPeerOfMissedPeriod(ctx, addr); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// start runs the member's background work until the context ends.
func (m *member) start(ctx context.Context, background *sync.WaitGroup) {
	for _, loop := range []func(context.Context){m.saveMaps, m.gossip, m.poll, m.reportMembership, m.reportNodes, m.reportHotShards, m.planWhileLeading, m.raiseRules, m.confirmNewTypes, m.watchReadiness, m.adoptShardSchemaOnce, m.watchForVoidedLogs, m.watchForRollback, m.watchArchiveForRecovery, m.reportMissedPeriods, m.shipArchive, m.recordRetention, m.renewLeases, m.enlistStandbys, m.sealForPromotion} {
		background.Go(func() { loop(ctx) })
	}
}

func (m *member) close() error {
	m.closeData()
	return m.node.Close()
}
