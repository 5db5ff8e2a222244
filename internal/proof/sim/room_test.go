package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/slowtest"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

// roomySegments has segments of which the disk's blocks are a small part, as real ones are.
var roomySegments = threeNodes.with(func(s *shape) { s.segmentBytes = 16 << 10 })

// keepFull has another program take every block the moment that a machine frees it, until the story ends.
func (s *story) keepFull(machines ...*machine) {
	for _, m := range machines {
		m.disk.KeepFull()
	}
}

func TestReadsAndFailoversGoOnWhenEveryDiskFillsAtOnce(t *testing.T) {
	tell(t, roomySegments, func(s *story) {
		s.oracle.refusesForLong = true
		s.probes.start(time.Millisecond)
		s.run(time.Second)
		s.keepFull(s.machines...)
		// A disk that fills before a used reserve has been replaced is exhausted at once.
		s.until("a refusal", func() bool {
			writes := s.n1.view(0).Writes
			return writes == replicaset.DiskFull || writes == replicaset.DiskExhausted
		})
		s.probes.gap = 0

		// In time, ticks alone fill the spare segment and more.
		for range 3 {
			for _, m := range s.machines {
				m.process.store.Log().Rotate()
			}
			s.run(21 * time.Second)
		}
		s.expect(s.leads(s.n1) && s.awaitReply(s.ask(s.n1, wire.Primary)).answered(), "the primary stopped answering")
		s.n1.kill()
		s.until("a new primary's answer", func() bool {
			return s.awaitReply(s.ask(s.n2, wire.Primary)).answered() || s.awaitReply(s.ask(s.n3, wire.Primary)).answered()
		})
	})
}

func TestFullDisksWithWholeReservesRefuseOnlyEvents(t *testing.T) {
	tell(t, roomySegments, func(s *story) {
		s.run(time.Second)
		s.keepFull(s.machines...)
		s.run(5 * time.Second)
		writes := s.n1.view(0).Writes
		s.expect(writes == replicaset.DiskFull && writes.OnlyEvents(), "the primary says %q, which would keep erasures out too", writes)
		s.expect(s.awaitReply(s.ask(s.n1, wire.Primary)).reply.RefusingWrites, "an answer doesn't say that events are refused")
	})
}

// A write that slips into a scrub begins a segment, which the scrub then cuts short. It must go on without new blocks.
func TestReadsAndFailoversGoOnWhenEveryDiskFillsAfterAScrub(t *testing.T) {
	tell(t, roomySegments, func(s *story) {
		s.run(time.Second)
		for _, m := range s.machines {
			m.process.store.Log().Rotate()
		}
		w := s.probes.newWrite(0, 20, 0)
		s.resend(w, codec.Saved)
		s.run(time.Second)
		for _, m := range s.machines {
			s.expect(m.process.store.Log().Scrub() == nil, "the scrub failed")
		}
		s.keepFull(s.machines...)
		for range 20 {
			w.send(s.n1)
		}
		s.run(21 * time.Second)
		s.expect(s.stats["syncs on a full disk"] == 0, "a log found no room, with its reserves whole")
		s.expect(s.leads(s.n1) && s.awaitReply(s.ask(s.n1, wire.Primary)).answered(), "the primary stopped answering")
		s.n1.kill()
		s.until("a new primary's answer", func() bool {
			return s.awaitReply(s.ask(s.n2, wire.Primary)).answered() || s.awaitReply(s.ask(s.n3, wire.Primary)).answered()
		})
	})
}

func TestALogThatFillsItsOwnDiskIsTrimmed(t *testing.T) {
	tell(t, roomySegments, func(s *story) {
		s.run(time.Second)
		for _, m := range s.machines {
			m.disk.SetFree(256 << 10) // a quarter of the log's usual tail
		}
		// A duplicate is logged, and adds nothing to the state.
		w := s.probes.newWrite(0, 20, 0)
		for start := s.n1.process.store.End(); s.n1.process.store.End() < start+512<<10; {
			s.resend(w, codec.Saved, codec.Duplicate)
		}
	})
}

