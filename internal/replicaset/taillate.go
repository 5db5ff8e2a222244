package replicaset

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
)

const (
	// Peers whose round trips take less than confirmMargin longer than the promptest one's rank alike.
	confirmMargin = 2 * time.Millisecond
	// A peer has recovered once it has confirmed recoveredAfter batches in time. Every peer of a busy cluster is late for one in twenty.
	// It is asked last for at most maxLateFor.
	recoveredAfter, maxLateFor = 4, time.Second
	// A refusal is no accident, and so counts as the longest wait.
	lateAfterRefusal = maxLateFor
)

// lateness is a peer's record of letting batches wait. One lost packet diverts answers for a moment. A peer that is late again before
// it has recovered is asked last for twice as long.
type lateness struct {
	// confirmTime is that of its Forwards.
	confirmTime flow.ReplyTime
	lateUntil   replica.Instant
	lateFor     time.Duration
	prompt      int
}

// patience returns how long a batch waits for the peer, before the primary asks all others. The waits then double.
func (p *peer) patience() time.Duration {
	if p.confirmTime == (flow.ReplyTime{}) {
		return confirmMargin + 2*p.usualTrip
	}
	return p.confirmTime.Overdue()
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
	case p.isSlow(): // of two, one may only be on probation
		return time.Hour + maxLateFor + p.probes.recent
	case h.now.Mono-p.behindAt < settleTime: // it has just returned, or is catching up, which is worse than having lost a packet
		return time.Hour + maxLateFor/2
	case h.now.Mono < p.lateUntil:
		return time.Hour + p.lateFor
	case cannotHold:
		return time.Minute
	default:
		return max(p.usualTrip-h.fastestTrip, 0) / confirmMargin
	}
}
