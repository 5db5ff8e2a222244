package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
)

func (s *story) publishTakeover(takeover shardmap.Takeover) {
	next := s.planner.latest.Clone()
	next.Version, next.Takeover = next.Version+1, takeover
	s.planner.latest = next
	for _, m := range s.machines {
		s.until("the map's arrival", func() bool { return m.process == nil || m.shards.Version >= next.Version })
	}
}

func TestNoCopyAnswersWhileARestoreOwesErasures(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.publishTakeover(shardmap.Takeover{Unfinished: true, WithoutArchive: true})
		s.save()
		s.expect(len(s.race(s.n1, wire.Primary, 3)) == 0, "a check that saves after was answered")
		roles := s.readEverywhere(50 * time.Millisecond)
		s.expect(len(roles) == 0, "the copies answered %v", roles)
		s.n1.kill()
		roles = s.readEverywhere(500 * time.Millisecond)
		s.expect(len(roles) == 0, "during a failover, the copies answered %v", roles)

		s.publishTakeover(shardmap.Takeover{})
		s.expect(len(s.readEverywhere(50*time.Millisecond)) > 0, "no copy answers after the confirmation")
	})
}
