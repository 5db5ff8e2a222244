package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/api"
)

func (s *story) blackout() {
	for _, m := range s.machines {
		m.cutPower()
	}
	s.run(time.Second)
	s.heal()
}

// untilUnflagged waits for the first answer without may_miss_concurrent.
func (s *story) untilUnflagged(l *caller) {
	s.expect(s.runUntil(replicaset.MayMissFor+20*time.Second, func() bool {
		m := s.primary(0)
		return m != nil && m.view(0).LeaseUntil != 0 && m.Mono() >= m.view(0).MayMissUntil
	}), "the flags never ended")
	s.answerAbout(l, s.awaitEnd(l.check(looseTimeout, savingAfter, s.pay())))
}

func TestPendingEventsThatDieWithAllTheirHoldersLeaveAFlag(t *testing.T) {
	for name, fail := range map[string]func(*story){
		"a power cut": (*story).blackout,
		"two crashes": func(s *story) { s.restart(s.n1); s.restart(s.n2); s.heal() },
		"a second power cut during the roll call": func(s *story) { s.blackout(); s.run(30 * time.Second); s.blackout() },
		"a handover between two crashes": func(s *story) {
			s.n1.kill()
			s.run(3 * time.Second)
			s.heal()
			s.untilLeads(s.n1)
			s.restart(s.n2)
		},
		"a rolling restart during the roll call": func(s *story) {
			s.blackout()
			s.run(20 * time.Second)
			s.restartInTurn()
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, datacentre, func(s *story) {
				near, far := s.newClient(), s.newClient()
				s.callers.cut(link{near.id, 3})
				calls := s.hideEvents(near)
				s.killSender(near, far)
				fail(s)
				s.untilUnflagged(far)
				s.expect(!s.answerAbout(far, calls[0]).complete, "the card is complete without its pending events")
			})
		})
	}
}

func (s *story) restartInTurn() {
	for _, m := range s.machines {
		s.stopCleanly(m)
		m.start()
		s.run(3 * time.Second)
	}
}

func TestAShardsMarkEndsOnceItsSilentSendersHaveAnswered(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		paused, idle, other := s.newClient(), s.newClient(), s.newClient()
		calls := s.hideEvents(paused)
		idle.pause()
		s.blackout()
		s.untilUnflagged(other)
		s.restartInTurn()
		paused.resume()
		s.expectSaved(calls...)
		s.run(rollCallLimit)
		s.expect(!s.answerAbout(other, calls[0]).complete, "the mark has ended while a sender is silent")
		idle.resume()
		s.answerAbout(idle, calls[0])
		s.run(rollCallLimit)
		s.expectCounted(other, calls)
	})
}

func TestPendingEventsOutliveACleanStopOfAllTheirHolders(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		near, far := s.newClient(), s.newClient()
		calls := s.hideEvents(near)
		s.killSender(near, far)
		s.n1.wipe()
		s.stopCleanly(s.n2)
		s.stopCleanly(s.n3)
		s.run(time.Minute)
		s.heal()
		s.untilUnflagged(far)
		s.expectCounted(far, calls)
	})
}

func TestADeadSenderMarksNoShardThatCanHaveLostNoPendingEvent(t *testing.T) {
	for name, c := range map[string]struct {
		how  checkOptions
		fail func(*story)
	}{
		"a rolling restart, and a crash": {savingAfter, func(s *story) { s.restart(s.n1); s.run(5 * time.Second); s.restartInTurn() }},
		"a long clean stop with reboots": {savingAfter, func(s *story) {
			for _, m := range s.machines {
				s.stopCleanly(m)
			}
			s.run(15 * time.Minute)
			s.blackout()
		}},
		"a power cut where checks save first": {checkOptions{save: api.SaveFirst}, (*story).blackout},
	} {
		t.Run(name, func(t *testing.T) {
			tellOnce(t, datacentre, func(s *story) {
				near, far := s.callers.add(client.Config{SendsChecks: true}), s.callers.add(client.Config{})
				k := s.awaitResults(near.check(looseTimeout, c.how, s.pay()))
				s.run(time.Second)
				near.pause()
				c.fail(s)
				s.killSender(near, far)
				s.run(2 * replicaset.MayMissFor)
				s.expect(s.stats[shardsMarked] == 0, "the shard was marked")
				s.expectCounted(far, []*call{k})
			})
		})
	}
}

