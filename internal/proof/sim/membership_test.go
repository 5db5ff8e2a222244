package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
)

func (s *story) votes(m *machine, id nodeID) bool { return slices.Contains(s.state(m).Voters, id) }

func TestLearnerIsWipedAroundItsPromotion(t *testing.T) {
	for name, moment := range map[string]func(s *story) bool{
		"once caught up": func(s *story) bool { return s.node(4).view(0) != nil && s.node(4).view(0).Trusted },
		"once a voter":   func(s *story) bool { return s.votes(s.n1, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, spareNodes, func(s *story) {
				s.probes.start(5 * time.Millisecond)
				s.planner.want(0, 1, 2, 4)
				s.until(name, func() bool { return moment(s) })
				s.node(4).wipe()
				s.node(4).start()
				s.run(20 * time.Millisecond)
				s.n1.kill()
				s.readEverywhere(2 * time.Second)
			})
		})
	}
}

// n4 has the log before it has granted a lease, and the four voters have no majority without it.
func TestAPrimaryStaysWhenItAddsAVoterBesideAStoppedOne(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		epoch := s.state(s.n1).Epoch
		s.stopCleanly(s.n3)
		s.run(time.Second)
		s.planner.want(0, 1, 2, 4)
		s.until("the move", func() bool { return !s.planner.latest.Shards[0].Moving() })
		s.expectSettled()
		_, mayMiss := s.checkAt(s.n1)
		s.expect(s.state(s.n1).Epoch == epoch && !mayMiss, "epoch %d followed %d; the answer is flagged: %t", s.state(s.n1).Epoch, epoch, mayMiss)
	})
}

func TestFailoverAtEachStepOfAMove(t *testing.T) {
	for entries := 1; entries <= 5; entries++ {
		for _, wait := range []time.Duration{0, 2 * time.Millisecond, 10 * time.Millisecond} {
			tell(t, spareNodes, func(s *story) {
				end := s.state(s.n1).End.Index
				s.planner.want(0, 4, 5, 6)
				s.until("the step", func() bool { return s.state(s.primary(0)).End.Index >= end+replica.Index(entries) })
				s.run(wait)
				s.primary(0).kill()
				s.save()
			})
		}
	}
}

// n1 reaches only the nodes that it wants to add. With two steps at once they would be a majority.
func TestIsolatedPrimaryCannotChangeItsWayOut(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		s.intercept(1, 2, replica.Append)
		s.intercept(1, 3, replica.Append)
		s.planner.want(0, 1, 4, 5)
		s.until("the first step", func() bool { return len(s.state(s.n1).Voters) > 3 })
		s.planner.down = true
		for _, m := range []*machine{s.n1, s.node(4), s.node(5)} {
			s.partition(s.n2, m)
			s.partition(s.n3, m)
		}
		s.probes.start(10 * time.Millisecond)
		s.readEverywhere(3 * time.Second)
	})
}

func TestRemovedCopyReturns(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		s.n3.kill()
		s.planner.want(0, 1, 2, 4)
		s.until("the move", func() bool { return !s.planner.latest.Shards[0].Moving() })
		s.save()
		epoch := s.state(s.n1).Epoch
		s.planner.down = true
		s.n3.start()
		s.readEverywhere(3 * time.Second)
		s.expect(s.leads(s.n1) && s.state(s.n1).Epoch == epoch, "n3 disturbed the group")
	})
}

func TestVoterThatCameAndWentUnreportedIsDropped(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		s.planner.down = true
		s.planner.want(0, 1, 2, 3, 4)
		s.tellOnly(s.n1)
		s.tellOnly(s.node(4))
		s.until("n4's promotion", func() bool { return s.votes(s.node(4), 4) && s.state(s.node(4)).End == s.state(s.n1).End })
		s.planner.want(0, 1, 2, 3)
		s.tellOnly(s.n1)
		s.until("n4's removal", func() bool { return !s.votes(s.n1, 4) })
	})
}

