package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
)

// Once a secondary has passed a batch's answers on, no check waits for its Confirm. That only stops the primary from asking another
// copy. So between two busy nodes it waits for the next Forward that goes the same way, as TCP delays its acknowledgements. To the
// protocol, that is a slower network. journal/packets-of-a-check.md has the measurements.
const (
	// confirmDelay is the longest wait. It is half of the least margin that a primary gives a Confirm.
	confirmDelay = 500 * time.Microsecond
	// Confirms wait only if Forwards usually leave within busyGap of each other. Otherwise they would mostly leave alone, and cost a wake-up.
	busyGap = 2 * confirmDelay
)

// tailTraffic describes the frames of tails to one peer.
type tailTraffic struct {
	// The next frame was begun at tailsSince, and the last with a Forward left at forwardedAt.
	tailsSince, forwardedAt replica.Instant
	// forwardGap is the usual time between those.
	forwardGap time.Duration
}

func (t *tailTraffic) noteTailsSent(now replica.Instant, f *Frame) {
	if len(f.Tails.Forwards) > 0 {
		t.forwardGap, t.forwardedAt = t.gapIfForwarded(now), now
	}
}

// gapIfForwarded grows while nothing is forwarded.
func (t *tailTraffic) gapIfForwarded(now replica.Instant) time.Duration {
	return t.forwardGap + (min(now-t.forwardedAt, 16*busyGap)-t.forwardGap)/8
}

// delaysConfirms reports whether a peer's frame of tails is to wait for a later step.
func (p *peer) delaysConfirms(now replica.Instant) bool {
	f, isAwaited := p.tails, func(c tail.Confirm) bool { return !c.HasPassed }
	if f == nil || p.pingDue || p.gapIfForwarded(now) > busyGap || len(f.Tails.Forwards) > 0 || slices.ContainsFunc(f.Tails.Confirms, isAwaited) {
		return false
	}
	return now < p.confirmsDue()
}

// confirmsDue returns when a frame of tails that waits must leave.
func (p *peer) confirmsDue() replica.Instant {
	if p.tails == nil {
		return flow.Never
	}
	return p.tailsSince + confirmDelay
}
