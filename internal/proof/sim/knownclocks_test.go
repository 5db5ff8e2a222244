package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire"
)

// tellKnown plays a script once, and leaves its faults in place. A violation of the named rule goes to bug, and any other fails t.
func tellKnown(t *testing.T, bug testing.TB, rule string, shape shape, script func(s *story)) {
	t.Helper()
	s := &story{cluster: newCluster(newSource(1), shape, trace())}
	s.n1, s.n2, s.n3, s.network.filter = s.node(1), s.node(2), s.node(3), s.filter
	err := s.catch(func() {
		s.expectSettled()
		s.save()
		s.expectSettled()
		script(s)
	})
	if violation, ok := errors.AsType[*Violation](err); ok && violation.Rule == rule {
		bug.Error(err)
	} else if err != nil {
		t.Fatalf("%v\n%s", err, s.describe())
	}
}

func TestKnownAMachineThatIsFrozenWithItsClockAnswersStale(t *testing.T) {
	tellKnown(t, knownbug.Open(t, "a-frozen-clock-answers-stale"), "fenced", threeNodes, func(s *story) {
		frozenAt := s.now
		s.n1.process.pause()
		w := s.save()
		s.n1.bootedAt += s.now - frozenAt
		s.n1.process.readStalling(&read{key: w.key, mode: wire.Primary, arrivedAt: s.now}, 0)
	})
}

func TestKnownWrongClocksAreTrustedAtAStartWithoutOneZone(t *testing.T) {
	tellKnown(t, knownbug.Open(t, "a-minority-of-wrong-clocks-is-trusted"), "clock", fiveNodes, func(s *story) {
		s.putInZones("a", "b", "c", "c", "c")
		for _, m := range s.machines {
			m.kill()
		}
		for _, m := range s.machines[:2] {
			m.jumpMs = dayAheadMs
			m.start()
		}
		s.readEverywhere(10 * time.Second)
	})
}

func TestKnownASlewedClockIsTrustedBesideOneRightClock(t *testing.T) {
	tellKnown(t, knownbug.Open(t, "a-minority-of-wrong-clocks-is-trusted"), "clock", threeNodes, func(s *story) {
		s.n3.kill()
		const slew = 8 * time.Millisecond // in each 100 ms, which chrony can reach
		for range 1000 {
			s.n1.jumpMs += slew.Milliseconds()
			s.n1.bootedAt -= slew // a slew moves the monotonic clock too
			s.run(100 * time.Millisecond)
		}
		s.readEverywhere(time.Second)
	})
}
