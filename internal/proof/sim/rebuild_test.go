package sim

import (
	"reflect"
	"testing"
	"time"
)

func TestANodeWithANewDiskFetchesFromAllItsSourcesAtOnce(t *testing.T) {
	const shards = 32
	tellOnce(t, shortTail.with(func(s *shape) { s.shards = shards }), func(s *story) {
		for id := range shardID(shards) { // each source leads a range, as it does after a failover
			first := nodeID(1 + 2*id/shards)
			s.planner.want(id, first, 3-first, 3)
		}
		s.expectSettled()
		s.saveMany(2 * shards)
		s.run(10 * time.Second)
		s.n3.wipe()
		s.n3.start()
		var fromOne, fromBoth int
		for range 3000 {
			s.run(time.Millisecond)
			sources, fetches := map[uint64]bool{}, reflect.ValueOf(s.n3.process.host).Elem().FieldByName("fetching")
			for i := range fetches.Len() {
				sources[fetches.Index(i).Uint()] = true
			}
			if len(sources) == 2 {
				fromBoth++
			} else if fetches.Len() > 1 {
				fromOne++
			}
		}
		s.expect(fromBoth > 2*fromOne, "n3 fetched from both sources for %d ms, and several copies from one for %d", fromBoth, fromOne)
	})
}

func TestANewDiskIsNotSentACheckpointThatItWouldHaveToReplace(t *testing.T) {
	tell(t, threeNodes.with(func(s *shape) { s.logTail, s.segmentBytes = 256<<10, 16<<10 }), func(s *story) {
		logEntries := func(count int) {
			s.n1.process.step(func() {
				for range count {
					s.n1.process.host.Propose(0, nil, nil, nil)
				}
			})
			s.run(time.Second)
		}
		logEntries(2000)
		s.checkpoint(s.n1) // which trims the log's start
		logEntries(5000)   // which cost more than a checkpoint, but make none due
		s.n3.wipe()
		s.n3.start()
		s.expectSettled()
		s.expect(s.stats["checkpoints fetched"] == 1, "n3 fetched %d checkpoints", s.stats["checkpoints fetched"])
	})
}
