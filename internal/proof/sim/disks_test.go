package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire/codec"
)

func (m *machine) files(suffix string) []string {
	return slices.DeleteFunc(m.disk.Paths(), func(path string) bool {
		// A spare segment has only zeros after its header.
		return !strings.HasSuffix(path, suffix) || suffix == ".log" && m.disk.Contents(path)[disk.BlockBytes+20] == 0 && m.disk.Contents(path)[disk.BlockBytes] == 0
	})
}

// n2 shared the last writes only with the primary, which is dead. It must not elect n3, which lacks them.
func TestBadDiskNeverOutvotesAGoodOne(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	last := func(paths []string) string { return paths[len(paths)-1] }
	for name, damage := range map[string]func(m *machine, old snapshot){
		"empty":                func(m *machine, _ snapshot) { m.wipe() },
		"old":                  func(m *machine, old snapshot) { m.restore(old) },
		"flipped bit":          func(m *machine, _ snapshot) { m.disk.FlipBit(m.files(".log")[0], 8*(disk.BlockBytes+600)) },
		"zeroed sector":        func(m *machine, _ snapshot) { m.disk.Zero(m.files(".log")[0], disk.BlockBytes+512, 512) },
		"missing last segment": func(m *machine, _ snapshot) { _ = m.disk.Remove(last(m.files(".log"))) },
		"missing first segment": func(m *machine, _ snapshot) {
			_ = m.disk.Remove(m.files(".log")[0])
		},
		"damaged checkpoint": func(m *machine, _ snapshot) { m.disk.FlipBit(last(m.files(".pages")), 8*100) },
		"missing checkpoint": func(m *machine, _ snapshot) { _ = m.disk.Remove(last(m.files(".pages"))) },
	} {
		for boot, stop := range map[string]func(*machine){"same boot": (*machine).kill, "rebooted": (*machine).cutPower} {
			t.Run(name+"/"+boot, func(t *testing.T) {
				tell(t, threeNodes, func(s *story) {
					old := s.n2.snapshot()
					reconnect := s.isolate(s.n3)
					s.saveMany(20)
					s.checkpoint(s.n2)
					s.saveMany(20)
					s.n1.kill()
					stop(s.n2)
					damage(s.n2, old)
					s.n2.start()
					if s.chance(0.5) {
						s.restart(s.n2) // which must not wash the doubt away
					}
					reconnect()
					s.expectWait()
					s.restart(s.n2) // nor may one after it has heard from n3
					s.expectWait()
				})
			})
		}
	}
}

func TestKilledNodeIsTrustedAtOnce(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n1.kill()
		s.restart(s.n2)
		s.save()
	})
}

func TestSuspectCountsTowardNoCommitAndNoLease(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n3.kill()
		s.n2.cutPower()
		s.n2.start()
		s.run(replica.LeaseTime)
		s.expectWait()
	})
}

// n3 voted for n2 and forgot. It must not go back to n1, which has not heard of that epoch.
func TestSuspectHearsFromAllBeforeItFollows(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		old := s.n3.snapshot()
		reconnect := s.isolate(s.n1)
		s.n1.process.pause()
		s.save()
		reconnect()
		s.partition(s.n2, s.n1)
		s.partition(s.n2, s.n3)
		s.n3.restore(old)
		s.n3.start()
		s.n1.process.resume()
		s.run(replica.LeaseTime)
		s.expectWait()
	})
}

func TestSuspectCatchesUpBeforeItIsTrusted(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		old := s.n2.snapshot()
		s.intercept(1, 3, replica.Append)
		s.save()
		s.intercept(1, 2, replica.Append, replica.Offer)
		s.n2.restore(old)
		s.n2.start()
		s.run(time.Second)
		s.n1.kill()
		s.expectWait()
	})
}

func TestTwoEmptyDisksWaitForAnOperator(t *testing.T) {
	for _, shape := range []shape{threeNodes, shortTail} {
		tell(t, shape, func(s *story) {
			s.saveMany(50)
			reconnect := s.isolate(s.n3)
			s.save()
			for _, m := range s.machines[:2] {
				m.wipe()
			}
			reconnect()
			s.heal()
			s.expectWait()
			// With the short tail, the others must then load a checkpoint of the new branch.
			s.playOperator()
			s.expect(s.oracle.recovered[0], "no copy asked for an operator")
		})
	}
}

