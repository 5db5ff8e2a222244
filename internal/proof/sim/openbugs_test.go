package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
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
	knownbug.Expect(t, outages, failed > 0, "%d checks fail a second later, though TCP is open", failed)
}

const outages = "journal/bugs/outages-at-the-limits.md"

func TestKnownOneHugeRequestHoldsItsShardsWrites(t *testing.T) {
	skipIfShort(t)
	var waited time.Duration
	tellOnce(t, costly, func(s *story) {
		w, hot := s.newCrowd(1), s.oracle.nameIn(0, card, "hot")
		l, events, isDone := w.callers[0], make([]api.Event, 4000), false
		s.run(time.Second)
		for i := range events {
			events[i] = w.newEvent(l, hot, 0, "")
		}
		s.expect(s.timeToSave() < 100*time.Millisecond, "a write is slow without the request")
		l.start(client.NewRecord(l.view, l.options(time.Minute), events, receiver[[]api.Result](func([]api.Result, *api.Error) { isDone = true })), len(events))
		s.run(100 * time.Millisecond)
		waited = max(waited, s.timeToSave())
		s.until("the request's end", func() bool { return isDone })
		s.run(5 * time.Second)
	})
	knownbug.Expect(t, outages, waited > time.Second, "another card's write waits for %v", waited)
}

func TestKnownUnderRules7WritesWaitForASecondarysLoad(t *testing.T) {
	waits := false
	tellOnce(t, shortTail.with(func(s *shape) { s.oldRules = codec.RulesV7 }), func(s *story) {
		s.beginEndlessLoad()
		s.n1.kill()
		w := s.probes.newWrite(0, 1, 0)
		w.keepTrying(int(time.Minute / writeTimeout))
		waits = !s.runUntil(refusalLimit, func() bool { return w.outcomes != nil })
		s.planner.raiseRules()
	})
	knownbug.Expect(t, outages, waits, "no write is saved within %v", refusalLimit)
}

func TestKnownUnderRules7AnOutgrownNodeStopsWrites(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	refused := 0
	tellOnce(t, crowded.with(func(s *shape) { s.shards, s.oldRules = 3, codec.RulesV7 }), func(s *story) {
		s.fill()
		s.n3.stateBudget = smallBudget
		s.restart(s.n3)
		s.run(5 * time.Second)
		w := s.newWriters(1, 10)
		w.start(200)
		s.run(2 * time.Second)
		w.perSecond = 0
		s.run(time.Second)
		refused += w.sent - w.served
		s.n3.stateBudget = 0
		s.run(5 * time.Second)
	})
	knownbug.Expect(t, outages, refused > 0, "%d writes are unsaved, though two nodes have room", refused)
}

func TestKnownAShortStallElectsOtherPrimaries(t *testing.T) {
	skipIfShort(t)
	elections := 0
	tellOnce(t, oneCore.with(func(s *shape) { s.alsoOverTCP = false }), func(s *story) {
		s.run(6 * time.Second) // the handovers of the start have their rest
		v := s.startService(20)
		v.offer(2.2, 0.1)
		s.run(time.Second / 2)
		before := s.epochs()
		s.pauseFor(30*time.Millisecond, s.n1)
		s.run(time.Second / 2)
		elections += s.epochs() - before
		v.expectRecovery()
		v.offer(0, 0)
	})
	knownbug.Expect(t, outages, elections > 0, "a stall of 30 ms begins %d epochs on overloaded nodes", elections)
}

func TestKnownABotsOnsetFailsOtherChecks(t *testing.T) {
	skipIfShort(t)
	failed, sent := 0, 0
	tellOnce(t, oneCore.with(func(s *shape) { s.alsoOverTCP = false }), func(s *story) {
		v := s.startService(50)
		bot, before := s.newCrowd(2).newBot(), *v.payments
		s.expect(before.failed() == 0, "checks fail without the bot")
		bot.start(10 * v.payments.perSecond)
		s.run(time.Second / 4)
		bot.perSecond = 0
		failed, sent = v.payments.failed(), v.payments.sent-before.sent
		v.expectRecovery()
		v.offer(0, 0)
		s.until("the bot's events", func() bool { return bot.unsaved() == 0 })
	})
	knownbug.Expect(t, outages, failed > sent/100, "%d of %d other checks fail as a bot of ten times the traffic begins", failed, sent)
}

// It shows in about one story of five.
func TestKnownAnOverloadsOnsetFlagsACardThatLacksNothing(t *testing.T) {
	skipIfShort(t)
	isFlagged := false
	tellTimes(t, oneCore, 40, func(s *story) {
		if isFlagged {
			return
		}
		v, other := s.startService(50), s.newCrowd(1).callers[0]
		v.offer(2.5, 0)
		bot := v.tryCardSlowly()
		a := bot.expectAllAttemptsOrAFlag(other)
		isFlagged = a.Value == int64(bot.sent) && a.Doubt() != ""
		v.expectRecovery()
		v.payments.perSecond = 0
	})
	knownbug.Expect(t, "journal/bugs/needless-flags-that-remain.md", isFlagged, "a count of all attempts is flagged in an overload that is no flood")
}
