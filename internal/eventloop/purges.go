package eventloop

import (
	"time"

	"github.com/latelydb/lately/internal/store"
)

// pacedMergeBytesPerSecond is about what merges write with their longest rests.
const pacedMergeBytesPerSecond = 30 << 20

// planPurges returns how long after an erasure its purge begins, and from when merges run at full speed. They should end within three
// quarters of eraseWithin, since a checkpoint and a scrub must follow. A node with more data begins sooner.
func planPurges(dataBytes int64, eraseWithin time.Duration) (beginAfter, hurryAfter time.Duration) {
	earliest, latest := eraseWithin/16, eraseWithin/2
	beginAfter = eraseWithin*5/8 - time.Duration(dataBytes/pacedMergeBytesPerSecond)*time.Second
	if beginAfter < earliest {
		return earliest, earliest
	}
	return min(beginAfter, latest), eraseWithin * 5 / 8
}

// purge begins the purges that are due, and reports whether merges must run at full speed for them.
func (n *Node) purge(machines []*store.Machine) (isLate bool) {
	beginAfter, hurryAfter := planPurges(n.dataBytes(), n.config.EraseWithin)
	for _, m := range machines {
		m.PurgeIfDue(now().WallMs, beginAfter)
	}
	return oldestPurge(machines) >= hurryAfter
}

// oldestPurge returns how long ago the oldest erasure was whose purge is under way, or 0.
func oldestPurge(machines []*store.Machine) (age time.Duration) {
	for _, m := range machines {
		if since := m.PurgingSince(); since != 0 {
			age = max(age, time.Duration(now().WallMs-since)*time.Millisecond)
		}
	}
	return age
}
