// Package engine holds a shard's entities, and applies log entries to them.
//
// It is deterministic: it has no clock, goroutine or file, and an entry's stamp is its "now". So copies at one log
// position give equal answers and equal digests, however each was swept, saved or loaded. State lives in pointer-free
// blocks from a Pool, and no ordinary step takes time in proportion to the size of an entity or of the shard.
//
// docs/internals/engine.md describes the layout, and encodings.md the formats.
package engine

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The errors of Read, and of loading.
var (
	ErrWrongSchema = errors.New("the query was made for another version of the schema")
	ErrUnavailable = errors.New("the shard is closed, has no schema yet, or is being restored")
	ErrInvalid     = errors.New("invalid query")
	ErrTooLarge    = fmt.Errorf("%w: its answers exceed 16 MiB, or go through too many items; read a long sequence in parts, with last and skip", ErrInvalid)
	ErrCorrupt     = errors.New("malformed snapshot")
)

// Shard is one copy of one shard.
//
// One goroutine at a time may apply to it, or call Sweep, Digest, Load, FinishLoad, Close, Snapshot or a snapshot's
// methods. Any goroutine may call the other methods.
type Shard struct {
	mu      sync.RWMutex // held for changes that a reader could see
	store   *store
	index   uint64
	changes uint64   // rises with each part of an entry that is applied
	restore *restore // nil unless one is under way
	loader  *loader  // nil unless Load has begun and FinishLoad hasn't succeeded
	pool    *Pool
	first   store        // what store points to until it is replaced, so that one prefetch covers both
	stores  uint64       // how often it was
	reached atomic.Int64 // a copy of the streams', for readers that hold no lock
	closed  bool
}

// The bytes at the start of a Shard that hold all that a read, and an update, usually needs of it. A test checks that.
const (
	shardReadBytes   = 4*64 - allocationHeaderBytes
	shardUpdateBytes = 12*64 - allocationHeaderBytes

	allocationHeaderBytes = 8 // Go puts these before an object of this size
)

// store is a shard's contents. A restore replaces it whole. With hundreds of shards on a node, little of one is in
// the cache when its turn comes, so the fields are in order of use.
type store struct {
	keyHasher
	heap
	stamp int64
	// allCompleteFrom is no earlier than any object's completeFrom or fedFrom, or any loss. Most events and windows are
	// later, and need no look at those.
	allCompleteFrom int64
	index           index
	reshapes        uint32 // counts the moves of segments while entries are applied, which leave pointers to slots stale
	era             uint16 // counts the changes that blocks must catch up with
	overflows       bool   // some set has, or once had, a section of formOverflow
	rules           codec.Rules
	*parsedSchema
	trees treeTable

	binder   keyHasher
	newest   int64     // event time
	scratch  *scratch  // lent for the length of a change
	snapshot *Snapshot // the one under way
	sizes    []int64   // of the objects, by ordinal
	// streaming says that there are streams, and backlogged that their backlog has IDs.
	streaming, backlogged bool
	past
	ids recentIDs

	placement
	upgradedAt int64 // the stamp at which contents from RulesV1 came under later rules, or 0
	idHeap     idHeap
	histories  []history // by ordinal
	notes      int64     // records that are no entity
	erasures   bool      // some note is of an erasure
	losses     []loss
	retired    []*idTable // for the sweep to free
	sweep      sweepCursor
	serial     uint64 // of the latest snapshot
	completed  uint64 // serial of the latest snapshot that ran to its end
	released   bool   // the snapshot under way is the last user
	shared     *Pool
	streams    streams
	revisions  revisions
}

type scratch struct {
	bytes, cells []byte
	rows         []row
	branches     []branch
}

// NewShard returns an empty copy of one of a cluster's shards. It takes no pool memory until it holds something.
func NewShard(pool *Pool, secret [16]byte, shard, shards int) *Shard {
	s := &Shard{pool: pool}
	s.store = s.first.init(pool, placement{codec.NewHasher(secret), shard, shards})
	return s
}

func (st *store) init(pool *Pool, p placement) *store {
	*st = store{
		rules: codec.RulesV1, keyHasher: pool.secrets.keyHasher(), binder: newBinder(p.hasher), placement: p,
		heap: heap{pool: pool.arena}, idHeap: idHeap{heap{pool: pool.arena}, &pool.secrets}, shared: pool,
	}
	st.ids.idTable, st.streams.backlog.idTable = newIDTable(&st.idHeap, 0), newIDTable(&st.idHeap, 0)
	return st
}

// change runs f with the lock held and scratch space at hand.
func (s *Shard) change(f func()) {
	space := s.pool.scratch.Get().(*scratch)
	defer s.pool.scratch.Put(space)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.store.scratch = space
	f()
}

// replaceStore empties the shard, and returns what it held.
func (s *Shard) replaceStore() *store {
	old := s.store
	s.stores++
	s.changes++
	s.store = new(store).init(s.pool, old.placement)
	s.store.rules = old.rules
	s.store.stamp, s.store.scratch, old.cache = old.stamp, old.scratch, nil
	return old
}

// Close frees the shard's memory. A snapshot that is under way can still be finished, and frees it then.
func (s *Shard) Close() {
	s.mu.Lock()
	old := s.replaceStore()
	s.closed, s.restore, s.loader = true, nil, nil
	s.mu.Unlock()
	old.release()
	s.pool.arena.DrainCaches()
	for worked := true; worked; {
		worked = s.pool.arena.Maintain()
	}
}

func (st *store) release() {
	st.released = true
	if st.snapshot != nil {
		return
	}
	st.eachRecord(func(ref arena.Ref) { st.free(ref, st.block(ref).class()) })
	st.index.eachSegment(func(s *segment) { st.free(s.ref, s.class()) })
	for t := range st.trees.all {
		if t.root != 0 {
			st.freeSubtree(t.root, t.height)
		}
	}
	for _, table := range st.idTables() {
		table.free()
	}
	for _, table := range st.retired {
		table.free()
	}
	*st = store{}
}

// serving reports whether the shard has contents to answer from and to change.
func (s *Shard) serving() bool {
	return s.store.parsedSchema != nil && s.restore == nil && s.loader == nil
}

// Index returns the index of the last entry that was wholly applied.
func (s *Shard) Index() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index
}

// Stamp returns the shard's "now": the latest stamp applied since any rewind.
func (s *Shard) Stamp() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.stamp
}

// SchemaVersion returns the version of the shard's schema, or 0 if it has none. During a restore it stays as it was.
func (s *Shard) SchemaVersion() uint32 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.schemaVersion()
}

func (s *Shard) schemaVersion() uint32 {
	switch {
	case s.restore != nil:
		return s.restore.schemaVersion
	case s.store.parsedSchema == nil:
		return 0
	default:
		return s.store.schema.Version
	}
}
