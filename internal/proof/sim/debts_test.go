package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// These stories follow attempts that a check has counted and that no primary has admitted. Their senders die, so only the nodes' debts
// can have them saved or marked.

// settlingTime outlasts every flag that a debt causes.
const settlingTime = 2*replicaset.HintLasts + 5*time.Second

func (k *call) event() *event { return k.payments[0].parts[0] }

// expectSavedOrMarked reads each call's card once the faults have ended.
func (s *story) expectSavedOrMarked(calls ...*call) {
	s.heal()
	s.setMemoryFull(false)
	s.run(replicaset.HintLasts + 5*time.Second)
	l := s.callers.add(client.Config{})
	for _, k := range calls {
		got := s.answerAbout(l, k)
		s.expect(!got.complete || got.shown&k.event().bit != 0, "%v was counted, and its event is neither saved nor marked", k)
	}
}

func (s *story) stopAllAndReboot(order ...*machine) {
	for _, m := range order {
		s.stopCleanly(m)
		m.cutPower()
	}
}

func TestARefusedEventOutlivesItsSenderAndAFault(t *testing.T) {
	for name, fault := range map[string]func(*story){
		"the primary loses its power for good": func(s *story) { s.n1.cutPower(); s.run(settlingTime) },
		"the primary is killed":                func(s *story) { s.restart(s.n1) },
		"every process is killed":              func(s *story) { s.n1.kill(); s.n2.kill(); s.n3.kill() },
		"the primary is cut off":               func(s *story) { s.isolate(s.n1); s.run(settlingTime) },
		"the primary is paused when it is due": func(s *story) { s.run(30 * time.Second); s.n1.process.pause(); s.run(12 * time.Second) },
		"every node is paused":                 func(s *story) { s.n1.process.pause(); s.n2.process.pause(); s.n3.process.pause(); s.run(settlingTime) },
		"the majority is away":                 func(s *story) { s.n2.kill(); s.n3.kill(); s.run(settlingTime) },
		"the primary stops last":               func(s *story) { s.stopAllAndReboot(s.n3, s.n2, s.n1) },
		"the primary stops first":              func(s *story) { s.stopAllAndReboot(s.n1, s.n2, s.n3) },
		"all stop for longer than IDs last":    func(s *story) { s.stopAllAndReboot(s.n2, s.n1, s.n3); s.run(11 * time.Minute) },
		"each machine reboots in turn": func(s *story) {
			for _, m := range s.machines {
				s.reboot(m)
				s.run(5 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, datacentre.with(func(s *shape) { s.ticksAtStart = true }), 2, func(s *story) {
				sender := s.newClient()
				s.untilHoldersAre(s.machines...)
				k := s.refuseEvent(sender)
				s.expect(k.err == nil && !k.pending, "%v was not counted and refused: %v", k, k.err)
				k.event().key.hasMarkedEvent = true
				fault(s)
				s.expectSavedOrMarked(k)
				s.expect(s.stats[shardsMarked] == 0, "the whole shard was marked")
			})
		})
	}
}

// The simulator's mark files have room for about 60 debts.
func TestMoreDebtsThanTheMarkFilesHoldMarkTheShardOnlyIfMostProcessesAreKilled(t *testing.T) {
	for killed := 1; killed <= 3; killed++ {
		tellTimes(t, datacentre, 2, func(s *story) {
			sender := s.newClient()
			s.untilHoldersAre(s.machines...)
			calls := []*call{s.refuseEvent(s.newClient())}
			for range 300 {
				s.oracle.keyWithRoom(0, eventsPerKey)
				calls = append(calls, s.awaitEnd(sender.check(looseTimeout, savingAfter, s.pay())))
			}
			s.killSender(sender)
			for _, m := range s.machines[:killed] {
				m.kill()
			}
			s.oracle.marked[0] = killed > 1
			s.run(time.Second)
			s.expectSavedOrMarked(calls...)
		})
	}
}

func TestANodeIsDrainedUnderRules7ThoughItHasRefusedAnEvent(t *testing.T) {
	tellTimes(t, datacentre.with(func(s *shape) { s.nodes, s.oldRules = 4, codec.RulesV7 }), 2, func(s *story) {
		k := s.refuseEvent(s.newClient())
		k.event().key.hasMarkedEvent = true
		s.node(4).memoryFull = false
		s.planner.want(0, 2, 3, 4)
		isDrained := func() bool { return s.n1.view(0) == nil && !s.n1.process.host.HoldsUnsavedEvents() }
		s.expect(s.await(replicaset.HintLasts+time.Second, isDrained), "n1 is never drained")
		s.expectSavedOrMarked(k)
	})
}

