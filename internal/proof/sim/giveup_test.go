package sim

import (
	"testing"

	"github.com/latelydb/lately/internal/store/disk"
)

// The last write is only on n1, which never returns, and on n2.
func (s *story) cutPowerAfterAWriteThatN3Lacks() *write {
	mend := s.isolate(s.n3)
	w := s.save()
	for _, m := range s.machines {
		m.cutPower()
	}
	mend()
	return w
}

func TestShardGoesOnWholeWithoutAMachineThatIsGivenUp(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		w := s.cutPowerAfterAWriteThatN3Lacks()
		s.n2.start()
		s.n3.start()
		s.expectWait()
		s.giveUp(s.n1)
		s.expect(s.counts(w), "the write is gone")

		// With no node to take the copy, the shard does with two, and these get through a power cut by themselves.
		s.planner.want(0, 2, 3)
		s.expectRest()
		for _, m := range s.machines[1:] {
			m.cutPower()
			m.start()
		}
		s.expect(s.counts(w), "the write is gone")
		s.planner.want(0, 1, 2, 3)
	})
}

func TestGivingUpAMachineRevivesNoShardThatLostASecondCopy(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.cutPowerAfterAWriteThatN3Lacks()
		s.n2.disk.FlipBit(s.n2.files(".log")[0], 8*(disk.BlockBytes+100))
		s.n2.start()
		s.n3.start()
		s.giveUp(s.n1)
		s.expectWait()
	})
}
