package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/replica"
)

// This file decides when a copy is checkpointed although the log is within its tail. See journal/checkpoints-by-age.md.

const (
	// bytesPerEntry of a checkpoint are worth writing to free one entry, which takes 16 bytes of memory and time in a replay.
	bytesPerEntry = 1 << 10
	// maxCheckpointAge bounds how long expired data stays in a large copy's files.
	maxCheckpointAge = 24 * time.Hour
)

// purge is a round of checkpoints that takes erased data out of the node's files. All copies share the log, so it needs them all.
type purge struct {
	// startAt lets one round serve all steps of an erasure, and keeps that round out of a failover or a restart.
	startAt replica.Instant
	// The log is trimmed by whole segments. Those that hold erased data end before until, so earlier entries must go too.
	until replica.Instant
}

// noteErasure records that the node's files may hold data that was erased at a stamp.
func (h *Host) noteErasure(stamp int64) {
	wait := h.config.CheckpointAge / 2
	waited := time.Duration(min(max(h.now.WallMs-stamp, 0), wait.Milliseconds())) * time.Millisecond
	next := purge{startAt: h.now.Mono + wait - waited, until: h.now.Mono + wait}
	if h.isPurging() {
		next.startAt = min(next.startAt, h.checkpointer.purge.startAt)
	}
	h.checkpointer.purge = next
}

// isPurging allows one CheckpointAge for the purge's last entries to fall due, and one for their checkpoints.
func (h *Host) isPurging() bool {
	until := h.checkpointer.purge.until
	return until != 0 && h.now.Mono-until < 2*h.config.CheckpointAge
}

// overAge reports whether a copy's oldest entry after its checkpoint, which has this stamp, has waited too long.
func (h *Host) overAge(g *group, stamp int64) bool {
	if !h.olderThan(g, stamp, h.config.CheckpointAge) {
		return false
	}
	checkpoint, _, _, end := g.copy.Indexes()
	holdsUpPurge := g.pin.since <= h.checkpointer.purge.until && h.now.Mono >= h.checkpointer.purge.startAt
	isCheap := g.checkpoint.Bytes <= int64(end.Index-checkpoint)*bytesPerEntry
	return holdsUpPurge || isCheap || h.olderThan(g, stamp, maxCheckpointAge)
}

// olderThan reports whether a copy's oldest entry after its checkpoint, which has this stamp, has waited so long. The stamp counts the
// time before a restart. It is in the future after a rewind or on a clock that is behind, so the monotonic clock counts too.
func (h *Host) olderThan(g *group, stamp int64, age time.Duration) bool {
	pinnedTooLong := g.pin.checkpoint == g.checkpoint.Base.Index && g.pin.since != 0 && h.now.Mono-g.pin.since > age
	return pinnedTooLong || h.now.WallMs-stamp > age.Milliseconds()
}

// pin says since when a copy has had entries after a checkpoint.
type pin struct {
	checkpoint replica.Index
	since      replica.Instant
}

func (h *Host) notePin(g *group) {
	if g.pin.since == 0 || g.pin.checkpoint != g.checkpoint.Base.Index {
		g.pin = pin{g.checkpoint.Base.Index, h.now.Mono}
	}
}
