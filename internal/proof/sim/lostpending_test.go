package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/api"
)

// These stories are about the mark of a whole shard: it must be there if pending events may be lost, and only then.

func (s *story) blackout() {
	for _, m := range s.machines {
		m.cutPower()
	}
	s.run(time.Second)
	s.heal()
}

func (s *story) reboot(m *machine) {
	m.cutPower()
	m.start()
}

// untilUnflagged waits for the first answer without may_miss_concurrent.
func (s *story) untilUnflagged(l *caller) {
	s.expect(s.runUntil(replicaset.MayMissFor+20*time.Second, func() bool {
		v := s.primary(0).view(0)
		return v != nil && v.LeaseUntil != 0 && s.primary(0).Mono() >= v.MayMissUntil
	}), "the flags never ended")
	s.answerAbout(l, s.awaitEnd(l.check(looseTimeout, savingAfter, s.pay())))
}

func (s *story) restartInTurn() {
	for _, m := range s.machines {
		s.stopCleanly(m)
		m.start()
		s.run(3 * time.Second)
	}
}

// hideEventsFromN3 leaves pending events with only n1 and n2, and returns another client.
func (s *story) hideEventsFromN3() (calls []*call, other *caller) {
	near, far := s.newClient(), s.newClient()
	s.untilHoldersAre(s.machines[:3]...)
	defer s.dropForwards(s.n3)()
	return s.hideEvents(near), far
}

func TestPendingEventsThatDieWithBothTheirHoldersLeaveAMark(t *testing.T) {
	for name, fail := range map[string]func(*story){
		"a power cut": (*story).blackout,
		"two reboots": func(s *story) { s.reboot(s.n1); s.reboot(s.n2); s.heal() },
		"a second power cut before the mark is committed": func(s *story) {
			s.blackout()
			s.until("an election", func() bool { return s.leads(s.primary(0)) })
			s.run(s.between(0, 2*time.Millisecond))
			s.blackout()
		},
		"the holder reboots while commits stall": func(s *story) {
			s.reboot(s.n2)
			s.run(s.between(500*time.Millisecond, time.Second))
			s.n1.cutPower()
			s.heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, datacentre, func(s *story) {
				calls, far := s.hideEventsFromN3()
				fail(s)
				s.untilUnflagged(far)
				got := s.answerAbout(far, calls[0])
				s.expect(!got.complete || calls[9].payments[0].logged(), "the card is complete without its pending events")
				s.expect(s.stats[shardsMarked] <= 1, "the shard was marked %d times", s.stats[shardsMarked])
				s.expect(s.stats[shardsMarked] <= s.stats[marksAwaited], "the shard wasn't told to keep its IDs until the mark")
			})
		})
	}
}

// leaveOnlyASilentHolder has n2 lose its mark but not its disk, and be trusted again, and n1 die.
func (s *story) leaveOnlyASilentHolder() {
	s.reboot(s.n2)
	s.n1.kill()
	s.rules = nil
	s.run(200 * time.Millisecond)
	s.n2.process.step(func() { s.n2.process.host.Vouch(0, nil) })
}

// n1 may return with the events, so its successor waits.
func TestASuccessorWaitsForTheOnlyHolderThatIsLeft(t *testing.T) {
	for _, returns := range []bool{false, true} {
		tellTimes(t, datacentre, 3, func(s *story) {
			calls, far := s.hideEventsFromN3()
			s.leaveOnlyASilentHolder()
			s.run(electionLimit)
			s.expectFlag(far, true, "while the holder is silent")
			s.restartInTurnOf(s.n2, s.n3)
			if returns {
				s.n1.start()
			}
			s.untilUnflagged(far)
			got := s.answerAbout(far, calls[0])
			s.expect(got.complete == returns && calls[0].payments[0].logged() == returns, "the card is %+v", got)
		})
	}
}

func (s *story) restartInTurnOf(machines ...*machine) {
	for _, m := range machines {
		s.restart(m)
		s.run(2 * time.Second)
	}
}

// n1 returns on a copy of its cleanly stopped disk, which knows nothing of its later run.
func TestACopyOfACleanlyStoppedDiskDoesNotPassForThatStop(t *testing.T) {
	for name, failPeers := range map[string]func(*story){
		"the holder reboots": func(s *story) { s.reboot(s.n2) },
		"both peers reboot":  func(s *story) { s.n2.cutPower(); s.stopCleanly(s.n3); s.n3.cutPower() },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, datacentre, func(s *story) {
				s.newClient()
				s.stopCleanly(s.n1)
				stopped := s.n1.snapshot()
				s.n1.start()
				s.untilLeads(s.n1)
				s.run(time.Second)
				calls, far := s.hideEventsFromN3()
				s.n1.cutPower()
				s.n1.restore(stopped)
				failPeers(s)
				s.run(s.between(0, 3*time.Second))
				s.heal()
				s.untilUnflagged(far)
				s.expect(!s.answerAbout(far, calls[0]).complete, "the card is complete without its pending events")
			})
		})
	}
}

