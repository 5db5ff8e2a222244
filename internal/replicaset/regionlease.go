package replicaset

import (
	"math"
	"time"

	"github.com/latelydb/lately/internal/replica"
)

// RegionLease says until when no standby can have been promoted in the cluster's place.
type RegionLease struct {
	Until Time
	// From is no later than the start of the lease's last renewal.
	From replica.Instant
}

// NoStandby is the lease of a cluster that has no standby.
var NoStandby = RegionLease{Until: Time{Mono: math.MaxInt64, WallMs: math.MaxInt64}, From: math.MaxInt64}

// SetRegionLease has the node answer no read and admit no write after the lease's end. Its copies go on replicating, so the catalog
// can still release the standby.
func (rp *ReadPath) SetRegionLease(lease RegionLease) { rp.regionLease.Store(&lease) }

// HasRegionLease reports whether both clocks are before the lease's end. After a freeze of the machine only the wall clock
// is set right, and the node serves nothing while that is behind its peers'.
func (rp *ReadPath) HasRegionLease(now replica.Instant, clock Clock) bool {
	until := rp.regionLease.Load().Until
	return until == NoStandby.Until || now < until.Mono && clock.Now().WallMs < until.WallMs
}

// LeaseClock judges the region's lease by a client's clock, since all of the region's nodes may have been frozen with theirs.
// Unlike CallerClock, it begins with the client's wall time, or each new connection would wait for a round trip to another region.
type LeaseClock struct {
	// Each offset is the node's monotonic clock less the client's. The first was read before the lease's renewal, or from wall clocks.
	// The next was read at nextAt, and takes its place once the lease has been renewed since.
	offset, next time.Duration
	nextAt       replica.Instant
	hasOffset    bool
}

// NewLeaseClock takes the wall time at which a client's monotonic clock read zero, or 0 if the client doesn't say.
func NewLeaseClock(originMs int64, now Time) LeaseClock {
	return LeaseClock{offset: time.Duration(originMs-now.skew()) * time.Millisecond, hasOffset: originMs != 0}
}

// RefutesRegionLease takes a request that has arrived by now. It reports whether only the client's clock shows that the lease has ended.
func (rp *ReadPath) RefutesRegionLease(w *LeaseClock, sentAt time.Duration, now replica.Instant) bool {
	lease := rp.regionLease.Load()
	if !w.hasOffset {
		w.offset, w.hasOffset = now-sentAt, true
	}
	if w.nextAt != 0 && w.nextAt < lease.From {
		w.offset, w.nextAt = w.next, 0
	}
	if w.nextAt == 0 {
		w.next, w.nextAt = min(now-sentAt, w.offset+time.Second), now // or a request that a cut has held up would make later ones seem late
	}
	return now < lease.Until.Mono && sentAt+w.offset >= lease.Until.Mono
}
