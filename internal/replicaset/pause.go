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
}

// notePause is called before the host takes a new time.
func (h *Host) notePause(now replica.Instant) {
	length := now - max(h.now.Mono, h.tickAt)
	if length < beatInterval || now < h.pause.excusedUntil && length < h.pause.length {
		return
	}
	h.pause = ownPause{length + beatInterval, now + pauseExcusedFor}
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
