package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// promisedAnswer is the wait for an answer that the docs give.
const promisedAnswer = 8 * time.Millisecond

// answering is crowded with nodes that each answer 5,000 queries a second.
var answering = crowded.with(func(s *shape) {
	s.datagrams, s.alsoOverTCP, s.perAnswer, s.latency = true, true, 200*time.Microsecond, 100*time.Microsecond
})

func countOf(card string) []api.Question {
	return []api.Question{{Entity: "card", Key: card, Object: "count", Window: window}}
}

// checkers returns a crowd that uses these clients to ask about the cards. If it saves, it does so after.
func (w *crowd) checkers(cards []string, saves bool) *crowd {
	k := &crowd{story: w.story, callers: w.callers, timeout: looseTimeout}
	k.send = func(l *caller, done func(*api.Error)) {
		card := pick(k.rand, cards...)
		check := api.Check{Questions: countOf(card)}
		if saves {
			check.Event, check.Save = new(k.newEvent(l, card, 0, "")), api.SaveAfter
		}
		l.start(client.NewCheck(l.view, l.options(k.timeout), check, nil, receiver[api.CheckResult](func(_ api.CheckResult, err *api.Error) { done(err) })), 2)
	}
	return k
}

// requests counts the operations that the crowd's clients have sent.
func (w *crowd) requests() (n int) {
	for _, l := range w.callers {
		n += int(l.core.Stats().Requests)
	}
	return n
}

// savedEvents waits for the crowd's events to be acknowledged, and returns how many the cards count.
func (w *crowd) savedEvents(cards []string) (n int) {
	w.cluster.callers.expectIdle(w.now + recoveryLimit)
	l := w.callers[0]
	for _, card := range cards {
		answered := false
		l.start(client.NewCheck(l.view, l.options(looseTimeout), api.Check{Questions: countOf(card)}, nil, receiver[api.CheckResult](func(r api.CheckResult, err *api.Error) {
			w.expect(err == nil, "counting: %v", err)
			n, answered = n+int(r.Answers[0].Value), true
		})), 1)
		w.until("a count", func() bool { return answered })
	}
	return n
}

// The bot takes half of one node, through everybody's clients. A pause leaves that node with a backlog.
func TestABotsChecksOnOneCardSpareTheirNeighbours(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, answering, func(s *story) {
		clients, hot := s.newCrowd(20), []string{s.oracle.nameIn(0, card, "hot")}
		bot, neighbours := clients.checkers(hot, true), clients.checkers(s.crowdCards(), false)
		bot.start(2500)
		neighbours.start(1500)
		s.run(time.Second / 2)
		for _, m := range s.machines {
			m.process.pause()
			s.after(300*time.Millisecond, m.process.resume)
		}
		s.run(300*time.Millisecond + recoveryLimit)
		bot.deadline = promisedAnswer
		neighbours.expectPrompt(promisedAnswer)
		bot.perSecond = 0
		calls, requests := bot.sent+neighbours.sent, clients.requests()
		saved := bot.savedEvents(hot)
		t.Logf("%d requests for %d checks; the bot had %d refused, and its neighbours %d", requests, calls, bot.shed, neighbours.shed)
		s.expect(saved == bot.sent, "%d of the bot's %d attempts count", saved, bot.sent)
		s.expect(bot.served == bot.sent && neighbours.served == neighbours.sent, "%d checks were not answered", calls-bot.served-neighbours.served)
		s.expect(requests < calls*3/2, "%d checks took %d requests", calls, requests)
	})
}

func TestTwiceTheChecksCostOnlyTheExcess(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	const timeout = 100 * time.Millisecond
	capacity := float64(answering.nodes) * float64(time.Second/answering.perAnswer)
	for name, saves := range map[string]bool{"plain": false, "saving after": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellOnce(t, answering, func(s *story) {
				cards := s.crowdCards()
				w := s.newCrowd(20).checkers(cards, saves)
				w.timeout = timeout
				w.start(capacity / 2)
				s.run(time.Second / 4)
				w.perSecond = 2 * capacity
				s.run(time.Second / 2)
				before := *w
				s.run(time.Second)
				share, shed := float64(w.served-before.served)/capacity, w.shed-before.shed
				wait := (w.shedWait - before.shedWait) / time.Duration(max(shed, 1))
				t.Logf("%.0f%% of capacity was answered; %d checks were refused after a mean of %v, and %d timed out", 100*share, shed, wait, w.timedOut)
				s.expect(share >= 0.9 && w.timedOut == before.timedOut && wait < timeout/5, "%.0f%% of capacity was answered, refusals took %v, and %d checks timed out",
					100*share, wait, w.timedOut-before.timedOut)

				w.perSecond = capacity / 4
				s.run(recoveryLimit)
				w.expectPrompt(promisedAnswer)
				if saves {
					saved := w.savedEvents(cards)
					s.expect(saved == w.sent, "%d of %d events count", saved, w.sent)
				}
			})
		})
	}
}