func TestNoShardIsMarkedThatCanHaveLostNoPendingEvent(t *testing.T) {
	for name, c := range map[string]struct {
		how  checkOptions
		fail func(*story)
	}{
		"a reboot, and then a rolling restart": {savingAfter, func(s *story) { s.reboot(s.n1); s.run(5 * time.Second); s.restartInTurn() }},
		"reboots a few seconds apart": {savingAfter, func(s *story) {
			for _, m := range s.machines {
				s.reboot(m)
				s.run(2 * time.Second)
			}
		}},
		"a reboot beside a machine that is off": {savingAfter, func(s *story) { s.n3.cutPower(); s.run(2 * time.Second); s.reboot(s.n1); s.heal() }},
		"a clean stop of one after another, with reboots": {savingAfter, func(s *story) {
			for _, i := range s.rand.Perm(3) {
				s.stopCleanly(s.machines[i])
			}
			s.blackout()
		}},
		"a clean stop of all at once, with reboots": {savingAfter, func(s *story) {
			for _, m := range s.machines {
				m.process.step(m.process.host.Leave)
			}
			s.until("the end of the stop", func() bool {
				for _, m := range s.machines {
					if m.process != nil && !s.leadsBesideAFitPeer(m) && !m.process.host.IsReliedOn() {
						m.kill()
					}
				}
				return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process != nil })
			})
			s.blackout()
		}},
		"a power cut of an idle cluster":      {savingAfter, func(s *story) { s.run(11 * time.Minute); s.blackout() }},
		"a power cut where checks save first": {checkOptions{save: api.SaveFirst}, (*story).blackout},
	} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, datacentre, 2, func(s *story) {
				l := s.callers.add(client.Config{})
				k := s.awaitResults(l.check(looseTimeout, c.how, s.pay()))
				s.run(time.Second)
				c.fail(s)
				s.untilUnflagged(l)
				s.expect(s.stats[shardsMarked] == 0, "the shard was marked")
				s.expectCounted(l, []*call{k})
			})
		})
	}
}

func (s *story) leadsBesideAFitPeer(m *machine) bool { return s.leads(m) && m.view(0).Successor != 0 }

// checkUntil has a client make checks that save after until a moment, and returns those that were pending.
func (s *story) checkUntil(l *caller, done func() bool) (pending []*call) {
	var calls []*call
	for limit := s.now + refusalLimit; !done(); s.expect(s.now < limit, "the moment never came") {
		calls = append(calls, l.check(looseTimeout, savingAfter, s.pay()))
		s.runUntil(5*time.Millisecond, done)
	}
	return slices.DeleteFunc(calls, func(k *call) bool { return !k.pending })
}

// A zone fails at some moment of a move, with the sender. Each of the move's steps is slow enough to be hit.
func TestOneFailureDuringAMoveLosesNothingAndMarksNothing(t *testing.T) {
	inZones := slowRounds.with(func(s *shape) { s.nodes, s.syncTime = 4, 20*time.Millisecond })
	for name, c := range map[string]struct {
		zones []string
		want  []nodeID
		fails []nodeID
	}{
		"a secondary moves, and the primary dies":  {[]string{"a", "b", "c", "b"}, []nodeID{1, 4, 3}, []nodeID{1}},
		"a secondary moves, and its zone is lost":  {[]string{"a", "b", "c", "b"}, []nodeID{1, 4, 3}, []nodeID{2, 4}},
		"the primary moves, and its zone is lost":  {[]string{"a", "b", "c", "a"}, []nodeID{4, 2, 3}, []nodeID{1, 4}},
		"the primary moves, and a secondary fails": {[]string{"a", "b", "c", "a"}, []nodeID{4, 2, 3}, []nodeID{2}},
	} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, inZones, 2**stories, func(s *story) {
				s.putInZones(c.zones...)
				near, far := s.newClient(), s.newClient()
				s.planner.want(0, c.want...)
				calls := s.checkUntil(near, func() bool { return slices.Contains(s.state(s.n1).Voters, 4) })
				failAt := s.now + s.between(0, pick(s.rand, 100*time.Millisecond, 500*time.Millisecond))
				calls = append(calls, s.checkUntil(near, func() bool { return s.now >= failAt })...)
				s.killSender(near)
				for _, id := range c.fails {
					s.node(id).cutPower()
				}
				s.run(electionLimit)
				s.expectCounted(far, calls)
				s.expectFlag(far, false, "after the election")
				s.expect(s.stats[shardsMarked] == 0, "the shard was marked")
			})
		})
	}
}

// n2 is cut off from the log just as it is replaced, but still confirms. It then stays away, and the primary dies with the sender.
func TestACopyThatIsMovedAwayIsTheOnlyHolderOfNothing(t *testing.T) {
	tell(t, slowRounds.with(func(s *shape) { s.nodes = 4 }), func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.n1, s.n2, s.n3)
		s.planner.want(0, 1, 3, 4)
		calls := s.checkUntil(near, func() bool { return !slices.Contains(s.state(s.n1).Voters, 2) })
		s.intercept(1, 2, replica.Append, replica.Dismiss)
		failAt := s.now + s.between(0, 300*time.Millisecond)
		calls = append(calls, s.checkUntil(near, func() bool { return s.now >= failAt })...)
		s.killSender(near)
		s.isolate(s.n2)
		s.n1.cutPower()
		s.run(electionLimit)
		if !s.leads(s.primary(0)) { // the move had yet to commit
			s.heal()
		}
		s.untilUnflagged(far)
		s.expect(s.stats[shardsMarked] == 0, "the shard was marked")
		s.expectCounted(far, calls)
	})
}

// n3 is killed with batches that are committed, and comes back when the shard has forgotten their IDs.
func TestAHolderThatWasLongAwayMarksNoSavedEvent(t *testing.T) {
	tellOnce(t, datacentre, func(s *story) {
		l := s.newClient()
		s.untilHoldersAre(s.machines...)
		resume := s.dropForwards(s.n2)
		calls := s.pendingChecks(l, 3)
		s.n3.kill()
		resume()
		s.expectSaved(calls...)
		for range 11 {
			s.pendingChecks(l, 1)
			s.run(time.Minute)
		}
		s.restart(s.n2) // so that it no longer knows how far the tail is committed
		s.n1.kill()
		s.n3.start()
		s.run(electionLimit)
		s.expectCounted(l, calls)
	})
}
