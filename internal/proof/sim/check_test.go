package sim

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
)

var withRounds = threeNodes.with(func(s *shape) { s.round = 12 * time.Millisecond })

// race sends checks that save after to one node, a millisecond apart, and returns how many events each saw.
func (s *story) race(m *machine, mode wire.Mode, checks int) (seen []int) {
	var reads []*read
	for range checks {
		r := s.probes.newCheck(0, mode, 0)
		r.send(s.cluster, m)
		reads = append(reads, r)
		s.run(time.Millisecond)
	}
	s.run(100 * time.Millisecond)
	for _, r := range reads {
		if r.answered() {
			seen = append(seen, bits.OnesCount64(r.shown))
		}
	}
	return seen
}

// notePendingEvents makes the shard's first check that saves after, which waits for a commit.
func (s *story) notePendingEvents() { s.race(s.n1, wire.PrimaryOnly, 1) }

func (s *story) expectAtMostWithin(limit int, seen []int) {
	within := 0
	for _, n := range seen {
		if n <= limit {
			within++
		}
	}
	s.expect(len(seen) > limit && within <= limit, "with a limit of %d, the checks saw %v", limit, seen)
}

func TestRacingChecksSeeEachOtherWhileNothingCommits(t *testing.T) {
	tell(t, withRounds, func(s *story) {
		s.notePendingEvents()
		s.intercept(1, 0, replica.Append)
		other := s.offer(s.n1)
		s.expectAtMostWithin(10, s.race(s.n1, wire.PrimaryOnly, 50))
		plain := s.awaitReply(s.ask(s.n1, wire.Primary))
		s.expect(plain.answered() && plain.shown < other.events[0].bit, "a plain check showed %b", plain.shown)
	})
}

func TestRacingChecksCountEachEventOnceWhileTheyCommit(t *testing.T) {
	tell(t, withRounds, func(s *story) { s.expectAtMostWithin(10, s.race(s.n1, wire.PrimaryOnly, 50)) })
}

func TestRacingChecksSeeEachOtherThoughTheirEventsAreRefused(t *testing.T) {
	tell(t, withRounds, func(s *story) {
		for _, m := range s.machines {
			m.setFull(true)
		}
		// A primary whose disk fills before the others' hands the shard over, so this waits for one that stays.
		for refusals := 0; refusals < 10; {
			primary := s.primary(0)
			s.offer(primary)
			refusals++
			if !primary.view(0).Writes.Lasting() {
				refusals = 0
			}
			s.expect(s.now < refusalLimit, "no primary went on refusing writes")
		}
		primary := s.primary(0)
		s.expectAtMostWithin(5, s.race(primary, wire.PrimaryOnly, 20))
		s.expect(primary.view(0).Writes.Lasting(), "the refusals ended during the race")
	})
}

func TestRacingChecksSeeEachOtherOnACopyThatStandsIn(t *testing.T) {
	tell(t, withRounds, func(s *story) {
		s.n1.kill()
		s.expectAtMostWithin(10, s.race(s.n2, wire.Quorum, 50))
	})
}

// The primary gives its epoch up, and the writes with it. As a secondary it still counts their checks' events.
func TestEventsOfChecksOutlastTheirAbandonedWrites(t *testing.T) {
	tell(t, withRounds, func(s *story) {
		s.notePendingEvents()
		s.intercept(1, 0, replica.Append)
		before := s.race(s.n1, wire.PrimaryOnly, 5)
		reconnect := s.isolate(s.n1)
		s.until("an election", func() bool { return s.leads(s.n2) || s.leads(s.n3) })
		reconnect()
		s.until("the end of the epoch", func() bool { return !s.leads(s.n1) })
		s.run(100 * time.Millisecond)
		after := s.race(s.n1, wire.Quorum, 1)
		s.expect(len(before) == 5 && len(after) == 1 && after[0] == slices.Max(before)+1, "the checks saw %v, and then %v", before, after)
	})
}

func TestAPendingEventThatIsSentAgainCountsOnce(t *testing.T) {
	tell(t, withRounds, func(s *story) {
		s.notePendingEvents()
		s.intercept(1, 0, replica.Append)
		repeated := s.offer(s.n1)
		repeated.send(s.n1)
		s.run(10 * time.Millisecond)
		seen := s.race(s.n1, wire.PrimaryOnly, 1)
		s.expect(slices.Equal(seen, []int{4}), "beside two saved events and a pending one, the check saw %v", seen)
	})
}

func TestOnlyAPrimaryAnswersACheckThatAsksForOne(t *testing.T) {
	tell(t, threeNodes.with(func(s *shape) { s.syncTime = 30 * time.Millisecond }), func(s *story) {
		s.planner.want(0, 2, 1, 3)
		for end := s.now + 3*time.Second; s.now < end; s.run(time.Millisecond) {
			s.ask(s.n1, wire.PrimaryOnly)
			s.ask(s.n2, wire.PrimaryOnly)
		}
		s.expect(s.leads(s.n2), "there was no handover")
	})
}

