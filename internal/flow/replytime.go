package flow

import "time"

// timerGrain is how late Go's timers may be. A margin leaves that much to them, and is no shorter.
const timerGrain = time.Millisecond

// ReplyTime estimates how long a node's replies take, as TCP does (RFC 6298). The margin grows with the node's queues, so needless
// repairs are rarest where they would cost most. The zero value has had no sample.
type ReplyTime struct{ usual, deviation time.Duration }

// Add takes a sample. A reply that met a stall counts as only somewhat overdue, so that it delays the next repairs little.
// Replies that all take longer about double the margin with each sample.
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
func (r *ReplyTime) Margin() time.Duration { return max(4*r.deviation-timerGrain, timerGrain) }

// Overdue is the time after which a request or its reply was probably lost.
func (r *ReplyTime) Overdue() time.Duration { return r.usual + r.Margin() }
