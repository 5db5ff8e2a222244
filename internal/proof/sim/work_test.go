package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
)

var sixShards = nearby.with(func(s *shape) { s.shards = 6 })

func (s *story) slowness(m *machine) replica.Slowness { return m.process.host.Status().SlowBecause }

func (s *story) expectToLeadNothing(m *machine, within time.Duration) {
	othersServe := func() bool {
		for id := range shardID(s.shards) {
			serves := func(other *machine) bool {
				return other != m && other.view(id) != nil && other.view(id).LeaseUntil != 0
			}
			if !slices.ContainsFunc(s.machines, serves) {
				return false
			}
		}
		return true
	}
	s.expect(s.runUntil(within, othersServe), "after %v, %v leads %d shards", within, m, s.shardsLedBy(m))
}

// timeLeading runs for a span, and returns for how much of it the node led some shard.
func (s *story) timeLeading(m *machine, span time.Duration) (led time.Duration) {
	const step = 50 * time.Millisecond
	for end := s.now + span; s.now < end; s.run(step) {
		if s.shardsLedBy(m) > 0 {
			led += step
		}
	}
	return led
}

// delayMessagesFrom holds all but the heartbeats of some nodes back for a second.
func (s *story) delayMessagesFrom(delayed ...nodeID) {
	s.watch(func(f *replicaset.Frame) {
		if slices.Contains(delayed, f.From) && len(f.Messages) > 0 {
			s.after(time.Second, s.network.seal(&replicaset.Frame{From: f.From, To: f.To, Incarnation: f.Incarnation, Known: f.Known, Messages: f.Messages}))
			f.Messages = nil
		}
	})
}

// endProbation restarts a node, so that the cluster comes to rest without waiting for it.
func (s *story) endProbation(m *machine) {
	s.heal()
	s.watch(func(*replicaset.Frame) {})
	s.run(2 * time.Second)
	s.restart(m)
}

func TestAVerySlowNodeHandsOver(t *testing.T) {
	for _, roundTrip := range []time.Duration{280 * time.Millisecond, 350 * time.Millisecond, 430 * time.Millisecond, 500 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			tell(t, sixShards, func(s *story) {
				s.warmUp()
				// A sudden delay would look like silence, and cause an election.
				for range 4 {
					s.network.delay(roundTrip/8, s.network.around(1, true, true)...)
					s.run(100 * time.Millisecond)
				}
				s.expectToLeadNothing(s.n1, 6*time.Second)
				led := s.timeLeading(s.n1, 10*time.Second)
				s.expect(led < time.Second, "n1 led again for %v", led)
			})
		})
	}
}

// n1's heartbeats are as prompt as any node's, and its commits go on, a second late.
func TestANodeWhoseEntriesArriveLateHandsOver(t *testing.T) {
	tell(t, sixShards, func(s *story) {
		s.warmUp()
		s.delayMessagesFrom(1)
		s.expectToLeadNothing(s.n1, 6*time.Second)
		s.expect(s.slowness(s.n1) == replica.CommitsLate, "n1's slowness is %q", s.slowness(s.n1))
		s.endProbation(s.n1)
	})
}

// loseLargeMessagesOfN1 loses only its entries with events, as a wrong MTU would. So it commits the first entry of each epoch.
func (s *story) loseLargeMessagesOfN1() {
	s.watch(func(f *replicaset.Frame) {
		f.Messages = slices.DeleteFunc(f.Messages, func(m replica.Message) bool {
			isLarge := slices.ContainsFunc(m.Entries, func(e replica.Entry) bool { return len(e.Data) > 0 })
			return f.From == 1 && (isLarge || m.Kind == replica.Release) // which waits behind them
		})
	})
}

func TestANodeThatCannotCommitIsLeftOutForLonger(t *testing.T) {
	tellOnce(t, sixShards, func(s *story) {
		s.oracle.refusesForLong = true
		s.warmUp()
		s.loseLargeMessagesOfN1()
		s.run(30 * time.Second)
		led := s.timeLeading(s.n1, 30*time.Second)
		s.expect(led < 5*time.Second, "n1 led for %v of the fault's second half minute", led)
		s.endProbation(s.n1)
	})
}

// No caller asks for a relay, since the node's replies to them are small.
func TestANodeThatSendsNoLargePacketsLeadsAgainOnlyOnceItDoes(t *testing.T) {
	tellOnce(t, sixShards, func(s *story) {
		s.warmUp()
		s.loseLargeMessagesOfN1()
		s.n1.dropsNewConnections = true // their handshakes are padded
		s.expectToLeadNothing(s.n1, 6*time.Second)
		led := s.timeLeading(s.n1, 20*time.Second)
		s.expect(led == 0, "n1 led again for %v", led)

		s.watch(func(*replicaset.Frame) {})
		s.n1.dropsNewConnections = false
		s.expect(s.runUntil(10*time.Second, func() bool { return s.shardsLedBy(s.n1) > 0 }), "n1 is sound, and leads nothing")
	})
}

func TestNoNodeIsBlamedForCommitsThatOthersDelay(t *testing.T) {
	for name, delayed := range map[string][]nodeID{"one secondary is late": {3}, "both are": {2, 3}, "all nodes are": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			tell(t, sixShards, func(s *story) {
				s.warmUp()
				s.delayMessagesFrom(delayed...)
				s.expect(!s.runUntil(8*time.Second, func() bool { return s.slowness(s.n1) != "" }), "n1 counts as slow")
				s.endProbation(s.n3)
			})
		})
	}
}

func TestAPrimaryThatAppliesNothingIsReplaced(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.n1.process.applyStalled = true
		s.offer(s.n1)
		s.expectToLeadNothing(s.n1, 5*time.Second)
		s.save()
		s.neverLeads(s.n1, 10*time.Second)
	})
}

func TestANodeThatCannotGetTheMapHandsOver(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		s.planner.down = true
		s.planner.want(0, 1, 2, 3)
		s.tellOnly(s.n2)
		s.tellOnly(s.n3)
		s.expectToLeadNothing(s.n1, 5*time.Second)
		s.expect(s.slowness(s.n1) == replica.HasOldMap, "n1's slowness is %q", s.slowness(s.n1))
		s.neverLeads(s.n1, 10*time.Second)
		s.tellOnly(s.n1)
		s.expect(s.runUntil(time.Second, func() bool { return s.leads(s.n1) }), "n1 has the map, and not its shard")
	})
}

func TestANodeThatTakesNoConnectionsHandsOver(t *testing.T) {
	tell(t, threeNodes, func(s *story) {
		relayFails := func() { s.n2.process.step(func() { s.n2.process.host.DoubtPort(1) }) }
		relayFails()
		s.expect(s.timeLeading(s.n1, 5*time.Second) == 5*time.Second, "one failed dial moved the shard")

		s.n1.dropsNewConnections = true
		relayFails()
		s.expectToLeadNothing(s.n1, 3*time.Second)
		s.neverLeads(s.n1, 15*time.Second)
		s.n1.dropsNewConnections = false
	})
}
