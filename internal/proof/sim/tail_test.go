package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// These stories follow pending events through one failure. Their senders die too, so only the copies' tails can save them.

// electionLimit is how soon after a fault the shard must serve again, with no flag.
const electionLimit = 3 * time.Second

func (s *story) expectFlag(l *caller, want bool, when string) {
	k := s.awaitEnd(l.check(looseTimeout, savingAfter, s.pay()))
	s.expect(k.err == nil && k.answers[0].served.MayMissConcurrent == want, "%s, %v got %+v: %v", when, k, k.answers[0], k.err)
}

func (s *story) connectToSecondaries(l *caller) {
	for range 20 {
		s.awaitEnd(l.ask(looseTimeout, api.Check{Read: api.ReadSecondary}, s.oracle.keyWithRoom(0, 1)))
	}
}

// hideEvents leaves ten pending events with only the tails of n1 and one secondary, and kills their sender.
func (s *story) hideEvents(sender *caller) []*call {
	s.oracle.keyWithRoom(0, eventsPerKey)
	s.intercept(1, 0, replica.Append)
	calls := s.pendingChecks(sender, 10)
	s.killSender(sender)
	return calls
}

func (s *story) killSender(l *caller) {
	l.kill()
	s.callers.all = slices.DeleteFunc(s.callers.all, func(other *caller) bool { return other == l })
}

// dropForwards keeps a node from holding or confirming anything, until the result is called.
func (s *story) dropForwards(to ...*machine) (resume func()) {
	s.watch(func(f *replicaset.Frame) {
		if slices.ContainsFunc(to, func(m *machine) bool { return m.id == f.To }) {
			f.Tails.Forwards = nil
		}
	})
	return func() { s.watch(func(*replicaset.Frame) {}) }
}

// untilHoldersAre waits until the primary has applied a roster of just these nodes.
func (s *story) untilHoldersAre(holders ...*machine) {
	s.until("a change of the roster", func() bool {
		roster := s.primary(0).view(0).Machine.Shard.Roster()
		return len(roster) == len(holders) && !slices.ContainsFunc(holders, func(m *machine) bool { return !tail.Lists(roster, m.id) })
	})
	s.run(10 * time.Millisecond)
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

// expectAdmitted has a primary answer a check that saves after at this very moment. That must count the events of its card.
func (s *story) expectAdmitted(m *machine, calls []*call) {
	r := s.probes.newCheck(0, wire.PrimaryOnly, 0)
	r.arrivedAt = s.now
	m.process.serveRead(r)
	r.saves.keepTrying(10)
	s.expect(r.reply.Status == wire.OK && !r.reply.MayMissConcurrent, "the first check got %+v", r.reply)
	for _, k := range calls {
		e := k.payments[0].parts[0]
		s.expect(e.key == r.key && r.shown&e.bit != 0, "the first answer lacks the event of %v", k)
	}
}

// expectNothingLost holds that the first answer of the next primary has no flag and counts the events, and that its first entries save them.
func (s *story) expectNothingLost(l *caller, calls []*call) {
	epoch := calls[len(calls)-1].answers[0].served.Epoch
	s.until("a new primary", func() bool {
		v := s.primary(0).view(0)
		return v != nil && uint64(v.Epoch) > epoch && v.LeaseUntil != 0
	})
	v := s.primary(0).view(0)
	s.expect(v.MayMissUntil == 0, "the new primary flags its answers")
	first := s.state(s.primary(0)).End.Index
	if s.state(s.primary(0)).Applied < first {
		s.expectAdmitted(s.primary(0), calls)
	}
	s.until("its first commit", func() bool { return s.state(s.primary(0)).Applied >= first })
	s.expectCounted(l, calls)
	s.expect(s.stats[shardsMarked] == 0, "the shard was marked")
}

func TestAnElectionSavesThePendingEventsOfADeadSender(t *testing.T) {
	for name, fail := range map[string]func(*story){
		"killed":        func(s *story) { s.n1.kill() },
		"restarted":     func(s *story) { s.restart(s.n1); s.rules = nil },
		"rebooted":      func(s *story) { s.n1.cutPower(); s.n1.start(); s.rules = nil },
		"without power": func(s *story) { s.n1.cutPower() },
		"frozen":        func(s *story) { s.n1.process.pause() },
		"cut off":       func(s *story) { s.isolate(s.n1) },
	} {
		for _, holder := range []nodeID{2, 3} {
			t.Run(name, func(t *testing.T) {
				tell(t, datacentre, func(s *story) {
					near, far := s.newClient(), s.newClient()
					s.untilHoldersAre(s.machines...)
					resume := s.dropForwards(s.node(5 - holder))
					calls := s.hideEvents(near)
					resume()
					fail(s)
					s.expectNothingLost(far, calls)
					s.expectFlag(far, false, "after the election")
				})
			})
		}
	}
}

func TestPendingEventsOutliveTwoOfFiveCopies(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.nodes, s.copies = 5, 5 }), func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		calls := s.hideEvents(near)
		s.n1.cutPower()
		s.n2.cutPower()
		s.expectNothingLost(far, calls)
	})
}

