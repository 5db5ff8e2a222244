package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestNewPrimaryReplaysBeforeItAnswers(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n2.process.applyStalled = true
		s.saveMany(3)
		s.until("the writes' arrival at n2", func() bool { return s.state(s.n2).End == s.state(s.n1).End })
		s.keepFromStanding(s.n3)
		s.n1.kill()
		s.untilLeads(s.n2)
		roles := s.readEverywhere(time.Second)
		s.expect(roles[wire.RolePrimary] == 0, "n2 answered before it had replayed")
	})
}

func TestNoShortAnswerWhileStartingOrLoading(t *testing.T) {
	tell(t, shortTail, func(s *story) {
		s.saveMany(50)
		for _, m := range s.machines {
			s.restart(m)
		}
		s.readEverywhere(2 * time.Second)
		s.n2.wipe()
		s.n2.start()
		s.readEverywhere(2 * time.Second)
		s.expect(s.stats["checkpoints fetched"] > 0, "n2 loaded no checkpoint")
	})
}

func TestPrimaryPausedPastItsLease(t *testing.T) {
	tellUnderBothRules(t, threeNodes, func(s *story) {
		s.n1.process.pause()
		s.save()
		s.expect(!s.awaitReply(s.ask(s.n1, wire.Primary)).answered(), "n1 answered")
	})
}

func TestReaderPausedBetweenTheCheckAndTheRead(t *testing.T) {
	tellUnderBothRules(t, threeNodes, func(s *story) {
		s.isolate(s.n1)
		r := &read{key: s.oracle.anyKey(0), arrivedAt: s.now}
		s.n1.process.readStalling(r, 2*time.Second)
		s.expect(s.leads(s.n2) && !r.answered(), "n1 answered on a lease that ended during the read")
	})
}

func TestLateAnswerRenewsNoLease(t *testing.T) {
	tellUnderBothRules(t, threeNodes, func(s *story) {
		late := s.intercept(0, 1, heartbeats)
		s.run(200 * time.Millisecond)
		s.isolate(s.n1)
		late.lift()
		s.run(200 * time.Millisecond)
		s.n1.process.pause()
		s.save()
		s.n1.process.paused = false
		late.deliver()
		s.ask(s.n1, wire.Primary)
		s.n1.process.resume()
	})
}

func TestSecondaryHonoursTheLease(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.partition(s.n1, s.n3)
		s.intercept(3, 2, replica.Level)
		s.readEverywhere(2 * time.Second)
		s.expect(s.leads(s.n1) && !s.leads(s.n3), "n2 backed n3 while it supported n1")
	})
}

func TestRestartedSecondaryHonoursTheLease(t *testing.T) {
	tellUnderBothRules(t, threeNodes, func(s *story) {
		s.partition(s.n1, s.n3)
		s.run(time.Second)
		s.partition(s.n1, s.n2)
		s.restart(s.n2)
		s.readEverywhere(time.Second)
	})
}

// Under rules 7 a confirmation would hide a lease that is too long. Few seeds have a read in the moment between its end and the next tick.
func TestLeaseOutlastsDrift(t *testing.T) {
	tellTimes(t, threeNodes.with(func(s *shape) { s.oldRules = codec.RulesV6 }), 40, func(s *story) {
		s.n1.setRate(0.955)
		s.n2.setRate(1.045)
		s.n3.setRate(1.045)
		s.run(s.between(time.Second, 2*time.Second))
		// n1 must go on hearing its peers, so that its last heartbeat is answered.
		s.network.cut(s.network.around(1, true, false)...)
		s.intercept(0, 1, replica.Vote, replica.Append)
		s.readEverywhere(1500 * time.Millisecond)
	})
}

func TestCutOffSecondaryRefusesAfterTwoSeconds(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.run(300 * time.Millisecond)
		s.isolate(s.n3)
		s.save()
		s.expect(s.ask(s.n3, wire.Secondary).answered(), "n3 refused at once")
		s.readEverywhere(maxStaleness)
		r := s.ask(s.n3, wire.Secondary)
		s.expect(r.done && r.reply.Status == wire.TooStale, "n3 replied %v", r.reply.Status)
	})
}

func TestSecondaryOfADeposedPrimaryRefuses(t *testing.T) {
	tell(t, fiveCopies, func(s *story) {
		for _, m := range s.machines[2:] {
			s.partition(s.n1, m)
			s.partition(s.n2, m)
		}
		s.probes.start(10 * time.Millisecond)
		s.readEverywhere(3 * time.Second)
		s.expect(!s.ask(s.n2, wire.Secondary).answered(), "n2 answered")
	})
}

func TestSecondaryIsNoFresherThanItsReplay(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n3.process.applyStalled = true
		s.save()
		s.readEverywhere(2500 * time.Millisecond)
		s.expect(!s.ask(s.n3, wire.Secondary).answered(), "n3 answered")
	})
}

func TestSecondaryOfAnIdleShardStaysFresh(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		for range 30 {
			s.run(time.Second)
			s.expect(s.ask(s.n3, wire.Secondary).answered(), "n3 refused")
		}
	})
}

