package flow

import "sync/atomic"

// Deadline is an Instant that goroutines share.
type Deadline struct{ atomic.Int64 }

// Extend moves it to a later time, and ignores an earlier one.
func (d *Deadline) Extend(until Instant) {
	for present := d.Load(); present < int64(until) && !d.CompareAndSwap(present, int64(until)); {
		present = d.Load()
	}
}
