package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/tail"
)

// No Confirm shows the gap here, and the primary's estimate of the round trip changes while the lost batch waits.
func TestTheFirstRetryBringsTheBatchOfALostForward(t *testing.T) {
	tell(t, nearZones, func(s *story) {
		l := s.clientBeside(s.n2)
		s.n3.kill()
		s.run(2 * time.Second)
		var lost, newest tail.Number
		forwards, retries := 0, 0
		// Each heartbeat comes with a Forward that is no retry, and has no batches.
		withoutBatch, beats := map[time.Duration]bool{}, map[time.Duration]bool{}
		s.watch(func(f *replicaset.Frame) {
			beats[s.now] = beats[s.now] || f.Heartbeat != nil && f.From == s.n1.id
			for _, m := range f.Tails.Forwards {
				switch isRetry := m.Through == newest; {
				case lost != 0 && isRetry && m.After >= lost:
					withoutBatch[s.now] = true
				case lost != 0 && isRetry:
					lost, retries = 0, retries+1
				case lost == 0 && !isRetry && len(m.Batches) > 0:
					if forwards++; forwards%30 == 0 {
						lost = m.Through
					}
				}
				newest = m.Through
			}
			if lost != 0 {
				f.Tails.Forwards = nil
			}
		})
		for range 1000 {
			l.check(looseTimeout, savingAfter, s.pay())
			s.run(700 * time.Microsecond)
		}
		s.watch(func(*replicaset.Frame) {})
		for at := range withoutBatch {
			s.expect(beats[at], "the retry at %v lacks the lost batch", at)
		}
		s.expect(retries > 10, "only %d retries", retries)
	})
}
