package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
)

func TestHandoverStopsReadsFirst(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.probes.start(5 * time.Millisecond)
		s.run(time.Second) // no shard is handed to a node that started less than a second ago
		for _, want := range [][]nodeID{{2, 1, 3}, {3, 1, 2}, {1, 2, 3}} {
			s.planner.want(0, want...)
			s.readEverywhere(time.Second)
			s.expect(s.leads(s.node(want[0])), "n%d did not take over", want[0])
		}
		s.expect(s.stats["writes of unknown outcome"] == 0, "a planned handover left writes in doubt")
	})
}

func TestReadsDoNotWaitForAHandoversFsyncs(t *testing.T) {
	tell(t, threeNodes.with(func(s *shape) { s.syncTime = 30 * time.Millisecond }), func(s *story) {
		s.probes.start(5 * time.Millisecond)
		s.planner.want(0, 2, 1, 3)
		silent := s.unansweredFor(3 * time.Second)
		s.expect(s.leads(s.n2) && silent < 5*time.Millisecond, "nobody answered for %v", silent)
	})
}

// The successor is cut off with its release, while the third copy is already asking for votes.
func TestSuccessorStopsAnsweringBeforeAnotherIsElected(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.intercept(2, 0, replica.Vote)
		s.intercept(1, 3, heartbeats, replica.Release)
		s.run(time.Second)
		s.planner.want(0, 2, 3, 1)
		s.until("the release", func() bool { return s.n2.view(0).Standing })
		s.isolate(s.n2)
		s.probes.start(2 * time.Millisecond)
		s.expect(s.readEverywhere(2 * time.Second)[wire.RoleQuorum] > 0, "the successor answered nothing")
	})
}

// handOverToN2 returns at the moment when n1 resigns.
func (s *story) handOverToN2() {
	s.run(time.Second)
	s.planner.want(0, 2, 3, 1)
	s.until("n1's resignation", func() bool { return !s.leads(s.n1) })
}

// unansweredFor asks n1 and n2 in every millisecond of the span. It returns in how many neither's answer followed within a slow round trip,
// which is less than an fsync of the stories that have slow disks.
func (s *story) unansweredFor(span time.Duration) (silent time.Duration) {
	const slowRoundTrip = 15 * time.Millisecond
	for end := s.now + span; s.now < end; s.run(time.Millisecond) {
		old, next := s.ask(s.n1, wire.Primary), s.ask(s.n2, wire.Primary)
		s.after(slowRoundTrip, func() {
			if !old.answered() && !next.answered() {
				silent += time.Millisecond
			}
		})
	}
	s.run(slowRoundTrip)
	return silent
}

// expectAnswers allows for the rare message that takes ten times as long as usual.
func (s *story) expectAnswers(span time.Duration) {
	silent := s.unansweredFor(span)
	s.expect(silent <= time.Millisecond+span/100, "nobody answered for %v", silent)
}

func TestOldPrimaryAnswersWhileItsReleaseIsOnTheWay(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		release := s.intercept(1, 2, replica.Release)
		s.handOverToN2()
		s.expectAnswers(30 * time.Millisecond)
		release.deliver()
		s.expectAnswers(100 * time.Millisecond)
	})
}

func TestSuccessorWaitsForVotesThatAreSlowToCome(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.keepFromStanding(s.n1)
		s.keepFromStanding(s.n3)
		s.run(time.Second)
		votes := []*rule{s.intercept(1, 2, replica.VoteReply), s.intercept(3, 2, replica.VoteReply)}
		s.handOverToN2()
		epoch := s.n1.view(0).Epoch
		s.run(time.Second)
		for _, held := range votes {
			held.deliver()
		}
		s.run(time.Second)
		s.expect(s.leads(s.n2) && s.n2.view(0).Epoch == epoch+1, "n2 lost its election")
	})
}

func TestSuccessorAnswersThroughAnElectionThatOutlastsALease(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.handOverToN2()
		epoch := s.n1.view(0).Epoch
		s.n2.diskStalled = true
		s.expectAnswers(time.Second)
		s.n2.diskStalled = false
		s.expectAnswers(time.Second)
		s.expect(s.leads(s.n2) && s.n2.view(0).Epoch == epoch+1, "n2 lost its election")
	})
}

func TestSuccessorAnswersUntilItsFirstCommit(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.handOverToN2()
		s.until("the release", func() bool { return s.n2.view(0).Standing })
		s.n1.kill()
		s.intercept(3, 2, replica.Ack)
		s.expectAnswers(480 * time.Millisecond)
	})
}

func TestSuccessorWithAStalledDiskIsReplaced(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.handOverToN2()
		s.n2.diskStalled = true
		s.expect(s.runUntil(2*time.Second, func() bool { return s.leads(s.n1) || s.leads(s.n3) }), "the others waited for n2")
	})
}

// n1 hears nothing after its release, so it answers for as long as it may.
func TestSuccessorCommitsNothingWhileTheOldPrimaryAnswers(t *testing.T) {
	tellUnderBothRules(t, threeNodes, func(s *story) {
		s.handOverToN2()
		s.network.cut(s.network.around(1, false, true)...)
		s.untilLeads(s.n2)
		s.probes.start(time.Millisecond)
		s.readEverywhere(100 * time.Millisecond)
	})
}

// n1 is paused in the midst of a handover, and finishes it when another primary has long been saving.
func TestOldPrimaryAnswersOnlyWhileItsSuccessorSupportsIt(t *testing.T) {
	tellUnderBothRules(t, threeNodes, func(s *story) {
		s.run(time.Second)
		s.save()
		s.run(50 * time.Millisecond)
		// The handover begins, and waits for one acknowledgement.
		acks := s.intercept(2, 1, replica.Ack)
		s.offer(s.n1)
		s.planner.want(0, 2, 3, 1)
		s.tellOnly(s.n1)
		s.until("the handover", func() bool { return s.n1.view(0).Successor == 2 })
		p := s.n1.process
		p.pause()
		p.backlog = nil
		s.isolate(s.n1)
		s.save()
		p.paused = false
		acks.deliver()
		s.expect(!s.leads(s.n1) && !s.awaitReply(s.ask(s.n1, wire.Primary)).answered(), "n1 answered")
		s.restart(s.n1)
	})
}

// A later epoch voids what n2 has inherited, but n1 doesn't hear of it and answers on.
func TestSuccessorBacksNobodyWhileTheOldPrimaryAnswers(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.handOverToN2()
		s.network.cut(s.network.around(1, false, true)...)
		s.until("the release", func() bool { return s.n2.view(0).Standing })
		grants, n2 := s.intercept(2, 3, replica.VoteReply), s.state(s.n2)
		s.network.seal(&replicaset.Frame{From: 3, To: 2, Incarnation: s.n3.process.incarnation, Messages: []replica.Message{
			{Kind: replica.Ack, Epoch: n2.Epoch + 1, Refused: true},
			{Kind: replica.Vote, Epoch: n2.Epoch + 1, End: n2.End},
		}})()
		s.run(30 * time.Millisecond)
		s.expect(len(grants.held) == 0, "n2 granted a vote")
	})
}

func TestRenewedPromiseIsKept(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.handOverToN2()
		s.n2.diskStalled = true
		s.partition(s.n2, s.n3)
		s.intercept(2, 1, allMessages()...)
		s.probes.start(2 * time.Millisecond)
		s.readEverywhere(2 * time.Second)
	})
}
