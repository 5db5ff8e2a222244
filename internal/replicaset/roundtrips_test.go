package replicaset

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

func TestQueuesDoNotAddToTheDistanceOfAPeer(t *testing.T) {
	h := &Host{now: Time{Mono: time.Hour}, readPath: NewReadPath(1), shards: new(shardmap.Map)}
	p := h.peer(2)
	p.heardAt = h.now.Mono
	for i, ms := range []int{4, 5, 1, 6, 4, 3, 5} {
		p.roundTrips.add(time.Duration(i+1)*beatInterval, time.Duration(ms)*time.Millisecond)
	}
	if h.beat(); h.readPath.Distance() != time.Millisecond {
		t.Errorf("the distance is %v", h.readPath.Distance())
	}
}
