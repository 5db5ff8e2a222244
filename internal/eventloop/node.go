// Package eventloop is the shell around a host: sockets, files, goroutines and clocks.
//
// It carries out what packages replicaset, requests and flow decide. Event loops do all that a request waits for, apart from
// the fsync. Other goroutines do only what may block, or what nobody waits for:
//
//	loops          read clients and peers, answer checks, step the host and apply entries (loop.go, loopgroup.go)
//	syncer         writes and fsyncs the log, and then steps the host (syncer.go)
//	session        reads one client while its request is large, or it is slow to take its replies (session.go)
//	link           dials one peer, and sends it what must be read back from the log (link.go)
//	large reader   builds large answers, one at a time (largeread.go)
//	bulk appliers  apply imports and backlogs, and give way to the loops (bulkapply.go, pacer.go)
//	background     writes checkpoints and sweeps, in slices (background.go)
//	merges         writes and verifies data files, if the schema has objects on disk (merges.go)
//	maintenance    frees what the host has finished with, manages disk space, and sizes the loops (maintenance.go, cleanup.go, sizing.go)
package eventloop

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/requests"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/mark"
	"github.com/latelydb/lately/internal/wire"
)

// Config sets up a node.
type Config struct {
	Self shardmap.NodeID
	Map  *shardmap.Map
	// Fresh is only for a cluster ID that was drawn a moment ago.
	Fresh bool
	// WasFounding is as in store.Config.
	WasFounding  bool
	Dir, MarkDir string
	MemoryBudget int64
	// LogTail and EraseWithin have defaults, which zero selects.
	LogTail int64
	// EraseWithin is how long erased data may stay in the node's files.
	EraseWithin time.Duration
	Logger      *slog.Logger
	Metrics     prometheus.Registerer

	Dial func(ctx context.Context, to shardmap.Node, in shardmap.Lineage, p wire.Purpose) (net.Conn, error)
	// OnNewerMap names a peer that has a newer map, and OnCatalog gives the map
	// of the local catalog copy after a change. Neither may block.
	OnNewerMap func(from shardmap.NodeID)
	OnCatalog  func(*shardmap.Map)
	// OnApplied is as in store.Config, and Archived as in requests.Config.
	OnApplied func(shardmap.ShardID, []replica.Entry)
	Archived  bool
}

// DefaultEraseWithin is the default of Config.EraseWithin.
const DefaultEraseWithin = 2 * replicaset.DefaultCheckpointAge

// ErrClosed reports a call on a node that has stopped.
var ErrClosed = errors.New("the node has stopped")

// Node runs one node's copies.
type Node struct {
	config       Config
	log          *slog.Logger
	mark         mark.Mark
	beganSuspect bool
	pool         *engine.Pool
	store        *store.Store
	readPath     *replicaset.ReadPath
	shards       atomic.Pointer[shardmap.Map]
	server       *requests.Server

	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup

	// mu guards the host, and the fields down to the blank line.
	mu     sync.Mutex
	host   *replicaset.Host
	closed bool
	links  map[linkKey]*link
	inputs inputs
	room   replicaset.Room

	// stepping says that a step of the host is under way, and tickAt is when the last one asked for the next.
	stepping atomic.Bool
	tickAt   atomic.Int64

	checkpointSteps, checkpointFailures atomic.Uint64

	syncDue, maintenanceDue  signal
	mergesDue                signal
	mergesCannotHelp         atomic.Bool // memory is nearly short, and no shard has much to merge
	mergeProgress            mergeProgress
	snapshots                chan *store.Snapshot
	loops                    loopGroup
	datagrams                atomic.Pointer[datagramSockets]
	peerSocket               atomic.Pointer[peerSocket]
	peerConns                sync.Map // has each *peerConn with a channel, by its datagram.ID
	inbox                    inbox
	tasks, bulkTasks         taskQueue
	bulkTasksDue             signal
	spare                    spareMeter
	cleanup                  cleanupQueue
	movePace, catchUpPace    *sharedPace
	idleSources              idleSources
	largeReader, spareReader largeReader
	pageReads                *disk.ReadQueue
	buffers                  bufferTracker
	metrics                  *metrics
	largeRequests            *semaphore.Weighted
}

