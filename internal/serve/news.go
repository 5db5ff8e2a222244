package serve

import (
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/wire"
)

// news is what a node tells each client ahead of its next reply, so that a thousand clients needn't each find out
// by a redirect or a timeout: which shards have a new primary, and that the map has new nodes or new rules.
type news struct {
	// nodesChanged is the version of the map that clients should have. It is at least rulesChanged, which belongs to the host's lock.
	nodesChanged atomic.Uint64
	rulesChanged uint64
	// version counts the changes to primaries.
	version atomic.Uint64

	mu        sync.Mutex
	primaries []announcedPrimary // by shard
}

type announcedPrimary struct {
	wire.Leadership
	version uint64
}

// notePrimaries looks for new primaries among the groups whose views have changed.
func (n *news) notePrimaries(readPath *host.ReadPath, changed []shardmap.ShardID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, shard := range changed {
		v := readPath.View(shard)
		if shard == shardmap.Catalog || v == nil || v.Primary == 0 {
			continue
		}
		if current := (wire.Leadership{Shard: shard, Primary: v.Primary, Epoch: uint64(v.Epoch)}); current != n.primaries[shard].Leadership {
			n.primaries[shard] = announcedPrimary{current, n.version.Add(1)}
		}
	}
}

// tell adds to a session's outbox the news that its client hasn't had.
func (n *news) tell(s *Session) {
	if version := n.nodesChanged.Load(); version > s.toldNodes {
		s.toldNodes = version
		s.out.add(wire.Reply{Tag: wire.TagNodesChanged, Position: version})
	}
	if n.version.Load() == s.toldPrimaries {
		return
	}
	var body []byte
	n.mu.Lock()
	for _, p := range n.primaries {
		if p.version > s.toldPrimaries {
			body = p.Append(body)
		}
	}
	s.toldPrimaries = n.version.Load()
	n.mu.Unlock()
	s.out.add(wire.Reply{Tag: wire.TagPrimaries, Body: body})
}
