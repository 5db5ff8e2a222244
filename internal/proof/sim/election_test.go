package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
)

func TestWriteWaitsForTwoFsyncs(t *testing.T) {
	for name, stalled := range map[string][]nodeID{"both secondaries": {2, 3}, "the primary and a secondary": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			tell(t, threeNodes, func(s *story) {
				for _, id := range stalled {
					s.node(id).diskStalled = true
				}
				w := s.offer(s.n1)
				s.run(time.Second)
				for _, id := range stalled {
					s.node(id).cutPower()
				}
				s.expect(w.outcomes == nil, "a write that was on one disk was acknowledged")
			})
		})
	}
}

func TestCopyThatLacksAWriteIsNotElected(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.intercept(0, 0, replica.Level) // or n2 would get the write from n3
		reconnect := s.isolate(s.n2)
		s.save()
		s.n1.kill()
		reconnect()
		s.keepFromStanding(s.n3)
		s.neverLeads(s.n2, 3*time.Second)
	})
}

// The poll passes, and only then does the voter take the write.
func TestVoteComparesLogsAgain(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.keepFromStanding(s.n3)
		s.partition(s.n1, s.n2)
		s.intercept(1, 3, heartbeats, replica.Release)
		appends, votes := s.intercept(1, 3, replica.Append), s.intercept(2, 3, replica.Vote)
		s.offer(s.n1)
		s.until("n2's request", func() bool { return len(votes.held) > 0 })
		appends.deliver()
		s.run(10 * time.Millisecond)
		votes.deliver()
		s.neverLeads(s.n2, 200*time.Millisecond)
	})
}

func TestLongerLogOfAnOlderEpochLoses(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		reconnect := s.isolate(s.n1)
		for range 10 {
			s.offer(s.n1)
		}
		s.untilLeads(s.n2)
		s.save()
		s.expect(s.state(s.n1).End.Index > s.state(s.n3).End.Index, "n1's log is not the longer one")
		s.n2.kill()
		reconnect()
		s.keepFromStanding(s.n3)
		s.neverLeads(s.n1, 3*time.Second)
	})
}

func TestCheckpointWithoutLogKeepsItsPosition(t *testing.T) {
	tell(t, shortTail, func(s *story) {
		reconnect := s.isolate(s.n2)
		s.saveMany(40)
		s.run(300 * time.Millisecond)
		s.checkpoint(s.n3)
		s.run(300 * time.Millisecond)
		end := s.state(s.n3).End
		s.n1.kill()
		s.restart(s.n3)
		reconnect()
		s.keepFromStanding(s.n3)
		s.neverLeads(s.n2, 3*time.Second)
		now := s.state(s.n3)
		s.expect(now.End == end && now.Checkpoint == end.Index, "n3 ends at %v after the checkpoint %d, want %v", now.End, now.Checkpoint, end)
	})
}

// Figure 8 of the Raft paper.
func TestOldEntryOnAMajorityIsNotCommitted(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		reconnect := s.isolate(s.n1)
		w := s.offer(s.n1)
		old := s.state(s.n1).End
		s.keepFromStanding(s.n3)
		lost := s.intercept(2, 3, replica.Append)
		s.untilLeads(s.n2)
		s.run(50 * time.Millisecond)
		s.n2.kill()
		lost.lift()

		s.watch(func(f *replicaset.Frame) {
			for i := range f.Messages {
				if m := &f.Messages[i]; f.From == 1 {
					m.Entries = slices.DeleteFunc(m.Entries, func(e replica.Entry) bool { return e.Epoch > old.Epoch })
				}
			}
		})
		reconnect()
		s.until("n3 taking the old entry", func() bool { return s.state(s.n3).End == old })
		s.run(200 * time.Millisecond)
		s.n1.kill()
		s.watch(func(*replicaset.Frame) {})

		s.n2.start()
		s.save()
		s.expect(!s.counts(w), "the old entry was not overwritten, so the script shows nothing")
	})
}

func TestFailoversBackToBack(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		for round := range 12 {
			m, epoch := s.primary(0), s.audit.newestEpoch[0]
			reconnect := s.isolate(m)
			if round%3 == 0 {
				s.offer(m) // so that it comes back ahead of the winner
			}
			s.until("a failover", func() bool { return s.audit.newestEpoch[0] > epoch })
			reconnect()
			if round%4 == 0 {
				s.save()
			}
		}
	})
}

func TestVoteWaitsForItsFsync(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n3.diskStalled = true
		s.n1.kill()
		s.neverLeads(s.n2, 3*time.Second)
	})
}

func TestVoterRefusesTheOldEpoch(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.partition(s.n1, s.n2)
		s.intercept(1, 3, heartbeats, replica.Release)
		s.intercept(2, 3, replica.Append)
		late := s.intercept(1, 3, replica.Append)
		s.offer(s.n1)
		s.n1.process.pause()
		s.untilLeads(s.n2)
		end := s.state(s.n3).End
		late.deliver()
		s.expect(s.state(s.n3).End == end, "n3 took an entry of the epoch that it had voted to end")
	})
}

