package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/replica"
)

// A node that was paused has heard nothing meanwhile, and if their machine stalled, its peers have said nothing. So the pause
// counts toward no timeout until they have had pauseExcusedFor to speak. Leases run out all the same.
const pauseExcusedFor = 3 * beatInterval

type ownPause struct {
	length       time.Duration
	excusedUntil replica.Instant
	// lateBy is how much of the time before this step the node should have been running, beyond usualLateness.
	lateBy time.Duration
}

// usualLateness is the turn of a node that shares its core.
const usualLateness = 2 * time.Millisecond

// notePause is called before the host takes a new time. stall is how long after its due time the step comes.
func (h *Host) notePause(now replica.Instant, stall time.Duration) {
	if h.pause.lateBy = max(stall-usualLateness, 0); h.pause.lateBy > 0 {
		h.excuseSuspects(now, h.pause.lateBy)
	}
	length := now - max(h.now.Mono, h.tickAt)
	if length < beatInterval || now < h.pause.excusedUntil && length < h.pause.length {
		return
	}
	h.pause.length, h.pause.excusedUntil = length+beatInterval, now+pauseExcusedFor
	for _, p := range h.peers {
		p.urgent = true // its reply renews this node's leases
	}
}

// grace is what the node adds to each timeout on a peer or on its disk.
func (h *Host) grace() time.Duration {
	if h.now.Mono < h.pause.excusedUntil {
		return h.starvation.Grace() + h.pause.length
	}
	return h.starvation.Grace()
}
