package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// slowRounds leaves admitted writes waiting for most of the time between two of a host's ticks.
var slowRounds = datacentre.with(func(s *shape) { s.round = 150 * time.Millisecond })

// checkAndDieUntil has one client after another make a check, and die as soon as it is answered. Nothing else fails, so every
// event that was called pending must be saved.
func (s *story) checkAndDieUntil(change func(), done func() bool) {
	var calls []*call
	for i := 0; i < 10 || !done(); i++ {
		if i == 9 {
			change()
		}
		l := s.callers.add(client.Config{})
		calls = append(calls, s.awaitEnd(l.check(looseTimeout, savingAfter, s.pay())))
		l.kill()
		s.run(5 * time.Millisecond)
		s.expect(i < 1000, "the change never ended")
	}
	s.callers.all = nil
	s.run(time.Second)
	s.expect(slices.ContainsFunc(calls, func(k *call) bool { return k.pending }), "no event was pending")
	for _, k := range calls {
		s.expect(!k.pending || k.payments[0].parts[0].ackedAt != never, "the event of %v was pending, and is not saved", k)
	}
}

func TestAPrimarySavesWhatItHasAdmittedBeforeItChangesTheSchema(t *testing.T) {
	tell(t, slowRounds, func(s *story) {
		next := s.planner.latest.Schema.Version + 1
		s.checkAndDieUntil(func() {
			s.planner.changeSchema()
			s.tellOnly(s.n1)
		}, func() bool { return s.n1.view(0).SchemaVersion == next })
	})
}

func TestTheEventOfADeadSenderIsMarkedByItsPrimaryOrItsSuccessor(t *testing.T) {
	for _, handsOver := range []bool{false, true} {
		tellOnce(t, datacentre, func(s *story) {
			s.countRefused(1)
			key := s.oracle.keyWithRoom(0, 0)
			if handsOver {
				s.run(host.KeptFor / 2)
				s.handTo(s.n2, 1, 3)
			}
			s.run(host.KeptFor + 10*time.Second)
			k := s.awaitEnd(s.callers.add(client.Config{}).ask(looseTimeout, api.Check{}, key))
			s.expect(k.err == nil && !k.answers[0].complete, "a plain check got %+v, %v", k.answers[0], k.err)
		})
	}
}

// The primary gets the check, but its replies are lost. The copy that answers in its place must not have the event by then.
func TestAStandInLeavesOutTheEventOfACheckThatIsSentOnce(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		before := s.awaitEnd(l.ask(looseTimeout, api.Check{}, s.oracle.keyWithRoom(0, 1))).counted()
		reconnect := s.callers.cut(link{1, l.id})
		k := s.awaitEnd(l.check(500*time.Millisecond, checkOptions{save: api.SaveAfter, excludes: true, omitsIncluding: true}, s.pay()))
		s.expect(k.err == nil && k.answers[0].complete && k.counted() == before, "after %d events, the check got %+v: %v", before, k.answers[0], k.err)
		reconnect()
		s.expectSaved(k)
	})
}

// The first attempts are known only to the dead primary and to a sender that is paused.
func TestABurstIsFlaggedUntilAPausedSenderHasBroughtItsEvents(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		paused, other := s.newClient(), s.newClient()
		s.oracle.keyWithRoom(0, eventsPerKey)
		s.intercept(1, 0, replica.Append)
		calls := s.pendingChecks(paused, 10)
		paused.pause()
		s.n1.kill()
		for range 25 {
			s.run(time.Second)
			k := s.awaitEnd(other.check(looseTimeout, savingAfter, s.pay()))
			s.expect(k.err == nil && k.answers[0].served.MayMissConcurrent, "%v got %+v: %v", k, k.answers[0], k.err)
		}
		paused.resume()
		s.expectSaved(calls...)
	})
}

// A client of the last release sends the event in one packet with the question that excludes it. A new primary that is still
// replaying holds the question, and must not log the event meanwhile.
func TestANodeRefusesAnEventWhileItHoldsTheQuestionThatExcludesIt(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		s.n2.process.applyStalled = true
		s.save()
		s.keepFromStanding(s.n3)
		s.n1.kill()
		s.untilLeads(s.n2)
		check := s.probes.newCheck(0, wire.PrimaryOnly, 0)
		event := check.saves.events[0]
		var plan codec.Plan
		s.codec.Plan(&plan, check.key.questions(true))
		s.codec.SaveFirst(&plan, []codec.Update{{Data: s.probes.updateOf(event)}})
		excluding := &read{key: check.key, mode: wire.PrimaryOnly, query: &plan.Queries[0]}
		p, conn := s.n2.process, statusCounter{s.cluster, map[wire.Status]int{}}
		p.serveRequest(p.worker, conn, []wire.Op{excluding.op(), check.op()})
		s.expect(conn.counts[wire.Unavailable] == 1 && p.server.InFlight() == 0, "the replies so far are %v, and %d bytes were admitted", conn.counts, p.server.InFlight())
		s.run(flow.MaxHold + time.Millisecond)
	})
}

func TestAPrimarySavesWhatItHasAdmittedBeforeItHandsOver(t *testing.T) {
	tell(t, slowRounds, func(s *story) {
		s.checkAndDieUntil(func() {
			s.planner.want(0, 2, 1, 3)
			s.tellOnly(s.n1)
		}, func() bool { return s.leads(s.n2) })
	})
}
