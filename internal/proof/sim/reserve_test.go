package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestARefusedFloodIsNotSavedOnceItHasEnded(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, answering.with(func(s *shape) { s.shards = 1 }), func(s *story) {
		runInReserve := func(span time.Duration) {
			s.runUntil(span, func() bool {
				if p := s.n1.process; s.n1.view(0).Memory == pressure.None {
					p.step(func() { p.host.SetRoom(replicaset.Room{Memory: pressure.Moderate}) })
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

func TestAKeyWhoseIDsFillItsNodesIsRefusedAlone(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	const budget = 1 << 20
	tellOnce(t, answering.with(func(s *shape) { s.shards, s.memoryBudget = 1, budget }), func(s *story) {
		merchant := s.newCrowd(1)
		merchant.send = func(l *caller, done func(*api.Error)) {
			events := make([]api.Event, 30)
			for i := range events {
				events[i] = merchant.newEvent(l, "giant", i, "")
			}
			l.start(client.NewRecord(l.view, l.options(time.Second/2), events, receiver[[]api.Result](func(_ []api.Result, err *api.Error) { done(err) })), len(events))
		}
		merchant.start(100)
		s.runUntil(time.Minute, func() bool { return merchant.failed() > 0 })
		merchant.perSecond = 2 // it is no longer hot
		s.run(time.Second)
		saved := merchant.served
		s.run(8 * time.Second)
		merchant.perSecond = 0
		used := s.n1.process.memoryUsed()
		s.expect(saved > 0 && merchant.served == saved && used < pressure.ReserveStart(budget), "%d and then %d calls were saved, in %d bytes", saved, merchant.served, used)

		for _, card := range []string{"giant", "new"} {
			l, isRefused, ended := merchant.callers[0], card == "giant", false
			check := api.Check{Questions: countOf(card), Event: new(merchant.newEvent(l, card, -1, "")), Save: api.SaveAfter}
			l.start(client.NewCheck(l.view, l.options(time.Second), check, nil, receiver[api.CheckResult](func(r api.CheckResult, err *api.Error) {
				s.expect(err == nil && r.Answers[0].Served.RefusingWrites == isRefused && (r.Result.Status == api.Pending) != isRefused, "%s got %+v, %v", card, r, err)
				ended = true
			})), 2)
			s.until("an answer", func() bool { return ended })
		}
		s.run(flow.SaveAfterTimeout)
	})
}
