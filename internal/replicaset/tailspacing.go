package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
)

// A step and a frame cost about as much for one batch as for a dozen. So a busy node leaves its open batches to gather for a moment.
// To the protocol that is a later step: a worker could always add to a batch just after a step had passed it by.
// journal/fuller-forwards.md has the measurements.
const (
	// Batches wait until gatherTime after the last were taken, or until there are more than gatheredBatches.
	gatherTime, gatheredBatches = 400 * time.Microsecond, 11
	// They wait only on a node that has lately had one in each busyBatchGap. On any other, few would share a frame.
	busyBatchGap = gatherTime / 4
	// Callers that wait for their answers send nothing while their batches gather, so the loops fall asleep, for a millisecond at least.
	// A node takes its batches at once for gatherPause if it has lately slept through more than one gather in sleepWeight+1.
	gatherPause, sleepWeight = time.Second, 4
)

// batchSpacing decides which steps take the open batches.
type batchSpacing struct {
	takenAt replica.Instant
	// busyness gains busyBatchGap with each batch, and loses the time that passes.
	busyness time.Duration
	// sleepiness gains sleepWeight with each gather that the node has slept through, and loses one with each other.
	sleepiness  int
	pausedUntil replica.Instant
	isGathering bool
}

// noteTaken reports whether the node is busy.
func (s *batchSpacing) noteTaken(now replica.Instant, batches int) bool {
	const busyFrom = 32 * busyBatchGap // more than one caller's burst has
	if s.isGathering && batches > 0 {
		s.noteGathered(now, batches)
	}
	s.busyness = min(max(s.busyness-(now-s.takenAt), 0)+time.Duration(batches)*busyBatchGap, 2*busyFrom)
	isBusy := s.busyness > busyFrom && now >= s.pausedUntil
	s.takenAt, s.isGathering = now, isBusy && batches > 0
	return isBusy
}

// noteGathered keeps the sleepiness through a pause, so that one more gather suffices to begin the next.
func (s *batchSpacing) noteGathered(now replica.Instant, batches int) {
	const pauseFrom = 8 * sleepWeight // more than a few stalls give
	if hasSlept := now-s.takenAt > 2*gatherTime && batches <= gatheredBatches; !hasSlept {
		s.sleepiness = max(s.sleepiness-1, 0)
	} else if s.sleepiness = min(s.sleepiness+sleepWeight, pauseFrom); s.sleepiness == pauseFrom {
		s.pausedUntil = now + gatherPause
	}
}

// hasBatchesToTake reports whether more are awaited than may gather.
func (rp *ReadPath) hasBatchesToTake() bool { return rp.awaitedTails.Len() > int(rp.mayGather.Load()) }

// stopGathering has the next step take the open batches. It follows awaitOpenBatch.
func (rp *ReadPath) stopGathering() { rp.mayGather.Store(0) }

// gathersBatches reports whether this step leaves the open batches to a later one. None does in which a group's roles, schema or
// roster may change, since those decisions rest on what the batches tell of failed entries.
func (h *Host) gathersBatches() bool {
	rp := h.readPath
	if rp.mayGather.Load() == 0 || rp.hasBatchesToTake() || h.now.Mono >= h.tailsDue {
		return false
	}
	return len(h.servingOn) == 0 && !slices.ContainsFunc(h.dirty, func(g *group) bool { return !g.isSteady })
}

// takeAwaitedShards sets spareShards, and returns when the next batches are to be taken if they gather.
func (h *Host) takeAwaitedShards() replica.Instant {
	rp, due, mayGather := h.readPath, flow.Never, int32(0)
	batches := rp.awaitedTails.Len()
	isBusy := h.spacing.noteTaken(h.now.Mono, batches)
	if rp.isBusy.Load() != isBusy {
		rp.isBusy.Store(isBusy)
	}
	if h.spacing.isGathering {
		due, mayGather = h.now.Mono+gatherTime, gatheredBatches
	}
	if rp.mayGather.Load() != mayGather { // before the shards are taken, or it could undo a stopGathering for one that isn't
		rp.mayGather.Store(mayGather)
	}
	h.spareShards = rp.awaitedTails.Take(h.spareShards)
	return due
}
