package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/wire/api"
)

// oneCore has nodes of one core each, whose costs are about four times those of real ones in the service shape.
var oneCore = crowded.with(func(s *shape) {
	s.oneCore, s.datagrams, s.alsoOverTCP, s.shards, s.latency = true, true, true, 48, 100*time.Microsecond
	s.perAnswer, s.perPacket, s.applyPerByte, s.applyPerUpdate = 25*time.Microsecond, 28*time.Microsecond, 0, 7*time.Microsecond
})

const (
	// oneCoreCapacity is the most checks a second, with their share of batches, of which three such nodes answer 99% within 8 ms.
	oneCoreCapacity = 7000
	paymentTimeout  = 10 * time.Millisecond
	// A consumer sends a batch of eventsPerBatch for every checksPerBatch.
	eventsPerBatch, checksPerBatch = 56, 10
)

// service is a payments service, whose checks save after, and the consumers that bring the other events.
type service struct {
	payments, consumers *crowd
}

func (s *story) newService(clients int) service {
	v := service{s.newCrowd(clients), s.newCrowd(2)}
	v.payments.payWith(s.anyKey)
	v.consumers.send = func(l *caller, done func(*api.Error)) {
		events := make([]api.Event, eventsPerBatch)
		for i := range events {
			events[i] = v.consumers.newEvent(l, s.anyKey(), i, "")
		}
		l.start(client.NewRecord(l.view, l.options(0), events, receiver[[]api.Result](func(_ []api.Result, err *api.Error) { done(err) })), eventsPerBatch)
	}
	return v
}

func (s *story) anyKey() string { return fmt.Sprint("any", s.rand.IntN(5000)) }

// payWith makes each call a check of four entities, which saves its event for a card and a device.
func (w *crowd) payWith(nextCard func() string) {
	w.timeout = paymentTimeout
	w.send = func(l *caller, done func(*api.Error)) {
		card, device := nextCard(), w.anyKey()
		event := w.newEvent(l, card, 0, "")
		event.ID += card
		event.Fields = append(event.Fields, api.String("device", device))
		questions := append(countOf(card), api.Question{Entity: "device", Key: device, Object: "count", Window: window}, countOf(w.anyKey())[0], countOf(w.anyKey())[0])
		check := api.Check{Questions: questions, Event: &event, Save: api.SaveAfter, OnResult: func(r api.Result) {
			w.expect(r.Status == api.Saved, "the event of a check ended as %v: %v", r.Status, r.Err)
		}}
		l.start(client.NewCheck(l.view, l.options(w.timeout), check, nil, receiver[api.CheckResult](func(r api.CheckResult, err *api.Error) {
			if slices.ContainsFunc(r.Answers, func(a api.Answer) bool { return a.Doubt() != "" }) {
				w.doubted++
			}
			done(err)
		})), 6)
	}
}

// offer sets the checks and the batches, each as a multiple of the capacity.
func (v service) offer(checks, batches float64) {
	capacity := oneCoreCapacity * float64(len(v.payments.machines)) / 3
	v.payments.setRate(checks * capacity)
	v.consumers.setRate(batches * capacity / checksPerBatch)
}

func (w *crowd) setRate(perSecond float64) {
	if w.perSecond == 0 {
		w.start(perSecond)
	}
	w.perSecond = perSecond
}

// newBot returns a bot that pays with one card, through these clients.
func (w *crowd) newBot() *crowd {
	bot := &crowd{story: w.story, callers: w.callers, isBot: true}
	bot.payWith(func() string { return "bot" })
	return bot
}

func (w *crowd) failed() int { return w.shed + w.timedOut }

func (w *crowd) unsaved() (n int) {
	for _, l := range w.callers {
		n += l.core.Unsaved()
	}
	return n
}

// usualLoad is the share of their capacity at which the nodes run before and after each test's trouble.
const usualLoad = 0.6

// startService returns once every client has its connections, and the load is the usual one.
func (s *story) startService(clients int) service {
	v := s.newService(clients)
	v.offer(usualLoad/4, usualLoad/4)
	s.run(time.Second / 2)
	v.offer(usualLoad, usualLoad)
	s.run(time.Second / 4)
	return v
}