func TestPendingEventsOfFewerCopiesOutliveOneFailure(t *testing.T) {
	for copies, fail := range map[int]func(*machine){1: (*machine).kill, 2: (*machine).cutPower} {
		tell(t, slowRounds.with(func(s *shape) { s.copies = copies }), func(s *story) {
			near, far := s.newClient(), s.newClient()
			s.untilHoldersAre(s.machines[:copies]...)
			s.n1.diskStalled = true
			calls := s.hideEvents(near)
			fail(s.n1)
			s.heal()
			s.expectNothingLost(far, calls)
		})
	}
}

// However long the nodes were down, the shard applies the events as of their own time. The last batches before them were committed
// and not yet trimmed, and must mark nothing.
func TestKillingEveryProcessLosesNothingAndMarksNothing(t *testing.T) {
	for _, downFor := range []time.Duration{0, 20 * time.Minute} {
		tell(t, datacentre, func(s *story) {
			near := s.newClient()
			s.untilHoldersAre(s.machines...)
			saved := s.pendingChecks(near, 3)
			s.until("the commit", saved[2].payments[0].logged)
			calls := s.hideEvents(near)
			for _, m := range s.machines {
				m.kill()
			}
			s.run(downFor)
			s.heal()
			s.expectNothingLost(s.callers.add(client.Config{}), slices.Concat(saved, calls))
		})
	}
}

// The first successor dies before its rescue has reached another copy.
func TestPendingEventsOutliveTwoElections(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		calls := s.hideEvents(near)
		s.intercept(2, 0, replica.Append)
		s.keepFromStanding(s.n3)
		s.n1.kill()
		s.untilLeads(s.n2)
		s.n2.diskStalled = true
		s.n2.cutPower()
		s.heal()
		s.expectNothingLost(far, calls)
	})
}

func TestAnEventIsPendingOnlyOnceASecondCopyHasIt(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.untilHoldersAre(s.machines...)
		s.watch(func(f *replicaset.Frame) {
			for i := range f.Tails.Confirms {
				f.Tails.Confirms[i].Held = 0 // as if their tails were full
			}
		})
		committed := s.pendingChecks(l, 1)[0]
		s.expect(committed.payments[0].logged(), "the event was pending with no holder and no commit")
		s.intercept(1, 0, replica.Append)
		k := s.awaitEnd(l.check(20*time.Millisecond, savingAfter, s.pay()))
		s.expect(k.err == nil && !k.pending && k.answers[0].served.MayMissConcurrent, "pending is %t, beside %+v: %v", k.pending, k.answers, k.err)
		s.watch(func(*replicaset.Frame) {})
	})
}

func TestFullTailsLeaveTheEventsToTheLog(t *testing.T) {
	for _, full := range []nodeID{1, 2} {
		tell(t, slowRounds, func(s *story) {
			m := s.node(full)
			m.cutPower()
			m.mark.TailBytes = 1 << 10
			m.start()
			s.expectSettled()
			near, far := s.newClient(), s.newClient()
			s.untilHoldersAre(s.machines...)
			var calls []*call
			for range 40 {
				calls = append(calls, near.check(looseTimeout, savingAfter, s.pay()))
				s.run(time.Millisecond)
			}
			s.run(s.between(0, 200*time.Millisecond))
			s.killSender(near)
			s.n1.cutPower()
			s.expectNothingLost(far, slices.DeleteFunc(calls, func(k *call) bool { return !k.pending }))
		})
	}
}