// The primary never fails, so no vote carries the stand-in's attempt.
func TestAnAttemptThatOnlyAStandInHasCountedIsSaved(t *testing.T) {
	tellTimes(t, datacentre, 3, func(s *story) {
		sender, other := s.newClient(), s.newClient()
		r := s.probes.newCheck(0, wire.Quorum, 0)
		r.send(s.cluster, s.n2)
		s.expect(s.awaitReply(r).answered(), "the stand-in's reply is %+v", r.reply)
		s.killSender(sender)
		s.run(replicaset.HintLasts)
		s.expect(s.leads(s.n1) && s.counts(r.saves), "the attempt isn't saved")
		s.expectFlag(other, false, "once it is saved")
	})
}

func TestARefusedEventThatItsSenderSavesLeavesNoMarkThoughItsPrimaryIsLongAway(t *testing.T) {
	tellOnce(t, datacentre, func(s *story) {
		sender := s.newClient()
		s.untilHoldersAre(s.machines...)
		s.setMemoryFull(true)
		s.until("a refusal", func() bool { return s.n1.view(0).Writes == replicaset.MemoryFull })
		k := s.awaitEnd(sender.check(looseTimeout, savingAfter, s.pay()))
		s.n1.kill()
		s.setMemoryFull(false)
		s.expectSaved(k)
		s.run(12 * time.Minute)
		s.n1.start()
		s.run(replicaset.HintLasts)
		s.expectCounted(sender, []*call{k})
		s.expect(!s.n1.process.host.HoldsUnsavedEvents(), "n1 still has its debt")
	})
}

func TestAPrimaryThatWasLongAwayMarksNoEventThatItsSenderHasSaved(t *testing.T) {
	for name, fail := range map[string]func(*story){
		"killed":                 func(s *story) { s.n1.kill() },
		"frozen":                 func(s *story) { s.n1.process.pause() },
		"cut off from its peers": func(s *story) { s.isolate(s.n1) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOnce(t, datacentre, func(s *story) {
				l := s.newClient()
				s.untilHoldersAre(s.machines...)
				var calls []*call
				for i := range 20 {
					calls = append(calls, l.check(looseTimeout, savingAfter, s.pay()))
					if s.run(60 * time.Microsecond); i == 15 {
						fail(s)
					}
				}
				s.expectSaved(calls...)
				s.run(13 * time.Minute)
				s.heal()
				s.run(replicaset.HintLasts)
				s.expectCounted(s.newClient(), calls)
			})
		})
	}
}

func TestARefusedEventFlagsItsCardForAsLongAsTheLogTakesNothing(t *testing.T) {
	tellOnce(t, datacentre.with(func(s *shape) { s.segmentBytes = roomySegments.segmentBytes }), func(s *story) {
		sender, other := s.newClient(), s.newClient()
		s.refuseAllWrites()
		k := s.awaitEnd(sender.check(looseTimeout, savingAfter, s.pay()))
		s.killSender(sender)
		k.event().key.hasMarkedEvent = true
		s.run(settlingTime)
		next := s.awaitEnd(other.check(looseTimeout, savingAfter, s.pay()))
		s.killSender(other)
		s.expect(next.err == nil && next.answers[0].shown&k.event().bit != 0, "the next attempt got %+v: %v", next.answers, next.err)
		s.expectSavedOrMarked(k, next)
	})
}

// n1's answer leaves with a flag, since no holder gets its batch. n2 then settles the shard without n1's tail.
func TestAnAttemptThatOnlyADeadPrimarysTailHasIsSavedWhenThatReturns(t *testing.T) {
	returnWithAnAttempt(t, 0)
}

func TestAFormerPrimaryKeepsItsAttemptsThoughItsClockHasJumped(t *testing.T) {
	returnWithAnAttempt(t, time.Hour)
}

// returnWithAnAttempt has a primary die with the only tail that holds an attempt, and return with a clock that is wrong at first.
func returnWithAnAttempt(t *testing.T, jump time.Duration) {
	tellTimes(t, datacentre, 3, func(s *story) {
		sender := s.newClient()
		s.untilHoldersAre(s.machines...)
		s.intercept(1, 0, replica.Append)
		s.watch(func(f *replicaset.Frame) {
			for i := range f.Tails.Forwards {
				m := &f.Tails.Forwards[i]
				m.After, m.Batches = m.Through, nil
			}
		})
		k := s.awaitEnd(sender.check(20*time.Millisecond, savingAfter, s.pay()))
		s.expect(k.err == nil && !k.pending, "%v was not counted without holders: %v", k, k.err)
		s.killSender(sender)
		s.n1.kill()
		s.watch(func(*replicaset.Frame) {})
		s.run(electionLimit)
		s.n1.jumpMs = jump.Milliseconds()
		s.heal()
		s.run(2 * time.Second)
		s.n1.jumpMs = 0
		s.expectSavedOrMarked(k)
	})
}

// custody knows where each counted event is.
type custody struct {
	*story
	calls []*call
	// keepers has what each machine kept when its process last ran, and logged what the log has saved or marked.
	keepers map[*machine][]byte
	logged  map[*event]bool
}

