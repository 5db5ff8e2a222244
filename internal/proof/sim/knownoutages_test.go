package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// expectAnswersAgain fails the test, or its mark as a known bug, if no copy has every acknowledged write after refusalLimit.
func (s *story) expectAnswersAgain(t testing.TB) {
	s.run(refusalLimit)
	if roles := s.readEverywhere(time.Second); roles[wire.RolePrimary]+roles[wire.RoleQuorum] == 0 {
		t.Fatalf("the shard doesn't answer after %v", refusalLimit)
	}
}

func TestKnownAFailoverBesideAFullSecondaryAnswersNothing(t *testing.T) {
	bug := knownbug.Open(t, "a-full-secondary-and-a-dead-primary-stop-a-shard")
	tellOnce(t, roomySegments, func(s *story) {
		w := s.probes.newWrite(0, 20, 0)
		s.resend(w, codec.Saved)
		s.run(time.Second)
		s.keepFull(s.n2)
		for range 1000 {
			w.send(s.n1)
		}
		s.run(5 * time.Second)
		s.n1.kill()
		s.expectAnswersAgain(bug)
	})
}

func TestKnownANewPodBesideAPeerThatDiedMeanwhileWaits(t *testing.T) {
	bug := knownbug.Open(t, "a-new-pod-and-a-dead-peer-stop-a-shard")
	tellOnce(t, threeNodes, func(s *story) {
		s.stopCleanly(s.n3)
		s.n3.cutPower() // which takes its mark
		s.n2.kill()
		s.n3.start()
		s.expectAnswersAgain(bug)
	})
}

func TestKnownTwoDamagedCopiesLeaveTheGoodOneBehind(t *testing.T) {
	bug := knownbug.Open(t, "two-damaged-copies-outrun-the-good-one")
	tellOnce(t, threeNodesOnDisk.with(func(s *shape) { s.logTail = 1 << 10 }), func(s *story) {
		s.n3.kill()
		s.saveMany(30)
		s.run(2 * time.Second)
		for _, m := range s.machines[:2] {
			s.until("a merge", func() bool { return m.view(0).Machine.Shard.Stats().UnmergedBytes == 0 })
			s.checkpoint(m)
		}
		for _, m := range s.machines[:2] {
			m.damageData()
			_, _, err := m.view(0).Machine.Digest() // it stops the shard, as an entry that needs the damaged page does
			s.expect(err != nil, "%v has a digest", m)
		}
		s.n3.start()
		s.expectAnswersAgain(bug)
	})
}
