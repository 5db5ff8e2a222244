package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// saveWhileFrozen stops a machine with its clocks, and wakes it some time after a write, cut off from its peers.
func (s *story) saveWhileFrozen(m *machine, longer time.Duration) (_ *write, lost time.Duration) {
	frozenAt := s.now
	m.process.pause()
	s.isolate(m)
	w := s.save()
	s.run(longer)
	m.bootedAt += s.now - frozenAt
	m.jumpMs = (frozenAt - s.now).Milliseconds()
	s.after(3*time.Second, func() { m.jumpMs = 0 })
	m.process.resume()
	return w, s.now - frozenAt
}

func TestACopyThatWasFrozenWithItsClockAnswersNothingStale(t *testing.T) {
	for name, isNew := range map[string]bool{"an old connection": false, "a new connection": true} {
		ask := func(s *story, m *machine, mode wire.Mode, longer time.Duration) {
			w, _ := s.saveWhileFrozen(m, longer)
			if isNew {
				m.process.probersClock = replicaset.CallerClock{}
			}
			for range 70 { // the oracle judges each answer, and the staleness that it claims
				m.process.serveRead(&read{key: w.key, mode: mode, arrivedAt: s.now})
				s.run(50 * time.Millisecond)
			}
		}
		t.Run(name+" to a primary", func(t *testing.T) {
			tellUnderBothRules(t, threeNodes, func(s *story) { ask(s, s.n1, wire.Primary, 0) })
		})
		t.Run(name+" to a secondary", func(t *testing.T) {
			tellUnderBothRules(t, threeNodes, func(s *story) { ask(s, s.n3, wire.Secondary, time.Second) })
			tellUnderBothRules(t, threeNodes, func(s *story) { ask(s, s.n3, wire.Secondary, 3*time.Second) })
		})
	}
}

func TestAClientOnAFrozenPrimarysMachineGetsNoStaleAnswer(t *testing.T) {
	tellUnderBothRules(t, threeNodes, func(s *story) {
		l, earlier := s.callers.add(client.Config{Boot: wire.Boot(s.n1.id)}), s.save()
		for range 5 {
			k := s.awaitEnd(l.ask(looseTimeout, api.Check{}, earlier.key))
			s.expect(k.err == nil && k.answers[0].served.Role == api.RolePrimary, "before the freeze, %v got %+v and %v", k, k.answers, k.err)
			s.run(200 * time.Millisecond)
		}
		w, lost := s.saveWhileFrozen(s.n1, 0)
		l.bornAt += lost
		k := s.awaitEnd(l.ask(5*time.Second, api.Check{}, w.key)) // the oracle refuses an answer that lacks w
		s.expect(k.err == nil, "%v failed: %v", k, k.err)
		s.run(3 * time.Second)
	})
}

func TestACallerThatWasFrozenBeforeItsPrimaryGetsNoStaleAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		freezes     int
		lost        time.Duration
		asksBetween bool
	}{
		"with a call between the freezes": {1, time.Second, true},
		"for longer than the primary":     {1, 4 * time.Second, false},
		"briefly and often":               {10, 150 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			tellUnderBothRules(t, threeNodes, func(s *story) {
				l, earlier := s.callers.add(client.Config{}), s.save()
				s.awaitEnd(l.ask(looseTimeout, api.Check{}, earlier.key))
				for range c.freezes {
					s.freezeCaller(l, c.lost)
					if c.asksBetween {
						s.awaitEnd(l.ask(looseTimeout, api.Check{}, earlier.key))
					}
				}
				w, _ := s.saveWhileFrozen(s.n1, 0)
				k := s.awaitEnd(l.ask(5*time.Second, api.Check{}, w.key)) // the oracle refuses an answer that lacks w
				s.expect(k.err == nil, "%v failed: %v", k, k.err)
				s.run(3 * time.Second)
			})
		})
	}
}

func TestAWallClockThatIsSetOnWakingTellsAPrimaryThatWasFrozenWithItsCaller(t *testing.T) {
	tellUnderBothRules(t, threeNodes, func(s *story) {
		l, w := s.freezeWithCaller()
		s.n1.jumpMs = 0
		k := s.awaitEnd(l.ask(5*time.Second, api.Check{}, w.key)) // the oracle refuses an answer that lacks w
		s.expect(k.err == nil, "%v failed: %v", k, k.err)
	})
}

// Nothing on the two machines tells them that they have lost time. The oracle refuses an answer that lacks w, flagged or not.
func TestACallerThatIsFrozenWithItsPrimaryGetsNoStaleAnswer(t *testing.T) {
	for name, check := range map[string]func(*story, *caller, *write) *call{
		"a check without an event": func(_ *story, l *caller, w *write) *call { return l.ask(5*time.Second, api.Check{}, w.key) },
		"a check that saves after": func(s *story, l *caller, _ *write) *call { return l.check(5*time.Second, savingAfter, s.pay()) },
		"a short one":              func(s *story, l *caller, _ *write) *call { return l.check(20*time.Millisecond, savingAfter, s.pay()) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, threeNodes, func(s *story) {
				l, w := s.freezeWithCaller()
				s.awaitEnd(check(s, l, w))
				s.run(3 * time.Second)
			})
		})
	}
}