func TestASlowOrFrozenSecondaryDelaysFewChecks(t *testing.T) {
	for _, delay := range []time.Duration{8 * time.Millisecond, 200 * time.Millisecond, time.Minute} {
		for _, slow := range []nodeID{2, 3} {
			tell(t, datacentre, func(s *story) {
				l, delayed := s.newClient(), 0
				s.untilHoldersAre(s.machines...)
				if s.network.delays[link{slow, 1}] = delay; delay == time.Minute {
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

// Nothing commits, so only a batch that is sent again can make its event pending.
func TestALostBatchIsSentAgain(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.n3.kill()
		s.untilHoldersAre(s.n1, s.n2)
		s.intercept(1, 0, replica.Append)
		resume := s.dropForwards(s.n2)
		k := l.check(50*time.Millisecond, savingAfter, s.pay())
		s.run(time.Millisecond)
		resume()
		s.expect(s.awaitEnd(k).pending, "the check got %+v: %v", k.answers, k.err)
	})
}

func TestAHolderConfirmsNothingBeyondABatchThatItLacks(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.intercept(1, 0, replica.Append)
		resume := s.dropForwards(s.n2, s.n3)
		calls := []*call{near.check(looseTimeout, savingAfter, s.pay())}
		s.run(time.Millisecond)
		resume()
		calls = append(calls, s.pendingChecks(near, 1)...)
		s.expect(s.awaitEnd(calls[0]).pending, "the first check got %+v: %v", calls[0].answers, calls[0].err)
		s.killSender(near)
		s.n1.cutPower()
		s.expectNothingLost(far, calls)
	})
}

// The old primary hears nothing from its peers but their replies to its tail.
func TestACopyThatHasElectedASuccessorConfirmsNoAnswer(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		l, w := s.freezeWithCaller()
		s.network.filter = func(f *replicaset.Frame) bool {
			if f.From == 1 || f.To == 1 {
				f.Heartbeat, f.Messages = nil, nil
			}
			return s.filter(f)
		}
		clear(s.network.cuts)
		s.awaitEnd(l.ask(5*time.Second, api.Check{}, w.key)) // the oracle refuses an answer that lacks w
		s.network.filter = s.filter
		s.run(3 * time.Second)
	})
}

func TestACheckTakesOneFrameToOnePeerAndOneBack(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.untilHoldersAre(s.machines...)
		frames := 0
		s.watch(func(f *replicaset.Frame) {
			if !f.Tails.IsEmpty() {
				frames++
			}
		})
		s.pendingChecks(l, 50)
		s.expect(frames <= 2*50+12, "50 checks took %d frames", frames)
		s.run(time.Second)
		frames = 0
		s.run(time.Second)
		s.expect(frames == 0, "an idle shard sends %d frames of tails a second", frames)
		for _, m := range s.machines {
			s.expect(!m.process.host.HoldsUnsavedEvents(), "%v has kept a tail that is committed", m)
		}
	})
}

// n2 is nearer, but shares n1's zone.
func TestAPendingEventLeavesItsPrimarysZone(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.putInZones("a", "a", "b")
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.n1, s.n3)
		s.network.delays[link{3, 1}] = 8 * time.Millisecond
		calls := s.hideEvents(near)
		s.n1.cutPower()
		s.n2.cutPower()
		s.heal()
		s.expectNothingLost(far, calls)
	})
}

// n3 is the holder, so the stand-in n2 learns of the attempts from their tail exchange.
func TestAStandInCountsThePendingEventsOfEitherSecondary(t *testing.T) {
	for _, holder := range []nodeID{2, 3} {
		tell(t, datacentre, func(s *story) {
			near, far := s.newClient(), s.newClient()
			s.untilHoldersAre(s.machines...)
			s.connectToSecondaries(far)
			resume := s.dropForwards(s.node(5 - holder))
			calls := s.hideEvents(near)
			resume()
			s.n1.kill()
			k := s.awaitEnd(far.check(20*time.Millisecond, savingAfter, s.pay()))
			s.expect(k.err == nil && k.answers[0].served.Role == api.RoleQuorum && k.counted() == len(calls)+1, "the check got %+v: %v", k.answers, k.err)
		})
	}
}

// failEntryOfPendingEvents steps n1's clock between some answers and their round, and leaves it wrong.
func (s *story) failEntryOfPendingEvents(sender *caller) (calls []*call) {
	for s.n1.process.host.ReadPath().FailedEntries(0) == 0 {
		s.n1.jumpMs = 0
		s.run(200 * time.Millisecond)
		calls = append(calls, s.pendingChecks(sender, 2)...)
		s.n1.jumpMs = 5000
		s.runUntil(150*time.Millisecond, func() bool { return s.n1.process.host.ReadPath().FailedEntries(0) > 0 })
		s.expect(len(calls) < 20, "no entry was refused")
	}
	return calls
}

