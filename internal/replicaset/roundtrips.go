package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/replica"
)

// roundTrips are those of the last heartbeats to one peer.
type roundTrips struct {
	last  [7]time.Duration
	count int
	// sentAt is when the heartbeat of the last one left.
	sentAt replica.Instant
}

// add skips heartbeats that left close together, since one short stall would delay them all.
func (r *roundTrips) add(sentAt replica.Instant, roundTrip time.Duration) {
	if sentAt >= r.sentAt+beatInterval/2 {
		r.last[r.count%len(r.last)], r.sentAt = roundTrip, sentAt
		r.count++
	}
}

func (r *roundTrips) isKnown() bool { return r.count >= len(r.last) }

// median is zero until there are enough samples.
func (r *roundTrips) median() time.Duration {
	sorted := r.last
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}

// least leaves out the queues at both ends, which the median doesn't on a busy node. It is zero until there are enough samples.
func (r *roundTrips) least() time.Duration { return slices.Min(r.last[:]) }

// Distance is the round trip to the farthest live peer, without queues.
func (rp *ReadPath) Distance() time.Duration { return time.Duration(rp.distance.Load()) }

// timeRoundTrip records the round trip of a heartbeat.
func (h *Host) timeRoundTrip(p *peer, sentAt replica.Instant, roundTrip time.Duration) {
	p.roundTrips.add(sentAt, roundTrip)
	if delay := h.delayOf(p, roundTrip); delay > 0 {
		h.watch(p, delay)
	}
}
