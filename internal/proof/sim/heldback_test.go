package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
)

const afterLastAttempt = 100 * time.Millisecond

// tryCardSlowly makes 100 attempts on one card in a second, which is too few for it to be hot.
func (v service) tryCardSlowly() *crowd {
	bot := v.payments.newBot()
	bot.start(100)
	bot.run(time.Second)
	bot.perSecond = 0
	bot.run(afterLastAttempt)
	bot.expect(bot.shed > 20, "only %d of the attempts were held back", bot.shed)
	return bot
}

// expectAllAttemptsOrAFlag makes one more attempt on the bot's card, through another client.
func (w *crowd) expectAllAttemptsOrAFlag(other *caller) (a api.Answer) {
	w.sent++
	if answers := w.checkUnjudged(other, "bot", 0, 0).Answers; len(answers) > 0 {
		a = answers[0]
	}
	w.expect(a.Value == int64(w.sent) || a.Served.MayMissConcurrent || a.Served.RefusingWrites, "attempt %d counts %d, with the doubt %q", w.sent, a.Value, a.Doubt())
	return a
}

func TestAnswersCountTheHeldBackAttemptsOfACardThatIsNotHot(t *testing.T) {
	skipIfShort(t)
	// Beside the consumers' batches the nodes refuse some events, which flags their answers.
	for batches, checks := range []float64{2.5, 2} {
		tellOnce(t, oneCore, func(s *story) {
			v, other := s.startService(50), s.newCrowd(1).callers[0]
			v.offer(checks, float64(batches))
			bot := v.tryCardSlowly()
			a := bot.expectAllAttemptsOrAFlag(other)
			s.expect(batches > 0 || a.Doubt() == "", "an overload that is no flood has flagged the card: %s", a.Doubt())
			v.expectRecovery()
			v.payments.perSecond = 0
		})
	}
}

func TestNoTrustedAnswerLacksAHeldBackAttemptThoughItsClientIsPausedAtOnce(t *testing.T) {
	skipIfShort(t)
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
		s.expect(got.Doubt() != "" || got.Value > int64(bot.served+bot.failed()), "an answer counts %d after %d attempts have ended, trusted", got.Value, bot.served+bot.failed())
		for _, l := range bot.callers {
			l.resume()
		}
		s.until("the events of refused checks", func() bool { return v.payments.unsaved() == 0 })
	})
}

// In an overload, the update may still wait in the node's socket when another client's check arrives.
func TestAnAnswerLacksAHeldBackAttemptOnlyForAMoment(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v, other := s.startService(50), s.newCrowd(1).callers[0]
		v.offer(2.5, 0)
		bot := v.payments.newBot()
		for range 10 {
			held := bot.shed
			bot.start(100)
			s.until("an attempt that is held back", func() bool { return bot.shed > held })
			bot.perSecond = 0
			s.run(afterLastAttempt)
			bot.sent++
			for _, got := range s.checkUnjudged(other, "bot", 0, 0).Answers {
				s.expect(got.Doubt() != "" || got.Value == int64(bot.sent), "attempt %d counts %d, trusted", bot.sent, got.Value)
			}
		}
		v.offer(0, 0)
		s.until("the events of refused checks", func() bool { return v.payments.unsaved() == 0 })
	})
}

func TestNoTrustedAnswerLacksAHotCardsHeldBackAttemptsThoughTheirClientIsPaused(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v, bot, other := s.startService(50), s.newCrowd(1).newBot(), s.newCrowd(1).callers[0]
		bot.start(20_000)
		s.until("attempts that are held back", func() bool { return bot.shedAsHot > 20 })
		bot.perSecond = 0
		s.run(2 * time.Millisecond)
		bot.callers[0].pause()
		for _, pause := range []time.Duration{20 * time.Millisecond, 5 * time.Second} { // the first lets the node read what was sent
			s.run(pause)
			got := s.checkUnjudged(other, "bot", 0, 0).Answers[0]
			s.expect(got.Served.MayMissConcurrent || got.Value > int64(bot.sent), "attempt %d counts %d, with no flag", bot.sent+1, got.Value)
			bot.sent++
		}
		bot.callers[0].resume()
		v.expectRecovery()
		v.payments.perSecond = 0
	})
}

func TestAFloodFlagsAnswersUntilClientsHaveSentItsEvents(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v, other := s.startService(50), s.newCrowd(1).callers[0]
		v.offer(5, 0)
		bot := v.tryCardSlowly()
		v.offer(0, 0)
		for ended := s.now; bot.expectAllAttemptsOrAFlag(other).Served.MayMissConcurrent; s.run(time.Second / 4) {
			s.expect(s.now-ended < 10*time.Second, "the flag goes on, with %d events unsaved", bot.unsaved())
		}
		s.expect(bot.unsaved() == 0, "the flag has ended, with %d events unsaved", bot.unsaved())
	})
}

// startHotClient floods the nodes through one client, with a new card each time.
func (s *story) startHotClient() *crowd {
	hot := s.newCrowd(1)
	hot.payWith(func() string { return fmt.Sprint("stolen", hot.sent) })
	hot.start(15_000)
	s.run(time.Second)
	return hot
}

