package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
)

// n3 is the preferred primary of the shards from firstOwn on, which come last in every list.
const returnShards, firstOwn = 24, 16

func withReturnShards(s *shape) { s.shards = returnShards }

func (s *story) preferThirdForTheLastShards() {
	for id := range shardID(returnShards) {
		if other := nodeID(1 + id%2); id < firstOwn {
			s.planner.want(id, other, 3-other, 3)
		} else {
			s.planner.want(id, 3, other, 3-other)
		}
	}
	s.expectSettled()
}

// countOnThird counts those of n3's own copies, and of its others, for which something holds.
func (s *story) countOnThird(holds func(shardID) bool) (own, others int) {
	for id := range shardID(returnShards) {
		if holds(id) && id >= firstOwn {
			own++
		} else if holds(id) {
			others++
		}
	}
	return own, others
}

// logEverywhere has each primary log so many empty entries.
func (s *story) logEverywhere(entries int) {
	for id := range shardID(returnShards) {
		for _, m := range s.machines {
			if v := m.view(id); v != nil && v.Leads {
				m.process.step(func() {
					for range entries {
						m.process.host.Propose(id, nil, nil, nil)
					}
				})
			}
		}
	}
	s.run(300 * time.Millisecond)
}

func TestAReturningNodeLeadsItsOwnShardsWhileOtherCopiesAreBehind(t *testing.T) {
	for name, c := range map[string]struct {
		behind shardID
		want   int
	}{"another's shard": {0, returnShards - firstOwn}, "its own shard": {firstOwn, returnShards - firstOwn - 1}} {
		t.Run(name, func(t *testing.T) {
			tellOnce(t, threeNodes.with(withReturnShards), func(s *story) {
				s.preferThirdForTheLastShards()
				s.n3.kill()
				s.run(2 * time.Second)
				s.logEverywhere(3)
				s.watch(func(f *replicaset.Frame) {
					f.Messages = slices.DeleteFunc(f.Messages, func(m replica.Message) bool { return f.To == s.n3.id && m.Group == c.behind })
				})
				s.n3.start()
				s.run(3 * time.Second)
				led, _ := s.countOnThird(func(id shardID) bool { return s.n3.view(id).Leads })
				s.expect(led == c.want, "n3 leads %d shards, want %d", led, c.want)
				s.expect(!s.n3.view(c.behind).Leads, "n3 leads the shard that is behind")
				s.network.filter = s.filter
			})
		})
	}
}

func TestAReturningNodeGetsItsOwnShardsFirst(t *testing.T) {
	const backlog = 1000
	for name, shape := range map[string]shape{"logs": threeNodes.with(func(s *shape) { s.logTail, s.segmentBytes = 1<<26, 1<<20 }), "checkpoints": shortTail} {
		t.Run(name, func(t *testing.T) {
			tellOnce(t, shape.with(withReturnShards), func(s *story) {
				s.preferThirdForTheLastShards()
				s.n3.kill()
				s.run(2 * time.Second)
				s.logEverywhere(backlog)
				s.n3.start()
				var own, others int
				s.until("n3's catching up", func() bool {
					own, others = s.countOnThird(func(id shardID) bool {
						status, _ := s.n3.status(id)
						return status.Applied > backlog
					})
					return own == returnShards-firstOwn
				})
				t.Logf("%d others came first", others)
				s.expect(others <= firstOwn/2, "%d of %d other copies caught up before n3's own", others, firstOwn)
			})
		})
	}
}
