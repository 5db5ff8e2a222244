package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/proof/slowtest"
)

func TestARefusedFloodIsNotSavedOnceItHasEnded(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, answering.with(func(s *shape) { s.shards = 1 }), func(s *story) {
		runInReserve := func(span time.Duration) {
			s.runUntil(span, func() bool {
				if p := s.n1.process; s.n1.view(0).Memory == pressure.None {
					p.step(func() { p.host.SetRoom(host.Room{Memory: pressure.Moderate}) })
				}
				return false
			})
		}
		cards := make([]string, 100_000)
		for i := range cards {
			cards[i] = fmt.Sprint("new", i)
		}
		bot := s.newCrowd(1).checkers(cards, true)
		bot.start(1500)
		runInReserve(3 * time.Second)
		bot.perSecond = 0
		refused := bot.callers[0].core.Unsaved()
		s.expect(refused > bot.sent/2, "only %d of %d events were refused", refused, bot.sent)
		runInReserve(20 * time.Second)
		landed := refused - bot.callers[0].core.Unsaved()
		s.expect(landed <= refused/2, "%d of %d refused events were saved after the flood", landed, refused)
	})
}