func TestEventsThatAreRefusedForMemoryDoNotMultiply(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	const perSecond = 2000
	tellOnce(t, answering, func(s *story) {
		clients, cards := s.newCrowd(4), s.crowdCards()
		payments, neighbours := clients.checkers(cards, true), s.newCrowd(4).checkers(cards, false)
		for _, m := range s.machines {
			m.memoryFull = true
		}
		payments.start(perSecond)
		neighbours.start(500)
		s.run(2 * time.Second)
		before := clients.requests()
		neighbours.deadline = promisedAnswer
		s.run(time.Second)
		requests := clients.requests() - before
		t.Logf("%d payments took %d requests", perSecond, requests)
		s.expect(requests < perSecond*3/2 && s.stats["refused: memory_full"] > 2*perSecond, "a second's %d payments took %d requests", perSecond, requests)

		neighbours.deadline = 0
		for _, m := range s.machines {
			m.memoryFull = false
		}
		payments.perSecond = perSecond / 10
		s.run(recoveryLimit)
		unsaved := 0
		for _, l := range clients.callers {
			unsaved += l.core.Unsaved()
		}
		s.expect(unsaved < perSecond/50, "%d events are still unsaved", unsaved)
		payments.deadline = promisedAnswer
		neighbours.expectPrompt(promisedAnswer)
		payments.perSecond = 0
		saved := payments.savedEvents(cards)
		s.expect(saved == payments.sent, "%d of %d events count", saved, payments.sent)
	})
}

func TestABotThatSaturatesANodeSparesItsNeighbours(t *testing.T) {
	expectSparedNeighbours(t, answering, false, 10_000, 1500)
}

func TestABotThatSavesAfterSparesItsNeighbours(t *testing.T) {
	expectSparedNeighbours(t, answering, true, 20_000, 500)
}

func expectSparedNeighbours(t *testing.T, nodes shape, saves bool, botRate, neighbourRate float64) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, nodes, func(s *story) {
		clients := s.newCrowd(20)
		bot, neighbours := clients.checkers([]string{s.oracle.nameIn(0, card, "hot")}, saves), clients.checkers(s.crowdCards(), saves)
		bot.isBot, bot.timeout, neighbours.timeout = true, 100*time.Millisecond, 100*time.Millisecond
		bot.start(botRate)
		neighbours.start(neighbourRate)
		s.run(2 * time.Second)
		bot.perSecond, neighbours.perSecond = 0, 0
		if failed := neighbours.failed(); failed > neighbours.sent/100 {
			t.Errorf("%d of the neighbours' %d checks failed", failed, neighbours.sent)
		}
	})
}

func TestASecondarySaysThatItsLoadedShardRefusesEvents(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, crowded.with(func(s *shape) { s.shards, s.applyPerByte = 1, 400*time.Nanosecond }), func(s *story) {
		flood := s.newWriters(200, 1000)
		flood.start(12_000)
		s.until("a refusal", func() bool { return s.stats["refused: write_backlog"] > 0 })
		s.run(time.Second / 2)
		primary, secondary := s.ask(s.n1, wire.Primary), s.ask(s.n2, wire.Secondary)
		s.until("the answers", func() bool { return primary.done && secondary.done })
		s.expect(primary.reply.RefusingWrites && secondary.answered(), "the replies are %+v and %+v", primary.reply, secondary.reply)
		flood.perSecond = 0
		if !secondary.reply.RefusingWrites {
			t.Error("only the primary's answer says that events are refused")
		}
	})
}

