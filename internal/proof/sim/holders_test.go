package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/replica"
)

// These stories have a copy that seems to stand for a pending event, and doesn't.

// loseEventsBesideASnapshot has n1 return on a copy of its cleanly stopped disk. It has died with a sender, whose deposits n2 had.
func (s *story) loseEventsBesideASnapshot(failPeers func()) answer {
	near, far := s.newClient(), s.newClient()
	s.callers.cut(link{near.id, 3})
	s.stopCleanly(s.n1)
	stopped := s.n1.snapshot()
	s.n1.start()
	s.untilLeads(s.n1)
	s.run(time.Second)
	calls := s.hideEvents(near)
	s.killSender(near, far)
	s.n1.cutPower()
	s.n1.restore(stopped)
	failPeers()
	s.run(s.between(0, 3*time.Second))
	s.heal()
	s.untilUnflagged(far)
	return s.answerAbout(far, calls[0])
}

func TestACopyOfACleanlyStoppedDiskDoesNotPassForThatStop(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.expect(!s.loseEventsBesideASnapshot(func() { s.restart(s.n2) }).complete, "the card is complete without its pending events")
	})
}

func TestKnownASnapshotPassesForAStopBesideTwoRebootedPeers(t *testing.T) {
	bug := knownbug.Open(t, "a-copy-passes-for-a-holder")
	tellOnce(t, datacentre, func(s *story) {
		reboot := func() {
			s.n2.cutPower()
			s.stopCleanly(s.n3)
			s.n3.cutPower()
		}
		if s.loseEventsBesideASnapshot(reboot).complete {
			bug.Errorf("the card is complete without its pending events")
		}
	})
}

func TestAHolderThatRestartsWhileCommitsStallStillCountsAsCrashed(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.callers.cut(link{near.id, 3})
		calls := s.hideEvents(near)
		s.killSender(near, far)
		s.restart(s.n2)
		s.run(s.between(500*time.Millisecond, time.Second))
		s.n1.cutPower()
		s.heal()
		s.untilUnflagged(far)
		s.expect(!s.answerAbout(far, calls[0]).complete, "the card is complete without its pending events")
	})
}

func TestACopyThatWasReplacedBehindACutTakesNoDeposits(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.nodes = 4 }), func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.callers.cut(link{near.id, 3}, link{near.id, 4})
		s.isolate(s.n2)
		s.planner.want(0, 1, 3, 4)
		s.run(10 * time.Second)
		s.intercept(1, 0, replica.Append)
		k := s.awaitEnd(near.check(30*time.Millisecond, savingAfter, s.pay()))
		s.killSender(near, far)
		s.expect(k.err == nil && !k.pending && k.answers[0].served.MayMissConcurrent, "pending is %t, beside %+v: %v", k.pending, k.answers, k.err)
	})
}
