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
		s.watch(func(f *replicaset.Frame) {
			for _, m := range f.Tails.Forwards {
				switch isRetry := m.Through == newest; {
				case lost != 0 && isRetry:
					s.expect(m.After < lost, "batch %d was lost, and the retry begins after %d", lost, m.After)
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
		s.expect(retries > 10, "only %d retries", retries)
	})
}
