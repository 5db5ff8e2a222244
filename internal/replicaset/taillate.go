package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
)

const (
	// Round trips that differ by less than confirmMargin mostly rank alike.
	confirmMargin = 2 * time.Millisecond
	// A peer has recovered once it has confirmed recoveredAfter batches in time. It is asked last for at most maxLateFor.
	recoveredAfter, maxLateFor = 64, time.Second
	// A refusal is no accident, and so counts as the longest wait.
	lateAfterRefusal = maxLateFor
)

// patienceFor returns how long a batch waits for peers with such a round trip, before the primary asks all others. The waits then double.
func patienceFor(usualTrip time.Duration) time.Duration {
	return usualTrip + usualTrip/4 + 500*time.Microsecond
}

// lateness is a peer's record of letting batches wait. One lost packet diverts answers for a moment. A peer that is late again before
// it has recovered is asked last for twice as long.
type lateness struct {
	lateUntil replica.Instant
	lateFor   time.Duration
	prompt    int
}

func (l *lateness) noteLate(now replica.Instant, waited time.Duration) {
	if now < l.lateUntil {
		return
	}
	if l.prompt >= recoveredAfter {
		l.lateFor = 0
	}
	l.lateFor = min(max(2*l.lateFor, waited), maxLateFor)
	l.lateUntil, l.prompt = now+l.lateFor, 0
}

func (l *lateness) notePrompt(now replica.Instant) {
	if now >= l.lateUntil {
		l.prompt++
	}
}

// costOfAsking ranks a peer, or is flow.Never for a dead one. Of two that are late, it prefers the one with the better record.
func (h *Host) costOfAsking(id shardmap.NodeID, cannotHold bool) time.Duration {
	switch p := h.peer(id); {
	case !h.alive(p) || p.gone:
		return flow.Never
	case p.isSilent():
		return 2 * time.Hour
	case h.now.Mono < p.lateUntil:
		return time.Hour + p.lateFor
	case cannotHold:
		return time.Minute
	case p.last.Slow:
		return time.Second
	default:
		return p.usualTrip / confirmMargin
	}
}
