package replicaset

import (
	"sync/atomic"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// refusedKeys remembers the entities whose events a primary has refused while it took their neighbours'. Only their answers
// need RefusingWrites, on which callers distrust a count. Entities share the slots by their hashes, so a few others get it too.
type refusedKeys struct {
	// Each is a replica.Instant. byShard is for the heartbeats, which name no keys, and spares other shards' answers the hashing.
	byKey   [1 << 15]atomic.Int64
	byShard []atomic.Int64
}

// NoteRefusedKey is NoteRefusal for the answers about one entity. The shard's other copies flag all of theirs.
func (rp *ReadPath) NoteRefusedKey(id shardmap.ShardID, key []byte, now replica.Instant) {
	rp.refusedKeys.slotOf(key).Store(int64(now + refusalShows))
	rp.refusedKeys.byShard[id].Store(int64(now + refusalShows))
}

func (r *refusedKeys) slotOf(key []byte) *atomic.Int64 {
	return &r.byKey[hashKey(key)%uint64(len(r.byKey))]
}

func (r *refusedKeys) anyIn(id shardmap.ShardID, now replica.Instant) bool {
	return id != shardmap.Catalog && int64(now) < r.byShard[id].Load()
}

func (r *refusedKeys) has(id shardmap.ShardID, key []byte, now replica.Instant) bool {
	return r.anyIn(id, now) && int64(now) < r.slotOf(key).Load()
}
