package requests

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
)

// news is what a node tells each client ahead of its next reply, so that a thousand clients needn't each find out
// by a redirect or a timeout: which peers are silent, which shards have a new primary, and that the map has new nodes, new rules or a new schema.
type news struct {
	// nodesChanged is the version of the map that clients should have. It is at least rulesChanged and schemaChanged.
	nodesChanged atomic.Uint64
	// These belong to the host's lock. schemaDueAt, if not zero, is when clients are to hear of a newer schema than that.
	rulesChanged, schemaChanged uint64
	schemaDueAt                 flow.Instant
	// version counts the changes to primaries, and silentVersion those to silent.
	version, silentVersion atomic.Uint64

	mu        sync.Mutex
	primaries []announcedPrimary // by shard
	// silent changes only under the host's lock too.
	silent []replicaset.Silence
}

type announcedPrimary struct {
	wire.Leadership
	version uint64
}

// notePrimaries looks for new primaries among the groups whose views have changed. replaced says that this node has taken the place of a
// silent one, which can redirect nobody.
func (n *news) notePrimaries(readPath *replicaset.ReadPath, changed []shardmap.ShardID) (found, replaced bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, shard := range changed {
		v := readPath.View(shard)
		if shard == shardmap.Catalog || v == nil || v.Primary == 0 {
			continue
		}
		if current := (wire.Leadership{Shard: shard, Primary: v.Primary, Epoch: uint64(v.Epoch)}); current != n.primaries[shard].Leadership {
			former := n.primaries[shard].Primary
			replaced = replaced || v.Leads && slices.ContainsFunc(n.silent, func(s replicaset.Silence) bool { return s.Node == former })
			n.primaries[shard], found = announcedPrimary{current, n.version.Add(1)}, true
		}
	}
	return found, replaced
}

// noteSilent takes the peers that the host finds silent, and reports whether they have changed.
func (n *news) noteSilent(silent []replicaset.Silence) bool {
	if slices.Equal(silent, n.silent) {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.silent = append(n.silent[:0], silent...)
	n.silentVersion.Add(1)
	return true
}

// announceSchema tells clients of a schema that overlaps the last one. Had they heard of it at once, a shard that lacked it would have refused them.
func (s *Server) announceSchema(now flow.Instant) {
	if n := &s.news; n.schemaDueAt != 0 && now >= n.schemaDueAt {
		n.schemaDueAt, n.schemaChanged = 0, s.shards.Load().SchemaChanged
		n.nodesChanged.Store(max(n.nodesChanged.Load(), n.schemaChanged))
		s.tellEveryClient()
	}
}

// told holds the versions of the news that a client has had. They change under news.mu.
type told struct{ nodes, silent, primaries atomic.Uint64 }

func (n *news) isNewTo(s *Session) bool {
	t := &s.told
	return n.nodesChanged.Load() > t.nodes.Load() || n.silentVersion.Load() != t.silent.Load() || n.version.Load() != t.primaries.Load()
}

// tell adds to a session's outbox the news that its client hasn't had, and reports whether there was any.
func (n *news) tell(s *Session, now flow.Instant) bool {
	if !n.isNewTo(s) {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.tellPrimaries(s)
	n.tellNodes(s, now)
	return true
}

func (n *news) tellPrimaries(s *Session) {
	had := s.told.primaries.Swap(n.version.Load())
	if had == n.version.Load() {
		return
	}
	var body []byte
	for _, p := range n.primaries {
		if p.version > had {
			body = p.Append(body)
		}
	}
	s.out.add(wire.Reply{Tag: wire.TagPrimaries, Body: body})
}

func (n *news) tellNodes(s *Session, now flow.Instant) {
	reply := wire.Reply{Tag: wire.TagNodesChanged}
	if version := n.nodesChanged.Load(); version > s.told.nodes.Load() {
		s.told.nodes.Store(version)
		reply.Position = version
	}
	if had := s.told.silent.Swap(n.silentVersion.Load()); had == n.silentVersion.Load() && reply.Position == 0 {
		return
	}
	for _, peer := range n.silent {
		reply.Body = wire.Silence{Node: peer.Node, For: max(now-peer.Since, 0)}.Append(reply.Body)
	}
	s.out.add(reply)
}
