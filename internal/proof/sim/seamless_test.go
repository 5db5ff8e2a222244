package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/api"
)

// slowDisks need far longer for a handover's fsyncs than the network needs for a check.
var slowDisks = crowded.with(func(s *shape) {
	s.nodes, s.shards, s.latency, s.syncTime = 4, 12, 100*time.Microsecond, 3*time.Millisecond
})

// promptChecks returns a crowd whose checks save after. Each must be pending, unflagged and answered sooner than two fsyncs.
func (s *story) promptChecks() *crowd {
	w, cards := s.newCrowd(8), s.crowdCards()
	w.send = func(l *caller, done func(*api.Error)) {
		card := pick(s.rand, cards...)
		check := api.Check{Questions: countOf(card), Event: new(w.newEvent(l, card, 0, "")), Save: api.SaveAfter, OnResult: func(r api.Result) {
			s.expect(r.Status == api.Saved, "the event of a check ended as %v: %v", r.Status, r.Err)
		}}
		l.start(client.NewCheck(l.view, l.options(looseTimeout), check, nil, receiver[api.CheckResult](func(r api.CheckResult, err *api.Error) {
			isWhole := err == nil && r.Answers[0].Doubt() == "" && r.Result.Status == api.Pending
			s.expect(isWhole || w.deadline == 0, "a check got %+v: %v", r.Answers, err)
			done(err)
		})), 2)
	}
	w.start(2000)
	s.run(1500 * time.Millisecond)
	w.deadline = 2 * s.syncTime
	return w
}

func TestAPlannedHandoverCostsNoCheck(t *testing.T) {
	for name, change := range map[string]func(*story){
		"a node leaves and stays": func(s *story) {
			share := s.shardsLedBy(s.n1)
			s.n1.process.step(s.n1.process.host.Leave)
			s.expectToLeadNothing(s.n1, time.Second)
			s.run(200 * time.Millisecond)
			s.n1.process.step(s.n1.process.host.Stay)
			s.until("the shards' return", func() bool { return s.shardsLedBy(s.n1) == share })
		},
		"a primary's copy moves": func(s *story) {
			s.planner.want(0, 4, 2, 3)
			s.untilLeads(s.node(4))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, slowDisks, func(s *story) {
				w := s.promptChecks()
				change(s)
				s.run(100 * time.Millisecond)
				w.perSecond = 0
			})
		})
	}
}

// The sender dies too, so only the copies' tails can save what the old primary has called pending since its log was frozen.
func TestNoFailureInAHandoverLosesAPendingEvent(t *testing.T) {
	failures := []func(*story, *machine){
		func(_ *story, m *machine) { m.kill() },
		func(_ *story, m *machine) { m.cutPower() },
		func(_ *story, m *machine) { m.process.pause() },
		func(s *story, m *machine) { s.isolate(m) },
		func(s *story, m *machine) { s.network.cut(s.network.around(m.id, false, true)...) },
		func(s *story, m *machine) {
			s.intercept(m.id, 0, pick(s.rand, replica.Release, replica.Vote, replica.Append, replica.Ack))
		},
	}
	tellTimes(t, datacentre.with(func(s *shape) { s.syncTime = 2 * time.Millisecond }), 10**stories, func(s *story) {
		senders, far := []*caller{s.newClient(), s.newClient()}, s.newClient()
		s.untilHoldersAre(s.machines...)
		s.run(time.Second)
		card := s.oracle.keyWithRoom(0, eventsPerKey)
		s.planner.want(0, 2, 3, 1)
		s.tellOnly(s.n1)
		s.until("the release", func() bool { return s.n2.view(0).Standing })

		var calls []*call
		s.after(s.between(0, 10*time.Millisecond), func() { pick(s.rand, failures...)(s, pick(s.rand, s.machines...)) })
		for range 24 {
			calls = append(calls, pick(s.rand, senders...).check(looseTimeout, savingAfter, s.pay()))
			s.run(s.between(0, time.Millisecond))
		}
		for _, l := range senders {
			s.killSender(l)
		}
		s.run(100 * time.Millisecond)
		s.rules = nil
		s.run(electionLimit)
		s.heal()
		s.expectService()

		s.expectCounted(far, slices.DeleteFunc(calls, func(k *call) bool { return !k.pending }))
		s.expect(s.stats[shardsMarked] == 0, "the shard was marked")
		for i, r := range card.racers {
			for _, other := range card.racers[:i] {
				s.expect(r.seen&other.own.bit != 0 || other.seen&r.own.bit != 0, "%v and %v missed each other, with no flag", r.call, other.call)
			}
		}
	})
}

func TestInheritedEventsOutliveASuccessorThatCommitsNothing(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		sender, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.run(time.Second)
		s.oracle.keyWithRoom(0, eventsPerKey)
		votes := s.intercept(3, 2, replica.VoteReply)
		s.intercept(2, 0, replica.Append)
		s.planner.want(0, 2, 3, 1)
		s.tellOnly(s.n1)
		s.until("the vote", func() bool { return len(votes.held) > 0 })
		calls := s.pendingChecks(sender, 3)
		s.killSender(sender)
		votes.deliver()

		s.untilLeads(s.n2)
		k := s.pendingChecks(far, 1)[0]
		s.expect(k.counted() == 4 && !k.answers[0].served.MayMissConcurrent, "%v got %+v", k, k.answers[0])
		s.run(200 * time.Millisecond)
		s.n2.cutPower()
		s.rules = nil
		s.expectNothingLost(far, append(calls, k))
	})
}

// The primary forgets its tail when it hears of the clone. Its last Forward gets no Confirm, so it would ask again.
func TestAPrimaryThatForgetsItsTailInAHandoverHasNoHolderDropIt(t *testing.T) {
	tell(t, datacentre, func(s *story) {
		sender, far := s.newClient(), s.newClient()
		s.untilHoldersAre(s.machines...)
		s.run(time.Second)
		s.oracle.keyWithRoom(0, eventsPerKey)
		votes := s.intercept(2, 3, replica.Vote)
		s.planner.want(0, 2, 3, 1)
		s.tellOnly(s.n1)
		s.until("the call for votes", func() bool { return len(votes.held) > 0 })
		calls := s.pendingChecks(sender, 3)
		s.killSender(sender)

		clone := s.n1.newClone()
		clone.start()
		s.until("n1's doubt", func() bool { return s.n1.process.host.Counters().Superseded > 0 })
		clone.kill()
		reconnect := s.network.cut(s.network.around(s.n1.id, false, true)...)
		s.run(10 * time.Millisecond)
		reconnect()
		votes.deliver()
		s.rules = nil
		s.expectService()
		s.expectCounted(far, calls)
	})
}