func TestRightDisksAreTakenBackAfterAStartWithoutThem(t *testing.T) {
	for _, unmounted := range []int{2, 3} {
		tell(t, threeNodes, func(s *story) {
			var right []snapshot
			for _, m := range s.machines[:unmounted] {
				m.kill()
				right = append(right, m.snapshot())
				m.wipe()
			}
			for range 2 {
				for _, m := range s.machines[:unmounted] {
					s.restart(m)
				}
				s.expectWait()
			}
			for i, m := range s.machines[:unmounted] {
				m.restore(right[i])
			}
		})
	}
}

func TestDiskIsOldOnceItsReplacementHasPromised(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n2.kill()
		replaced := s.n2.snapshot()
		s.n2.wipe()
		s.n2.start()
		s.expectSettled()
		s.n2.restore(replaced)
		s.n2.start()
		s.expect(s.state(s.n2).Trust == replica.WentBack, "n2 is %v", s.state(s.n2).Trust)
	})
}

func TestEveryNodeIsReplacedInTurnWithoutTraffic(t *testing.T) {
	tell(t, shortTail.with(func(s *shape) { s.catalog = true }), func(s *story) {
		s.saveMany(50)
		for _, m := range s.machines {
			s.expectSettled()
			m.wipe()
			m.cutPower()
			m.start()
			s.run(time.Millisecond)
		}
	})
}

func TestPowerCuts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, gap := range map[string]time.Duration{"all at once": 0, "one after another": 20 * time.Millisecond, "with time to boot": 700 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			tell(t, shortTail, func(s *story) {
				s.probes.start(2 * time.Millisecond)
				for range 3 {
					s.save()
					s.run(200 * time.Millisecond)
					for _, m := range s.machines {
						m.cutPower()
						s.after(100*time.Millisecond, m.start)
						s.run(gap)
					}
				}
			})
		})
	}
}

func TestFailedFsyncStopsTheNode(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n3.kill()
		s.n2.disk.FailSync(true)
		w := s.offer(s.n1)
		s.run(time.Second)
		s.expect(w.outcomes == nil && s.n2.process == nil, "n2 went on after a failed fsync")
	})
}

// The snapshot's log is as long as the mark asks, but its end is not the one that the node has written since.
func TestASnapshotOfRecordsWhoseFsyncFailedIsNotTrusted(t *testing.T) {
	tell(t, threeNodes.with(func(s *shape) { s.segmentBytes = 1 << 20 }), func(s *story) {
		s.n2.disk.FailSync(true)
		s.probes.newWrite(0, 30, 0).send(s.n1)
		s.until("n2's end", func() bool { return s.n2.process == nil })
		old := s.n2.snapshot()
		s.intercept(0, 2, allMessages()...) // or it would log the entry again, and outgrow the snapshot
		s.n2.start()
		s.run(time.Second)
		s.n2.restore(old)
		s.n2.start()
		s.expect(!s.state(s.n2).Trusted, "n2 trusts a log that it has not run on")
	})
}

func TestFullDisksLoseNothing(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tell(t, shortTail, func(s *story) {
		s.probes.start(2 * time.Millisecond)
		for _, m := range s.machines {
			m.setFull(true)
			// Bulky entries are larger than all the reserves, and one comes before the node can notice its full disk.
			s.probes.bulky = 1
			s.primary(0).process.serveWrite(s.probes.newWrite(0, 1, 0))
			s.probes.bulky = 0.15
			s.run(time.Second)
		}
		s.expect(s.stats["syncs on a full disk"] > 0, "no log ran out of room")
	})
}

