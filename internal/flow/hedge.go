package flow

import (
	"cmp"
	"math"
	"time"
)

// Hedging decides when a client also sends a read to a secondary, because the shard's primary is slow.
//
// A secondary's answer costs a tail exchange, so it is asked only for a node whose round trips stand out among the
// client's others. A cluster that is slow everywhere gets no extra work. A hedge that loses comes out of a budget, and one
// that wins pays for itself, so one slow node is bypassed however many reads it has. The zero value is ready for use.
type Hedging struct {
	// median is that of the round trips to all nodes.
	median time.Duration
	// surplus is the hedges that may be sent beyond hedgeReserve. It fades toward zero, from either side.
	surplus decayingSum
}

// PrimaryAnswered takes the round trip of a read.
func (h *Hedging) PrimaryAnswered(roundTrip time.Duration) {
	change := -medianStep
	if roundTrip > h.median {
		change = medianStep
	}
	h.median = time.Duration(math.Ceil((1 + change) * float64(cmp.Or(h.median, roundTrip, 1))))
}

// IsSlow reports whether reads should be hedged when they go to a node with this smoothed round trip.
func (h *Hedging) IsSlow(roundTrip time.Duration) bool {
	return roundTrip > slowFactor*h.median+slowMargin
}

// Spend reports whether the budget has room for a hedge, and counts it if so.
func (h *Hedging) Spend(now Instant) bool { return h.surplus.spend(now, hedgeReserve) }

// Won notes a hedge that was answered before its primary. It earns two, so a busy client soon hedges all that it should.
func (h *Hedging) Won(now Instant) { h.surplus.add(now, 2) }
