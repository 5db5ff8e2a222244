package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func (s *story) killSender(l *caller, survivors ...*caller) {
	l.kill()
	s.callers.all = survivors
}

// answerAbout asks about the card of a check's event.
func (s *story) answerAbout(l *caller, k *call) answer {
	asked := s.awaitEnd(l.ask(looseTimeout, api.Check{}, k.payments[0].parts[0].key))
	s.expect(asked.err == nil, "%v failed: %v", asked, asked.err)
	return asked.answers[0]
}

func (s *story) expectCounted(l *caller, calls []*call) {
	for _, k := range calls {
		got := s.answerAbout(l, k)
		s.expect(got.complete && got.shown&k.payments[0].parts[0].bit != 0, "the event of %v doesn't count: %+v", k, got)
	}
}

func TestPendingEventsOutliveTheirSenderAndTheirPrimary(t *testing.T) {
	for name, fail := range map[string]func(*story){
		"killed":        func(s *story) { s.n1.kill() },
		"restarted":     func(s *story) { s.n1.kill(); s.after(3*time.Second, s.n1.start) },
		"without power": func(s *story) { s.n1.cutPower() },
		"cut off":       func(s *story) { s.isolate(s.n1) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, datacentre, func(s *story) {
				near, far := s.newClient(), s.newClient()
				calls := s.hideEvents(near)
				s.killSender(near, far)
				fail(s)
				s.run(time.Second)
				s.rules = nil
				s.run(replicaset.MayMissFor / 2)
				s.expectFlag(far, true, "while the events are only deposited")
				s.run(30 * time.Second)
				s.expectFlag(far, false, "within a minute")
				s.expectCounted(far, calls)
			})
		})
	}
}

func TestAnEventIsNotPendingUntilASecondCopyHasIt(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.callers.cut(append(s.callers.linksWith(s.n2), s.callers.linksWith(s.n3)...)...)
		committed := s.pendingChecks(l, 1)[0]
		s.expect(committed.payments[0].logged(), "the event was pending with no deposit and no commit")
		s.intercept(1, 0, replica.Append)
		k := s.awaitEnd(l.check(20*time.Millisecond, savingAfter, s.pay()))
		s.expect(k.err == nil && !k.pending && k.answers[0].served.MayMissConcurrent, "pending is %t, beside %+v: %v", k.pending, k.answers, k.err)
	})
}

func TestASlowOrFrozenSecondaryDelaysFewChecks(t *testing.T) {
	for _, delay := range []time.Duration{8 * time.Millisecond, 200 * time.Millisecond, time.Minute} {
		for _, slow := range []nodeID{2, 3} {
			tell(t, datacentre, func(s *story) {
				l, delayed := s.newClient(), 0
				if s.network.delays[link{slow, l.id}] = delay; delay == time.Minute {
					clear(s.network.delays)
					s.node(slow).process.pause()
				}
				for range 200 {
					k := s.awaitEnd(l.check(20*time.Millisecond, savingAfter, s.pay()))
					s.expect(k.pending && !k.answers[0].served.MayMissConcurrent, "pending is %t, beside %+v: %v", k.pending, k.answers, k.err)
					if s.run(5 * time.Millisecond); k.endedAt-k.beganAt > 5*time.Millisecond {
						delayed++
					}
				}
				s.expect(delayed <= 3, "%d checks waited for the secondary", delayed)
			})
		}
	}
}

// The sender reaches no secondary, so only the primary's hints are left of its events.
func TestRefusedEventsOfADeadSenderAreSavedOrMarked(t *testing.T) {
	for _, staysFull := range []bool{false, true} {
		tell(t, datacentre, func(s *story) {
			sender, other := s.newClient(), s.newClient()
			s.callers.cut(link{sender.id, 2}, link{sender.id, 3})
			setFull := func(full bool) {
				for _, m := range s.machines {
					m.memoryFull = full
				}
			}
			setFull(true)
			s.until("a refusal", func() bool { return s.n1.view(0).Writes == replicaset.MemoryFull })
			k := s.awaitEnd(sender.check(looseTimeout, savingAfter, s.pay()))
			s.killSender(sender, other)
			s.run(time.Second)
			setFull(staysFull)
			k.payments[0].parts[0].key.hasMarkedEvent = staysFull
			s.run(replicaset.HintLasts)
			if setFull(false); staysFull {
				s.expect(!s.answerAbout(other, k).complete, "the card is complete without an event that a check has counted")
			} else {
				s.expectCounted(other, []*call{k})
			}
		})
	}
}

