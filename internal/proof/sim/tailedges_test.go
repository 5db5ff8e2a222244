package sim

import (
	"math/rand/v2"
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

// An idle shard's last entry is up to 20 s old, and at that time the event would have been too early.
func TestAnElectionSavesAPendingEventWhoseClockIsAhead(t *testing.T) {
	tellTimes(t, datacentre, 2, func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.run(time.Second)
		end := s.state(s.n1).End
		s.expect(s.runUntil(time.Minute, func() bool { return s.state(s.n1).End != end }), "the idle shard logs no time")
		s.run(9 * time.Second)
		s.intercept(1, 0, replica.Append)
		k := s.awaitEnd(near.check(looseTimeout, savingAfter, s.callers.newPayment(0, 3*time.Second-api.MaxEarliness, false)))
		s.expect(k.pending, "%v was not pending: %v", k, k.err)
		s.killSender(near)
		s.n1.cutPower()
		s.run(api.MaxEarliness)
		s.expectCounted(far, []*call{k})
	})
}

// n4's old disk knows of no copy, while its memory has the tail of the one that it has been given since.
func TestAHolderWhoseOldDiskLacksTheShardDoesNotPassForOneWithNoTail(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.nodes = 4 }), func(s *story) {
		n4, near, far := s.node(4), s.newClient(), s.newClient()
		old := n4.snapshot()
		s.planner.want(0, 1, 4, 3)
		s.expectSettled()
		s.untilHoldersAre(s.n1, n4, s.n3)
		resume := s.dropForwards(s.n3)
		calls := s.hideEvents(near)
		resume()
		s.n1.diskStalled = true
		s.n1.cutPower()
		n4.restore(old)
		s.heal()
		s.run(electionLimit)
		s.n1.process.step(func() { s.n1.process.host.Vouch(0, nil) })
		s.untilUnflagged(far)
		s.expect(!s.answerAbout(far, calls[0]).complete || calls[9].payments[0].logged(), "the card is complete without its pending events")
	})
}

// Zone a has a majority of the copies, so it must never have a majority of the holders while the other zone is up.
func TestAMoveInTheSmallerOfTwoZonesKeepsAHolderThere(t *testing.T) {
	for name, want := range map[string][]nodeID{"the copy moves": {1, 2, 4}, "the primary changes too": {2, 1, 4}} {
		t.Run(name, func(t *testing.T) {
			tellTimes(t, datacentre.with(func(s *shape) { s.nodes = 4 }), 3, func(s *story) {
				s.putInZones("a", "a", "b", "b")
				s.newClient()
				s.untilHoldersAre(s.n1, s.n3)
				s.run(s.between(0, time.Second))
				s.planner.want(0, want...)
				s.expect(!s.runUntil(5*time.Second, func() bool {
					v := s.primary(0).view(0)
					return v != nil && tail.Lists(v.Machine.Shard.Roster(), 1) && tail.Lists(v.Machine.Shard.Roster(), 2)
				}), "both copies of zone a are holders")
			})
		})
	}
}

// The successor has counted the event as a stand-in. If the schema changes just before it would save that, the sender still can.
func TestAChangeOfTheSchemaMarksNoEventWhoseSenderHasTime(t *testing.T) {
	tellTimes(t, datacentre, 10, func(s *story) {
		sender, other := s.newClient(), s.newClient()
		s.connectToSecondaries(sender)
		s.n1.kill()
		k := s.awaitEnd(sender.check(20*time.Millisecond, savingAfter, s.pay()))
		sender.pause()
		s.until("a new primary", func() bool { return s.n2.view(0).LeaseUntil != 0 })
		s.run(s.between(0, 400*time.Millisecond))
		s.n2.process.pause() // so that a check sweeps the hints before the next heartbeat does
		s.run(120 * time.Millisecond)
		s.n2.process.readStalling(s.probes.newCheck(0, wire.PrimaryOnly, 0), 0)
		s.planner.changeSchema()
		s.n2.process.host.SetMap(s.planner.latest)
		s.n2.process.resume()
		s.run(time.Second)
		s.expect(s.answerAbout(other, k).complete, "the card is marked")
		sender.resume()
	})
}

// One peer confirms a batch, and then all refuse it, as suspects do.
func TestRefusalsOfABatchDoNotBreed(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.nodes, s.copies = 5, 5 }), func(s *story) {
		l, confirms := s.newClient(), 0
		s.untilHoldersAre(s.machines...)
		s.run(time.Second)
		s.watch(func(f *replicaset.Frame) {
			for i := range f.Tails.Confirms {
				confirms++
				f.Tails.Confirms[i].Refused = confirms > 1
			}
		})
		s.awaitEnd(l.check(200*time.Millisecond, savingAfter, s.pay()))
		s.expect(confirms < 100, "one check took %d confirmations", confirms)
		s.watch(func(*replicaset.Frame) {})
	})
}