func TestAPrimaryLogsItsTailAgainIfItsEntryIsRefused(t *testing.T) {
	tell(t, slowRounds, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		calls := s.failEntryOfPendingEvents(near)
		s.killSender(near)
		s.n1.jumpMs = 0
		s.run(electionLimit)
		s.expectFlag(far, false, "once the clock is right")
		s.expectCounted(far, calls)
	})
}

func (s *story) setMemoryFull(full bool) {
	for _, m := range s.machines {
		m.memoryFull = full
	}
}

// refuseEvent has n1 count an event that it doesn't admit, and kills its sender.
func (s *story) refuseEvent(sender *caller) *call {
	s.setMemoryFull(true)
	s.until("a refusal", func() bool { return s.n1.view(0).Writes == replicaset.MemoryFull })
	k := s.awaitEnd(sender.check(looseTimeout, savingAfter, s.pay()))
	s.killSender(sender)
	return k
}

func TestRefusedEventsOfADeadSenderAreSavedOrMarked(t *testing.T) {
	for name, meanwhile := range map[string]func(*story){
		"the primary stays":      func(*story) {},
		"it hands over":          func(s *story) { s.handTo(s.n2, 1, 3) },
		"it is cut off a moment": func(s *story) { s.after(3*time.Second, s.isolate(s.n1)) },
		"all copies move":        func(s *story) { s.n4ToN6HaveRoom(); s.planner.want(0, 4, 5, 6) },
	} {
		for _, staysFull := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				tellTimes(t, datacentre.with(func(s *shape) { s.nodes = 6 }), 3, func(s *story) {
					sender, other := s.newClient(), s.newClient()
					k := s.refuseEvent(sender)
					s.setMemoryFull(staysFull)
					k.payments[0].parts[0].key.hasMarkedEvent = staysFull
					meanwhile(s)
					s.run(replicaset.HintLasts + 5*time.Second)
					s.setMemoryFull(false)
					got := s.answerAbout(other, k)
					s.expect(got.complete == (got.shown&k.payments[0].parts[0].bit != 0), "the card is %+v", got)
				})
			})
		}
	}
}

func (s *story) n4ToN6HaveRoom() {
	for _, m := range s.machines[3:] {
		m.memoryFull = false
	}
}

// The attempts that n1 has refused die with it, so its successor can't promise to count them.
func TestASuccessorFlagsItsAnswersIfTheDeadPrimaryWasRefusingEvents(t *testing.T) {
	tellOnce(t, datacentre, func(s *story) {
		sender, other := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.refuseEvent(sender)
		s.n1.cutPower()
		s.setMemoryFull(false)
		s.run(electionLimit)
		s.expectFlag(other, true, "while the sender may still bring its event")
		s.run(replicaset.HintLasts)
		s.expectFlag(other, false, "after that")
	})
}

func TestADeadPrimarysRefusedEventFlagsOnlyItsCard(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		sender, other := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.refuseEvent(sender)
		s.n1.cutPower()
		s.setMemoryFull(false)
		s.run(electionLimit)
		s.expectFlag(other, true, "on its card")
		s.oracle.keyWithRoom(0, eventsPerKey)
		s.expectFlag(other, false, "on another card")
	})
}

func TestAHandoverPassesARefusedEventOnAndFlagsOnlyItsCard(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		sender, other := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.refuseEvent(sender)
		s.run(time.Second / 2)
		s.handTo(s.n2, 1, 3)
		s.setMemoryFull(false)
		s.until("room", func() bool { return s.n2.view(0).Writes == replicaset.Accepted })
		s.oracle.keyWithRoom(0, eventsPerKey)
		s.expectFlag(other, false, "on another card")
	})
}

func TestAnOldPrimaryThatReturnsEndsItsSuccessorsFlag(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		sender, other := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.refuseEvent(sender)
		s.run(time.Second / 2)
		reconnect := s.isolate(s.n1)
		s.setMemoryFull(false)
		s.run(electionLimit)
		s.expectFlag(other, true, "while only n1 knows the event")
		reconnect()
		s.run(2 * time.Second)
		s.expectFlag(other, false, "after its return")
	})
}

func TestAPrimaryThatWasCutOffHasTheEventsOfItsDeadSenderSaved(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.callers.cut(link{near.id, 2}, link{near.id, 3})
		s.after(5*time.Second, s.isolate(s.n1))
		k := s.awaitEnd(near.check(30*time.Millisecond, savingAfter, s.pay()))
		s.expect(k.err != nil, "a primary that no peer confirms has answered: %+v", k.answers)
		s.killSender(near)
		s.run(10 * time.Second)
		s.expectCounted(far, []*call{k})
	})
}
