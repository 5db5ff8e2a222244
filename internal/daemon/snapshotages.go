package daemon

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// A node that the archive has barred knows how far back its own shards went. Other shards' snapshots may be older, and their nodes may
// never have met that archive. So once it is reinstated, it asks all nodes where their logs had stopped.

const snapshotAgesPath = "/v1/peer/snapshot-ages"

// intactStamps gives, for each shard, a stamp up to which its log has lost nothing.
type intactStamps map[shardmap.ShardID]int64

// snapshotAges considers the node's starts after a time.
func (m *member) snapshotAges(_ *http.Request, after int64) (intactStamps, error) {
	return m.rollback.IntactStamps(heldShards(m.latest.Load(), m.id), after), nil
}

// askOldestSnapshot gives a stamp up to which no shard has lost anything, given one that is true of this node's.
func (m *member) askOldestSnapshot(ctx context.Context, own int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	current, answers := m.latest.Load(), map[shardmap.NodeID]intactStamps{}
	var mu sync.Mutex
	eachNode(current.Nodes, func(_ int, n shardmap.Node) {
		var theirs intactStamps
		if m.peers.At(m.addresses.of(n)).Call(ctx, http.MethodPost, snapshotAgesPath, own, &theirs) == nil {
			mu.Lock()
			defer mu.Unlock()
			answers[n.ID] = theirs
		}
	})
	return oldestSnapshot(current, answers, own)
}

// oldestSnapshot needs a majority of each shard, since a copy that started late takes the entries that it has missed for old ones.
func oldestSnapshot(current *shardmap.Map, answers map[shardmap.NodeID]intactStamps, oldest int64) (int64, error) {
	for shard, group := range current.Shards {
		answered := 0
		for _, id := range group.Have {
			if stamp, found := answers[id][shardmap.ShardID(shard)]; found {
				oldest, answered = min(oldest, stamp), answered+1
			}
		}
		if 2*answered <= len(group.Have) {
			return 0, fmt.Errorf("only %d copies of shard %d have said where their logs had stopped", answered, shard)
		}
	}
	return oldest, nil
}