// startMayflies has one client after another make a few checks, and die with its first answer. Only the tails then keep its events.
func (s *story) startMayflies(calls *[]*call, isOver *bool, mayBeMarked bool) {
	if *isOver {
		return
	}
	l := s.callers.newCaller(client.Config{})
	var own []*call
	for range 1 + s.rand.IntN(3) {
		p := s.callers.newPayment(shardID(s.rand.IntN(s.shards)), 0, false)
		p.parts[0].key.hasMarkedEvent = mayBeMarked
		own = append(own, l.check(pick(s.rand, 100*time.Millisecond, time.Second), savingAfter, p))
	}
	*calls = append(*calls, own...)
	var dieIfAnswered func()
	dieIfAnswered = func() {
		if slices.ContainsFunc(own, (*call).ended) {
			l.kill()
		} else {
			s.after(s.latency, dieIfAnswered)
		}
	}
	dieIfAnswered()
	s.after(s.between(0, 40*time.Millisecond), func() { s.startMayflies(calls, isOver, mayBeMarked) })
}

// In TestSeeds most senders live, and send again what a tail has lost. The oracle refuses a mark that too few failures explain.
func TestPendingEventsOfDeadSendersAreSavedOrMarkedUnderRandomFaults(t *testing.T) {
	tellOfMayflies(t, false)
}

func TestPassedEventsOfDeadSendersAreSavedOrMarkedUnderRandomFaults(t *testing.T) {
	tellOfMayflies(t, true)
}

func tellOfMayflies(t *testing.T, datagrams bool) {
	t.Helper()
	for seed := *firstStory; seed < *firstStory+*stories; seed++ {
		r := rand.New(newSource(seed + 777000))
		shape := randomShape(r)
		shape.datagrams = datagrams
		shape.round = pick(r, 12*time.Millisecond, 100*time.Millisecond, 150*time.Millisecond)
		s := newStory(seed, shape)
		if err := s.catch(s.runFaultsBesideMayflies); err != nil {
			t.Errorf("%v\n\tgo test ./internal/proof/sim -run '^%s$' -first-story %d -story-seeds 1 -steps -v", err, t.Name(), seed)
		}
	}
}

func (s *story) runFaultsBesideMayflies() {
	s.expectSettled()
	if s.chance(0.3) {
		zones := make([]string, s.nodes)
		for i := range zones {
			zones[i] = pick(s.rand, "a", "b", "c")
		}
		s.putInZones(zones...)
	}
	var calls []*call
	faults := newInjector(s.cluster)
	faults.manyDiskLosses = false
	faults.faults = slices.DeleteFunc(faults.faults, func(f fault) bool { return f.name == "power cut on all" }) // its mark would excuse any loss
	faults.faults = append(faults.faults, fault{"kill", (*injector).kill})
	changesSchema := s.chance(0.3) // the events of a holder that reports behind a new schema can only be marked
	if changesSchema {
		faults.faults = append(faults.faults, fault{"schema change", func(*injector, *machine) { s.planner.changeSchema() }})
	}
	s.startMayflies(&calls, &faults.over, changesSchema)
	s.run(300 * time.Millisecond)
	faults.injectAtRandom()
	s.run(s.between(2*time.Second, 6*time.Second))
	faults.end()
	s.vouchWhenAsked()
	s.expectService()
	s.expectSettled()
	s.run(max(s.network.lateUntil-s.now, 0) + time.Second)
	l := s.callers.add(client.Config{})
	for _, k := range slices.DeleteFunc(calls, func(k *call) bool { return !k.pending }) {
		got := s.answerAbout(l, k)
		s.expect(!got.complete || got.shown&k.payments[0].parts[0].bit != 0, "%v was pending, and its event is lost with no mark", k)
	}
}

// refuseAllWrites uses up the reserves of every disk.
func (s *story) refuseAllWrites() {
	s.keepFull(s.machines...)
	for range 3 {
		for _, m := range s.machines {
			m.process.store.Log().Rotate()
		}
		s.run(21 * time.Second)
	}
	s.until("a refusal", func() bool { return s.n1.view(0).Writes == replicaset.DiskExhausted })
}

func TestADeadSendersEventIsMarkedAfterALongRefusalOfAllWrites(t *testing.T) {
	tellOnce(t, datacentre.with(func(s *shape) { s.segmentBytes = roomySegments.segmentBytes }), func(s *story) {
		sender, other := s.newClient(), s.newClient()
		s.refuseAllWrites()
		k := s.awaitEnd(sender.check(looseTimeout, savingAfter, s.pay()))
		s.expect(k.err == nil, "%v failed: %v", k, k.err)
		s.killSender(sender)
		k.payments[0].parts[0].key.hasMarkedEvent = true
		s.run(11 * time.Minute) // longer than a shard remembers an ID
		for _, m := range s.machines {
			m.setFull(false)
		}
		s.run(20 * time.Second)
		got := s.answerAbout(other, k)
		s.expect(!got.complete, "the card is complete without an event that a check has counted: %+v", got)
	})
}

