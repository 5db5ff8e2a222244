package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/datagram"
)

// n1 leads every third shard.
var manyShardsInZones = nearZones.with(func(s *shape) { s.shards = 48 })

// readers are clients in n3's zone that read n1's shards in turn.
type readers struct{ crowd }

func (s *story) newReaders(clients int) *readers {
	r := &readers{crowd: crowd{story: s, callers: []*caller{s.clientBeside(s.n3)}}}
	for range clients - 1 {
		r.callers = append(r.callers, s.clientBeside(s.n3))
		for _, m := range s.machines { // each call has added to that delay
			s.network.delay(-betweenZones, s.network.around(m.id, true, false)...)
		}
	}
	r.read(200, time.Millisecond)
	return r
}

// read makes so many checks a gap apart, and waits for their answers.
func (r *readers) read(checks int, gap time.Duration) {
	var calls []*call
	for i := range checks {
		key := r.oracle.keyWithRoom(shardID(3*(i%(r.shards/3))), 1)
		calls = append(calls, r.callers[i%len(r.callers)].ask(looseTimeout, api.Check{}, key))
		r.run(gap)
	}
	for _, k := range calls {
		r.expect(r.awaitEnd(k).err == nil, "%v failed: %v", k, k.err)
	}
}

func hasPasses(f *replicaset.Frame) bool {
	return len(f.Tails.Forwards) > 0 && len(f.Tails.Forwards[0].Passes) > 0
}

func TestOnlyABusyNodesBatchesWaitToShareAFrame(t *testing.T) {
	tellOnce(t, manyShardsInZones, func(s *story) {
		const checks = 1000
		r, frames := s.newReaders(16), 0
		s.watch(func(f *replicaset.Frame) {
			if hasPasses(f) {
				frames++
			}
		})
		r.read(checks, 50*time.Microsecond)
		s.expect(frames < checks/4, "a busy node's %d answers took %d frames", checks, frames)
		s.run(10 * time.Millisecond)
		frames = 0
		r.read(checks, 200*time.Microsecond)
		s.expect(frames > checks*8/10, "a quiet node's %d answers took %d frames", checks, frames)
		s.watch(func(*replicaset.Frame) {})
	})
}

// The node reads all the checks of its pause in one turn.
func TestTheAnswersAfterAPauseFitIntoDatagrams(t *testing.T) {
	tellOnce(t, manyShardsInZones, func(s *story) {
		r, largest := s.newReaders(16), 0
		s.watch(func(f *replicaset.Frame) {
			if hasPasses(f) {
				largest = max(largest, len(f.AppendHead(nil)))
			}
		})
		s.n1.process.pause()
		s.after(2*time.Millisecond, s.n1.process.resume)
		r.read(200, 5*time.Microsecond)
		s.expect(largest > 2*datagram.PeerPieceBytes && largest <= 3*datagram.PeerPieceBytes, "the largest frame had %d bytes", largest)
		s.watch(func(*replicaset.Frame) {})
	})
}

func TestAReplyToALaterForwardHasALostOneRepeatedAtOnce(t *testing.T) {
	tellOnce(t, manyShardsInZones, func(s *story) {
		r, frames := s.newReaders(4), 0
		var lostIn shardID
		var lostAt time.Duration
		var waits []time.Duration
		s.watch(func(f *replicaset.Frame) {
			for _, m := range f.Tails.Forwards {
				if lostAt != 0 && m.Group == lostIn {
					lostAt, waits = 0, append(waits, s.now-lostAt)
				}
			}
			if !hasPasses(f) || f.To != 3 {
				return
			}
			if frames++; frames%30 == 0 {
				lostIn, lostAt, f.Tails.Forwards = f.Tails.Forwards[0].Group, s.now, nil
			}
		})
		r.read(1000, 200*time.Microsecond)
		slices.Sort(waits)
		s.expect(len(waits) > 10 && waits[len(waits)*3/4] < 3*betweenZones, "the retries came after %v", waits)
		s.watch(func(*replicaset.Frame) {})
	})
}

// Both secondaries are late, so the primary asks again and each client sends a repair. The secondary that has the answers still replies first.
func TestAnAnswerThatIsPassedLateIsSentOnce(t *testing.T) {
	tellOnce(t, manyShardsInZones, func(s *story) {
		const checks = 16
		r, hasRetried, before := s.newReaders(checks), false, s.stats[answersPassed]
		s.watch(func(f *replicaset.Frame) { hasRetried = hasRetried || f.To == 2 && len(f.Tails.Forwards) > 0 })
		s.network.delay(1200*time.Microsecond, link{1, 2}, link{1, 3})
		packets := r.packets()
		r.read(checks, 50*time.Microsecond)
		s.run(10 * time.Millisecond)
		passed, packets := s.stats[answersPassed]-before, r.packets()-packets
		s.expect(hasRetried && passed == checks && packets < 3*checks+checks/4, "%d answers were passed, and the clients had %d packets", passed, packets)
		s.watch(func(*replicaset.Frame) {})
	})
}

// The checks go through the two secondaries in turn, and the log commits none of their events.
func TestABatchThatAMajorityHoldsGoesToNoOtherCopy(t *testing.T) {
	tell(t, nearZones, func(s *story) {
		const checks = 20
		senders, other, batches := []*caller{s.clientBeside(s.n2), s.clientBeside(s.n3)}, s.newClient(), map[nodeID]int{}
		s.oracle.keyWithRoom(0, eventsPerKey)
		s.intercept(1, 0, replica.Append)
		s.watch(func(f *replicaset.Frame) {
			for _, m := range f.Tails.Forwards {
				for range tail.Batches(m.Batches) {
					batches[f.To]++
				}
			}
		})
		var calls []*call
		for i := range checks {
			calls = append(calls, s.pendingChecks(senders[i%2], 1)...)
			s.run(2 * betweenZones)
		}
		s.expect(min(batches[2], batches[3]) > 0 && batches[2]+batches[3] < checks*3/2, "of %d batches, the copies were sent %v", checks, batches)
		s.killSender(senders[0])
		s.killSender(senders[1])
		s.n1.cutPower()
		s.watch(func(*replicaset.Frame) {})
		s.expectNothingLost(other, calls)
	})
}

func TestOnlyABusyNodeWithinOneZoneSendsItsAnswersItself(t *testing.T) {
	tellOnce(t, manyShardsInZones, func(s *story) {
		const checks = 1000
		r := s.newReaders(16)
		expectPassed := func(when string, gap time.Duration, want bool) {
			s.run(time.Second)
			before := s.stats[answersPassed]
			r.read(checks, gap)
			passed := s.stats[answersPassed] - before
			s.expect(passed > checks/2 == want, "%s, %d of %d answers were passed", when, passed, checks)
		}
		s.putInZones("", "", "")
		r.read(checks, 2*time.Millisecond) // they were near when they started
		expectPassed("between distant nodes that name no zone", 50*time.Microsecond, true)
		for _, m := range s.machines {
			s.network.delay(-betweenZones, s.network.around(m.id, true, false)...)
		}
		expectPassed("on a quiet node", 200*time.Microsecond, true)
		expectPassed("on a busy node", 50*time.Microsecond, false)
		s.putInZones("a", "b", "c")
		expectPassed("between near zones", 50*time.Microsecond, true)
	})
}
