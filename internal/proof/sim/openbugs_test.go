package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/proof/knownbug"
)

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