// covers reports whether a run of commands saves or marks an event.
func (c *custody) covers(run []byte, e *event) bool {
	key := e.key.query.Key()
	for command := range codec.Commands(run) {
		if slices.Contains(slices.Collect(c.oracle.eventsIn(codec.AppendCommand(nil, command))), e) {
			return true
		}
		if codec.KindOf(command) != codec.KindMarkMissing {
			continue
		}
		control, _ := codec.ParseControl(command)
		for u := range control.Missing.Listed() {
			if c.oracle.byUpdate[updateID{string(u.Key), [codec.IDHashBytes]byte(u.ID)}] == e {
				return true
			}
		}
		if control.Missing.Spans.Has(c.codec.EntityHash(key), codec.AllObjects, codec.Period{From: e.timeMs, To: e.timeMs + 1}) {
			return true
		}
	}
	return false
}

// audit fails if an event is nowhere. It runs after every step of the simulation.
func (c *custody) audit() (isOver bool) {
	hasChanged := false
	for _, m := range c.machines {
		if m.process != nil {
			kept := m.process.host.Unlogged(0)
			hasChanged, c.keepers[m] = hasChanged || len(kept) < len(c.keepers[m]), kept
		}
	}
	for _, k := range c.calls {
		if e := k.event(); hasChanged && k.ended() && k.err == nil && !c.logged[e] && e.logged == 0 {
			isKept := slices.ContainsFunc(slices.Collect(maps.Values(c.keepers)), func(run []byte) bool { return c.covers(run, e) })
			c.expect(isKept, "%v was counted, and no node or log has its event or a mark", k)
		}
	}
	return false
}

func (c *custody) noteEntry(entry []byte) {
	for _, k := range c.calls {
		c.logged[k.event()] = c.logged[k.event()] || c.covers(entry, k.event())
	}
}

// attempt has a new client make a check, and die with its answer.
func (c *custody) attempt() {
	if c.chance(0.3) {
		c.oracle.keyWithRoom(0, eventsPerKey)
	}
	var isOver bool
	c.startMayflies(&c.calls, &isOver, true)
	isOver = true
}

func TestEveryCountedEventIsKeptOrLoggedAtEveryStep(t *testing.T) {
	for seed := *firstStory; seed < *firstStory+*stories; seed++ {
		r := rand.New(newSource(seed))
		s := newStory(seed, datacentre.with(func(s *shape) { s.debtBudget, s.datagrams = pick(r, 0, 1, 600), r.IntN(2) == 0 }))
		if err := s.catch(s.runFaultsBesideDebts); err != nil {
			t.Errorf("%v\n\tgo test ./internal/proof/sim -run '^%s$' -first-story %d -story-seeds 1 -steps -v", err, t.Name(), seed)
		}
	}
}

func (s *story) runFaultsBesideDebts() {
	s.expectSettled()
	s.killSender(s.newClient())
	c := &custody{story: s, keepers: map[*machine][]byte{}, logged: map[*event]bool{}}
	s.oracle.onCommitted = c.noteEntry
	faults := []func(*machine){
		func(*machine) { s.setMemoryFull(true) },
		func(*machine) { s.setMemoryFull(false) },
		func(m *machine) { m.kill() },
		func(m *machine) { m.process.pause() },
		func(m *machine) { s.isolate(m) },
		func(m *machine) { s.intercept(m.id, 0, replica.Append) },
		func(m *machine) { s.stopAllAndReboot(m) },
		func(m *machine) { s.planner.want(0, m.id, m.id%3+1, (m.id+1)%3+1) },
		func(*machine) { s.heal() },
	}
	s.setMemoryFull(true)
	for range 12 {
		for range 4 {
			c.attempt()
			s.runUntil(s.between(0, 200*time.Millisecond), c.audit)
		}
		if m := pick(s.rand, s.machines...); m.process != nil && !m.process.paused {
			pick(s.rand, faults...)(m)
		} else {
			s.heal()
		}
		s.runUntil(pick(s.rand, 0, 0, time.Second, time.Second, 20*time.Second), c.audit)
	}
	s.heal()
	s.runUntil(replicaset.HintLasts+5*time.Second, c.audit)
	s.expectSavedOrMarked(slices.DeleteFunc(slices.Clone(c.calls), func(k *call) bool { return !k.ended() || k.err != nil })...)
	for _, m := range s.machines {
		s.expect(!m.process.host.HoldsUnsavedEvents(), "%v still has debts", m)
	}
}

// The oracle fails the story if the card is marked.
func TestAHolderWhoseClockHasJumpedLeavesADebtsSenderItsTime(t *testing.T) {
	tellTimes(t, datacentre, 3, func(s *story) {
		sender, reader := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.n2.jumpMs = time.Hour.Milliseconds()
		k := s.refuseEvent(sender)
		s.run(time.Second)
		s.n2.jumpMs = 0
		s.run(3 * time.Second)
		s.planner.want(0, 2, 1, 3)
		s.until("n2 to lead", func() bool { return s.n1.view(0).Primary == s.n2.id })
		s.run(3 * time.Second)
		s.expect(s.answerAbout(reader, k).complete, "%v was marked within seconds", k)
		s.expectSavedOrMarked(k)
	})
}
