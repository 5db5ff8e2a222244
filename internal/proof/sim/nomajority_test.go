package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// expectAnswersAgain fails the test if no copy has every acknowledged write after refusalLimit.
func (s *story) expectAnswersAgain(t testing.TB) {
	s.run(refusalLimit)
	if roles := s.readEverywhere(time.Second); roles[wire.RolePrimary]+roles[wire.RoleQuorum] == 0 {
		t.Fatalf("the shard doesn't answer after %v", refusalLimit)
	}
}

func TestAFailoverBesideAFullSecondaryResumesOnceThereIsRoom(t *testing.T) {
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
		s.run(refusalLimit)
		s.readEverywhere(time.Second) // the oracle refuses an answer that lacks a write
		s.n2.disk.SetFree(-1)
		s.expectAnswersAgain(t)
	})
}

func TestANewPodBesideAPeerThatDiedMeanwhileWaitsForThatPeer(t *testing.T) {
	tellOnce(t, threeNodes, func(s *story) {
		s.stopCleanly(s.n3)
		s.n3.cutPower() // which takes its mark
		s.n2.kill()
		s.n3.start()
		s.run(refusalLimit)
		s.expectWait()
		s.n2.start()
		s.expectAnswersAgain(t)
	})
}

func TestANewPodThatKeepsItsMarkServesBesideADeadPeer(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.stopCleanly(s.n3)
		s.n2.kill()
		s.n3.start()
		s.expectAnswersAgain(t)
	})
}

func TestAGoodCopyThatTwoDamagedOnesHaveLeftBehindWaitsForARecovery(t *testing.T) {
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
		s.run(refusalLimit)
		roles := s.readEverywhere(time.Second)
		s.expect(roles[wire.RolePrimary]+roles[wire.RoleQuorum] == 0, "the shard served: %v", roles)
		s.recover(s.n3, 0, s.n1.view(0).Epoch)
	})
}
