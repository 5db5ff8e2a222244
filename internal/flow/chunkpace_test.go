package flow

import (
	"testing"
	"time"
)

// A chunk reaches the queue with the second round after its admission. Its cost includes the chunks of the other primaries, which keep the same pace.
func TestAnImportBesideLiveWritesKeepsTheAppliersBusyAndNotBehind(t *testing.T) {
	const step, length = 250 * time.Microsecond, 10 * time.Second
	for _, cost := range []time.Duration{2 * time.Millisecond, 3500 * time.Microsecond, 6 * time.Millisecond} {
		var (
			pace                                   chunkPace
			gathered, logged, queued, busy, behind time.Duration
			slowedUntil                            Instant
		)
		for now := time.Minute; now < time.Minute+length; now += step {
			if pace.noteLag(queued); pace.isDue(now, now < slowedUntil, true) {
				pace.admit(now, true)
				gathered += cost
			}
			if now%RoundInterval == 0 {
				queued, logged, gathered = queued+logged, gathered, 0
			}
			if queued > NodeDeadline {
				slowedUntil, behind = now+MaxBacklog, behind+step
			}
			if queued > 0 {
				queued, busy = queued-step, busy+step
			}
		}
		if busy < length*6/10 || behind > length/100 {
			t.Errorf("with chunks of %v, the appliers were busy for %v of %v, and behind for %v", cost, busy, length, behind)
		}
	}
}
