package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/store/mark"
)

// originMs is the true wall clock when a run begins.
const originMs = 1_800_000_000_000

func (c *cluster) trueMs() int64 { return originMs + c.now.Milliseconds() }

// machine is what outlives a node's process: its disk, mark and clocks.
type machine struct {
	c  *cluster
	id nodeID
	// A clone is retired when it stops for good.
	clone, retired bool
	process        *process // nil while the node is down

	disk   *disk.Mem
	shards *shardmap.Map // the map on that disk
	mark   *mark.Mem
	// marksLeft are on the other hosts that the node has run on, as a container may.
	marksLeft []*mark.Mem
	// hasOldMark says that it has returned to such a host, and not started since.
	hasOldMark bool
	// diskStalled holds up all disk work.
	diskStalled bool
	// loadsHeldUp counts the reasons for which its fetches don't end.
	loadsHeldUp int
	// failedReads says that reads have failed at some time, though nothing is damaged.
	failedReads bool
	memoryFull  bool
	// stateBudget, if set, is the memory for its copies.
	stateBudget int64
	// syncDelay lengthens each fsync. What is saved meanwhile waits for the next.
	syncDelay time.Duration
	// applyDelay lengthens the applying of each byte, in a crowded cluster.
	applyDelay time.Duration
	// off says that it has no power, so it neither refuses nor resets a connection.
	off bool
	// onCrash runs when the disk's CrashAt, or a failed sync, has stopped the process.
	onCrash func()

	bootedAt time.Duration
	rate     float64
	// offsetMs is the wall clock's usual error, and jumpMs a fault on top.
	offsetMs, jumpMs int64

	loss loss
	// rolledBack says that the machine has gone back with its memory.
	rolledBack bool
	// promised is the newest epoch that each copy has voted or acknowledged in, and how far it acknowledged then.
	promised map[shardID]replica.Position
	// checkpointRest is added to each step of a checkpoint.
	checkpointRest time.Duration
	// dropsNewConnections fails the dials by which peers test the node.
	dropsNewConnections bool
}

// snapshot is a copy of a data directory.
type snapshot struct {
	disk   *disk.Mem
	shards *shardmap.Map
}

func newMachine(c *cluster, id nodeID) *machine {
	m := &machine{c: c, id: id, disk: disk.NewMem(c.rand.Uint64()), shards: c.planner.latest, offsetMs: c.rand.Int64N(201) - 100}
	m.promised = map[shardID]replica.Position{}
	m.boot()
	return m
}

func (m *machine) String() string {
	if m.clone {
		return fmt.Sprintf("n%d'", m.id)
	}
	return fmt.Sprintf("n%d", m.id)
}

func (m *machine) boot() {
	if m.mark != nil {
		m.c.oracle.lostMemory[m.id] = true
	}
	m.mark, m.bootedAt = &mark.Mem{}, m.c.now-m.c.between(time.Second, time.Minute)
	m.rate, m.hasOldMark = 1, false
	m.setRate(1 + m.c.drift*pick(m.c.rand, -1.0, 0, 1))
}

func (m *machine) Mono() time.Duration { return time.Duration(float64(m.c.now-m.bootedAt) * m.rate) }

func (m *machine) WallMs() int64 { return m.c.trueMs() + m.offsetMs + m.jumpMs }

func (m *machine) time() replicaset.Time { return replicaset.Time{Mono: m.Mono(), WallMs: m.WallMs()} }

// start starts the node, if it is down.
func (m *machine) start() {
	if m.process == nil && !m.retired {
		m.open(false)
	}
}

