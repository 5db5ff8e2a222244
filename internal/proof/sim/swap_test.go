package sim

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replicaset"
)

// n4 replaces a copy in its own zone, and that zone fails while both are voters.
func TestAShardOutlivesBothEndsOfAMove(t *testing.T) {
	for name, c := range map[string]struct {
		leaving nodeID
		want    []nodeID
		restart bool
	}{
		"of a secondary":                {3, []nodeID{1, 2, 4}, false},
		"of the primary":                {1, []nodeID{4, 2, 3}, false},
		"and a restart of another copy": {1, []nodeID{4, 2, 3}, true},
	} {
		t.Run(name, func(t *testing.T) {
			for _, wait := range []time.Duration{0, 2 * time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond} {
				tell(t, spareNodes, func(s *story) {
					s.probes.start(5 * time.Millisecond)
					s.planner.want(0, c.want...)
					s.until("n4's promotion", func() bool { return s.votes(s.n2, 4) })
					s.run(wait)
					s.node(c.leaving).kill()
					s.node(4).kill()
					if c.restart {
						s.run(20 * time.Millisecond)
						s.restart(s.n2)
					}
					s.expectService()
				})
			}
		})
	}
}

func TestAShardOutlivesAnotherVoterDuringAMove(t *testing.T) {
	for _, victim := range []nodeID{1, 2} {
		tell(t, spareNodes, func(s *story) {
			s.planner.want(0, 1, 2, 4)
			s.until("n4's promotion", func() bool { return s.votes(s.n2, 4) })
			s.node(victim).kill()
			s.expectService()
		})
	}
}

// A drain moves a copy of a shard whose rebuild waits for room.
func TestACopyMovesBesideADeadVoter(t *testing.T) {
	for leaving, want := range map[nodeID][]nodeID{1: {4, 2, 3}, 2: {1, 4, 3}} {
		tell(t, spareNodes, func(s *story) {
			s.probes.start(5 * time.Millisecond)
			s.n3.kill()
			s.run(time.Second)
			s.planner.want(0, want...)
			s.until("the end of the move", func() bool { return s.votes(s.node(4), 4) && !s.votes(s.node(4), leaving) })
			s.run(time.Second)
			s.node(leaving).kill()
			s.expectService()
		})
	}
}

// holdSwap has n4 share the vote of n1, and keeps it so: n1 hands over to no node that says it is behind.
func (s *story) holdSwap() {
	s.watch(func(f *replicaset.Frame) {
		if f.Heartbeat != nil {
			f.Heartbeat.CaughtUp = false
		}
	})
	s.run(200 * time.Millisecond)
	s.planner.want(0, 4, 2, 3)
	s.until("n4's promotion", func() bool { return s.votes(s.n2, 4) && s.votes(s.n3, 4) })
	s.save()
}

// Without n2 among the voters, n1 and n4 would be a majority. So are n2 and n3, which know only of the swap.
func TestASwapEndsBeforeAnotherVoterIsRemoved(t *testing.T) {
	tell(t, spareNodes, func(s *story) {
		s.holdSwap()
		s.planner.down = true
		for _, m := range []*machine{s.n1, s.node(4)} {
			s.partition(s.n2, m)
			s.partition(s.n3, m)
		}
		s.planner.want(0, 1, 3, 4)
		s.tellOnly(s.n1)
		s.run(150 * time.Millisecond)
		w := s.offer(s.n1)
		s.expect(w.outcomes == nil, "the two voters of a swap committed by themselves: %v", w.outcomes)
		s.readEverywhere(2 * time.Second)
		s.watch(func(*replicaset.Frame) {})
	})
}
