package flow

import (
	"cmp"
	"math"
	"time"
)

// Hedging decides when a client also sends a slow read to the shard's other two copies.
//
// The delay settles where wastedHedges of all reads are hedged in vain. A hedge that wins doesn't lengthen it,
// and pays for itself. So one slow node is bypassed however many reads it has, while a cluster that is slow
// everywhere lengthens the delay, and gets little extra work. The zero value is ready for use.
type Hedging struct {
	delay, median time.Duration
	// surplus is the hedges that may be sent beyond hedgeReserve. It fades toward zero, from either side.
	surplus decayingSum
}

// Delay is how long a read waits for its primary alone.
func (h *Hedging) Delay() time.Duration { return cmp.Or(h.delay, firstHedgeDelay) }

// Spend reports whether the budget has room for a hedge, and counts it if so.
func (h *Hedging) Spend(now Instant) bool { return h.surplus.spend(now, hedgeReserve) }

// Won notes a hedge that was answered before its primary.
func (h *Hedging) Won(now Instant) { h.surplus.add(now, 1) }

// PrimaryAnswered takes the round trip of a read that no hedge beat.
func (h *Hedging) PrimaryAnswered(now Instant, roundTrip time.Duration) {
	h.surplus.add(now, maxWastedHedges)
	h.median = trackQuantile(cmp.Or(h.median, roundTrip), roundTrip, 0.5)
	delay := min(trackQuantile(h.Delay(), roundTrip, 1-wastedHedges), maxHedgeMedians*h.median)
	h.delay = max(delay, MinHedgeDelay)
}

// trackQuantile moves an estimate by a step, so that it settles where that share of the samples are below it.
func trackQuantile(estimate, sample time.Duration, share float64) time.Duration {
	change := quantileStep * (share - 1)
	if sample > estimate {
		change = quantileStep * share
	}
	return time.Duration(math.Ceil((1 + change) * float64(estimate)))
}