// Otherwise the record of the earlier stop would vouch for the deposits that the crash has lost.
func TestACrashAfterACleanStopDoesNotPassForOne(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.callers.cut(link{near.id, 3})
		s.stopCleanly(s.n2)
		s.n2.start()
		s.run(time.Second)
		calls := s.hideEvents(near)
		s.killSender(near, far)
		s.restart(s.n1)
		s.restart(s.n2)
		s.heal()
		s.untilUnflagged(far)
		s.expect(!s.answerAbout(far, calls[0]).complete, "the card is complete without its pending events")
	})
}

func TestASecondCrashSoonAfterTheFirstLosesNothingAndMarksNoShard(t *testing.T) {
	for _, second := range []nodeID{2, 3} {
		tell(t, datacentre, func(s *story) {
			near, far := s.newClient(), s.newClient()
			s.callers.cut(link{near.id, 2})
			calls := s.hideEvents(near)
			s.killSender(near, far)
			s.n1.kill()
			s.until("an election", func() bool { return s.leads(s.n2) || s.leads(s.n3) })
			s.heal()
			s.run(12 * time.Second)
			s.restart(s.node(second))
			s.run(2 * replicaset.MayMissFor)
			s.expect(s.stats[shardsMarked] == 0, "the shard was marked after a crash of n%d", second)
			s.expectCounted(far, calls)
		})
	}
}

// n1 comes back as a crashed node. The entries of n3 fail meanwhile, but their sender lives.
func TestFailedEntriesWhoseEventsAreSavedSinceMarkNoShard(t *testing.T) {
	for name, fail := range map[string]func(*story){
		"it loses its majority": func(s *story) { s.stopCleanly(s.n2); s.run(3 * time.Second) },
		"it is restarted too":   func(s *story) { s.stopCleanly(s.n2); s.run(3 * time.Second); s.stopCleanly(s.n3) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, datacentre, func(s *story) {
				doomed, living := s.newClient(), s.newClient()
				s.keepFromStanding(s.n2)
				s.expectSaved(s.pendingChecks(doomed, 1)...)
				s.killSender(doomed, living)
				s.n1.kill()
				s.untilLeads(s.n3)
				s.run(3 * time.Second)
				s.intercept(3, 0, replica.Append)
				calls := s.pendingChecks(living, 3)
				fail(s)
				s.heal()
				s.run(2 * replicaset.MayMissFor)
				s.expect(s.stats[shardsMarked] == 0, "the shard was marked")
				s.expectCounted(living, calls)
			})
		})
	}
}

// Only n1's hints are left of the events. If the shard were settled meanwhile, n1's crash would count as the first.
func TestFailedEntriesKeepAShardInDoubtWhileItLacksTheirEvents(t *testing.T) {
	for _, stopsFirst := range []bool{false, true} {
		tell(t, datacentre, func(s *story) {
			near, far := s.newClient(), s.newClient()
			s.callers.cut(link{near.id, 3})
			calls := s.hideEvents(near)
			s.killSender(near, far)
			s.isolate(s.n1)
			s.restart(s.n2)
			s.until("an election", func() bool { return s.leads(s.n2) || s.leads(s.n3) })
			if stopsFirst {
				s.stopCleanly(s.n1)
			}
			s.heal()
			s.run(3 * time.Second)
			s.restart(s.n1)
			s.untilUnflagged(far)
			s.expect(!s.answerAbout(far, calls[0]).complete, "the card is complete without its pending events")
		})
	}
}
