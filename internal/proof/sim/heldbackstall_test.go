package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire/api"
)

// stallThenPause stalls the nodes of an overload, and pauses the clients just before the nodes go on. It counts the new cards whose checks
// were held back during the stall, and those of them whose attempt a trusted answer then lacks.
func (s *story) stallThenPause(v service, stall time.Duration) (held, lacking int) {
	other, attempts := s.newCrowd(1).callers[0], &crowd{story: s, callers: v.payments.callers}
	var cards []string
	attempts.send = func(l *caller, done func(*api.Error)) {
		card, before := fmt.Sprint("new", attempts.sent), l.core.Stats().HeldBackChecks
		event, isHeldBack := attempts.newEvent(l, card, 0, ""), false
		event.ID += card
		check := api.Check{Questions: countOf(card), Event: &event, Save: api.SaveAfter}
		l.start(client.NewCheck(l.view, l.options(paymentTimeout), check, nil, receiver[api.CheckResult](func(_ api.CheckResult, err *api.Error) {
			if done(err); isHeldBack {
				cards = append(cards, card)
			}
		})), 2)
		isHeldBack = l.core.Stats().HeldBackChecks > before
	}
	for _, m := range s.machines {
		m.process.pause()
	}
	attempts.start(float64(200 * time.Second / stall))
	s.run(stall)
	attempts.perSecond = 0
	v.offer(0, 0)
	for _, l := range attempts.callers {
		l.pause()
	}
	for _, m := range s.machines {
		m.process.resume()
	}
	s.run(2 * time.Second)
	for _, card := range cards {
		if got := s.checkUnjudged(other, card, 0, 0).Answers[0]; got.Doubt() == "" && got.Value < 2 {
			lacking++
		}
	}
	for _, l := range attempts.callers {
		l.resume()
	}
	s.until("the events of refused checks", func() bool { return attempts.unsaved() == 0 })
	return len(cards), lacking
}

func TestNoTrustedAnswerLacksAnAttemptThatAPausedClientHeldBackDuringAStall(t *testing.T) {
	skipIfShort(t)
	for _, stall := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
		tellOnce(t, oneCore, func(s *story) {
			v := s.startService(3)
			v.offer(2, 0)
			s.run(time.Second / 4)
			held, lacking := s.stallThenPause(v, stall)
			s.expect(held > 0 && lacking == 0, "after a stall of %v, trusted answers lack %d of the %d attempts that were held back", stall, lacking, held)
		})
	}
}

// The nodes stall at their first cut, so the client's channels fill up while its dials still wait.
func TestKnownAPausedClientKeepsTheAttemptsThatNoConnectionHadRoomFor(t *testing.T) {
	held, lacking := 0, 0
	tellOnce(t, oneCore.with(func(s *shape) { s.alsoOverTCP = false }), func(s *story) {
		v := s.startService(3)
		v.offer(4, 0)
		s.until("a check that is held back", func() bool { return v.payments.callers[0].core.Stats().HeldBackChecks > 0 })
		held, lacking = s.stallThenPause(v, 400*time.Millisecond)
	})
	knownbug.Expect(t, "journal/bugs/trusted-answers-lack-a-bots-held-back-attempts.md", lacking > 0, "trusted answers lack %d of %d attempts", lacking, held)
}
