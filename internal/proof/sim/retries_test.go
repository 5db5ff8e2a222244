package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestRetryCountsOnceThroughEverything(t *testing.T) {
	tell(t, spareNodes.with(func(s *shape) { s.logTail = 1 << 10 }), func(s *story) {
		w := s.save()
		s.n1.kill()
		s.resend(w, codec.Duplicate)

		s.n1.start()
		s.saveMany(40)
		s.expectSettled()
		for _, m := range s.machines[:3] {
			s.checkpoint(m)
		}
		for _, m := range s.machines {
			m.cutPower()
			m.start()
		}
		s.resend(w, codec.Duplicate)

		s.planner.want(0, 4, 5, 6)
		s.expectSettled()
		s.resend(w, codec.Duplicate)
	})
}

func TestDuplicateWaitsForTheFirstTry(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		acks := s.intercept(0, 1, replica.Ack)
		w := s.offer(s.n1)
		w.send(s.n1)
		s.run(200 * time.Millisecond)
		s.expect(w.outcomes == nil && s.n1.process.inHand[w.events[0]] == 2, "the second try got %v before the first was committed", w.outcomes)
		acks.deliver()
		s.until("a reply", func() bool { return w.outcomes != nil })
	})
}

func TestRetryAfterTheLimitIsADuplicate(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		w := s.probes.newWrite(0, 1, lateness-2*time.Second)
		s.resend(w, codec.Saved)
		s.n1.kill()
		s.run(11 * time.Second)
		s.resend(w, codec.Duplicate)
		s.resend(s.probes.newWrite(0, 1, lateness+time.Second), codec.TooLate)
	})
}

func TestReplayIgnoresTheClock(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		w := s.probes.newWrite(0, 1, lateness-2*time.Second)
		s.resend(w, codec.Saved)
		for _, m := range s.machines {
			m.kill()
		}
		s.run(20 * time.Minute)
		s.heal()
		s.expect(s.counts(w), "the event was late when it was replayed")
	})
}

func TestSlowerClockTakesNoStampBack(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n1.offsetMs, s.n2.offsetMs, s.n3.offsetMs = 450, -450, 0
		s.run(time.Second)
		s.planner.want(0, 2, 1, 3)
		s.tellOnly(s.n2)
		s.save()
		stamp := s.state(s.n1).LastStamp
		s.untilLeads(s.n2)
		s.save()
		s.expect(s.n2.WallMs() < stamp && s.state(s.n2).LastStamp >= stamp, "the stamp went from %d to %d", stamp, s.state(s.n2).LastStamp)
	})
}

func TestOneClockJumps(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for _, jump := range []time.Duration{26 * time.Hour, 10 * time.Minute, 4 * time.Second, -10 * time.Minute} {
		for _, restart := range []bool{false, true} {
			tell(t, threeNodes, func(s *story) {
				s.probes.start(10 * time.Millisecond)
				s.n1.jumpMs = jump.Milliseconds()
				if restart {
					s.restart(s.n1)
				}
				s.readEverywhere(2 * time.Second)
				s.save()
				s.expect(!s.leads(s.n1), "n1 still leads")
				s.n1.jumpMs = 0
			})
		}
	}
}

func (s *story) putAllClocksWrongAndRight() {
	shift := func(by time.Duration) {
		for _, m := range s.machines {
			m.jumpMs = by.Milliseconds()
		}
		s.oracle.shiftMs = by.Milliseconds()
		s.run(3 * time.Second)
	}
	shift(26 * time.Hour)
	s.run(time.Second)
	shift(0)
	s.expectWait()
}

func (s *story) rewind() {
	s.oracle.recovered[0] = true
	p := s.primary(0).process
	p.step(func() {
		s.expect(p.host.Rewind(0, nil) == replicaset.Accepted, "the primary refused to rewind")
	})
}

func TestAllClocksWereWrongTogether(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.putAllClocksWrongAndRight()
		s.rewind()
		s.save()
		s.readUntil(s.now+refusalLimit, s.oracle.anyKey(0), wire.Primary, nil)
	})
}

// A rewind that is logged and not yet applied has left the shard's time where it was.
func TestNoAnswerUntilARewindIsApplied(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.putAllClocksWrongAndRight()
		for _, m := range s.machines {
			m.process.applyStalled = true
		}
		s.rewind()
		s.readEverywhere(200 * time.Millisecond)
	})
}

// Only one clock is wrong at a time, but n1's last reading of n2 agrees with its own jump.
func TestOldReadingVouchesForNoJump(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.probes.start(5 * time.Millisecond)
		s.n2.jumpMs = (26 * time.Hour).Milliseconds()
		s.run(time.Second)
		s.partition(s.n1, s.n2)
		s.run(50 * time.Millisecond)
		s.n1.jumpMs, s.n2.jumpMs = s.n2.jumpMs, 0
		s.readEverywhere(2 * time.Second)
		s.n1.jumpMs = 0
	})
}
