package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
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

// A primary that wakes from a pause logs writes for a moment, though it has long been replaced.
func TestARecoverysLossBeginsBeforeTheSurvivorsUncommittedEntries(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.save()
		s.isolate(s.n1)
		s.n1.process.pause()
		s.until("a new primary", func() bool { return s.leads(s.n2) || s.leads(s.n3) })
		s.save()
		lostBy := s.state(s.primary(0)).LastStamp // which decides how late that write's event could be
		s.run(20 * time.Second)
		s.n2.wipe()
		s.n3.wipe()
		s.n1.process.resume()
		before := s.state(s.n1).End
		s.offer(s.n1)
		s.expect(before.Before(s.state(s.n1).End), "the woken primary logged nothing")
		s.heal()
		s.playOperator()
		s.save()

		answer, _, err := s.n1.view(0).Machine.Shard.Read(nil, codec.Inspection{Kind: codec.InspectLedger}.Query(), 0)
		s.expect(err == nil, "the shard doesn't answer: %v", err)
		ledger, err := codec.ParseLedger(answer)
		s.expect(err == nil, "the ledger is malformed")
		covers := func(l codec.Loss) bool {
			return l.Gap == codec.GapLoss && l.From <= lostBy-api.MaxLateness.Milliseconds()
		}
		s.expect(slices.ContainsFunc(ledger.Losses, covers), "a write was lost by %d, and the losses are %+v", lostBy, ledger.Losses)
	})
}

func TestARecoveredShardsSecondariesTrustTheirAnswersAgainWithNoCheckThatSavesAfter(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.newClient()
		s.untilHoldersAre(s.machines...)
		for _, m := range s.machines {
			m.cutPower()
		}
		s.n2.wipe()
		s.n3.wipe()
		s.heal()
		s.playOperator()
		s.save()
		s.run(recoveryLimit)
		s.oracle.expectNoDoubt()
	})
}
