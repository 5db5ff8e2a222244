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