// n3 has the deposits, and says so to the new primary before it freezes.
func TestFlagsLastWhileACopyIsKnownToHoldDeposits(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.callers.cut(link{near.id, 2})
		s.keepFromStanding(s.n3)
		s.expectSaved(s.pendingChecks(near, 3)...)
		calls := s.hideEvents(near)
		s.killSender(near, far)
		s.n1.kill()
		s.untilLeads(s.n2)
		s.planner.want(0, 2, 3, 1)
		s.n1.start()
		s.run(5 * time.Second)
		s.n3.process.pause()
		s.run(time.Minute)
		s.expectFlag(far, true, "while their holder is frozen")
		s.n3.process.resume()
		s.run(rollCallLimit)
		s.expectFlag(far, false, "once it has reported them")
		s.expectCounted(far, calls)
	})
}

func TestAClientThatHasYetToLearnOfDepositsWaitsForTheCommit(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.oldRules = codec.RulesV5 }), func(s *story) {
		stale := s.newClient()
		s.planner.raiseRules()
		s.run(2 * time.Second)
		s.expect(stale.view.Rules == codec.RulesV5 && s.n1.view(0).Rules > codec.RulesV5, "the client has the shard's rules")
		s.intercept(1, 0, replica.Append)
		if s.rand.IntN(2) == 0 {
			for _, conn := range slices.Clone(s.n1.process.connections) {
				conn.reset()
			}
		}
		s.callers.cut(link{stale.id, 2}, link{stale.id, 3})
		k := s.awaitEnd(stale.check(20*time.Millisecond, savingAfter, s.pay()))
		s.expect(k.err == nil && !k.pending && k.answers[0].served.MayMissConcurrent, "pending is %t, beside %+v: %v", k.pending, k.answers, k.err)
	})
}

func TestAPrimaryThatWasCutOffHasTheEventsOfItsDeadSenderSaved(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.callers.cut(link{near.id, 2}, link{near.id, 3})
		s.after(5*time.Second, s.isolate(s.n1))
		k := s.awaitEnd(near.check(30*time.Millisecond, savingAfter, s.pay()))
		s.killSender(near, far)
		s.run(time.Minute)
		s.expectCounted(far, []*call{k})
	})
}

func TestADepositLeavesItsPrimarysZone(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.putInZones("a", "a", "b")
		s.run(time.Second)
		near, far := s.newClient(), s.newClient()
		s.network.delays[link{3, near.id}] = 8 * time.Millisecond
		calls := s.hideEvents(near)
		s.killSender(near, far)
		s.n1.cutPower()
		s.n2.cutPower()
		s.heal()
		s.run(time.Minute)
		for _, k := range calls {
			s.expect(k.payments[0].logged(), "the event of %v was lost with its zone", k)
		}
	})
}

func TestAHolderThatMovesAwayAfterACrashHandsItsDepositsOver(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.nodes = 4 }), func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.callers.cut(link{near.id, pick[nodeID](s.rand, 2, 2, 3)})
		s.expectSaved(s.pendingChecks(near, 3)...)
		calls := s.hideEvents(near)
		s.killSender(near, far)
		s.n1.kill()
		s.until("an election", func() bool { return s.leads(s.n2) || s.leads(s.n3) })
		s.heal()
		s.run(s.between(0, 3*time.Second))
		s.planner.want(0, 1, 2, 4)
		s.run(time.Minute)
		s.expectFlag(far, false, "after a minute")
		s.expectCounted(far, calls)
	})
}