func TestPowerCutAtEachStepOfACheckpoint(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for step := 1; step <= 45; step++ {
		tell(t, shortTail, func(s *story) {
			var writes []*write
			for range 20 {
				writes = append(writes, s.save())
			}
			s.n1.disk.CrashAt(step)
			s.n1.onCrash = func() {
				for _, m := range s.machines {
					m.cutPower()
					m.start()
				}
				s.run(time.Millisecond)
				s.expect(s.state(s.n1).Trust == replica.Unproven, "a power cut left n1's disk incomplete")
			}
			p := s.n1.process
			p.step(func() { p.host.RequestCheckpoint(0) })
			for !p.dead {
				writes = append(writes, s.save())
				s.run(20 * time.Millisecond)
			}
			for _, w := range writes {
				s.resend(w, codec.Duplicate)
			}
		})
	}
}

// The removal and the log's fsync race, so the story tries many times.
func TestKillAsAnOldCheckpointGoesLosesNothing(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		for range 12 {
			s.save()
			s.checkpoint(s.n2)
			before := s.n2.files(".pages")
			s.expect(len(before) > 0, "n2 has no checkpoint")
			s.save()
			p := s.n2.process
			p.step(func() { p.host.RequestCheckpoint(0) })
			s.until("a removal", func() bool {
				now := s.n2.files(".pages")
				return slices.ContainsFunc(before, func(path string) bool { return !slices.Contains(now, path) })
			})
			s.restart(s.n2)
			s.run(time.Millisecond)
			s.expect(s.state(s.n2).Trusted, "n2's log names a checkpoint that is gone")
			s.expectSettled()
		}
	})
}

func TestNothingPinsTheLog(t *testing.T) {
	// n3 holds shard 0 with n1 and n2, and shard 1 with n4 and n5.
	twoShards := shortTail.with(func(s *shape) { s.nodes, s.shards = 5, 2 })
	for name, inject := range map[string]func(s *story){
		"an idle shard":   func(*story) {},
		"a dead follower": func(s *story) { s.n2.kill() },
		"uncommitted entries": func(s *story) {
			s.node(4).kill()
			s.node(5).kill()
			for range 3 {
				s.probes.newWrite(1, 1, 0).send(s.n3)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, twoShards, func(s *story) {
				s.planner.want(1, 3, 4, 5)
				s.expectSettled()
				inject(s)
				for range 300 {
					s.offer(s.n1)
				}
				for _, m := range []*machine{s.n1, s.n3} {
					log := m.process.store.Log()
					s.expect(log.End()-log.Start() < 10<<10, "%v keeps %d bytes of log", m, log.End()-log.Start())
				}
				before, _ := s.n3.status(1)
				s.restart(s.n3)
				s.run(time.Millisecond)
				after, _ := s.n3.status(1)
				s.expect(after.End == before.End && after.Trusted, "shard 1 ended at %v, and now at %v", before.End, after.End)
			})
		})
	}
}

func TestCatchUpFromACheckpointConvergesUnderLoad(t *testing.T) {
	tell(t, shortTail, func(s *story) {
		s.n3.kill()
		s.probes.start(time.Millisecond)
		s.run(time.Second)
		s.n3.start()
		s.run(time.Second)
		// A quorum read can take a secondary ahead of its primary.
		behind := int(s.state(s.n1).Applied) - int(s.state(s.n3).Applied)
		s.expect(s.stats["checkpoints fetched"] > 0 && behind < 50, "n3 is %d entries behind", behind)
	})
}

func TestDamageFoundWhileRunningIsRepaired(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n3.kill()
		s.saveMany(30)
		s.n1.lose(subtleLoss)
		s.n1.disk.Zero(s.n1.files(".log")[1], disk.BlockBytes+512, 512)
		s.n3.start()
		s.expectSettled()
		s.expect(s.stats["damage met while running"] > 0, "n1 never read the damaged records")
	})
}

func TestCopyThatCannotReplayItsOwnLogKeepsItUntilAPeerHasReplacedIt(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.saveMany(30)
		s.restart(s.n2)
		s.n2.lose(subtleLoss)
		s.n2.disk.Zero(s.n2.files(".log")[0], disk.BlockBytes+1024, 512)
		before := s.state(s.n2)
		s.until("a peer's checkpoint", func() bool {
			s.expect(s.state(s.n2).End.Index >= before.End.Index, "n2 dropped its log")
			return s.state(s.n2).Machine != before.Machine
		})
		s.expectSettled()
		s.restart(s.n2)
	})
}

