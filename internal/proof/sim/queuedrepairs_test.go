package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// loneChecker has one client, which has timed its node's answers and saved up its repairs.
func (s *story) loneChecker() *crowd {
	w := s.newCrowd(1).checkers(s.crowdCards()[:1], false)
	for range 100 {
		w.repairsOfOneCheck(0)
	}
	return w
}

// repairsOfOneCheck loses the client's first so many datagrams.
func (w *crowd) repairsOfOneCheck(losses int) int {
	l, before, sent, hasEnded := w.callers[0], w.repairs(), 0, false
	w.network.dropsDatagram = func(k link, _ []byte) bool {
		if k.from == l.id {
			sent++
		}
		return k.from == l.id && sent <= losses
	}
	w.send(l, func(*api.Error) { hasEnded = true })
	w.until("the answer", func() bool { return hasEnded })
	return w.repairs() - before
}

// queueFor delays what clients send to the nodes.
func (s *story) queueFor(wait time.Duration, l *caller) {
	for _, m := range s.machines {
		s.network.delay(wait, link{l.id, m.id})
	}
}

func TestOneLateAnswerTeachesAClientOfAQueue(t *testing.T) {
	tellOnce(t, nearZones, func(s *story) {
		w := s.loneChecker()
		s.queueFor(5*time.Millisecond, w.callers[0])
		first, later := w.repairsOfOneCheck(0), 0
		for range 5 {
			later += w.repairsOfOneCheck(0)
		}
		s.expect(first > 0 && later == 0, "the first late check took %d repairs, and the next five %d", first, later)
		s.expect(w.repairsOfOneCheck(1) > 0, "a loss in the queue wasn't repaired")
	})
}

// TestAfterALossThreeMoreInARowFitThePromisedWait shows what a prompt mend earns.
func TestAMendThatIsLateItselfEarnsNoRepairs(t *testing.T) {
	tellOnce(t, nearZones, func(s *story) {
		w := s.loneChecker()
		s.queueFor(8*time.Millisecond, w.callers[0])
		w.repairsOfOneCheck(1) // which spends the savings
		s.run(100 * time.Millisecond)
		repairs := w.repairsOfOneCheck(0)
		s.expect(repairs == 0, "a late check took %d repairs", repairs)
	})
}