func TestACallerThatIsFrozenWithAStandInGetsNoStaleAnswer(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		for range 3 {
			s.awaitReply(s.ask(s.n2, wire.Secondary))
			s.run(time.Second)
		}
		s.untilN2StandsIn()
		w, lost := s.saveWhileFrozen(s.n2, 0)
		s.n2.process.probersLost = lost
		r := &read{key: w.key, mode: wire.Quorum, arrivedAt: s.now}
		s.n2.process.serveRead(r)
		s.awaitReply(r)
		s.run(3 * time.Second)
	})
}

// By its own clock, the successor may still answer under the old primary's promise.
func TestASuccessorThatWasFrozenWithItsClockAnswersNothingStale(t *testing.T) {
	tellUnderBothRules(t, threeNodes, func(s *story) {
		s.intercept(2, 0, replica.Vote)
		s.handOverToN2()
		s.until("the release", func() bool { return s.n2.view(0).InterimUntil != 0 })
		w, _ := s.saveWhileFrozen(s.n2, 0)
		r := &read{key: w.key, mode: wire.Primary, arrivedAt: s.now}
		s.n2.process.serveRead(r) // the oracle judges the answer
		s.awaitReply(r)
		s.run(3 * time.Second)
	})
}

// freezeWithCaller stops n1 and a caller of its own with their clocks, until a successor has saved a write.
func (s *story) freezeWithCaller() (*caller, *write) {
	l, earlier := s.callers.add(client.Config{}), s.save()
	for range 5 {
		s.awaitEnd(l.ask(looseTimeout, api.Check{}, earlier.key))
		s.run(200 * time.Millisecond)
	}
	w, lost := s.saveWhileFrozen(s.n1, 0)
	l.bornAt += lost
	return l, w
}

// freezeCaller stops a caller with its monotonic clock.
func (s *story) freezeCaller(l *caller, lost time.Duration) {
	l.pause()
	s.run(lost)
	l.bornAt += lost
	l.resume()
}

// Each freeze begins just after a handover or a primary's silence has, so that it meets successors and stand-ins too.
func TestClocksFreezeInHandoversAndFailovers(t *testing.T) {
	tellUnderBothRules(t, threeNodes, func(s *story) {
		s.probes.start(5 * time.Millisecond)
		for range 6 {
			s.expectService()
			upset, frozen := pick(s.rand, s.n1, s.n1, s.n2), pick(s.rand, s.machines...)
			stay, reconnect := func() {}, func() {}
			if host := upset.process.host; s.chance(0.5) {
				upset.process.step(host.Leave)
				stay = func() { upset.process.step(host.Stay) }
				s.run(s.between(0, 30*time.Millisecond))
			} else {
				reconnect = s.isolate(upset)
				s.readEverywhere(s.between(0, 700*time.Millisecond))
			}
			lost := s.between(50*time.Millisecond, 2*time.Second)
			frozen.process.pause()
			rejoin := s.isolate(frozen)
			s.run(lost / 8)
			reconnect()
			s.run(lost - lost/8)
			frozen.bootedAt += lost
			frozen.jumpMs = -lost.Milliseconds()
			frozen.process.resume()
			s.readEverywhere(600 * time.Millisecond)
			stay()
			rejoin()
			frozen.jumpMs = 0
			s.run(5 * time.Second)
		}
	})
}

func TestABusySecondaryProvesItsFreshnessInAFewRoundTrips(t *testing.T) {
	tell(t, threeNodes.with(func(s *shape) { s.latency = 300 * time.Microsecond }), func(s *story) {
		for range 200 {
			s.probes.newWrite(0, 1, 0).send(s.n1)
			s.run(s.between(0, 5*time.Millisecond))
			s.n3.process.probersClock = replicaset.CallerClock{} // as on a new connection
			r := &read{key: s.oracle.keyWithRoom(0, 0), mode: wire.Secondary, arrivedAt: s.now}
			s.n3.process.serveRead(r)
			for !r.done {
				s.run(100 * time.Microsecond)
			}
			waited := s.now - r.arrivedAt
			s.expect(r.answered() && waited < 8*time.Millisecond, "after %v, the read got %v", waited, r.reply.Status)
		}
	})
}

func TestASuccessorAnswersANewConnectionsCheckDuringItsElection(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.handOverToN2()
		s.n1.syncDelay, s.n3.syncDelay = 40*time.Millisecond, 40*time.Millisecond
		s.run(5 * time.Millisecond)
		k := s.awaitEnd(s.callers.add(client.Config{}).check(10*time.Millisecond, savingAfter, s.pay()))
		s.expect(!s.leads(s.n2), "the election was over before the check")
		s.expect(k.err == nil, "%v failed: %v", k, k.err)
	})
}

func TestAPrimaryAnswersANewConnectionsCheckWhileItLogsTheSender(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.run(time.Second)
		for _, m := range s.machines {
			m.syncDelay = 40 * time.Millisecond
		}
		k := s.awaitEnd(s.callers.add(client.Config{}).check(10*time.Millisecond, savingAfter, s.pay()))
		s.expect(k.err == nil && k.answers[0].served.Role == api.RolePrimary, "%v got %+v and %v", k, k.answers, k.err)
	})
}