func TestCountedEventsOutliveTheMovesOfAllCopiesThatKnowThem(t *testing.T) {
	for _, isDeposited := range []bool{false, true} {
		tell(t, datacentre.with(func(s *shape) { s.nodes = 5 }), func(s *story) {
			sender, other := s.newClient(), s.newClient()
			if s.callers.cut(link{sender.id, 3}); !isDeposited {
				s.callers.cut(link{sender.id, 2})
			}
			s.n2.memoryFull = true
			s.until("a refusal", func() bool { return s.n1.view(0).Writes == replicaset.MemoryFull })
			k := s.awaitEnd(sender.check(looseTimeout, savingAfter, s.pay()))
			s.killSender(sender, other)
			if s.run(time.Second); isDeposited {
				s.restart(s.n1) // which forgets its hint
			}
			s.n2.memoryFull = false
			s.planner.want(0, 3, 4, 5)
			s.run(time.Minute)
			s.expect(s.n1.view(0) == nil && s.n2.view(0) == nil, "an unwanted copy has stayed")
			s.expect(k.payments[0].logged(), "the event is lost")
		})
	}
}

// moveAwayFromARefusedEvent begins to move a shard off n1 and n2, which alone know the event of a dead sender. n3 is short of memory.
func (s *story) moveAwayFromARefusedEvent() (*call, *caller) {
	sender, other := s.newClient(), s.newClient()
	s.callers.cut(link{sender.id, 3})
	s.n3.memoryFull = true
	s.until("a refusal", func() bool { return s.n1.view(0).Writes == replicaset.MemoryFull })
	k := s.awaitEnd(sender.check(looseTimeout, savingAfter, s.pay()))
	s.killSender(sender, other)
	s.planner.want(0, 4, 5, 3)
	return k, other
}

// The shard stays short of memory, so the event can only be marked, and not before its sender has had its time.
func TestDrainedNodesMayBeSwitchedOffOnceTheyHoldNoUnsavedEvents(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.nodes = 5 }), func(s *story) {
		k, other := s.moveAwayFromARefusedEvent()
		k.payments[0].parts[0].key.hasMarkedEvent = true
		for _, m := range []*machine{s.n1, s.n2} {
			isDrained := func() bool { return m.view(0) == nil && !m.process.host.ReadPath().HoldsUnsavedEvents() }
			s.expect(s.runUntil(time.Minute, isDrained), "the drain of %v never ends", m)
			m.cutPower()
		}
		s.run(replicaset.HintLasts)
		s.n3.memoryFull = false
		s.expect(!s.answerAbout(other, k).complete, "the card is complete without an event that a check has counted")
	})
}

func TestACheckIsPromptlyPendingAfterBothSecondariesHaveMoved(t *testing.T) {
	for _, areOff := range []bool{false, true} {
		tell(t, datacentre.with(func(s *shape) { s.nodes = 5 }), func(s *story) {
			stale := s.newClient()
			s.planner.want(0, 1, 4, 5)
			s.expect(s.runUntil(time.Minute, func() bool { return s.n2.view(0) == nil && s.n3.view(0) == nil }), "the copies have stayed")
			if areOff {
				s.n2.kill()
				s.n3.kill()
				s.run(100 * time.Millisecond)
			}
			s.expect(slices.Contains(stale.view.Shards[0].Want, 2), "the client has the new map")
			k := s.awaitEnd(stale.check(20*time.Millisecond, savingAfter, s.pay()))
			s.expect(k.pending && !k.answers[0].served.MayMissConcurrent, "pending is %t, beside %+v: %v", k.pending, k.answers, k.err)
		})
	}
}

// No node has the memory for the event until both that know it have lost their copies and restarted.
func TestANodeKeepsTheUnsavedEventsOfAMovedCopyThroughACleanStop(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.nodes = 5 }), func(s *story) {
		k, _ := s.moveAwayFromARefusedEvent()
		s.expect(s.runUntil(30*time.Second, func() bool { return s.n1.view(0) == nil && s.n2.view(0) == nil }), "the copies have stayed")
		for _, m := range []*machine{s.n1, s.n2} {
			s.stopCleanly(m)
			m.start()
		}
		s.n3.memoryFull = false
		s.run(replicaset.HintLasts)
		s.expect(k.payments[0].logged(), "the event is lost")
	})
}
