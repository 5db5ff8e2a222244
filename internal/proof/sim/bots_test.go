package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
)

func (w *crowd) givenUp() (n int) {
	for _, l := range w.callers {
		n += int(l.core.Stats().AbandonedEvents)
	}
	return n
}

// The bot's clients have memory for a third of its events. A handover of its card's shard must not flag that shard's other cards.
func TestABotOf20000ChecksLosesNoEventAndHarmsNoOtherCheck(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v, bot := s.startService(50), &crowd{story: s, isBot: true}
		v.offer(0.4, 0.4)
		for range 2 {
			bot.callers = append(bot.callers, s.callers.add(client.Config{MaxPendingBytes: 96 << 20}))
		}
		bot.payAtDevice("bot", func() string { return "bot" })
		bot.start(20_000)
		s.run(time.Second / 4)
		onset := *v.payments
		s.run(time.Second - afterLastAttempt)
		early := bot.sent // the later attempts race with the next, or are too young to be named
		s.run(afterLastAttempt)
		bot.sent++
		a := bot.checkUnjudged(v.payments.callers[0], "bot", 0, 0).Answers[0]
		s.expect(a.Value > int64(early) || a.Served.MayMissConcurrent, "an answer counts %d of %d old attempts, with no flag", a.Value, early)
		s.handOver(shardID(a.Served.Shard))
		s.run(2 * time.Second)
		bot.perSecond = 0
		harmed, sent := v.payments.failed()+v.payments.doubted-onset.failed()-onset.doubted, v.payments.sent-onset.sent
		t.Logf("%d of %d other checks failed or were flagged, and %d events wait", harmed, sent, bot.unsaved())
		s.expect(harmed <= sent/1000, "%d of %d other checks failed or were flagged", harmed, sent)
		s.run(2 * time.Second)
		s.expect(bot.unsaved()+bot.givenUp() == 0, "%d of the bot's events are unsaved, and %d were given up", bot.unsaved(), bot.givenUp())
		last := bot.expectAllAttemptsOrAFlag(v.payments.callers[0])
		s.expect(last.Doubt() == "", "the flag outlasts the bot's events")
		v.offer(0, 0)
	})
}

// A device stands for the merchant. Updates cost so much that the sale's events alone fill the nodes.
func TestASaleWhoseEventsFillTheNodesSparesOtherChecks(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore.with(func(s *shape) { s.applyPerUpdate *= 3 }), func(s *story) {
		v, sale := s.newService(20), &crowd{story: s, isBot: true}
		v.offer(0.1, 0)
		s.run(time.Second / 2)
		v.offer(0.7, 0)
		for range 4 {
			sale.callers = append(sale.callers, s.callers.add(client.Config{MaxPendingBytes: 128 << 20}))
		}
		sale.payAtDevice("sale", func() string { return fmt.Sprint("buyer", sale.sent) })
		sale.start(16_000)
		s.run(time.Second)
		sent, failed := v.payments.sent, v.payments.failed()
		s.run(3 * time.Second / 2)
		sale.perSecond = 0
		sent, failed = v.payments.sent-sent, v.payments.failed()-failed
		s.expect(failed <= sent/1000, "%d of %d ordinary checks failed", failed, sent)
		v.offer(0, 0)
		s.until("the sale's events", func() bool { return sale.unsaved() == 0 })
		s.expect(sale.givenUp() == 0, "%d of the sale's events were given up", sale.givenUp())
	})
}

func TestABotThatGrowsSlowlyIsHot(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v := s.newService(50)
		bot := v.payments.newBot()
		for _, load := range []float64{0.2, 0.2, 0.2, 0.2, 0.4, 0.8, 1.4} {
			v.offer(min(load/2, 0.2), 0.2)
			bot.setRate(load * oneCoreCapacity)
			s.run(3 * time.Second / 4)
		}
		bot.perSecond = 0
		v.offer(0, 0)
		failed := v.payments.failed()
		t.Logf("%d of %d payments failed, and %d of the bot's %d failures were hot_key", failed, v.payments.sent, bot.shedAsHot, bot.failed())
		s.expect(failed <= v.payments.sent/100 && bot.shedAsHot >= bot.failed()/2, "payments failed, or the bot wasn't hot")
		s.until("the events of refused checks", func() bool { return bot.unsaved() == 0 })
	})
}

