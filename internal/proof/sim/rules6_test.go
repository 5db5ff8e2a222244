package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An upgrade restarts every node. Only n1 has lost anything here, and one crash marks no shard.
func TestCleanStopsBesideOneCrashMarkNothingUnderRules6(t *testing.T) {
	tellTimes(t, datacentre.with(func(s *shape) { s.oldRules, s.ticksAtStart = codec.RulesV6, true }), 3, func(s *story) {
		l := s.newClient()
		s.awaitEnd(l.check(looseTimeout, savingAfter, s.pay()))
		s.run(2 * time.Second)
		s.n1.kill()
		for _, m := range []*machine{s.n2, s.n3} {
			m.process.host.KeepDebts()
			s.expect(m.process.store.Close() == nil, "%v can't close its store", m)
			m.kill()
		}
		s.heal()
		s.run(replicaset.MayMissFor + 10*time.Second)
		s.expect(s.stats[shardsMarked] == 0, "the shard was marked")
	})
}

// Under rules 7 an answer needs a peer in any case.
func TestSuccessorAnswersBeforeItsHeartbeatsAreAnswered(t *testing.T) {
	tell(t, threeNodes.with(func(s *shape) { s.oldRules = codec.RulesV6 }), func(s *story) {
		s.handOverToN2()
		s.intercept(0, 2, heartbeats)
		s.expectAnswers(150 * time.Millisecond)
	})
}

// tellUnderBothRules is for the stories of leases and clocks. Only under rules 6 does a primary's answer rest on those alone.
func tellUnderBothRules(t *testing.T, usual shape, script func(s *story)) {
	t.Helper()
	tell(t, usual, script)
	tell(t, usual.with(func(s *shape) { s.oldRules = codec.RulesV6 }), script)
}
