package sim

import (
	"testing"

	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAShardThatIsRecoveredEmptyWaitsForVouch(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.saveMany(5)
		for _, m := range s.machines {
			m.wipe()
		}
		s.heal()
		s.expectWait()
		s.playOperator()
		s.save()
		answer, _, err := s.primary(0).view(0).Machine.Shard.Read(nil, codec.Inspection{Kind: codec.InspectErasure}.Query(), 0)
		s.expect(err == nil, "the shard doesn't answer")
		state, err := codec.ParseErasureState(answer)
		s.expect(err == nil && state.AwaitsVouch, "the shard doesn't wait for vouch")
	})
}