// A voter that lags on an older membership must still tell the candidate that one of its other voters has started over.
func TestVoteTellsOfTheCandidatesVoters(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		s.intercept(0, 3, replica.Append)
		s.planner.want(0, 1, 2, 3, 4)
		s.until("n4's promotion", func() bool { return s.votes(s.n2, 4) })
		s.run(time.Second)
		told := false
		s.watch(func(f *replicaset.Frame) {
			if f.From == 3 && slices.ContainsFunc(f.Messages, func(m replica.Message) bool { return m.Kind == replica.VoteReply }) {
				told = slices.Contains(f.Known, replicaset.Known{Node: 4, Incarnation: s.node(4).process.incarnation})
			}
		})
		s.n1.kill()
		s.untilLeads(s.n2)
		s.expect(told && !s.votes(s.n3, 4), "n3's vote said nothing of n4")
	})
}

func TestCatalogCopyGoesBack(t *testing.T) {
	tell(t, spareNodes.with(func(s *shape) { s.catalog = true }), func(s *story) {
		old := s.node(4).snapshot()
		s.planner.want(catalogID, 2, 3, 4, 5, 6)
		s.expectSettled()
		s.node(4).restore(old)
		s.node(4).cutPower()
		s.node(4).start()
		s.expectSettled()
		s.n2.wipe()
	})
}

func TestFailoverNeedsNoCatalog(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.planner.down = true
		s.n1.kill()
		s.expectService()
	})
}

// voteOutN1WhileN2IsAway isolates and pauses n2, moves n1's copy to n4, and saves a write.
func (s *story) voteOutN1WhileN2IsAway() (reconnect func()) {
	reconnect = s.isolate(s.n2)
	s.n2.process.pause()
	s.planner.want(0, 3, 2, 4)
	s.until("n1's deletion", func() bool { return s.n1.view(0) == nil })
	s.save()
	return reconnect
}

// n1 was voted out and deleted its copy. n2 lags, and takes n1 for a voter still. With one old disk
// on n3, the three once agreed on a history from before the move.
func TestDeletedCopyIsNoSecondLostDisk(t *testing.T) {
	for name, n2Leads := range map[string]bool{"election": false, "old primary": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, spareNodes, func(s *story) {
				if n2Leads {
					s.planner.want(0, 2, 1, 3)
					s.expectSettled()
				}
				old := s.n3.snapshot()
				reconnect := s.voteOutN1WhileN2IsAway()

				s.planner.down = true
				s.isolate(s.node(4))
				s.n3.restore(old)
				s.n3.cutPower()
				s.n3.start()
				s.planner.want(0, 2, 1, 3)
				s.tellOnly(s.n1)
				epoch, reported := s.state(s.n1).Epoch, replica.Epoch(s.planner.latest.Group(0).HaveEpoch)
				s.expect(epoch >= reported, "n1's new copy is in epoch %d, and its last one was in %d", epoch, reported)
				reconnect()
				s.run(time.Second)
				s.n2.process.resume()
				s.probes.start(5 * time.Millisecond)
				s.expectWait()
			})
		})
	}
}

// As above, but n1's new copy has got the start of the log, whose voters include it, and asks for votes itself.
func TestNewCopyDoesNotStandOnAnOldMembership(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		old, end := s.n3.snapshot(), s.state(s.n3).End
		reconnect := s.voteOutN1WhileN2IsAway()

		s.planner.down = true
		s.intercept(0, 1, replica.ProbeReply)
		s.watch(func(f *replicaset.Frame) {
			for i := range f.Messages {
				if m := &f.Messages[i]; f.To == 1 {
					m.Entries = slices.DeleteFunc(m.Entries, func(e replica.Entry) bool { return e.Index > end.Index })
				}
			}
		})
		s.planner.want(0, 3, 2, 4, 1)
		s.tellOnly(s.n1)
		s.tellOnly(s.n3)
		s.until("n1 taking the start of the log", func() bool { return s.state(s.n1).End == end })

		s.isolate(s.node(4))
		s.n3.restore(old)
		s.n3.cutPower()
		s.rules = nil
		s.watch(func(*replicaset.Frame) {})
		s.n3.start()
		reconnect()
		s.n2.process.resume()
		s.expectWait()
	})
}

