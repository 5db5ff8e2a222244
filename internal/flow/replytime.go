package flow

import "time"

const (
	// minRepairMargin keeps a quiet network's ordinary jitter from causing repairs. Go's timers are no finer.
	minRepairMargin = time.Millisecond
	// A reply is overdue after its usual time and repairDeviations times the usual deviation.
	repairDeviations = 2
)

// ReplyTime estimates how long a node's replies take, as TCP does (RFC 6298). It waits for fewer deviations than TCP, since a needless
// repair costs only two small packets. The zero value has had no sample.
type ReplyTime struct{ usual, deviation time.Duration }

// Add takes a sample. A reply that met a loss or a stall counts as only somewhat overdue, so that it delays the next repairs little.
// Replies that all take longer raise the estimate by about half with each sample.
func (r *ReplyTime) Add(sample time.Duration) {
	if r.usual == 0 {
		r.usual = min(sample, MinSilence)
		return
	}
	excess := min(sample-r.usual, 2*r.Margin())
	r.usual += excess / 8
	r.deviation += (excess.Abs() - r.deviation) / 8
}

// Margin is how much longer than usual a reply may take before it is overdue.
func (r *ReplyTime) Margin() time.Duration { return max(repairDeviations*r.deviation, minRepairMargin) }

// Overdue is the time after which a request or its reply was probably lost.
func (r *ReplyTime) Overdue() time.Duration { return r.usual + r.Margin() }
