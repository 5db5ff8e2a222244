package replicaset

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// fetchesBegun offers node 1 so many checkpoints of node 2, and counts those that it fetches at once.
func fetchesBegun(cores, copies int, thirdIsUp bool) int {
	voters := []shardmap.NodeID{1, 2, 3}
	h := &Host{
		config: Config{Cores: cores, Rand: rand.New(rand.NewPCG(1, 2))}, self: 1, now: Time{Mono: time.Hour},
		shards: new(shardmap.Map), readPath: NewReadPath(copies),
	}
	if h.peer(2).heardAt = h.now.Mono; thirdIsUp {
		h.peer(3).heardAt = h.now.Mono
	}
	for id := range shardmap.ShardID(copies) {
		g := &group{host: h, id: id}
		h.shards.Shards, h.groups = append(h.shards.Shards, shardmap.Shard{Want: voters, Have: voters}), append(h.groups, g)
		g.copy = replica.New(plainHealth{(*env)(g)}, 1, id, h.shards.Group(id), replica.Saved{Log: replica.NewLog(replica.Base{})})
		g.copy.Step(&replica.Message{Kind: replica.Offer, From: 2, Prev: replica.Position{Index: 9}})
	}
	h.startFetches()
	return len(h.out.Fetches)
}

// plainHealth is for a copy without a machine.
type plainHealth struct{ *env }

func (plainHealth) Health(replica.NodeID) replica.Health { return replica.Health{Alive: true} }

func TestOnlyFetchesThatCommitsWaitForUseAllCores(t *testing.T) {
	for _, c := range []struct {
		cores, copies int
		thirdIsUp     bool
		want          int
	}{{8, 192, false, 12}, {8, 192, true, 4}, {2, 192, false, 4}, {32, 192, false, 16}, {8, 12, false, 4}} {
		if got := fetchesBegun(c.cores, c.copies, c.thirdIsUp); got != c.want {
			t.Errorf("%+v: %d fetches began", c, got)
		}
	}
}
