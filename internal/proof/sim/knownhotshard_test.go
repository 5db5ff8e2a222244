package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

// A delay around the hot shard's primary stands for the link that its writes fill.
func TestKnownAHotShardMovesHealthyPrimaries(t *testing.T) {
	bug := knownbug.Open(t, "a-hot-shard-moves-healthy-primaries")
	tellOnce(t, nearby.with(func(s *shape) { s.shards = 6 }), func(s *story) {
		const hot = 0
		movesOfOthers := func() int { return s.epochs() - int(s.audit.newestEpoch[hot]) }
		s.run(2 * time.Second)
		share, before := s.shardsLedBy(s.n1), movesOfOthers()
		for range 120 {
			end := func() {}
			for _, m := range s.machines {
				if v := m.view(hot); v != nil && v.Leads {
					end = s.slowDown(m)
					break
				}
			}
			s.run(100 * time.Millisecond)
			end()
		}
		// The first node can't be told from a faulty one, so its shards may leave and return.
		if moves := movesOfOthers() - before; moves > 2*share {
			bug.Errorf("the other shards moved %d times, want at most %d", moves, 2*share)
		}
	})
}