// Such a node looks well until it leads. Each try at handing it the shard must be short, and the tries ever rarer.
func TestWritesGoOnWhileOnlyAPrimarysEntriesAreLost(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates three minutes")
	}
	tell(t, threeNodes, func(s *story) {
		s.oracle.refusesForLong = true
		lost := s.intercept(1, 0, replica.Append)
		s.probes.start(5 * time.Millisecond)
		s.save()
		var stalled time.Duration
		for end := s.now + time.Minute; s.now < end; s.run(300 * time.Millisecond) {
			from := s.now
			s.save()
			if wait := s.now - from; wait > 100*time.Millisecond {
				stalled += wait
				s.expect(wait < 2*time.Second, "a write waited for %v", wait)
			}
		}
		s.expect(stalled < 5*time.Second, "writes waited for %v in a minute", stalled)
		lost.lift()
		// Only the next try can show that the node is well. If one has just failed, that is three times 45 s away.
		s.probes.gap = 0
		s.expect(s.runUntil(140*time.Second, func() bool { return s.leads(s.n1) }), "n1 was never tried again")
	})
}

func TestHalfFailedPrimaryIsReplaced(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	for name, inject := range map[string]func(s *story){
		"it can't send":            func(s *story) { s.network.cut(s.network.around(1, true, false)...) },
		"it can't hear":            func(s *story) { s.network.cut(s.network.around(1, false, true)...) },
		"it reaches only clients":  func(s *story) { s.isolate(s.n1) },
		"its log stream is stuck":  func(s *story) { s.intercept(1, 0, allMessages()...) },
		"its heartbeats are stuck": func(s *story) { s.intercept(1, 0, heartbeats) },
		"its disk is stalled":      func(s *story) { s.n1.diskStalled = true },
		"its disk is full":         func(s *story) { s.n1.setFull(true) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, threeNodes, func(s *story) {
				inject(s)
				s.probes.start(5 * time.Millisecond)
				s.until("a failover", func() bool { return s.leads(s.n2) || s.leads(s.n3) })
				s.save()
				epoch := s.audit.newestEpoch[0]
				s.run(6 * time.Second) // longer than the rest after a failed handover
				s.expect(s.audit.newestEpoch[0] == epoch, "the group went on electing")
			})
		})
	}
}

func TestUncommittedWriteIsInNoAnswerAndNoCheckpoint(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.intercept(1, 0, replica.Append)
		w := s.offer(s.n1)
		s.checkpoint(s.n1)
		s.expect(!s.counts(w), "n1 counts a write that only it has")
		s.n1.kill()
		s.save()
		s.heal()
		s.expectSettled()
		s.expect(s.leads(s.n1) && !s.counts(w), "the write came back from n1's checkpoint")
	})
}

func TestQuorumReadShowsAWriteThatOnlyTheOtherSecondaryHas(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.intercept(1, 2, replica.Append)
		w := s.save()
		s.n1.kill()
		r := s.readOnce(s.n2, w.key, wire.Quorum)
		s.expect(r.answered() && r.reply.Role == wire.RoleQuorum && r.shown&w.events[0].bit != 0, "n2 replied %+v", r.reply)
	})
}

func TestQuorumReadCommitsWhatItShows(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n1.diskStalled, s.n2.diskStalled = true, true
		s.intercept(1, 2, replica.Append)
		w := s.offer(s.n1)
		s.n1.kill()
		s.expect(!s.readOnce(s.n2, w.key, wire.Quorum).answered(), "n2 answered before its own fsync")
		s.expect(!s.readOnce(s.n3, w.key, wire.Quorum).answered(), "n3 answered before n2's fsync")
	})
}

// lastHolderOfAWriteWentBack leaves two live copies that both lack an acknowledged write. They must not answer together.
func lastHolderOfAWriteWentBack(s *story) {
	old := s.n3.snapshot()
	s.intercept(1, 2, replica.Append)
	s.save()
	s.n1.kill()
	s.n3.restore(old)
	s.n3.start()
	s.expectWait()
}

func TestQuorumReadNeedsATrustedMajority(t *testing.T) {
	t.Run("the other copy went back", func(t *testing.T) { tell(t, threeNodes, lastHolderOfAWriteWentBack) })
	t.Run("two of five", func(t *testing.T) {
		tell(t, fiveCopies, func(s *story) {
			for _, m := range []*machine{s.n1, s.node(4), s.node(5)} {
				s.partition(s.n2, m)
				s.partition(s.n3, m)
			}
			s.save()
			s.readEverywhere(time.Second)
		})
	})
}

// Neither log ends in the new epoch, so levelling can't help. The two once asked each other without end.
func TestRefusedLevellingIsNotRepeatedAtOnce(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.intercept(1, 3, replica.Append)
		s.saveMany(2)
		s.run(200 * time.Millisecond)
		s.intercept(1, 2, replica.Append)
		s.intercept(0, 1, replica.Level)
		s.keepFromStanding(s.n2)
		s.restart(s.n1)
		s.untilLeads(s.n1)
		s.network.duplication = 0.3
		s.readEverywhere(time.Second)
	})
}

// A primary of version 2 sends a notice after each fsync. Taking one for a commit would apply an entry that one copy holds.
func TestNoticeOfAnOlderPrimaryChangesNothing(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.intercept(1, 3, replica.Append)
		s.n1.diskStalled = true
		s.offer(s.n1)
		before := s.state(s.n2)
		notice := replica.Message{Kind: replica.Notice, Epoch: before.Epoch, Trust: replica.Trusted, End: before.End}
		s.network.send(s.n1, &replicaset.Frame{From: 1, To: 2, Incarnation: s.n1.process.incarnation, Messages: []replica.Message{notice}})
		s.run(20 * time.Millisecond)
		s.expect(before.Commit < before.End.Index && s.state(s.n2).Commit == before.Commit, "n2 went from %+v to %+v", before, s.state(s.n2))
	})
}
