package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownATrustedAnswerLacksAPausedClientsHeldBackAttempt(t *testing.T) {
	skipIfShort(t)
	isShort := false
	tellOnce(t, oneCore, func(s *story) {
		v, other := s.startService(50), s.newCrowd(1).callers[0]
		v.offer(2.5, 0)
		bot := v.payments.newBot()
		bot.start(100)
		s.until("an attempt that is held back", func() bool { return bot.shed > 0 })
		bot.perSecond = 0
		v.offer(0, 0)
		for _, l := range bot.callers {
			l.pause()
		}
		s.run(time.Second)
		got := s.checkUnjudged(other, "bot", 0, 0).Answers[0]
		isShort = isShort || got.Doubt() == "" && got.Value <= int64(bot.sent)
		for _, l := range bot.callers {
			l.resume()
		}
		s.until("the events of refused checks", func() bool { return v.payments.unsaved() == 0 })
	})
	knownbug.Expect(t, "journal/bugs/trusted-answers-lack-a-bots-held-back-attempts.md", isShort, "a card that isn't hot lacks an attempt, trusted")
}

func TestKnownAnElectionKeepsAnIdleShardOpenToAPowerCutsGap(t *testing.T) {
	isMarked := false
	tellOnce(t, datacentre, func(s *story) {
		l := s.callers.add(client.Config{})
		s.awaitResults(l.check(looseTimeout, savingAfter, s.pay()))
		s.run(9 * time.Minute)
		s.restartInTurn()
		s.run(2 * time.Minute)
		s.blackout()
		s.untilUnflagged(l)
		isMarked = isMarked || s.stats[shardsMarked] > 0
	})
	knownbug.Expect(t, "journal/bugs/needless-flags-that-remain.md", isMarked, "the shard is marked 11 minutes after its last pending event")
}

func TestKnownAFleetsChecksFailForASecondOnceDatagramsAreDropped(t *testing.T) {
	failed := 0
	tellOfFleetWithDatagrams(t, func(s *story) {
		w, _ := s.busyFleetClient()
		s.network.dropsDatagram = blockedPaths["all"]
		s.run(time.Second)
		before := w.failed()
		s.run(time.Second / 2)
		w.perSecond = 0
		failed += w.failed() - before
	})
	knownbug.Expect(t, "journal/bugs/outages-at-the-limits.md", failed > 0, "%d checks fail a second later, though TCP is open", failed)
}
