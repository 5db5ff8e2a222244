package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

var lossy = crowded.with(func(s *shape) { s.datagrams = true })

// warmCheckers are a few clients whose channels are open, and who know their nodes' reply times. Their checks are too rare to mend each other's losses.
func (s *story) warmCheckers(timeout time.Duration) *crowd {
	w := s.newCrowd(20).checkers(s.crowdCards(), true)
	w.start(1000)
	s.run(time.Second)
	w.timeout = timeout
	return w
}

func (w *crowd) repairs() (n int) {
	for _, l := range w.callers {
		n += int(l.core.Stats().Repairs)
	}
	return n
}

// dropEvery loses each nth of the datagrams that match.
func (s *story) dropEvery(n int, matches func(link) bool) {
	seen := 0
	s.network.dropsDatagram = func(l link, _ []byte) bool {
		if matches(l) {
			seen++
			return seen%n == 0
		}
		return false
	}
}

func anyLink(link) bool { return true }

func TestALossCostsAFewMillisecondsWhateverTheTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, looseTimeout} {
		t.Run(fmt.Sprint(timeout), func(t *testing.T) {
			tellOnce(t, lossy, func(s *story) {
				w := s.warmCheckers(timeout)
				s.dropEvery(50, anyLink)
				w.expectPrompt(promisedAnswer)
			})
		})
	}
}

func TestAfterALossThreeMoreInARowFitThePromisedWait(t *testing.T) {
	tellOnce(t, lossy, func(s *story) {
		w := s.newCrowd(1).checkers(s.crowdCards()[:1], false)
		l := w.callers[0]
		for _, losses := range []int{0, 0, 0, 1, 3, 3} {
			sent, began, took := 0, s.now, time.Duration(0)
			s.network.dropsDatagram = func(k link, _ []byte) bool {
				if k.from == l.id {
					sent++
				}
				return k.from == l.id && sent <= losses
			}
			w.send(l, func(*api.Error) { took = s.now - began })
			s.until("the answer", func() bool { return took > 0 })
			s.expect(losses == 0 || took < promisedAnswer, "after %d losses, the check took %v", losses, took)
		}
	})
}

func TestALostBatchOrAcknowledgementIsRepairedAsPromptly(t *testing.T) {
	tellOnce(t, lossy, func(s *story) {
		w := s.newWriters(20, 10)
		w.start(200)
		s.run(2 * time.Second)
		s.dropEvery(10, anyLink)
		w.expectPrompt(promised + 25*time.Millisecond)
	})
}

func TestRepairsAreFewWithoutLossAndDontFeedOnIt(t *testing.T) {
	tellOnce(t, lossy, func(s *story) {
		w := s.warmCheckers(10 * time.Millisecond)
		repairs, sent := w.repairs(), w.sent
		s.run(time.Second)
		s.expect(w.repairs()-repairs <= (w.sent-sent)/20, "without loss, %d checks took %d repairs", w.sent-sent, w.repairs()-repairs)

		s.network.dropsDatagram = func(link, []byte) bool { return true }
		s.run(time.Second / 2)
		repairs, sent = w.repairs(), w.sent
		s.run(time.Second / 2)
		s.expect(w.repairs()-repairs <= (w.sent-sent)/20, "with every datagram lost, %d checks took %d repairs", w.sent-sent, w.repairs()-repairs)
		w.perSecond, s.network.dropsDatagram = 0, nil
	})
}

// The far nodes answer in 7 ms, which is over half of the timeout.
func TestANodeThatIsAsSlowAsUsualIsNotSuspected(t *testing.T) {
	tellOnce(t, lossy, func(s *story) {
		w := s.newCrowd(5).checkers(s.crowdCards(), false)
		for _, m := range s.machines {
			defer s.network.delay(3*time.Millisecond, s.callers.linksWith(m)...)()
		}
		w.start(200)
		s.run(2 * time.Second)
		w.timeout = 10 * time.Millisecond
		packets, sent := w.packets(), w.sent
		s.run(2 * time.Second)
		w.perSecond = 0
		s.expect(w.failed() <= (w.sent-sent)/100, "%d of %d checks failed", w.failed(), w.sent-sent)
		for _, l := range w.callers {
			s.expect(l.core.Stats().Silences == 0, "%v has avoided a node", l)
		}
		s.expect(w.packets()-packets <= (w.sent-sent)*21/10, "%d checks took %d packets", w.sent-sent, w.packets()-packets)
	})
}

func TestANodeThatLosesATenthOfItsRequestsAnswersAllInTime(t *testing.T) {
	tellOnce(t, lossy, func(s *story) {
		w := s.warmCheckers(looseTimeout)
		s.dropEvery(10, func(l link) bool { return l.to == s.n1.id })
		w.deadline = promisedAnswer
		s.run(6 * time.Second) // which uses up any savings
		w.expectPrompt(promisedAnswer)
	})
}