func (m *machine) open(bootstrap bool) {
	c := m.c
	m.off, m.hasOldMark = false, false
	s, state, err := store.Open(store.Config{
		MinIDFileBytes: 100, // so that a few events are enough to take both forms of checkpoint
		FS:             m.disk, Dir: "/data", Mark: mark.UnlessCrashed{Mark: m.mark, Crashed: m.disk.Crashed}, Pool: c.pool, Self: m.id, Map: m.shards, Bootstrap: bootstrap,
		WallMs: m.WallMs(), SegmentBytes: c.segmentBytes, Rand: c.source,
	})
	if errors.Is(err, disk.ErrFull) && !m.disk.Crashed() {
		c.stats["starts refused by a full disk"]++
		m.kill()
		c.after(maintenanceInterval, m.start)
		return
	}
	if err != nil {
		m.diskError("starting", err)
		return
	}
	c.logf("%v starts with map %d, doubts %q", m, m.shards.Version, state.Doubts)
	m.loss.noticed, m.loss.trustedAt = true, 0 // a crash may have cut the log short of that address
	m.process = newProcess(m, s, state)
	m.process.step(func() {
		if c.ticksAtStart {
			m.process.host.Tick()
		}
	})
	if m.loss.kind != nothingLost { // a start doesn't read all of the data files
		m.process.verifyData()
	}
	c.audit.started(m.process)
}

// diskError stops the node for an error that a fault explains, and fails the run for any other.
func (m *machine) diskError(doing string, err error) {
	if !m.disk.Crashed() && !errors.Is(err, disk.ErrSyncFailed) {
		m.c.fail("crash", "%v, %s: %v", m, doing, err)
	}
	m.crashed()
}

func (m *machine) crashed() {
	then := m.onCrash
	m.c.stats["crashes inside a disk call"]++
	m.kill()
	if then != nil {
		then()
	}
}

// kill is kill -9: the page cache and the mark stay.
func (m *machine) kill() {
	m.c.logf("%v is killed", m)
	if m.process != nil {
		m.process.end()
	}
	m.process, m.onCrash, m.retired = nil, nil, m.clone
	m.disk.Restart()
}

// cutPower tears the write under way, if there is one.
func (m *machine) cutPower() {
	if p := m.process; p != nil && p.syncing && m.c.chance(0.5) {
		m.disk.CrashAt(1 + m.c.rand.IntN(2))
		_, _ = p.store.Sync() // it is meant to fail
	}
	m.off = true
	m.kill()
	m.c.logf("%v loses power", m)
	m.disk.PowerCut()
	m.boot()
}

// changeHost takes the node's disk to a new host, or back to one where it has left a mark.
func (m *machine) changeHost(back bool) {
	m.kill()
	m.c.logf("%v changes its host; it has been there before: %v", m, back)
	left := m.mark
	m.boot()
	if back {
		i := m.c.rand.IntN(len(m.marksLeft))
		m.mark, m.hasOldMark = m.marksLeft[i], true
		m.marksLeft = slices.Delete(m.marksLeft, i, i+1)
	}
	m.marksLeft = append(m.marksLeft, left)
}

func (m *machine) snapshot() snapshot { return snapshot{m.disk.Clone(), m.shards} }

// restore swaps the data directory for an older one.
func (m *machine) restore(s snapshot) {
	m.kill()
	m.c.logf("%v gets an old disk", m)
	for id, place := range m.shards.Groups() {
		if place.Holds(m.id) && !s.shards.Group(id).Holds(m.id) { // it can't keep that shard's tail
			m.c.oracle.lostMemory[m.id] = true
		}
	}
	m.disk, m.shards = s.disk.Clone(), s.shards
}

// wipe empties the data directory. The node fetches the map when it joins again.
func (m *machine) wipe() {
	m.kill()
	m.c.logf("%v gets an empty disk", m)
	m.disk = disk.NewMem(m.c.rand.Uint64())
}

func (m *machine) setFull(full bool) {
	m.c.logf("%v disk full: %v", m, full)
	if full {
		m.disk.SetFree(0)
	} else {
		m.disk.SetFree(-1)
	}
}

func (m *machine) status(id shardID) (replicaset.CopyStatus, bool) {
	if m.process == nil {
		return replicaset.CopyStatus{}, false
	}
	return m.process.host.CopyStatus(id)
}

func (m *machine) view(id shardID) *replicaset.View {
	if m.process == nil {
		return nil
	}
	return m.process.host.ReadPath().View(id)
}

// setRate changes the monotonic clock's rate without a step.
func (m *machine) setRate(rate float64) {
	m.bootedAt, m.rate = m.c.now-time.Duration(float64(m.Mono())/rate), rate
}
