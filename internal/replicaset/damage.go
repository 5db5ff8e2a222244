package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// damage is the state of a copy that can't read one of its data files. Its log is whole, so it goes on voting and acknowledging.
// It keeps its state until another voter's checkpoint has replaced that, since the others' files may turn out damaged too.
type damage struct {
	// stopped says that an entry needed the damaged part. The copy then applies nothing more, and doesn't lead.
	stopped       bool
	failedFetches int
}

// maxFetchDoublings bounds the wait after a failed repair at about 50 s. Each try may copy most of the shard.
const maxFetchDoublings = 8

// sourceFor returns the node whose checkpoint a copy needs, if any, and the Fetch's AtLeast.
func (h *Host) sourceFor(g *group) (shardmap.NodeID, replica.Index) {
	if from := g.copy.PagesFrom(); from != 0 || g.machine.Damage() == nil {
		return from, 0
	}
	peers := slices.DeleteFunc(slices.Clone(g.copy.Voters()), func(id shardmap.NodeID) bool { return id == h.self || !h.health(id).Alive })
	if len(peers) == 0 {
		return 0, 0
	}
	return peers[g.damage.failedFetches%len(peers)], max(g.copy.LogBase(), 1)
}

// noteFailedFetch returns how long to wait before the next. The copy may have been dropped meanwhile, and then has no machine.
func (g *group) noteFailedFetch() time.Duration {
	if g.machine == nil || g.machine.Damage() == nil || g.copy.PagesFrom() != 0 {
		return fetchRetry
	}
	g.damage.failedFetches++
	return fetchRetry << min(g.damage.failedFetches/8, maxFetchDoublings)
}

// stopApplying leaves g.applying set, so that the machine gets no more tasks.
func (h *Host) stopApplying(g *group) {
	g.damage.stopped = true
	g.copy.Resign()
	if h.checkpointer.next == g {
		h.checkpointer.next = nil
	}
	h.touch(g)
}

// EnsureCheckpoint reports whether a copy's checkpoint has reached an index. If not, it requests a new one.
func (h *Host) EnsureCheckpoint(id shardmap.ShardID, atLeast replica.Index) bool {
	c, _ := h.Checkpoint(id)
	if c.Base.Index < atLeast {
		h.RequestCheckpoint(id)
	}
	return c.Base.Index >= atLeast
}
