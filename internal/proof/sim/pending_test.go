package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/api"
)

// slowRounds leaves admitted writes waiting for most of the time between two of a host's ticks.
var slowRounds = datacentre.with(func(s *shape) { s.round = 150 * time.Millisecond })

// checkAndDieUntil has one client after another make a check, and die as soon as it is answered. It returns the checks whose
// events were pending. Nothing else fails, so all of those must be saved.
func (s *story) checkAndDieUntil(change func(), done func() bool) []*call {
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
	calls = slices.DeleteFunc(calls, func(k *call) bool { return !k.pending })
	s.expect(len(calls) > 0, "no event was pending")
	return calls
}

func TestAPrimarySavesWhatItHasAdmittedBeforeItChangesTheSchema(t *testing.T) {
	tell(t, slowRounds, func(s *story) {
		next := s.planner.latest.Schema.Version + 1
		calls := s.checkAndDieUntil(func() {
			s.planner.changeSchema()
			s.tellOnly(s.n1)
		}, func() bool { return s.n1.view(0).SchemaVersion == next })
		for _, k := range calls {
			s.expect(k.payments[0].parts[0].ackedAt != never, "the event of %v was pending, and is not saved", k)
		}
	})
}

func TestAPrimaryAnswersNothingOnceItsSecondariesAreSilent(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.isolate(s.n1)
		how := savingAfter
		how.read = api.ReadPrimaryOnly
		k := s.awaitEnd(l.check(10*time.Millisecond, how, s.pay()))
		s.expect(k.err != nil && !k.pending, "pending is %t, beside %+v: %v", k.pending, k.answers, k.err)
	})
}

// Its answer comes with its acknowledgement, or else from a read that follows.
func TestANewPrimaryThatMayMissAttemptsFlagsACheckThatSavesFirst(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		l := s.newClient()
		s.countRefused(1)
		s.n1.kill()
		k := s.awaitEnd(l.check(looseTimeout, checkOptions{save: api.SaveFirst}, s.pay()))
		s.expect(k.err == nil && k.answers[0].served.MayMissConcurrent, "the check got %+v: %v", k.answers[0], k.err)

		key := k.answers[0].key
		plan := s.oracle.plan(key)
		plan.MarkSavedFirst(&plan.Queries[0])
		again := &read{key: key, query: &plan.Queries[0]}
		again.send(s.cluster, s.primary(0))
		s.until("an answer", again.answered)
		s.expect(again.reply.MayMissConcurrent, "the read that follows it has no flag")
	})
}

// The oracle holds the answer to what is committed.
func TestACheckThatSavesFirstCountsNoEventThatItsPrimaryLoses(t *testing.T) {
	tell(t, slowRounds, func(s *story) {
		lost, l := s.newClient(), s.newClient()
		s.intercept(1, 0, replica.Append)
		s.pendingChecks(lost, 1)
		lost.kill()
		s.callers.all = []*caller{l}
		k := l.check(looseTimeout, checkOptions{save: api.SaveFirst, excludes: true}, s.pay())
		s.run(10 * time.Millisecond)
		s.expect(!k.ended(), "%v was answered before its event had committed", k)
		s.n1.kill()
		s.expectSaved(k)
	})
}

// checkAfterALostReply returns a check that excludes its event, and how many events its card had before.
// The primary gets the check, but its replies are lost. The copy that answers in its place has applied the event by then.
func (s *story) checkAfterALostReply(meanwhile func(other *caller)) (_ *call, before int) {
	l, other := s.newClient(), s.newClient()
	before = s.awaitEnd(l.ask(looseTimeout, api.Check{}, s.oracle.keyWithRoom(0, 1))).counted()
	reconnect := s.callers.cut(link{1, l.id})
	s.after(100*time.Millisecond, func() { meanwhile(other) })
	k := s.awaitEnd(l.check(500*time.Millisecond, checkOptions{save: api.SaveAfter, excludes: true, omitsIncluding: true}, s.pay()))
	s.expect(k.err == nil, "the check failed: %v", k.err)
	reconnect()
	s.expectSaved(k)
	return k, before
}

func TestAStandInSaysThatItCannotLeaveOutASavedEvent(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		k, before := s.checkAfterALostReply(func(*caller) { s.n1.cutPower() })
		s.expect(!k.answers[0].complete && k.counted() == before+1, "after %d events, the check got %+v", before, k.answers[0])
	})
}

func TestACheckLeavesOutItsOwnFirstTry(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		k, before := s.checkAfterALostReply(func(other *caller) { other.record(looseTimeout, s.pay()) })
		s.expect(k.answers[0].complete && k.counted() == before, "after %d events, the check got %+v", before, k.answers[0])
	})
}

func TestAPrimaryRepeatsTheAnswerThatABrokenConnectionHasLost(t *testing.T) {
	for _, save := range []api.SaveMode{api.SaveAfter, api.SaveFirst} {
		tell(t, datacentre, func(s *story) {
			l := s.newClient()
			before := s.awaitEnd(l.ask(looseTimeout, api.Check{}, s.oracle.keyWithRoom(0, 1))).counted()
			reconnect := s.callers.cut(link{1, l.id})
			k := l.check(looseTimeout, checkOptions{save: save, read: api.ReadPrimaryOnly, excludes: true, omitsIncluding: true}, s.pay())
			s.until("the commit", k.payments[0].logged)
			for _, conn := range slices.Clone(s.n1.process.connections) {
				conn.disconnect("connection reset", false)
			}
			reconnect()
			s.awaitEnd(k)
			s.expect(k.err == nil && k.answers[0].complete && k.counted() == before, "after %d events, the check got %+v: %v", before, k.answers, k.err)
		})
	}
}

// A new primary that is still replaying holds the question, and must not log the event meanwhile.
func TestANodeHoldsAnEventWithTheQuestionThatExcludesIt(t *testing.T) {
	for _, save := range []api.SaveMode{api.SaveAfter, api.SaveFirst} {
		tell(t, datacentre, func(s *story) {
			s.n2.process.applyStalled = true
			s.save()
			s.keepFromStanding(s.n3)
			s.n1.kill()
			s.untilLeads(s.n2)
			k := s.callers.add(client.Config{}).check(looseTimeout, checkOptions{save: save, read: api.ReadPrimaryOnly, excludes: true}, s.pay())
			s.run(flow.MaxHold / 2)
			s.expect(!k.ended() && s.n2.process.server.InFlight() == 0, "%v has ended, or its event was admitted", k)
			s.n2.process.applyStalled = false
			s.expectSaved(s.awaitEnd(k))
			s.expect(k.answers[1].complete, "the check got %+v: %v", k.answers[1], k.err)
		})
	}
}

func TestAHandoverSavesWhatItsPrimaryHasAdmitted(t *testing.T) {
	tell(t, slowRounds, func(s *story) {
		calls := s.checkAndDieUntil(func() {
			s.planner.want(0, 2, 1, 3)
			s.tellOnly(s.n1)
		}, func() bool { return s.leads(s.n2) })
		s.expectCounted(s.newClient(), calls)
	})
}

func TestARefusedEventLeavesNoLastingFlagAfterAHandover(t *testing.T) {
	tellOnce(t, datacentre, func(s *story) {
		s.countRefused(1)
		s.handTo(s.n2, 1, 3)
		s.run(replicaset.HintLasts + 10*time.Second)
		k := s.awaitEnd(s.newClient().check(looseTimeout, savingAfter, s.pay()))
		s.expect(k.err == nil && k.answers[0].complete && !k.answers[0].served.MayMissConcurrent, "a check got %+v, %v", k.answers[0], k.err)
	})
}