// Its type declares no rate, so the merchant is hot all the time.
func TestABigMerchantIsNotHeldBackWhileItsNodeKeepsUp(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v, merchant := s.startBigMerchant(0.8)
		merchant.isBot = true // a check that a stall makes late may fail as hot_key
		s.stallNodes(10, 100*time.Millisecond, 5*time.Millisecond)
		merchant.perSecond = 0
		v.offer(0, 0)
		for _, l := range merchant.callers {
			s.expect(l.core.Stats().HeldBackChecks == 0, "%v held checks back", l)
		}
	})
}

// Its events are more than the nodes can save, and its clients soon have no memory to keep them in.
func TestNodesPushBackTheWritesOfABotThatWouldFillThem(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v, bot := s.startService(50), &crowd{story: s, isBot: true}
		bot.callers = append(bot.callers, s.callers.add(client.Config{MaxPendingBytes: 64 << 20}))
		bot.payAtDevice("bot", func() string { return "bot" })
		bot.start(45_000)
		s.run(time.Second / 4)
		onset := *v.payments
		s.run(3 * time.Second)
		bot.perSecond = 0
		v.offer(0, 0)
		harmed, sent := v.payments.failed()+v.payments.doubted-onset.failed()-onset.doubted, v.payments.sent-onset.sent
		s.expect(harmed <= sent/1000 && bot.givenUp() > 0, "%d of %d other checks failed or were flagged, and %d events were given up", harmed, sent, bot.givenUp())
		s.until("the bot's events", func() bool { return bot.unsaved() == 0 })
	})
}

// Its type declares no rate, and it is a third of the checks.
func TestABigMerchantLosesOnlyTheChecksThatItsNodeCannotAnswer(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v, merchant := s.startBigMerchant(0.7)
		merchant.isBot = true
		for _, load := range []float64{1.5, 0.9} { // the cuts of a surge must end with it
			v.offer(load*2/3, 0.9)
			merchant.setRate(load / 3 * oneCoreCapacity)
			s.run(time.Duration(float64(time.Second) / load / load))
		}
		before := *merchant
		s.run(time.Second / 2)
		failed, sent := merchant.failed()-before.failed(), merchant.sent-before.sent
		s.expect(failed <= sent/100, "at nine tenths of the capacity, %d of the merchant's %d checks failed", failed, sent)
		merchant.perSecond = 0
		v.offer(0, 0)
		s.until("the events of refused checks", func() bool { return merchant.unsaved() == 0 })
	})
}

// A confirmation between these zones often takes a third of a check's timeout, however idle the nodes are.
func TestABotsEventsAreSavedBetweenFarZones(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore.with(func(s *shape) { s.latency = 700 * time.Microsecond }), func(s *story) {
		v, bot := s.newService(10), s.newCrowd(2).newBot()
		v.offer(0.3, 0)
		s.run(time.Second / 2)
		bot.payAtDevice("bot", func() string { return "bot" })
		bot.start(20_000)
		s.run(time.Second / 2)
		bot.perSecond = 0
		s.run(time.Second)
		s.expect(bot.shedAsHot > 1000 && bot.unsaved() == 0, "%d of the bot's checks were refused, and %d events still wait", bot.shedAsHot, bot.unsaved())
		v.offer(0, 0)
	})
}

// Each attempt that a client kept back would flag all of the merchant's other payments.
func TestAShortSurgeOfASaleFlagsHardlyAnyOfItsPayments(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v, merchant := s.startBigMerchant(0.8)
		merchant.isBot = true
		before := *merchant
		for _, load := range []float64{1.6, 0.8, 0.8, 0.8} {
			v.offer(load*2/3, 0.8)
			merchant.setRate(load / 3 * oneCoreCapacity)
			s.run(time.Second / 5)
		}
		merchant.perSecond = 0
		v.offer(0, 0)
		cut, flagged, answered := merchant.shed-before.shed, merchant.doubted-before.doubted, merchant.served-before.served
		t.Logf("%d of the merchant's checks were cut, and %d of %d answers were flagged", cut, flagged, answered)
		s.expect(cut > 100 && flagged <= answered/50, "%d checks were cut, and %d of %d answers were flagged", cut, flagged, answered)
	})
}