func TestTwoCandidatesShareOneVote(t *testing.T) {
	for _, restart := range []bool{false, true} {
		tell(t, threeNodes, func(s *story) {
			s.partition(s.n2, s.n3)
			s.intercept(1, 0, replica.Poll, replica.Append, replica.Release)
			s.intercept(0, 1, replica.Append, heartbeats)
			first, second := s.intercept(2, 1, replica.Vote), s.intercept(3, 1, replica.Vote)
			s.restart(s.n1)
			s.until("two candidates", func() bool { return len(first.held) > 0 && len(second.held) > 0 })
			s.n3.process.pause()
			first.deliver()
			s.untilLeads(s.n2)
			if restart {
				s.restart(s.n1)
				s.run(replica.LeaseTime + 50*time.Millisecond)
			}
			second.deliver()
			s.run(10 * time.Millisecond)
			s.n3.process.resume()
			s.run(100 * time.Millisecond)
		})
	}
}

func TestCrashWhileCuttingATail(t *testing.T) {
	for step := 1; step <= 8; step++ {
		tell(t, threeNodes, func(s *story) {
			reconnect := s.isolate(s.n1)
			var cut *write
			for range 5 {
				cut = s.offer(s.n1)
			}
			s.save()
			s.n1.disk.CrashAt(step)
			s.n1.onCrash = func() {
				s.n1.cutPower()
				s.n1.start()
			}
			reconnect()
			s.run(time.Second)
			s.heal()
			s.expectSettled()
			s.expect(!s.counts(cut), "the cut tail came back")
		})
	}
}

func TestStaleMessagesChangeNothing(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		var tape []func()
		s.watch(func(f *replicaset.Frame) { tape = append(tape, s.network.seal(f)) })
		s.n1.kill()
		s.save()
		s.readEverywhere(50 * time.Millisecond)
		s.n1.start()
		s.planner.want(0, 4, 2, 3)
		s.expectSettled()
		s.planner.want(0, 1, 2, 3)
		s.save()
		s.expectSettled()
		s.watch(func(*replicaset.Frame) {})

		before := s.state(s.n1)
		for _, i := range s.rand.Perm(len(tape)) {
			tape[i]()
			s.run(time.Millisecond)
		}
		s.expectSettled()
		after := s.state(s.n1)
		s.expect(after.Epoch == before.Epoch && after.Leads, "epoch %d became %d", before.Epoch, after.Epoch)
	})
}

func TestWriteIsNotAcknowledgedForAnotherAtItsIndex(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		reconnect := s.isolate(s.n1)
		s.offer(s.n1)
		w := s.offer(s.n1)
		s.n1.process.pause()
		s.saveMany(3)
		reconnect()
		s.n1.process.resume()
		s.expectSettled()
		s.expect(w.outcomes == nil && !s.counts(w), "the overwritten write got %v", w.outcomes)
	})
}

func TestCandidateFailsAtEachStep(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for name, inject := range map[string]func(*machine){
		"killed": func(m *machine) { m.kill(); m.start() },
		"hangs":  func(m *machine) { m.process.pause() },
	} {
		t.Run(name, func(t *testing.T) {
			for events := range 20 {
				tell(t, fiveCopies, func(s *story) {
					polled := false
					s.watch(func(f *replicaset.Frame) {
						polled = polled || len(f.Messages) > 0 && f.Messages[0].Kind == replica.Poll
					})
					s.n1.kill()
					s.until("a poll", func() bool { return polled })
					left := 3 * events
					s.until("the step", func() bool { left--; return left < 0 })
					inject(s.n2)
					s.save()
				})
			}
		})
	}
}

func TestDeadOrSlowSecondaryAddsNoLatency(t *testing.T) {
	for _, inject := range []func(*machine){(*machine).kill, func(m *machine) { m.diskStalled = true }} {
		tell(t, threeNodes, func(s *story) {
			inject(s.n3)
			for range 100 {
				w := s.offer(s.n1)
				s.run(30 * time.Millisecond)
				s.expect(w.outcomes != nil, "the write waited for n3")
				read := s.awaitReply(s.ask(s.n1, wire.Primary))
				s.expect(read.answered() && s.now-read.arrivedAt < 30*time.Millisecond, "the read waited for n3")
			}
		})
	}
}

// The fence bears the present epoch, and once passed for a refusal of the whole log.
func TestFenceForAnEarlierEpochRewindsNoFollower(t *testing.T) {
	tell(t, shortTail, func(s *story) {
		late := s.intercept(1, 2, replica.Append)
		s.saveMany(40)
		late.lift()
		s.restart(s.n1)
		s.save()
		s.expectSettled()
		s.watch(func(f *replicaset.Frame) {
			s.expect(!slices.ContainsFunc(f.Messages, func(m replica.Message) bool { return m.Kind == replica.Offer }), "n1 offered a checkpoint")
		})
		late.deliver()
		s.run(time.Second)
	})
}