// The shard stays short of memory, so the event can only be marked, and not before its sender has had its time.
func TestDrainedNodesMayBeSwitchedOffOnceTheyHoldNoUnsavedEvents(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.nodes = 5 }), func(s *story) {
		sender, other := s.newClient(), s.newClient()
		s.n3.memoryFull = true
		s.until("a refusal", func() bool { return s.n1.view(0).Writes == replicaset.MemoryFull })
		k := s.awaitEnd(sender.check(looseTimeout, savingAfter, s.pay()))
		s.killSender(sender)
		s.planner.want(0, 4, 5, 3)
		k.payments[0].parts[0].key.hasMarkedEvent = true
		for _, m := range []*machine{s.n1, s.n2} {
			isDrained := func() bool { return m.view(0) == nil && !m.process.host.HoldsUnsavedEvents() }
			s.expect(s.runUntil(time.Minute, isDrained), "the drain of %v never ends", m)
			m.cutPower()
		}
		s.run(replicaset.HintLasts)
		s.n3.memoryFull = false
		s.expect(!s.answerAbout(other, k).complete, "the card is complete without an event that a check has counted")
	})
}

func TestACheckIsPromptlyPendingAfterBothSecondariesHaveMoved(t *testing.T) {
	tell(t, slowRounds.with(func(s *shape) { s.nodes = 5 }), func(s *story) {
		stale := s.newClient()
		s.planner.want(0, 1, 4, 5)
		s.expect(s.runUntil(time.Minute, func() bool { return s.n2.view(0) == nil && s.n3.view(0) == nil }), "the copies have stayed")
		s.n2.kill()
		s.n3.kill()
		s.intercept(1, 0, replica.Append)
		k := s.awaitEnd(stale.check(20*time.Millisecond, savingAfter, s.pay()))
		s.expect(k.pending && !k.answers[0].served.MayMissConcurrent, "pending is %t, beside %+v: %v", k.pending, k.answers, k.err)
	})
}

// Each node stops as a daemon does, some milliseconds after the last, so that a primary may hand over to one that is about to stop.
func TestOverlappingCleanStopsAndRebootsMarkNothing(t *testing.T) {
	tellTimes(t, datacentre, 5**stories, func(s *story) {
		l := s.newClient()
		s.untilHoldersAre(s.machines...)
		spread := pick(s.rand, 2*time.Millisecond, 20*time.Millisecond, 200*time.Millisecond)
		for _, m := range s.machines {
			s.after(s.between(0, spread), func() { s.beginCleanStop(m) })
		}
		s.until("the end of the stops", func() bool {
			return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process != nil })
		})
		s.blackout()
		s.untilUnflagged(l)
		s.expect(s.stats[shardsMarked] == 0, "the shard was marked")
	})
}

func (s *story) beginCleanStop(m *machine) {
	const handOverSettle, rosterTimeout = 150 * time.Millisecond, time.Second
	p, quietSince := m.process, s.now
	p.step(p.host.Leave)
	var look func()
	look = func() {
		if p.host.Counters().HandingOver > 0 {
			quietSince = s.now
		}
		if quiet := s.now - quietSince; quiet < handOverSettle || quiet < handOverSettle+rosterTimeout && p.host.IsReliedOn() {
			s.after(time.Millisecond, look)
			return
		}
		s.expect(p.store.Close() == nil, "%v couldn't close its store", m)
		m.kill()
	}
	look()
}

// exhaustDisks fills every disk, and uses up n1's reserves at once.
func (s *story) exhaustDisks() {
	s.keepFull(s.machines...)
	for store, tries := s.n1.process.store, 0; !store.Space().Exhausted; tries++ {
		s.expect(tries < 10, "the reserves never run out")
		store.Log().Rotate()
		store.SaveIncarnation(9, 1)
		_, _ = store.Sync() // which may find no room
		_ = store.ManageSpace(nil)
	}
}

// The disks fill between the answers and their round. Behind a new schema, only the dead sender could encode those events again.
func TestAPrimaryLogsItsTailAgainBeforeANewSchema(t *testing.T) {
	tell(t, slowRounds.with(func(s *shape) { s.segmentBytes = roomySegments.segmentBytes }), func(s *story) {
		near, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.run(time.Second)
		calls := s.pendingChecks(near, 5)
		s.killSender(near)
		s.exhaustDisks()
		s.planner.changeSchema()
		s.tellOnly(s.n1)
		s.run(time.Second)
		s.expect(s.n1.process.host.ReadPath().FailedEntries(0) > 0, "no entry was refused")
		s.heal()
		s.run(electionLimit)
		s.expectCounted(far, calls)
	})
}
