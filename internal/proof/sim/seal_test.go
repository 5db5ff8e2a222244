package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/pressure"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

const sealedFor = 77

// publishSeal gives the planner's map a seal, or lifts that. Each node hears of it at its own time.
func (s *story) publishSeal(isLifted bool) {
	m := s.planner.latest.Clone()
	m.Version++
	m.SealedFor, m.Standbys = 0, nil
	if !isLifted {
		m.SealedFor, m.Standbys = sealedFor, []shardmap.Standby{{Lineage: shardmap.Lineage{ID: sealedFor}}}
	}
	s.planner.latest = m
}

// sealedCopy returns a machine that has applied shard 0's seal, or nil. A standby could have that copy's state.
func (s *story) sealedCopy() *machine {
	for _, m := range s.machines {
		if v := m.view(0); v != nil && v.Machine.Shard != nil && v.Machine.Shard.Seal().For == sealedFor {
			return m
		}
	}
	return nil
}

// expectSealedWith waits for the seal, and holds that the events precede it.
func (s *story) expectSealedWith(calls []*call) {
	s.until("the seal", func() bool { return s.sealedCopy() != nil })
	shard := s.sealedCopy().view(0).Machine.Shard
	for _, k := range calls {
		updates, _, _, _ := s.codec.NewEncoder().AppendCheckEvent(nil, nil, &k.payments[0].Event)
		key, body, _ := codec.SplitUpdate(updates[0].Data)
		s.expect(shard.HasSaved(key, body), "the sealed shard lacks the event of %v", k)
	}
	s.expect(len(shard.Marks()) == 0, "the sealed shard is marked")
}

func TestASealFollowsEveryPendingEventOfADeadSender(t *testing.T) {
	for name, fail := range map[string]func(*story){
		"no fault":      func(s *story) { s.rules = nil },
		"killed":        func(s *story) { s.n1.kill() },
		"rebooted":      func(s *story) { s.n1.cutPower(); s.n1.start(); s.rules = nil },
		"frozen":        func(s *story) { s.n1.process.pause() },
		"cut off":       func(s *story) { s.isolate(s.n1) },
		"stopping":      func(s *story) { s.rules = nil; s.n1.process.step(s.n1.process.host.Leave) },
		"all restarted": func(s *story) { s.restart(s.n1); s.restart(s.n2); s.restart(s.n3); s.rules = nil },
	} {
		for _, after := range []time.Duration{0, 5 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) {
				tell(t, datacentre, func(s *story) {
					near, far := s.newClient(), s.newClient()
					s.untilHoldersAre(s.machines...)
					calls := s.hideEvents(near)
					s.publishSeal(false)
					for _, m := range s.machines {
						s.tellOnly(m)
					}
					s.run(after)
					fail(s)
					s.expectSealedWith(calls)
					s.heal()
					s.n1.process.step(s.n1.process.host.Stay)
					s.publishSeal(true)
					s.expectService()
					s.expectCounted(far, calls)
				})
			})
		}
	}
}

func TestASealAmidChecksIsLoggedBehindAllThatWereAdmitted(t *testing.T) {
	tell(t, slowRounds, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.oracle.keyWithRoom(0, eventsPerKey)
		calls := s.pendingChecks(near, 3)
		s.killSender(near)
		s.publishSeal(false)
		s.tellOnly(s.n1)
		s.expectSealedWith(calls)
		s.publishSeal(true)
		s.expectService()
		s.expectCounted(far, calls)
	})
}

func TestASealBindsCopiesWhoseMapsLackIt(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.planner.down = true
		s.publishSeal(false)
		s.tellOnly(s.n1)
		s.expectSealedWith(nil)
		s.run(replica.MaxStaleness)
		s.n1.kill()
		s.untilLeads(s.n2)
		s.checkpoint(s.n2)
		s.restart(s.n2)
		w := s.probes.newWrite(0, 1, 0)
		w.keepTrying(10)
		roles := s.readEverywhere(3 * time.Second)
		s.expect(len(roles) == 0 && !slices.Contains(w.outcomes, codec.Saved), "the sealed shard served: %v, %v", w.outcomes, roles)
		s.expect(s.primary(0).process.shards.SealedFor == 0, "the story needs a primary whose map lacks the seal")
		s.publishSeal(true)
	})
}

// A check has counted the event, and the primary would have saved or marked it if the shard had gone on.
func TestASealFollowsTheEventThatThePrimaryHasRefused(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		k := s.refuseEvent(s.newClient())
		s.setMemoryFull(false)
		s.until("room", func() bool { return s.n1.view(0).Writes == replicaset.Accepted })
		s.publishSeal(false)
		s.expectSealedWith([]*call{k})
		s.expect(s.sealedCopy().view(0).Machine.Shard.Seal().MayMissUntil == 0, "the seal asks for a flag")
		s.publishSeal(true)
	})
}

// n1 has died, so its successor can't know that it has been told of every attempt.
func TestASealPassesOnTheFlagsThatItsPrimaryHasInherited(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		sender := s.newClient()
		s.untilHoldersAre(s.machines...)
		s.refuseEvent(sender).event().key.hasMarkedEvent = true
		s.n1.cutPower()
		s.setMemoryFull(false)
		s.publishSeal(false)
		s.expectSealedWith(nil)
		left := s.sealedCopy().view(0).Machine.Shard.Seal().MayMissUntil - s.trueMs()
		s.expect(left > replicaset.HintLasts.Milliseconds()/2, "the seal asks for a flag of %d ms", left)
		s.publishSeal(true)
	})
}

