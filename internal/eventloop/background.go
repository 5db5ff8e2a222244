package eventloop

import (
	"errors"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// A sweep gets at most sweepSlice in each sweepPause, about 3% of a core, so that mass
	// expiry doesn't show. Passes start sweepEvery apart, unless memory is short.
	sweepSlice = 300 * time.Microsecond
	sweepPause = 10 * time.Millisecond
	sweepEvery = 20 * time.Second
	// A paced node is short of CPU, and a pass costs as much however little has expired.
	pacedSweepEvery = 6 * sweepEvery
	// A slice covers about sweptBytesPerSlice. A small pool's slices are up to 1/fewestSweepPauses of the interval apart, since the nodes of a machine
	// start their passes together.
	sweptBytesPerSlice = 256 << 10
	fewestSweepPauses  = 200

	// A checkpoint that is ahead of the log rests for up to maxCheckpointRest after each pacerSlice. At its full pace it would take
	// the disk, and the spare time of all nodes at once (journal/fresh-memory.md).
	maxCheckpointRest = 64 * time.Millisecond

	// A node whose log grows more slowly than this has time to pack its memory after a load.
	quietLogBytesPerSecond = 256 << 10
)

func (n *Node) runCheckpoints() {
	rest := maxCheckpointRest / 8
	for {
		select {
		case <-n.ctx.Done():
			return
		case snapshot := <-n.snapshots:
			n.writeCheckpoint(snapshot, &rest)
		}
	}
}

// runSweeps has its own goroutine, so that memory is freed however long checkpoints take.
func (n *Node) runSweeps() {
	sweeper := sweeper{node: n, packed: n.pool.Resident()}
	for pause := sweepPause; retry.Sleep(n.ctx, pause); {
		pause = sweeper.runSlice()
	}
}

// writeCheckpoint keeps in step with the log by adjusting the rest between its slices, which the next checkpoint starts from.
func (n *Node) writeCheckpoint(snapshot *store.Snapshot, rest *time.Duration) {
	var (
		done bool
		err  error
		pace = n.newPacer(flow.UpkeepShare)
	)
	if snapshot.ForPeer {
		pace = n.newMovePacer()
	}
	if !snapshot.Urgent {
		snapshot.Pause = pace.pause
	}
	for !done && n.ctx.Err() == nil {
		n.checkpointSteps.Add(1)
		done, err = snapshot.Step()
		switch {
		case snapshot.Urgent || snapshot.DueWithin() == 0:
			snapshot.Pause.Now()
			continue
		case snapshot.IsAhead():
			*rest = min(*rest*5/4+pacerSlice, maxCheckpointRest)
		default:
			*rest = *rest * 3 / 4
		}
		pace.rest(*rest)
	}
	if !done {
		return
	}
	if err != nil && !errors.Is(err, store.ErrRetired) {
		n.checkpointFailures.Add(1)
		n.log.Error("writing a checkpoint failed", "group", snapshot.Group.String(), "error", err)
	}
	n.metrics.checkpointBytes.Add(float64(snapshot.Written))
	n.step(func(h *replicaset.Host) { h.Checkpointed(snapshot, err) })
}

// sweeper visits each shard in turn, to free what has expired.
type sweeper struct {
	node *Node
	next shardmap.ShardID
	// sweptAt is when the last pass began, or when it ended if it wasn't spread out.
	sweptAt time.Time
	// pause is between the slices of this pass, or zero between passes.
	pause time.Duration

	// packed is the pool's size after the last pass that gained little, and footprint is from the start of this one.
	packed, footprint int64
	// quiet is the verdict on the log's growth up to logEnd.
	quiet    bool
	logEnd   replica.Address
	loggedAt time.Time
}

// isUrgent reports whether memory is short, or has grown and the node has nothing better to do. Records that grow
// leave holes, which take three passes to close.
func (s *sweeper) isUrgent(at time.Time) bool {
	n := s.node
	if since := at.Sub(s.loggedAt); since >= time.Second {
		end := n.store.End()
		s.quiet, s.logEnd, s.loggedAt = float64(end-s.logEnd) < quietLogBytesPerSecond*since.Seconds(), end, at
		s.quiet = s.quiet && n.bulkTasks.empty() && !n.tasks.backlog(now().Mono).Behind() // a replay writes no log either
	}
	return pressure.Moderate.Next(n.pool.Used(), n.config.MemoryBudget) > pressure.None || s.quiet && n.pool.Resident() > s.packed+s.packed/64+pressure.PackingGain
}

// interval is the time between passes that aren't urgent.
func (s *sweeper) interval() time.Duration {
	if s.node.loops.paced.Load() {
		return pacedSweepEvery
	}
	return sweepEvery
}

func (s *sweeper) isDue(now time.Time) bool { return now.Sub(s.sweptAt) >= s.interval() }

// beginPass spreads the pass over half of the time until the next, if the pool is small enough.
func (s *sweeper) beginPass(now time.Time) {
	slices := time.Duration(s.node.pool.Used()/sweptBytesPerSlice + 1)
	s.sweptAt, s.pause = now, min(max(s.interval()/2/slices, sweepPause), s.interval()/fewestSweepPauses)
}

func (s *sweeper) endPass(now time.Time) {
	pool, before := s.node.pool, s.footprint
	if s.pause == sweepPause { // the pass wasn't spread out, and may have taken any time
		s.sweptAt = now
	}
	s.next, s.pause, s.footprint = 0, 0, pool.Used()+pool.Resident()
	if gain := before - s.footprint; max(gain, -gain) < before/200 || pool.Resident() < s.packed {
		s.packed = pool.Resident()
	}
}

// runSlice sweeps for a moment, and returns how long to pause.
func (s *sweeper) runSlice() time.Duration {
	n, started := s.node, time.Now()
	urgent := s.isUrgent(started)
	if s.pause == 0 {
		if !urgent && !s.isDue(started) {
			return time.Second
		}
		s.beginPass(started)
	}
	pause := s.pause
	if urgent {
		pause = sweepPause / 10
	}
	for time.Since(started) < sweepSlice {
		if v := n.readPath.View(s.next); v != nil && v.Machine.Sweep() {
			continue
		}
		s.next++
		if int(s.next) == len(n.config.Map.Shards) {
			s.endPass(started)
			return time.Second
		}
	}
	return pause
}