// After a power cut on all, the election needs the spare node, which the catalog has given up on. If that has also lost its disk,
// a group of three waits for the operator, and a group of five goes on by itself.
func TestVoterOfACancelledMoveStillVotes(t *testing.T) {
	fiveAndASpare := fiveCopies
	fiveAndASpare.nodes++
	for _, c := range []struct {
		shape         shape
		before, after []nodeID
	}{
		{spareNodes, []nodeID{1, 2, 3}, []nodeID{1, 2, 4}},
		{fiveAndASpare, []nodeID{1, 2, 3, 4, 5}, []nodeID{1, 2, 3, 4, 6}},
	} {
		for _, wiped := range []bool{false, true} {
			tell(t, c.shape, func(s *story) {
				spare := s.node(slices.Max(c.after))
				s.planner.want(0, c.after...)
				s.until("the spare's promotion", func() bool { return len(s.state(s.n1).Voters) > len(c.before) })
				s.intercept(1, spare.id, replica.Append)
				s.intercept(0, 1, replica.Ack)
				s.isolate(spare)
				s.planner.want(0, c.before...)
				s.tellOnly(spare)
				s.run(300 * time.Millisecond)
				if wiped {
					spare.wipe()
				}
				for _, m := range s.machines {
					m.cutPower()
				}
				if wiped && len(c.before) == 3 {
					s.heal()
					s.expectWait()
					s.giveUp(spare)
				}
			})
		}
	}
}

// The catalog's group logs nothing while idle, so no later acknowledgement makes up for a lost one.
func TestPrimaryOfAnIdleGroupLearnsThatACopyIsTrusted(t *testing.T) {
	tell(t, threeNodes.with(func(s *shape) { s.catalog = true }), func(s *story) {
		s.n2.cutPower()
		s.n2.start()
		s.watch(func(f *replicaset.Frame) {
			f.Messages = slices.DeleteFunc(f.Messages, func(m replica.Message) bool {
				return f.From == 2 && m.Kind == replica.Ack && m.Trust == replica.Trusted
			})
		})
		s.run(time.Second)
		s.watch(func(*replicaset.Frame) {})
		s.planner.want(catalogID, 2, 1, 3)
	})
}

func (s *story) growToFourVoters() {
	s.planner.want(0, 1, 2, 3, 4)
	s.until("n4's promotion", func() bool { return s.votes(s.n2, 4) })
	s.save()
}

func TestAQuorumReadAmongFourVotersNeedsThree(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		s.growToFourVoters()
		s.n1.kill()
		reconnect := s.isolate(s.node(4))
		r := s.ask(s.n2, wire.Quorum)
		s.run(50 * time.Millisecond)
		s.expect(!r.answered(), "two of four voters have answered")
		reconnect()
		s.run(100 * time.Millisecond)
		s.expect(r.answered() && r.reply.Role == wire.RoleQuorum, "n2 replied %+v", r.reply)
	})
}

func TestATailExchangeAmongFourVotersCommitsOnlyWhatThreeHold(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		s.growToFourVoters()
		s.run(50 * time.Millisecond)
		s.intercept(1, 2, replica.Append)
		s.intercept(1, 4, replica.Append)
		s.intercept(0, 0, replica.Poll) // or n3 would send its tail in reply
		s.offer(s.n1)
		s.isolate(s.n1)
		late := s.intercept(3, 2, replica.LevelReply)
		r := s.ask(s.n2, wire.Quorum)
		s.run(50 * time.Millisecond)
		longerTail := s.intercept(2, 4, replica.Level)
		late.deliver()
		s.run(20 * time.Millisecond)
		s.expect(s.state(s.n2).Commit <= s.state(s.node(4)).End.Index, "n2 has committed an entry that only it and n3 hold")
		longerTail.deliver()
		s.until("the answer", r.answered)
		commit := s.state(s.n2).Commit
		s.expect(commit == s.state(s.n3).End.Index && commit == s.state(s.node(4)).End.Index, "n2 has committed up to %d", commit)
	})
}
