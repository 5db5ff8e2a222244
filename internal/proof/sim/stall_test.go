package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/wire"
)

// A virtual machine may lose most of its CPU for a moment. If that lasts, its node refuses writes, as it would in an overload.
func TestAPassingStallShedsNothing(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	const payloadBytes, perSecond = 1000, 1500
	const usual, stalled = 100 * time.Nanosecond, 3 * time.Microsecond
	for _, c := range []struct {
		clients int
		stall   time.Duration
	}{{2, time.Second / 2}, {200, time.Second / 2}, {2, time.Second}, {200, time.Second}} {
		t.Run(fmt.Sprint(c.clients, " clients for ", c.stall), func(t *testing.T) {
			t.Parallel()
			tellOnce(t, crowded.with(func(s *shape) { s.applyPerByte = usual }), func(s *story) {
				w := s.newWriters(c.clients, payloadBytes)
				w.start(perSecond)
				s.run(time.Second / 2)
				s.applyPerByte = stalled
				s.run(c.stall)
				s.applyPerByte = usual
				s.run(2 * c.stall)
				w.perSecond = 0
				s.run(promised)
				s.expect(c.stall < time.Second || s.stats["refused: write_backlog"] > 0, "the stall caused no refusal")
				s.expect(w.served == w.sent, "%d of %d events were saved, and %d shed", w.served, w.sent, w.shed)
			})
		})
	}
}

// A refusal would flag answers for seconds.
func TestShortStallsRefuseNoEvent(t *testing.T) {
	const usual, stalled = 20 * time.Nanosecond, 2 * time.Microsecond
	tellOnce(t, crowded.with(func(s *shape) { s.applyPerByte = usual }), func(s *story) {
		w := s.newWriters(20, 1000)
		w.start(1500)
		for range 2 {
			s.run(3 * time.Second / 2)
			s.applyPerByte = stalled
			s.run(300 * time.Millisecond)
			s.applyPerByte = usual
		}
		s.run(time.Second / 2)
		w.perSecond = 0
		s.run(promised)
		s.expect(s.stats["refused: write_backlog"] == 0 && w.served == w.sent, "%d writes were refused", s.stats["refused: write_backlog"])
	})
}

func TestAStallOfAllNodesStartsNoElection(t *testing.T) {
	for _, stall := range []time.Duration{600 * time.Millisecond, 2 * time.Second, time.Minute} {
		tell(t, datacentre.with(func(s *shape) { s.nodes, s.shards = 6, 12 }), func(s *story) {
			before := s.epochs()
			s.offer(s.n1)
			for _, m := range s.machines {
				m.process.pause()
				s.after(stall+s.between(0, 100*time.Millisecond), m.process.resume)
			}
			s.run(stall + 120*time.Millisecond)
			s.expect(s.readEverywhere(10 * time.Millisecond)[wire.RolePrimary] > 0, "after a stall of %v, n1 has no lease", stall)
			s.run(time.Second)
			s.expect(s.epochs() == before, "a stall of %v began %d epochs", stall, s.epochs()-before)
		})
	}
}

// The consumers fill four fifths of the nodes' time, so the stall's backlog takes four times as long to work off.
func TestAStallOfABusyFleetLosesNoEventThatCanWait(t *testing.T) {
	skipIfShort(t)
	const nodes, load, stall, timeout = 15, 0.8, 3 * time.Second / 2, 15 * time.Second
	fleet := crowded.with(func(s *shape) {
		s.nodes, s.shards, s.applyPerByte, s.applyPerUpdate = nodes, 2*nodes, 0, 500*time.Microsecond
	})
	capacity := nodes * float64(time.Second) / float64(fleet.applyPerUpdate) / float64(fleet.copies*updatesPerEvent)
	tellOnce(t, fleet, func(s *story) {
		w := s.newWriters(nodes/3, 1000)
		w.timeout = timeout
		w.start(load * capacity)
		s.run(time.Second)
		for _, m := range s.machines {
			m.process.pause()
			s.after(stall, m.process.resume)
		}
		s.run(stall + time.Duration(1.5*load/(1-load)*float64(stall)))
		s.expect(s.stats["refused: write_backlog"] > 0, "the stall caused no refusal")
		s.expect(w.failed() == 0, "%d of %d calls failed", w.failed(), w.sent)
		w.expectPrompt(2 * promised)
		s.expect(w.served == w.sent, "%d calls still wait", w.sent-w.served)
	})
}

