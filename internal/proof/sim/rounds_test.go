package sim

import (
	"testing"
	"time"
)

// inRounds has rounds so long that a script can act between two of them, yet shorter than the wait before a resend.
var inRounds = threeNodes.with(func(s *shape) { s.round = 100 * time.Millisecond })

// offerInRhythm has n1 propose a round just after both secondaries have begun one of their own.
func (s *story) offerInRhythm(awaited bool) *write {
	s.n2.process.proposeRound()
	s.n3.process.proposeRound()
	w := s.clients.newWrite(0, 1, 0)
	w.awaited = awaited
	s.n1.process.serveWrite(w)
	if !awaited {
		s.n1.process.proposeRound()
	}
	s.run(s.round / 2)
	return w
}

func TestPatientEntriesAreAcknowledgedOnlyAfterTheRoundsFsync(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		w := s.offerInRhythm(false)
		for _, m := range []*machine{s.n2, s.n3} {
			s.expect(s.state(m).End == s.state(s.n1).End, "the entry didn't reach %v", m)
			s.expect(m.process.synced < m.process.store.End(), "%v fsynced before its round", m)
		}
		s.expect(w.outcomes == nil, "a write that was on one disk was acknowledged")
		s.n2.process.proposeRound()
		s.run(s.round / 2)
		s.expect(w.outcomes != nil, "n2's round didn't commit the write")
	})
}

func TestPowerCutBetweenRoundsLosesNoAcknowledgedWrite(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		s.n1.diskStalled = true
		s.offerInRhythm(false)
		for _, m := range s.machines {
			m.cutPower()
		}
	})
}

func TestAwaitedWriteDoesNotWaitForARound(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		s.expect(s.offerInRhythm(true).outcomes != nil, "the write waited for the secondaries' rounds")
	})
}

func TestPatientEntriesAreSyncedWhenNoRoundComes(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		w := s.offerInRhythm(false)
		s.run(s.round)
		s.expect(w.outcomes != nil, "the secondaries still wait for a round")
	})
}