func TestADiskThatAnotherProgramFilledIsClearedOfLog(t *testing.T) {
	tell(t, roomySegments, func(s *story) {
		s.saveMany(1500)
		s.run(time.Second)
		log := s.n1.process.store.Log()
		start := log.Start()
		for _, m := range s.machines {
			m.setFull(true)
		}
		s.until("a trim", func() bool { return log.Start() > start })
	})
}

func TestOneFullDiskNeverJamsItsLog(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	tell(t, roomySegments, func(s *story) {
		s.run(time.Second)
		s.keepFull(s.n1)
		s.until("a handover", func() bool { return s.leads(s.n2) || s.leads(s.n3) })
		s.saveMany(2000)
		s.expect(s.stats["syncs on a full disk"] == 0, "n1 took entries that it had no room for")
	})
}

// A burst is logged before anyone has measured the disks again, or has heard how full they are.
func TestABurstNeverJamsALog(t *testing.T) {
	for name, small := range map[string][]int{"of the primary": {0}, "of both secondaries": {1, 2}, "of every copy": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			tell(t, roomySegments, func(s *story) {
				w := s.probes.newWrite(0, 20, 0)
				s.resend(w, codec.Saved)
				s.run(time.Second)
				for _, i := range small {
					s.machines[i].disk.SetFree(128 << 10)
				}
				s.run(time.Second)
				for range 1000 {
					w.send(s.n1)
				}
				s.run(5 * time.Second)
				s.expect(s.stats["syncs on a full disk"] == 0, "a log took entries that it had no room for")
				s.save()
			})
		})
	}
}

// The burst is larger than the reserves, so its end can't commit, and no other primary could answer.
func TestABurstOnFullDisksDeposesNoPrimary(t *testing.T) {
	slowtest.SkipUnlessRace(t)
	elections := func(s *story) (count uint64) {
		for _, m := range s.machines {
			count += m.process.host.Counters().Elections
		}
		return count
	}
	for name, full := range map[string][]int{"of the primary and a secondary": {0, 1}, "of both secondaries": {1, 2}, "of every copy": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			tell(t, roomySegments, func(s *story) {
				w := s.probes.newWrite(0, 20, 0)
				s.resend(w, codec.Saved)
				s.run(time.Second)
				before := elections(s)
				for _, i := range full {
					s.keepFull(s.machines[i])
				}
				for range 1000 {
					w.send(s.n1)
				}
				s.run(5 * time.Second)
				for range 200 {
					read := s.awaitReply(s.ask(s.n1, wire.Primary))
					s.expect(read.answered() && read.reply.RefusingWrites, "the primary stopped answering, or doesn't say that it refuses writes")
					s.run(100 * time.Millisecond)
				}
				s.expect(s.state(s.n1).Commit < s.state(s.n1).End.Index, "the whole burst committed")
				s.expect(s.stats["writes of unknown outcome"] > 0, "the primary still holds writes that can't commit")
				s.heal()
				s.save()
				s.expect(elections(s) == before, "the primary was deposed")
			})
		})
	}
}

func TestAPrimaryThatHandsOverSaysThatItRefusesWrites(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.run(time.Second)
		s.n1.process.applyStalled = true // the handover waits for the next entry to be applied
		s.offer(s.n1)
		s.run(10 * time.Millisecond)
		s.n3.memoryFull = true
		s.until("a refusal", func() bool { return s.n1.view(0).Writes == replicaset.MemoryFull })
		s.expect(s.awaitReply(s.ask(s.n1, wire.Primary)).reply.RefusingWrites, "an answer doesn't say that events are refused")
		s.planner.want(0, 2, 1, 3)
		s.until("a handover", func() bool { return s.n1.view(0).Successor != 0 })
		read := s.awaitReply(s.ask(s.n1, wire.Primary))
		s.expect(read.answered(), "the primary didn't answer")
		s.expect(read.reply.RefusingWrites, "the answer of a primary that hands over doesn't say that events are refused")
		s.n3.memoryFull = false
	})
}