// The oldest check in a shard's queue is its probe. By the time of its answer, it has waited for so long that any copy may give that.
func TestAQueueOfChecksEndsOnceItsPrimaryAnswersAgain(t *testing.T) {
	const timeout = 2 * time.Second
	for _, delay := range []time.Duration{3 * timeout / 8, 5 * timeout / 8, 3 * timeout / 4} {
		tellOnce(t, crowded.with(func(s *shape) { s.latency = 5 * time.Millisecond }), func(s *story) {
			w := s.newCrowd(1).checkers(s.crowdCards()[:1], true)
			w.timeout, w.isBot = timeout, true // its one card is hot
			w.start(1000)
			s.run(time.Second / 2)
			s.network.delays[link{w.callers[0].id, s.n1.id}] = delay
			s.run(2 * timeout)
			s.heal()
			s.run(timeout)
			w.expectPrompt(2 * promised)
		})
	}
}

// If waiting cost a fleet's clients much more than answers do, they would have no CPU left to notice the end of a stall.
func TestAStallOfAFleetCostsItsClientsLittleWork(t *testing.T) {
	const clients, stall = 20, 10 * time.Second
	tellOfFleetWithDatagrams(t, func(s *story) {
		w := s.newCrowd(clients).checkers(s.crowdCards(), true)
		w.connect()
		w.timeout = 50 * time.Millisecond
		w.start(float64(clients * s.nodes))
		s.run(2 * time.Second)
		healthy := w.workOfASecond()
		for _, m := range s.machines {
			m.process.pause()
			s.after(stall+s.between(0, 300*time.Millisecond), m.process.resume)
		}
		s.run(stall - time.Second)
		stalled := w.workOfASecond()
		s.run(3 * time.Second)
		dials, _ := w.handshakes()
		t.Logf("a second took %d packets and timers, and %d in the stall, which cost %d dials", healthy, stalled, dials)
		s.expect(stalled < healthy*8/5 && dials <= 3*clients, "the stall cost too much")
		w.expectPrompt(promised)
	})
}

func TestALateCheckCostsHardlyMorePacketsThanAnAnsweredOne(t *testing.T) {
	skipIfShort(t)
	tellOfFleetWithDatagrams(t, func(s *story) {
		w, l := s.busyFleetClient()
		w.timeout, w.perSecond = 10*time.Millisecond, 50
		packetsPerCheck := func(delay time.Duration) float64 {
			for _, m := range s.machines {
				s.network.delays[link{m.id, l.id}] = delay
			}
			s.run(time.Second)
			packets, checks := l.packets, w.sent
			s.run(2 * time.Second)
			return float64(l.packets-packets) / float64(w.sent-checks)
		}
		if answered, late := packetsPerCheck(0), packetsPerCheck(25*time.Millisecond); late > 1.2*answered {
			t.Errorf("an answered check took %.1f packets, and a late one %.1f", answered, late)
		}
		w.perSecond = 0
	})
}

// Each report of a node that is only slow has clients ping it, and sends their reads to its peers as well.
func TestNodesThatKeepPausingAreSeldomReportedSilent(t *testing.T) {
	tellOfFleetWithDatagrams(t, func(s *story) {
		w := s.newCrowd(40).checkers(s.crowdCards(), true)
		w.connect()
		w.timeout = 20 * time.Millisecond
		w.start(4000)
		reported, pauses := 0, 0
		for round := range 60 {
			paused := round % 3
			for i, m := range s.machines {
				if i%3 == paused {
					m.process.pause()
					s.after(20*time.Millisecond, m.process.resume)
				}
			}
			s.run(19 * time.Millisecond)
			for i, m := range s.machines {
				if i%3 != paused && round >= 20 {
					pauses++
					reported += min(len(m.process.host.SilentPeers()), 1)
				}
			}
			s.run(11 * time.Millisecond)
		}
		w.perSecond = 0
		t.Logf("witnesses reported %d of %d pauses", reported, pauses)
		s.expect(reported < pauses/10, "witnesses reported %d of %d pauses", reported, pauses)
	})
}