func TestReadErrorsInAReplayCostNoCopy(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.saveMany(10)
		s.checkpoint(s.n1)
		s.saveMany(10)
		w := s.save()
		for _, m := range s.machines {
			m.cutPower()
		}
		for _, m := range s.machines {
			m.start()
			m.failedReads = true
			m.disk.FailReads(true)
		}
		s.readEverywhere(s.between(500*time.Millisecond, 8*time.Second))
		s.expect(s.stats["damage met while running"] > 0, "no read failed")
		for _, m := range s.machines {
			m.disk.FailReads(false)
		}
		s.expectService()
		s.expect(s.counts(w), "the last write is gone")
	})
}

func TestClonedDiskRunsTwice(t *testing.T) {
	for id := nodeID(1); id <= 2; id++ {
		tell(t, threeNodes, func(s *story) {
			s.probes.start(5 * time.Millisecond)
			s.node(id).cloneFor(2 * time.Second)
			s.readEverywhere(3 * time.Second)
			s.expect(s.node(id).process.host.Counters().Superseded > 0, "the original never learned of its clone")
		})
	}
}

// Peers tell two processes of one node apart by their incarnations alone, and would give both the same vote.
// A primary that meets its clone gives up, but that is no sign that it can't lead.
func TestPrimaryThatMeetsClonesGetsItsShardBackEachTime(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.keepFromStanding(s.n1) // so only a handover makes it primary
		for range 4 {
			s.n1.cloneFor(20 * time.Millisecond)
			s.until("n1's resignation", func() bool { return !s.leads(s.n1) })
			s.untilLeads(s.n1)
			s.save()
		}
	})
}

func TestCloneThatStartsInTheSameMillisecondIsNoticed(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n1.cutPower()
		clone := s.n1.newClone()
		clone.offsetMs = s.n1.offsetMs
		s.n1.start()
		clone.start()
		s.readEverywhere(2 * time.Second)
		superseded := s.n1.process.host.Counters().Superseded + clone.process.host.Counters().Superseded
		s.expect(superseded > 0, "neither learned of the other")
		clone.kill()
	})
}

// What a node sent before it lost its disk must not count afterwards.
func TestEarlierIncarnationIsRefused(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.intercept(1, 3, replica.Append)
		acks := s.intercept(2, 1, replica.Ack)
		w := s.offer(s.n1)
		acks.lift()
		s.intercept(1, 2, replica.Append, replica.Offer)
		s.n2.wipe()
		s.n2.start()
		s.run(200 * time.Millisecond)
		acks.deliver()
		s.run(50 * time.Millisecond)
		s.expect(w.outcomes == nil, "a write that is on one disk was acknowledged")
	})
}

func TestPrimaryWhoseSecondariesCannotRecoverGivesUp(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n2.wipe()
		s.n3.wipe()
		s.heal()
		s.probes.start(10 * time.Millisecond)
		s.until("n1 giving up", func() bool { return !s.leads(s.n1) })
		s.playOperator()
	})
}

// After a power cut on all, an election needs every voter, so one node that can't start would stop the shard.
func TestNodeStartsAndVotesOnAFullDisk(t *testing.T) {
	wholeBlocks := threeNodes.with(func(s *shape) { s.segmentBytes = 8 << 10 })
	tell(t, wholeBlocks, func(s *story) {
		s.run(time.Second)
		for range 3 {
			for _, m := range s.machines {
				m.cutPower()
			}
			s.n3.setFull(true)
			for _, m := range s.machines {
				m.start()
			}
			s.expect(s.n3.process != nil, "n3 didn't start")
			s.save()
		}
	})
}

func TestRunFailsIfAnEmptiedCopyStaysUnrepaired(t *testing.T) {
	s := &story{cluster: newCluster(newSource(1), threeNodes, nil)}
	s.network.filter = s.filter
	err := s.catch(func() {
		s.expectSettled()
		s.intercept(3, 0, replica.Probe)
		s.node(3).lose(evidentLoss)
		s.node(3).wipe()
		s.node(3).start()
		s.expectRepairs()
	})
	if err == nil || !strings.Contains(err.Error(), "n3 was not repaired") {
		t.Fatalf("the run ended with %v", err)
	}
}
