package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

// A client that holds a check back sends no packet, so the primary hears of the attempt only with a later one.
func TestKnownAnAnswerLacksAnAttemptThatWasJustHeldBack(t *testing.T) {
	skipIfShort(t)
	bug := knownbug.Open(t, "held-back-attempts-of-other-keys-are-unflagged")
	tellOnce(t, oneCore, func(s *story) {
		v, other := s.startService(50), s.newCrowd(1).callers[0]
		v.offer(2.5, 0)
		bot := v.payments.newBot()
		bot.start(100)
		s.run(time.Second / 4)
		for try := 0; try < 20 && !bug.Failed(); try++ {
			held := bot.shed
			s.until("an attempt that is held back", func() bool { return bot.shed > held })
			bot.sent++
			attempts := int64(bot.sent)
			for _, got := range s.checkUnjudged(other, "bot", 0, 0).Answers {
				if got.Doubt() == "" && got.Value < attempts {
					bug.Errorf("attempt %d counts %d, trusted", attempts, got.Value)
				}
			}
		}
		bot.perSecond = 0
		v.offer(0, 0)
		s.until("the events of refused checks", func() bool { return v.payments.unsaved() == 0 })
	})
}