// expectRecovery has every check answered within 8 ms from 2 s after the trouble, and every event saved in the end.
func (v service) expectRecovery() {
	w := v.payments
	v.offer(usualLoad, usualLoad)
	w.run(2 * time.Second)
	w.expectPrompt(promisedAnswer)
	v.consumers.perSecond = 0
	w.until("the events of refused checks", func() bool { return w.unsaved() == 0 })
	w.until("the consumers' batches", func() bool { return v.consumers.served == v.consumers.sent })
}

func TestASurgeCostsOnlyItsExcessInEachSecond(t *testing.T) {
	skipIfShort(t)
	for name, surge := range map[string]struct {
		checks, batches float64
	}{
		"all traffic doubles":   {2 * usualLoad, 2 * usualLoad},
		"four times the checks": {4, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellOnce(t, oneCore, func(s *story) {
				v := s.startService(50)
				v.offer(surge.checks, surge.batches)
				s.run(time.Second / 2)
				for range 2 {
					before := v.payments.served
					s.run(time.Second / 2)
					share := float64(v.payments.served-before) * 2 / oneCoreCapacity
					t.Logf("%.0f%% of the capacity was answered", 100*share)
					s.expect(share >= 0.9, "%.0f%% of the capacity was answered", 100*share)
				}
				v.expectRecovery()
			})
		})
	}
}

// Every answer then needs half of its timeout, which no cut would change.
func TestACutEndsWithItsFloodBetweenFarZones(t *testing.T) {
	skipIfShort(t)
	const oneWay, highLoad = 2500 * time.Microsecond, 0.85
	tellOnce(t, oneCore.with(func(s *shape) { s.alsoOverTCP = false }), func(s *story) {
		for _, m := range s.machines {
			s.network.delay(oneWay, s.network.around(m.id, true, false)...)
		}
		v := s.startService(50)
		v.offer(4, 1)
		s.run(time.Second)
		v.offer(highLoad, highLoad)
		s.run(time.Second)
		before := *v.payments
		s.run(time.Second)
		shed, sent := v.payments.shed-before.shed, v.payments.sent-before.sent
		s.expect(before.shed > 0 && shed <= sent/100, "%d checks were refused in the flood, and %d of %d in the second second after it", before.shed, shed, sent)
		v.offer(0, 0)
		s.until("the events of refused checks", func() bool { return v.payments.unsaved() == 0 })
	})
}

func TestABotAlonePaysForItsChecks(t *testing.T) {
	skipIfShort(t)
	for name, ownClients := range map[string]int{"through shared clients": 0, "through its own": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellOnce(t, oneCore, func(s *story) {
				v := s.startService(50)
				bot := v.payments.newBot()
				if ownClients > 0 {
					bot = s.newCrowd(ownClients).newBot()
				}
				bot.start(8000)
				s.run(time.Second / 4)
				onset, botsOnset := *v.payments, *bot
				s.expect(onset.failed() < usualLoad*oneCoreCapacity/20, "the bot's start failed %d payments, which is over 50 ms of them", onset.failed())

				s.run(3 * time.Second / 2)
				failed, sent := v.payments.failed()-onset.failed(), v.payments.sent-onset.sent
				t.Logf("%d payments failed at first, and then %d of %d; the bot had %d answers", onset.failed(), failed, sent, bot.served)
				s.expect(failed <= sent/1000, "%d of %d payments failed beside the bot", failed, sent)
				s.expect(bot.served > botsOnset.served, "the bot was shut out")
				refused := bot.failed() - botsOnset.failed()
				s.expect(refused > 0 && bot.shedAsHot-botsOnset.shedAsHot == refused, "of the bot's %d failures, not all were hot_key", refused)
				bot.perSecond = 0
				v.expectRecovery()
				s.until("the bot's events", func() bool { return bot.unsaved() == 0 })
			})
		})
	}
}

func TestAClientThatFloodsWithManyKeysAlonePaysForThat(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v := s.startService(50)
		flood := s.newCrowd(1).checkers(s.crowdCards(), false)
		flood.timeout = paymentTimeout
		flood.start(60_000)
		s.run(time.Second / 4)
		onset := *v.payments
		s.run(time.Second)
		failed, sent := v.payments.failed()-onset.failed(), v.payments.sent-onset.sent
		s.expect(flood.shed > 0 && failed <= sent/1000, "%d of %d payments failed, and %d of the flood's checks were refused", failed, sent, flood.shed)
		flood.perSecond = 0
		v.offer(0, 0)
	})
}