// signal wakes one goroutine, however often it is raised meanwhile.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Open verifies the node's disk, loads its checkpoints and starts it. The log's
// tail is replayed after Open returns; see Ready.
func Open(config Config) (*Node, error) {
	config.EraseWithin = cmp.Or(config.EraseWithin, DefaultEraseWithin)
	n := &Node{
		config: config, log: config.Logger, pool: engine.NewPool(), links: map[linkKey]*link{},
		syncDue: newSignal(), maintenanceDue: newSignal(), mergesDue: newSignal(), snapshots: make(chan *store.Snapshot, 1),
		bulkTasksDue: newSignal(), largeRequests: semaphore.NewWeighted(largeRequestBytes),
	}
	n.shards.Store(config.Map)
	n.movePace = newSharedPace(flow.MoveShare * float64(max(cores()/2, 1)))
	n.catchUpPace = newSharedPace(flow.CatchUpShare * float64(cores()))
	if err := n.loops.open(); err != nil {
		return nil, err
	}
	started := time.Now()
	state, err := n.openStore()
	if err != nil {
		n.loops.poller.Close()
		return nil, err
	}
	for _, doubt := range state.Doubts {
		n.log.Warn("copies are suspect until peers have caught them up", "because", doubt)
	}
	n.log.Info("opened the data directory", "copies", len(state.Copies), "took", time.Since(started).Round(time.Millisecond))

	n.ctx, n.stop = context.WithCancelCause(context.Background())
	opened := n.store.End() // taken before the host can append anything
	n.host = replicaset.New(replicaset.Config{
		Self: config.Self, Map: config.Map, Store: n.store, State: state, Boot: wire.OwnBoot(),
		Rand:    rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		LogTail: uint64(config.LogTail), CheckpointAge: config.EraseWithin / 2, Cores: cores(),
	}, now())
	n.readPath = n.host.ReadPath()
	n.metrics = newMetrics(n)
	n.largeReader.init(n, "large_answers")
	n.spareReader.init(n, requests.ShadowRefusal)
	n.pool.LimitReturns(n.pressedAbove())
	n.pageReads = disk.NewReadQueue(n.loops.poller.WakeFD(), n.loops.poller.Wake)
	n.server = requests.New(requests.Config{
		Self: config.Self, Map: config.Map, ReadPath: n.readPath, Clock: systemClock{}, MemoryBudget: config.MemoryBudget,
		MemoryUsed: n.pool.Used, Metrics: n.metrics, Defer: n.deferRead, Archived: config.Archived,
		ReadPages: n.readPages,
	})
	n.step(n.tick)
	config.Metrics.MustRegister(collector{n})
	n.loops.reserveThreads(threadsFor(cores()))
	for _, run := range []func(){
		func() { n.loops.run(n) }, func() { n.runSyncer(opened) }, n.runMaintenance, n.runCheckpoints, n.runSweeps,
		n.largeReader.run, n.spareReader.run, n.runMerges, n.verifyDataFiles,
	} {
		n.goroutines.Go(run)
	}
	for range cores() {
		n.goroutines.Go(n.runBulkApplier)
	}
	if v := n.readPath.View(shardmap.Catalog); v != nil {
		n.announceCatalog(v.Machine)
	}
	return n, nil
}

func (n *Node) openStore() (state store.State, err error) {
	c := n.config
	n.mark, err = mark.Open(cmp.Or(c.MarkDir, mark.DefaultDir), c.Map.Cluster, c.Map.Name(c.Self))
	if err != nil {
		return state, err
	}
	n.store, state, err = store.Open(store.Config{
		FS: disk.OS, Dir: c.Dir, Mark: n.mark, Pool: n.pool, Self: c.Self, Map: c.Map,
		Bootstrap: c.Fresh, WasFounding: c.WasFounding, WallMs: time.Now().UnixMilli(), Each: inParallel, OnApplied: c.OnApplied, OnDamage: n.logDamage,
		ReadHangsAfter: readHangsAfter, Build: nameOfBuild(), OnCrash: n.logCrash,
	})
	if err != nil {
		return state, errors.Join(err, n.mark.Close())
	}
	for _, held := range state.Copies {
		n.beganSuspect = n.beganSuspect || held.Saved.Ballot.Trust != replica.Trusted
	}
	return state, nil
}

func inParallel(n int, work func(int)) {
	var group errgroup.Group
	group.SetLimit(2 * cores()) // half of them wait for the disk
	for i := range n {
		group.Go(func() error { work(i); return nil })
	}
	_ = group.Wait() // work can't fail
}

// SetMap takes a newer map, which the caller has made durable.
func (n *Node) SetMap(m *shardmap.Map) {
	n.step(func(h *replicaset.Host) {
		lineage := n.shards.Swap(m).Lineage()
		n.server.SetMap(m)
		h.SetMap(m)
		for _, l := range n.links {
			if !n.admits(l.to, lineage) {
				l.forget(l.current())
			}
		}
	})
}

// Done is closed once the node has failed or been closed.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err says why Done is closed.
func (n *Node) Err() error { return context.Cause(n.ctx) }

// Close stops the node. Call HandOver first, unless it has failed.
func (n *Node) Close() error {
	n.stop(ErrClosed)
	n.mu.Lock()
	wasClosed := n.closed
	n.closed = true
	n.mu.Unlock()
	if wasClosed {
		return nil
	}
	n.goroutines.Wait()
	n.loops.reserveThreads(0)
	n.pageReads.Close()
	n.loops.poller.Close()
	n.keepDebts()
	n.eachView(func(_ shardmap.ShardID, v *replicaset.View) { v.Machine.Close() })
	return errors.Join(n.store.Close(), n.mark.Close())
}

func (n *Node) eachView(use func(shardmap.ShardID, *replicaset.View)) {
	for id := range n.config.Map.Groups() {
		if v := n.readPath.View(id); v != nil {
			use(id, v)
		}
	}
}

func (n *Node) machines() (machines []*store.Machine) {
	n.eachView(func(_ shardmap.ShardID, v *replicaset.View) { machines = append(machines, v.Machine) })
	return machines
}

// closeWithNode closes the connection when the node stops, or when the result is called.
func (n *Node) closeWithNode(conn net.Conn) func() {
	release := context.AfterFunc(n.ctx, func() { _ = conn.Close() })
	return func() {
		release()
		_ = conn.Close()
	}
}
