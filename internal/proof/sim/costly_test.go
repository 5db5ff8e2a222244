package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire/api"
)

// costly has nodes that each apply 2,000 small updates a second, as for a card with large counters.
var costly = crowded.with(func(s *shape) {
	s.shards, s.applyPerByte, s.applyPerUpdate, s.onlyRealClients = 3, 0, 500*time.Microsecond, true
})

// recorders returns a crowd whose calls each record an event of one of the cards.
func (s *story) recorders(cards ...string) *crowd {
	w := s.newCrowd(2)
	w.timeout = time.Second
	w.send = func(l *caller, done func(*api.Error)) {
		events := []api.Event{w.newEvent(l, pick(s.rand, cards...), 0, "")}
		l.start(client.NewRecord(l.view, l.options(w.timeout), events, receiver[[]api.Result](func(_ []api.Result, err *api.Error) { done(err) })), 1)
	}
	return w
}

// cardsOfShard0 are too many for any to be hot.
func (s *story) cardsOfShard0() (cards []string) {
	for i := range 100 {
		cards = append(cards, s.oracle.nameIn(0, card, fmt.Sprint("n", i)))
	}
	return cards
}

// slowSecondaries has n2 and n3 take about three times as long as n1 for each update.
func (s *story) slowSecondaries() {
	s.n2.applyDelay, s.n3.applyDelay = 30*time.Microsecond, 30*time.Microsecond
}

// timeToSave returns how long shard 0 takes to save a new event.
func (s *story) timeToSave() time.Duration {
	began, w := s.now, s.probes.newWrite(0, 1, 0)
	w.keepTrying(int(time.Minute / writeTimeout))
	s.runUntil(time.Minute, func() bool { return w.outcomes != nil })
	return s.now - began
}

func TestABotThatSecondariesCannotApplyDelaysNoFailover(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for name, newBot := range map[string]func(s *story, hot string) *crowd{
		"events": func(s *story, hot string) *crowd { return s.recorders(hot) },
		"checks": func(s *story, hot string) *crowd { return s.newCrowd(2).checkers([]string{hot}, true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellOnce(t, costly, func(s *story) {
				s.slowSecondaries()
				bot, neighbours := newBot(s, s.oracle.nameIn(0, card, "hot")), s.recorders(s.cardsOfShard0()...)
				bot.isBot = true
				bot.start(1500)
				neighbours.start(20)
				s.run(25 * time.Second)
				bot.perSecond, neighbours.perSecond = 0, 0
				s.expect(s.leads(s.n1) && neighbours.failed() == 0, "%d of the neighbours' %d events failed", neighbours.failed(), neighbours.sent)
				s.n1.kill()
				took := s.timeToSave()
				t.Logf("writes resumed after %v; %d of the bot's %d calls were served", took, bot.served, bot.sent)
				s.expect(took < 8*time.Second, "writes resumed after %v", took)
				s.n2.applyDelay, s.n3.applyDelay = 0, 0
				s.run(30 * time.Second)
			})
		})
	}
}

func TestAShardWithoutAHotKeyTakesWhatItsSecondariesCanApply(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, costly, func(s *story) {
		s.slowSecondaries()
		flood := s.recorders(s.cardsOfShard0()...)
		flood.start(1500)
		s.run(30 * time.Second)
		flood.perSecond = 0
		s.n1.kill()
		took := s.timeToSave()
		t.Logf("writes resumed after %v; %d of %d events were saved", took, flood.served, flood.sent)
		s.expect(took < 8*time.Second && flood.served > flood.sent/3, "writes resumed after %v, and %d of %d events were saved", took, flood.served, flood.sent)
		s.run(10 * time.Second)
	})
}

// n3 is far behind when the secondary that has kept up fails.
func TestASuccessorsOldBacklogStopsNoWrites(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, costly, func(s *story) {
		s.n3.applyDelay = 50 * time.Microsecond
		writers := s.recorders(s.oracle.nameIn(0, card, "hot"))
		writers.start(1200)
		s.run(15 * time.Second)
		writers.perSecond = 200
		s.run(time.Second / 2)
		refusals := func() int { return s.stats["refused: secondaries_behind"] + s.stats["refused: hot_entity"] }
		before := refusals()
		s.n2.kill()
		s.run(5 * time.Second)
		behind := s.n3.Mono() - s.n3.view(0).FreshAsOf
		s.expect(behind > 8*time.Second, "n3 is only %v behind", behind)
		writers.perSecond = 0
		s.expect(refusals() == before, "%d writes were refused", refusals()-before)
		s.n3.applyDelay = 0
		s.run(10 * time.Second)
	})
}

// The log stays far within its tail.
func TestARestartOfAllNodesReplaysOnlySecondsOfACostlyShard(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, costly, func(s *story) {
		bot := s.recorders(s.oracle.nameIn(0, card, "hot"))
		bot.start(1200)
		s.run(30 * time.Second)
		bot.perSecond = 0
		s.run(2 * time.Second)
		for _, m := range s.machines {
			s.restart(m)
		}
		took := s.timeToSave()
		s.expect(took < 8*time.Second, "writes resumed after %v", took)
	})
}

func TestACostlyHotKeyDoesNotHoldItsNeighboursWrites(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tellOnce(t, costly, func(s *story) {
		bot, neighbours := s.recorders(s.oracle.nameIn(0, card, "hot")), s.recorders(s.cardsOfShard0()...)
		var waits []time.Duration
		send := neighbours.send
		neighbours.send = func(l *caller, done func(*api.Error)) {
			began := s.now
			send(l, func(err *api.Error) { waits = append(waits, s.now-began); done(err) })
		}
		bot.start(6000)
		s.run(5 * time.Second)
		neighbours.start(50)
		s.run(4 * time.Second)
		bot.perSecond, neighbours.perSecond = 0, 0
		s.run(3 * time.Second)
		slices.Sort(waits)
		median := waits[len(waits)/2]
		t.Logf("the neighbours' median was %v, and %d of the bot's events were saved", median, bot.served)
		s.expect(median < 150*time.Millisecond && neighbours.failed() == 0, "the neighbours' median was %v, and %d of their events failed", median, neighbours.failed())
	})
}
