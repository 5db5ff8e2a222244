package replicaset

import (
	"math"

	"github.com/latelydb/lately/internal/replica"
)

const noStandby replica.Instant = math.MaxInt64

// SetRegionLease says until when no standby can have been promoted in the cluster's place. After that, the node answers no read
// and admits no write. Its copies go on replicating, so the catalog can still release the standby.
func (rp *ReadPath) SetRegionLease(until replica.Instant) { rp.regionLease.Store(int64(until)) }

// HasRegionLease reports whether a time is before that of SetRegionLease.
func (rp *ReadPath) HasRegionLease(now replica.Instant) bool {
	return int64(now) < rp.regionLease.Load()
}
