package flow

import "time"

// SpareTime decides how much a node slows its bulk work: moving copies, and catching peers up. That work gets what the event loops
// leave of busyShare of the cores, and needs bulkCores for its full pace. It is never more than maxBulkSlowdown times
// slower, so that a lost copy is rebuilt and a new node ends an overload. The zero value is ready for use.
type SpareTime struct {
	since Instant
	busy  time.Duration
	// slowdown is zero until the first period has ended.
	slowdown float64
}

// Slowdown takes the time for which the loops have worked so far, on so many cores. It returns how many times slower bulk work is to go.
func (s *SpareTime) Slowdown(now Instant, busy time.Duration, cores int) float64 {
	if period := now - s.since; period >= MaxBacklog {
		spare := (busyShare*float64(cores) - float64(busy-s.busy)/float64(period)) / bulkCores
		*s = SpareTime{since: now, busy: busy, slowdown: 1 / max(spare, 1.0/maxBulkSlowdown)}
	}
	return max(s.slowdown, 1)
}
