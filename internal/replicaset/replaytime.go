package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// The log's tail bounds the bytes that a restart replays, but a costly shard's take far longer than others. So each copy adds up the time that
// its entries have taken since its checkpoint, and that has a bound too.
const (
	// maxReplay bounds one copy's replay, which runs on one core. It also bounds, for each core, the replays of all costly shards together.
	maxReplay = 2 * time.Second
	// loadTimePerByte is about what a checkpoint takes to load. A replay that is shorter than that is not worth another checkpoint.
	loadTimePerByte = 2 * time.Nanosecond
)

// replayTime is how long entries have taken to apply: all of them, and those of a shard that was costly then.
type replayTime struct{ all, costly time.Duration }

// noteApplied takes the size and the time of a task that has succeeded.
func (h *Host) noteApplied(g *group, bytes uint64, took time.Duration) {
	if g.id == shardmap.Catalog {
		return
	}
	g.cost.Note(bytes, took)
	weight, estimate := g.cost.Weight(), g.cost.TimeOf(bytes)
	if published := &h.readPath.loads[g.id].weight; published.Load() != uint32(weight) {
		published.Store(uint32(weight))
	}
	if g.replay.all += estimate; weight > 0 {
		g.replay.costly += estimate
	}
}

// slowestToReplay returns a copy that needs a checkpoint to bound the time of a restart, or nil.
func (h *Host) slowestToReplay() *group {
	var slowest, costliest *group
	var costly time.Duration
	for _, g := range h.groups {
		if g.isStopped() || g.replay.all <= time.Duration(g.checkpoint.Bytes)*loadTimePerByte {
			continue
		}
		if costly += g.replay.costly; costliest == nil || g.replay.costly > costliest.replay.costly {
			costliest = g
		}
		if slowest == nil || g.replay.all > slowest.replay.all {
			slowest = g
		}
	}
	switch {
	case slowest != nil && slowest.replay.all > maxReplay:
		return slowest
	case costly > maxReplay*time.Duration(max(h.config.Cores, 1)):
		return costliest
	}
	return nil
}
