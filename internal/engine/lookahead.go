package engine

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/wire/codec"
)

// LookaheadQueries is how many queries a Lookahead takes at once.
const LookaheadQueries = 16

// Lookahead brings into the cache what several queries are about to read. One alone waits for its shard, a directory
// entry, a slot and a record in turn; several can wait for each together. The zero value is ready to use.
type Lookahead struct {
	count   int
	queries [LookaheadQueries]queuedQuery
}

type queuedQuery struct {
	shard  *Shard
	data   []byte
	store  *store
	hash   hashing.KeyHash
	likely keyindex.Slot
	// These are set if it brings an event.
	key, event []byte
}

// Add notes a query, unless there are too many.
func (l *Lookahead) Add(s *Shard, query []byte) {
	if l.count < len(l.queries) {
		l.queries[l.count] = queuedQuery{shard: s, data: query}
		l.count++
	}
}

// Fetch acts on the queries, and forgets them. It waits for no lock, and changes nothing.
func (l *Lookahead) Fetch() {
	queries := l.queries[:l.count]
	l.count = 0
	if len(queries) > 1 {
		fetchRecords(queries)
	}
	clear(queries)
}

func fetchRecords(queries []queuedQuery) {
	var (
		slots   [LookaheadQueries]*keyindex.Slot
		records [LookaheadQueries]*byte
	)
	for i := range queries {
		arena.PrefetchValue(queries[i].shard, shardReadBytes)
	}
	locked := queries[:0]
	for _, q := range queries {
		if !q.shard.mu.TryRLock() {
			continue
		}
		q.store = q.shard.store
		if q.store.index.Directory == nil {
			q.shard.mu.RUnlock()
			continue
		}
		r := codec.NewReader(q.data)
		_, key := r.QueryHeader()
		q.hash = q.store.index.Hash(key)
		var own codec.OwnEvent
		r.ReadOwnEvent(&own)
		if len(own.Body) > 0 {
			arena.PrefetchValue(q.shard, shardUpdateBytes)
			q.key, q.event = key, own.Body
		}
		locked = append(locked, q)
	}
	// Each loop holds little but one load, so that the processor has them all under way at once.
	for i := range locked {
		q := &locked[i]
		segment := q.store.index.SegmentOf(q.hash)
		slots[i] = segment.At(q.store.Pool, segment.Home(uint64(q.hash)))
	}
	arena.PrefetchAll(slots[:len(locked)], keyindex.SlotReach)
	for i := range locked {
		q := &locked[i]
		q.likely = *q.store.index.SegmentOf(q.hash).Likely(q.store.Pool, q.hash)
		if q.likely != 0 {
			records[i] = arena.At[byte](q.store.Pool, q.likely.Ref())
		}
	}
	arena.PrefetchAll(records[:len(locked)], 64)
	for i := range locked {
		q := &locked[i]
		q.likely.Prefetch(q.store.Pool)
		if q.event != nil {
			id := dedup.NewID(q.event, q.store.boundHash(q.key))
			q.store.ids.Prefetch(&id)
		}
		q.shard.mu.RUnlock()
	}
}