func TestAHotClientsBacklogFlagsOnlyItsOwnAnswersAndKeys(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v, hot := s.startService(50), s.startHotClient()
		bot := service{payments: hot}.tryCardSlowly()
		expectTrust := func() {
			for _, card := range s.crowdCards()[:s.shards] {
				for _, a := range s.checkUnjudged(v.payments.callers[0], card, 0, 0).Answers {
					s.expect(!a.Served.MayMissConcurrent, "another client's answer about %s is flagged", card)
				}
			}
		}
		expectTrust()
		bot.expectAllAttemptsOrAFlag(v.payments.callers[0])
		hot.perSecond = 0
		s.run(3 * flow.DecayTime / 2)
		s.expect(hot.unsaved() > 1000, "the backlog has not outlasted the cuts")
		expectTrust()
		bot.expectAllAttemptsOrAFlag(v.payments.callers[0])
		bot.expectAllAttemptsOrAFlag(hot.callers[0])
		v.offer(0, 0)
		s.until("the hot client's events", func() bool { return hot.unsaved() == 0 })
		s.run(flow.DecayTime)
		for _, card := range s.crowdCards()[:s.shards] {
			s.expect(s.checkUnjudged(hot.callers[0], card, 0, 0).Answers[0].Doubt() == "", "the hot client's flag goes on")
		}
		s.run(longestNaming)
		s.expect(!bot.expectAllAttemptsOrAFlag(hot.callers[0]).Served.MayMissConcurrent, "the card's flag goes on")
	})
}

// longestNaming is how long a key may stay flagged after its attempts have ended.
const longestNaming = 10 * time.Second

func (s *story) handOver(shard shardID) {
	copies := s.planner.latest.Shards[shard].Want
	s.planner.want(shard, copies[1], copies[2], copies[0])
	for _, m := range s.machines {
		s.tellOnly(m)
	}
}

// Updates cost so much that the bot's are still waiting at the handover.
func TestASuccessorFlagsWhatClientsHoldBackFromItsPredecessor(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore.with(func(s *shape) { s.applyPerUpdate *= 2 }), func(s *story) {
		bot, other := s.newCrowd(2).newBot(), s.newCrowd(1).callers[0]
		bot.start(20_000)
		s.run(time.Second)
		bot.perSecond = 0
		s.run(time.Second / 10)
		before := bot.expectAllAttemptsOrAFlag(other).Served
		s.handOver(shardID(before.Shard))
		for asked := 0; ; asked++ {
			s.expect(asked < 1000, "the shard has not moved")
			if a := bot.expectAllAttemptsOrAFlag(other); a.Served.Epoch > before.Epoch {
				s.expect(a.Value < int64(bot.sent), "no attempt is held back")
				break
			}
			s.run(time.Millisecond)
		}
		s.until("the bot's events", func() bool { return bot.unsaved() == 0 })
	})
}

// payAtDevice makes each call a check of a card and of this one device, which saves its event for both.
func (w *crowd) payAtDevice(device string, nextCard func() string) {
	w.send = func(l *caller, done func(*api.Error)) {
		card := nextCard()
		event := w.newEvent(l, card, 0, "")
		event.Fields = append(event.Fields, api.String("device", device))
		questions := append(countOf(card), api.Question{Entity: "device", Key: device, Object: "count", Window: window})
		check := api.Check{Questions: questions, Event: &event, Save: api.SaveAfter}
		l.start(client.NewCheck(l.view, l.options(paymentTimeout), check, nil, receiver[api.CheckResult](func(_ api.CheckResult, err *api.Error) { done(err) })), 4)
	}
}

// deviceBeside returns a device of the same shard as a card, so that the updates of both wait for the same node.
func (s *story) deviceBeside(name string) string {
	shard, _ := s.codec.ShardOf("card", name)
	return s.oracle.nameIn(shardID(shard), device, name)
}

// startHotDevice floods the nodes from one device. Every 200th check has the card "bot", and is counted by the second result.
func (s *story) startHotDevice() (device, card *crowd) {
	device, card = s.newCrowd(2).newBot(), &crowd{story: s}
	device.payAtDevice(s.deviceBeside("bot"), func() string {
		if device.sent%200 != 0 {
			return fmt.Sprint("stolen", device.sent)
		}
		card.sent++
		return "bot"
	})
	device.start(30_000)
	return device, card
}

// The bot is faster than the nodes can save its events.
func TestAnswersAboutAHotChecksOtherKeysAreFlaggedUntilItIsSaved(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore.with(func(s *shape) { s.applyPerUpdate *= 2 }), func(s *story) {
		v, other := s.startService(50), s.newCrowd(1).callers[0]
		device, card := s.startHotDevice()
		s.run(time.Second)
		device.perSecond = 0
		s.run(time.Second / 2)
		s.expect(card.expectAllAttemptsOrAFlag(other).Value < int64(card.sent), "no attempt is held back")
		for _, unused := range s.crowdCards()[:s.shards] {
			s.expect(!s.checkUnjudged(other, unused, 0, 0).Answers[0].Served.MayMissConcurrent, "%s is flagged, though the bot never used it", unused)
		}
		v.offer(0, 0)
		for ended := s.now; card.expectAllAttemptsOrAFlag(other).Served.MayMissConcurrent; s.run(time.Second / 4) {
			s.expect(s.now-ended < longestNaming, "the flag goes on, with %d events unsaved", device.unsaved())
		}
		s.until("the bot's events", func() bool { return device.unsaved() == 0 })
	})
}