// stallNodes stalls a random node in each period.
func (s *story) stallNodes(times int, period, stall time.Duration) {
	for range times {
		s.run(period)
		stalled := pick(s.rand, s.machines...).process
		stalled.pause()
		s.after(stall, stalled.resume)
	}
}

// A sale makes a merchant as hot as a bot's card. While the nodes have capacity for it, that must cost it nothing, though they stall now and then.
func TestStallsGetNoHotKeyRefused(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v := s.startService(50)
		v.offer(0.5, 0.5)
		merchant := v.payments.newBot()
		merchant.start(0.2 * oneCoreCapacity)
		s.run(time.Second / 2)
		s.stallNodes(30, 50*time.Millisecond, 5*time.Millisecond)
		merchant.perSecond = 0
		v.offer(0, 0)
		s.expect(merchant.shed == 0 && v.payments.shed == 0, "%d of the merchant's checks were refused, and %d others", merchant.shed, v.payments.shed)
	})
}

// startBigMerchant returns a service of which one key has always had a third of the checks. No check of it may fail as hot_key.
func (s *story) startBigMerchant(load float64) (v service, merchant *crowd) {
	v = s.newService(50)
	merchant = v.payments.newBot()
	merchant.isBot = false
	for _, load := range []float64{0.2, load} {
		v.offer(load*2/3, load)
		merchant.setRate(load / 3 * oneCoreCapacity)
		s.run(3 * time.Second / 4)
	}
	return v, merchant
}

// declareRate tells the nodes how many checks a second a card may get.
func (s *story) declareRate(checksPerKey int) {
	m, declared := s.planner.latest.Clone(), *s.planner.latest.Schema
	m.Schema, declared.Entities = &declared, slices.Clone(declared.Entities)
	declared.Entities[0].ChecksPerKey = checksPerKey
	for _, node := range s.machines {
		node.process.server.SetMap(m)
	}
}

func TestAKeyIsHotOnlyAboveTheRateOfItsType(t *testing.T) {
	tellOnce(t, oneCore, func(s *story) {
		s.declareRate(1000)
		merchant := s.newCrowd(1).newBot()
		for _, rate := range []float64{700, 1400} {
			merchant.setRate(rate)
			s.run(2 * time.Second)
			hot := merchant.callers[0].core.HotKeys()
			s.expect(len(hot) > 0 == (rate > 1000), "at %v checks a second, the hot keys are %v", rate, hot)
		}
		merchant.perSecond = 0
	})
}

func TestABigMerchantLosesNoMoreThanOthersInASurge(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		s.declareRate(2 * oneCoreCapacity)
		v, merchant := s.startBigMerchant(usualLoad)
		v.offer(2, usualLoad)
		merchant.setRate(oneCoreCapacity)
		s.run(time.Second / 2)
		others, own := *v.payments, *merchant
		s.run(time.Second / 2)
		share := func(now *crowd, before crowd) float64 {
			return float64(now.served-before.served) / float64(now.sent-before.sent)
		}
		ofOthers, ofMerchant := share(v.payments, others), share(merchant, own)
		// Each of its checks needs the fullest node, and four in five of the others do.
		s.expect(ofOthers < 0.9 && ofMerchant > 0.75*ofOthers, "%.2f of the merchant's checks were answered, and %.2f of the others", ofMerchant, ofOthers)
		merchant.perSecond = 0
		v.offer(0, 0)
		s.until("the events of refused checks", func() bool { return merchant.unsaved() == 0 })
	})
}

// Virtual machines stall for longer than a check waits.
func TestLongStallsOfIdleNodesHoldNoCheckBack(t *testing.T) {
	skipIfShort(t)
	tellOnce(t, oneCore, func(s *story) {
		v, merchant := s.startBigMerchant(0.25)
		v.payments.timeout, merchant.timeout = 50*time.Millisecond, 50*time.Millisecond
		s.stallNodes(8, 300*time.Millisecond, 100*time.Millisecond)
		merchant.perSecond = 0
		v.offer(0, 0)
		for _, l := range merchant.callers {
			s.expect(l.core.Stats().HeldBackChecks == 0, "%v held checks back", l)
		}
	})
}

func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("simulates a service at its capacity for some seconds")
	}
}
