package node

import (
	"errors"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	// A sweep gets sweepSlice in each sweepPause, about 3% of a core, so that mass
	// expiry doesn't show. Passes start sweepEvery apart, unless memory is short.
	sweepSlice = 300 * time.Microsecond
	sweepPause = 10 * time.Millisecond
	sweepEvery = 20 * time.Second

	// A checkpoint that is in no hurry rests for leisurelyRest after each pacerSlice. At its full pace it would take a
	// quarter of a two-core node for some seconds, and checks would queue meanwhile (journal/event-loops.md).
	leisurelyRest = 8 * time.Millisecond

	// A node whose log grows more slowly than this has time to pack its memory after a load.
	quietLogBytesPerSecond = 256 << 10
)

func (n *Node) runCheckpoints() {
	for {
		select {
		case <-n.ctx.Done():
			return
		case snapshot := <-n.snapshots:
			n.writeCheckpoint(snapshot)
		}
	}
}

// runSweeps has its own goroutine, so that memory is freed however long checkpoints take.
func (n *Node) runSweeps() {
	sweeper := sweeper{node: n, passAt: time.Now(), packed: n.pool.Resident()}
	for pause := sweepPause; retry.Sleep(n.ctx, pause); {
		pause = sweeper.runSlice()
	}
}

func (n *Node) writeCheckpoint(snapshot *store.Snapshot) {
	var (
		done bool
		err  error
		pace *pacer
	)
	if !snapshot.Urgent {
		pace = n.bulk.newPacer()
	}
	for !done && n.ctx.Err() == nil {
		done, err = snapshot.Step()
		n.checkpointSteps.Add(1)
		leisure := snapshot.Leisure()
		pace.pauseAtLeast(time.Duration(leisure * leisure * float64(leisurelyRest)))
	}
	if !done {
		return
	}
	if err != nil && !errors.Is(err, store.ErrRetired) {
		n.checkpointFailures.Add(1)
		n.log.Error("writing a checkpoint failed", "group", snapshot.Group.String(), "error", err)
	}
	n.metrics.checkpointBytes.Add(float64(snapshot.Written))
	n.step(func(h *host.Host) { h.Checkpointed(snapshot, err) })
}

// sweeper visits each shard in turn, to free what has expired.
type sweeper struct {
	node   *Node
	next   shardmap.ShardID
	passAt time.Time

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
		s.quiet = s.quiet && !n.tasks.backlog(now().Mono).Behind() // a replay writes no log either
	}
	return pressure.Moderate.Next(n.pool.Used(), n.config.MemoryBudget) > pressure.None || s.quiet && n.pool.Resident() > s.packed+s.packed/64+pressure.PackingGain
}

func (s *sweeper) endPass(now time.Time) {
	pool, before := s.node.pool, s.footprint
	s.next, s.passAt, s.footprint = 0, now.Add(sweepEvery), pool.Used()+pool.Resident()
	if gain := before - s.footprint; max(gain, -gain) < before/200 || pool.Resident() < s.packed {
		s.packed = pool.Resident()
	}
}

// runSlice sweeps for a moment, and returns how long to pause.
func (s *sweeper) runSlice() time.Duration {
	n, started := s.node, time.Now()
	pause := sweepPause
	if s.isUrgent(started) {
		pause = sweepPause / 10
	} else if s.next == 0 && started.Before(s.passAt) {
		return time.Second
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
