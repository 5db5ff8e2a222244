package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

var beforeUpgrade = threeNodes.with(func(s *shape) { s.oldRules = codec.RulesV1 })

func (s *story) rulesAt(m *machine) codec.Rules { return m.view(0).Machine.Shard.Rules() }

func TestTheRulesComeBeforeTheNextWrite(t *testing.T) {
	tell(t, beforeUpgrade, func(s *story) {
		s.expect(s.rulesAt(s.n1) == codec.RulesV1, "the shard began with rules %d", s.rulesAt(s.n1))
		s.planner.raiseRules()
		s.tellOnly(s.n1)
		s.save()
		s.expect(s.rulesAt(s.n1) == codec.NewestRules, "a write was saved under rules %d", s.rulesAt(s.n1))
	})
}

func TestRulesThatWereLostWithAnEpochAreLoggedAgain(t *testing.T) {
	tell(t, beforeUpgrade, func(s *story) {
		s.planner.down = true
		reconnect := s.isolate(s.n1)
		s.planner.raiseRules()
		s.tellOnly(s.n1)
		s.until("an entry that can't commit", func() bool { return s.state(s.n1).End.Index > s.state(s.n1).Commit })
		s.untilLeads(s.n2)
		s.save()
		s.expect(s.rulesAt(s.n2) == codec.RulesV1, "n2 has rules that only n1 was told of")

		// Only n1 knows of the switch when it gets the shard back.
		reconnect()
		s.run(time.Second)
		s.untilLeads(s.n1)
		s.save()
		s.until("the switch", func() bool { return s.rulesAt(s.n3) == codec.NewestRules })
	})
}

func TestANewCommandIsTurnedAwayUntilItsShardHasTheRules(t *testing.T) {
	tell(t, beforeUpgrade, func(s *story) {
		refusal := func() replicaset.Refusal { return s.n1.view(0).RefusalOf([]byte{byte(codec.KindRepair)}) }
		s.expect(refusal() == replicaset.OldRules && refusal().Status() == wire.Unavailable, "before the switch it got %q", refusal())

		held := s.intercept(0, 1, replica.Ack)
		s.planner.raiseRules()
		s.tellOnly(s.n1)
		s.offer(s.n1)
		s.expect(refusal() == replicaset.OldRules, "before the switch had committed it got %q", refusal())

		held.lift()
		s.until("its turn", func() bool { return refusal() == replicaset.Accepted })
	})
}