func TestASealWaitsUntilAPrimaryHasLoggedItsTailAgain(t *testing.T) {
	tell(t, slowRounds, func(s *story) {
		near := s.newClient()
		s.untilHoldersAre(s.machines...)
		calls := s.failEntryOfPendingEvents(near)
		s.killSender(near)
		s.publishSeal(false)
		s.tellOnly(s.n1)
		s.n1.jumpMs = 0
		s.expectSealedWith(calls)
		s.publishSeal(true)
	})
}

// The seal's own entry would take those events for hints, and with memory full it would only mark them.
func TestASealWaitsForAFailedTailThoughMemoryIsFull(t *testing.T) {
	tell(t, slowRounds.with(func(s *shape) { s.segmentBytes = roomySegments.segmentBytes }), func(s *story) {
		near, n1 := s.newClient(), s.n1.process
		s.untilHoldersAre(s.machines...)
		s.run(time.Second)
		calls := s.pendingChecks(near, 5)
		s.killSender(near)
		s.exhaustDisks()
		s.setMemoryFull(true)
		s.publishSeal(false)
		s.tellOnly(s.n1)
		s.run(time.Second)
		s.expect(n1.host.ReadPath().FailedEntries(0) > 0 && s.n1.view(0).Memory == pressure.Full, "the story needs a refused entry and full memory")
		s.heal()
		s.setMemoryFull(true)
		_ = n1.store.ManageSpace(nil)
		n1.step(func() { n1.host.Stay(); n1.host.Tick() }) // the first step with room is a heartbeat
		s.expectSealedWith(calls)
		s.setMemoryFull(false)
		s.publishSeal(true)
	})
}

func TestASealWaitsForTheOnlyHolderThatIsLeft(t *testing.T) {
	tellTimes(t, datacentre, 3, func(s *story) {
		calls, _ := s.hideEventsFromN3()
		s.leaveOnlyASilentHolder()
		s.publishSeal(false)
		s.run(electionLimit)
		s.n1.start()
		s.expectSealedWith(calls)
		s.publishSeal(true)
	})
}

func TestNoEventIsPendingBetweenASealAndItsLifting(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.intercept(1, 0, replica.Append)
		s.publishSeal(false)
		s.tellOnly(s.n1)
		s.until("the seal's entry", func() bool {
			return s.n1.view(0).Writes == replicaset.Sealed && s.state(s.n1).End.Index > s.state(s.n1).Commit
		})
		s.publishSeal(true)
		s.tellOnly(s.n1)
		s.run(5 * time.Millisecond)
		calls := s.pendingChecks(near, 3)
		s.killSender(near)
		s.heal()
		s.expectService()
		s.expectCounted(far, calls)
	})
}

func TestARecoveredCatalogThatLacksASealDoesNotLiftIt(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.publishSeal(false)
		s.expectSealedWith(nil)
		s.planner.latest = s.planner.latest.Clone()
		s.planner.latest.Version, s.planner.latest.SealedFor = s.planner.latest.Version+1, 0
		s.run(replica.MaxStaleness)
		s.expectWait()
		s.publishSeal(true)
	})
}

func TestAPromotedPrimaryFlagsForAsLongAsItsSealAsks(t *testing.T) {
	tellOnce(t, datacentre, func(s *story) {
		opened := codec.Seal{MapVersion: 1, MayMissUntil: s.trueMs() + 5000}
		s.n1.process.step(func() { s.n1.process.host.Propose(0, codec.AppendCommand(nil, opened.Command()), nil, nil) })
		s.planner.latest = s.planner.latest.Clone()
		s.planner.latest.Version, s.planner.latest.Forks = s.planner.latest.Version+1, shardmap.Forks{{ID: sealedFor, At: s.trueMs()}}
		s.run(time.Second)
		s.expect(s.n1.view(0).MayMissUntil > s.n1.Mono() && s.n1.view(0).MayMissKeys == nil, "the primary doesn't flag all keys")
		s.run(5 * time.Second)
		s.expect(s.n1.view(0).MayMissUntil == 0, "the flag outlasts that time")
	})
}

// n1 may have logged a seal that nobody has seen, and that would win the next election unless n2 has committed an entry.
func TestAnElectedPrimaryCommitsBeforeItServes(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.untilHoldersAre(s.machines...)
		s.run(replica.LeaseTime)
		s.save()
		s.intercept(1, 0, replica.Append)
		s.intercept(3, 2, replica.Ack)
		pending := s.pendingChecks(l, 1)[0]
		s.isolate(s.n1)
		s.run(5 * time.Millisecond)
		s.ask(s.n2, wire.Quorum)
		s.untilLeads(s.n2)
		s.run(20 * time.Millisecond)
		s.expect(s.n2.view(0).LeaseUntil == 0, "n2 serves without a commit")
		s.rules = nil
		s.until("n2's first commit", func() bool { return s.n2.view(0).LeaseUntil != 0 })
		k := s.awaitEnd(l.check(100*time.Millisecond, savingAfter, s.pay()))
		s.expect(k.pending && k.counted() == pending.counted()+1, "the pending event's check counted %d, and the next got %+v", pending.counted(), k.answers)
		s.expectSaved(pending)
	})
}