// countRefused has n1 answer checks whose writes never reach it, so that it alone knows their events.
func (s *story) countRefused(checks int) {
	for range checks {
		r := s.probes.newCheck(0, wire.PrimaryOnly, 0)
		r.arrivedAt, r.withholdsWrite = s.now, true
		s.n1.process.readStalling(r, 0)
		s.expect(s.awaitReply(r).answered() && r.reply.MayMissConcurrent, "a check whose event was not admitted got %+v", r.reply)
	}
}

// checkAt returns how many events a check saw at a node, and whether it says that it may have missed some.
func (s *story) checkAt(m *machine) (seen int, mayMiss bool) {
	s.until("a lease", func() bool { return m.view(0).LeaseUntil != 0 })
	r := s.probes.newCheck(0, wire.PrimaryOnly, 0)
	r.send(s.cluster, m)
	s.until("an answer", r.answered)
	return bits.OnesCount64(r.shown), r.reply.MayMissConcurrent
}

func TestASuccessorFlagsItsAnswersForTheEventsThatItsPredecessorRefused(t *testing.T) {
	tell(t, withRounds, func(s *story) {
		s.countRefused(5)
		s.planner.want(0, 2, 1, 3)
		_, mayMiss := s.checkAt(s.n2)
		s.expect(mayMiss, "the successor claimed to miss nothing")
	})
}

// Among three copies, the first successor would serve at once.
func TestASuccessorThatHandsOverBeforeItServesPassesOnWhatItWasHanded(t *testing.T) {
	tell(t, datacentre.with(func(s *shape) { s.nodes, s.copies = 5, 5 }), func(s *story) {
		s.countRefused(5)
		s.planner.want(0, 2, 1, 3, 4, 5)
		s.until("an election", func() bool { return s.n2.view(0).Leads })
		s.n2.process.applyStalled = true
		s.planner.want(0, 3, 1, 2, 4, 5)
		s.until("a second handover", func() bool { return s.n2.view(0).Successor == s.n3.id })
		s.expect(s.n2.view(0).LeaseUntil == 0, "the first successor has served")
		s.n2.process.applyStalled = false
		_, mayMiss := s.checkAt(s.n3)
		s.expect(mayMiss, "the successor claimed to miss nothing")
	})
}

// A new primary that is still replaying admits a write of a schema that it has yet to hear of.
func TestAnEventThatItsEntryRefusesForItsSchemaFlagsItsEntity(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.n2.process.applyStalled = true
		s.handTo(s.n2, 1, 3)
		s.planner.down = true
		old := s.probes.newCheck(0, wire.PrimaryOnly, 0)
		s.planner.changeSchema()
		s.probes.newCheck(0, wire.PrimaryOnly, 0).saves.send(s.n2)
		s.run(50 * time.Millisecond)
		s.n2.process.applyStalled = false
		s.run(100 * time.Millisecond)
		old.send(s.cluster, s.n2)
		s.until("an answer", old.answered)
		s.expect(s.stats["events: wrong_schema"] > 0 && old.reply.MayMissConcurrent, "the check got %+v, after %v", old.reply, s.stats)
	})
}

// A new shard logs the writes that come before its schema, and applies none of them.
func TestEventsThatCameBeforeTheSchemaGoOnCounting(t *testing.T) {
	for seed := range *stories {
		s := &story{cluster: newCluster(newSource(seed), threeNodes, trace())}
		err := s.catch(func() {
			s.until("a lease", func() bool { return s.primary(0).view(0).LeaseUntil != 0 })
			primary := s.primary(0)
			var checks []*read
			ask := func(r *read) {
				r.arrivedAt = s.now
				primary.process.serveRead(r)
				checks = append(checks, r)
			}
			for range 10 {
				ask(s.probes.newCheck(0, wire.PrimaryOnly, 0))
			}
			s.until("the schema", func() bool { return primary.view(0).SchemaVersion != 0 })
			s.expect(s.stats["events: unavailable"] > 0, "no write came before the schema")
			for _, first := range checks[:10] {
				again := s.probes.checkOf(first.saves, wire.PrimaryOnly)
				again.withholdsWrite = true
				ask(again)
			}
			s.run(time.Second)
			seen, _ := s.checkAt(s.primary(0))
			s.expect(seen == 11, "the eleventh check saw %d events", seen)
		})
		if err != nil {
			t.Fatal(seed, err)
		}
	}
}

func TestANewPrimarySaysForAWhileThatItMayMissRefusedAttempts(t *testing.T) {
	tell(t, withRounds, func(s *story) {
		s.countRefused(5)
		s.keepFromStanding(s.n3)
		s.n1.kill()
		_, mayMiss := s.checkAt(s.n2)
		s.expect(mayMiss, "after a crash, the new primary claimed to miss nothing")
		elected := s.now

		s.planner.want(0, 3, 2, 1)
		_, mayMiss = s.checkAt(s.n3)
		s.expect(mayMiss && s.now-elected < replicaset.MayMissFor*4/5, "%v later, its successor may miss attempts: %t", s.now-elected, mayMiss)
		s.run(elected + replicaset.MayMissFor*5/4 - s.now)
		_, mayMiss = s.checkAt(s.n3)
		s.expect(!mayMiss, "the successor goes on saying that it may miss attempts")
	})
}
