package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
)

// inRounds has rounds so long that a script can act between two of them, yet shorter than the wait before a resend.
var inRounds = threeNodes.with(func(s *shape) { s.round = 100 * time.Millisecond })

func (p *process) emptyRound() {
	p.step(func() { p.host.BeginRound(flow.Waiting{Bytes: 1, Quiet: true}) })
}

// offerBetweenRounds has n1 propose a round soon after both secondaries have had one of their own.
func (s *story) offerBetweenRounds(awaited bool) *write {
	s.n1.process.emptyRound()
	s.run(s.round * 5 / 4)
	s.n2.process.emptyRound()
	s.n3.process.emptyRound()
	w := s.probes.newWrite(0, 1, 0)
	w.awaited = awaited
	s.n1.process.serveWrite(w)
	s.run(s.round / 2)
	return w
}

func TestDeferredEntriesAreAcknowledgedOnlyAfterTheRoundsFsync(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		w := s.offerBetweenRounds(false)
		for _, m := range []*machine{s.n2, s.n3} {
			s.expect(s.state(m).End == s.state(s.n1).End, "the entry didn't reach %v", m)
			s.expect(m.process.synced < m.process.store.End(), "%v fsynced before its round", m)
		}
		s.expect(w.outcomes == nil, "a write that was on one disk was acknowledged")
		s.run(s.round * 3 / 4)
		s.expect(w.outcomes != nil, "the secondaries' rounds didn't commit the write")
	})
}

func TestPowerCutBetweenRoundsLosesNoAcknowledgedWrite(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		s.n1.diskStalled = true
		s.offerBetweenRounds(false)
		for _, m := range s.machines {
			m.cutPower()
		}
	})
}

func TestAwaitedWriteDoesNotWaitForARound(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		s.expect(s.offerBetweenRounds(true).outcomes != nil, "the write waited for the secondaries' rounds")
	})
}

func TestDeferredEntriesDoNotWaitOnANodeThatHasHadNoRound(t *testing.T) {
	tell(t, inRounds, func(s *story) {
		s.n1.process.emptyRound()
		s.run(s.round * 5 / 4)
		w := s.probes.newWrite(0, 1, 0)
		s.n1.process.serveWrite(w)
		s.run(s.round / 2)
		s.expect(w.outcomes != nil, "idle secondaries waited for a round")
	})
}