// answeredAtTwiceTheCapacity returns the share of the capacity that is answered, if checks ask about four cards within 10 ms.
func (s *story) answeredAtTwiceTheCapacity() float64 {
	cards, w := s.crowdCards(), s.newCrowd(20)
	const questions, capacity = 4, 3 * 5000 / 4
	w.send = func(l *caller, done func(*api.Error)) {
		var check api.Check
		for range questions {
			check.Questions = append(check.Questions, countOf(pick(s.rand, cards...))...)
		}
		l.start(client.NewCheck(l.view, l.options(10*time.Millisecond), check, nil, receiver[api.CheckResult](func(_ api.CheckResult, err *api.Error) { done(err) })), questions)
	}
	w.start(2 * capacity)
	s.run(time.Second)
	before := w.served
	s.run(time.Second)
	w.perSecond = 0
	return float64(w.served-before) / capacity
}

func TestChecksWithAShortTimeoutLoseOnlyTheExcess(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, answering, func(s *story) {
		share := s.answeredAtTwiceTheCapacity()
		t.Logf("%.0f%% of capacity was answered", 100*share)
		s.expect(share >= 0.9, "%.0f%% of capacity was answered", 100*share)
	})
}

func TestANodeRefusesTheReadsThatAPauseHasMadeLate(t *testing.T) {
	tellOnce(t, answering, func(s *story) {
		w := s.newCrowd(1).checkers(s.crowdCards(), false)
		w.timeout = 20 * time.Millisecond
		w.start(1000)
		s.run(100 * time.Millisecond)
		for _, m := range s.machines {
			m.process.pause()
			s.after(60*time.Millisecond, m.process.resume)
		}
		s.run(200 * time.Millisecond)
		w.perSecond = 0
		s.expect(s.stats["refused: deadline"] > 0, "the nodes answered reads that nobody waited for")
	})
}

// The nodes have capacity to spare, but stall for longer than the short timeout.
func TestRefusalsOfShortChecksHoldBackNoLongOnes(t *testing.T) {
	tellOnce(t, answering, func(s *story) {
		cards, short := s.crowdCards(), s.newCrowd(1)
		long := &crowd{story: s, callers: short.callers}
		short.timeout, long.timeout = 20*time.Millisecond, 2*time.Second
		for _, w := range []*crowd{short, long} {
			w.send = func(l *caller, done func(*api.Error)) {
				check := api.Check{Questions: countOf(pick(s.rand, cards...)), Read: api.ReadPrimaryOnly}
				l.start(client.NewCheck(l.view, l.options(w.timeout), check, nil, receiver[api.CheckResult](func(_ api.CheckResult, err *api.Error) { done(err) })), 1)
			}
			w.start(500)
		}
		for range 20 {
			s.n1.process.pause()
			s.run(60 * time.Millisecond)
			s.n1.process.resume()
			s.run(40 * time.Millisecond)
		}
		short.perSecond, long.perSecond = 0, 0
		s.run(time.Second)
		s.expect(short.timedOut > 0 && long.served == long.sent, "%d of %d long checks were answered, and %d short ones timed out", long.served, long.sent, short.timedOut)
	})
}

func TestAnOutagesBacklogMakesNoKeyHot(t *testing.T) {
	tellOnce(t, answering, func(s *story) {
		w := s.newCrowd(4).checkers(s.crowdCards()[:3], false)
		w.timeout = 5 * time.Second
		w.start(3 * 60)
		s.run(time.Second / 2)
		for _, m := range s.machines {
			m.kill()
		}
		s.run(2 * time.Second)
		s.heal()
		s.until("the backlog's answers", func() bool { return w.served == w.sent })
		w.perSecond = 0
		for _, l := range w.callers {
			s.expect(len(l.core.HotKeys()) == 0, "%v takes %v for hot", l, l.core.HotKeys())
		}
	})
}

func TestAMomentsRefusalsFlagOnlyTheirOwnKeys(t *testing.T) {
	tellOnce(t, crowded.with(func(s *shape) { s.shards, s.applyPerByte = 1, 100*time.Nanosecond }), func(s *story) {
		burst := s.newWriters(200, 1000)
		burst.start(48_000)
		s.until("a refusal", func() bool { return s.stats["refused: write_backlog"] > 10 })
		burst.perSecond = 0
		s.until("the burst's events", func() bool { return burst.served == burst.sent })
		isFlagged := func(card string) bool {
			return s.checkUnjudged(burst.callers[0], card, 0, 0).Answers[0].Served.RefusingWrites
		}
		s.expect(slices.ContainsFunc(s.crowdCards(), isFlagged), "no refused card is flagged")
		s.expect(!isFlagged("bystander"), "a card that had no event is flagged")
	})
}
