// Package engine holds a shard's entities, and applies log entries to them.
//
// It is deterministic: it has no clock, goroutine or file, and an entry's stamp is its "now". So copies at one log
// position give equal answers and equal digests, however each was swept, saved or loaded. State lives in pointer-free
// blocks from a Pool, and no ordinary step takes time in proportion to the size of an entity or of the shard.
//
// This package decides what an entry does. Its subpackages hold the data structures, and know nothing of shards
// or outcomes. To follow a live update, read Applier, then live.go, then write.go. To follow a read, read Lookahead, then
// read.go and answer.go. docs/internals/engine.md maps the other files, and encodings.md has the formats.
package engine

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/pause"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The errors of Read, and of loading.
var (
	ErrWrongSchema = errors.New("the query was made for another version of the schema")
	ErrUnavailable = errors.New("the shard is closed or sealed, has no schema yet, or is being restored")
	ErrInvalid     = errors.New("invalid query")
	ErrTooLarge    = fmt.Errorf("%w: its answers exceed 16 MiB, or go through too many items; read a long sequence in parts, with last and skip", ErrInvalid)
	ErrCorrupt     = errors.New("malformed snapshot")
)

// Shard is one copy of one shard.
//
// One goroutine at a time may apply to it, or call Sweep, Digest, Load, FinishLoad, Close, Adopt,
// WantsAdoption, Err, BeginPurge, Snapshot, Merge, or the methods of those two. Any goroutine may call the other methods.
type Shard struct {
	mu      adaptive.RWMutex // held for changes that a reader could see
	store   *store
	index   uint64
	changes uint64   // rises with each part of an entry that is applied
	restore *restore // nil unless one is under way
	loader  *loader  // nil unless Load has begun and FinishLoad hasn't succeeded
	pool    *Pool
	// unforeseen rises with each change that an Overlay can't follow, since it is not that of a pending update.
	unforeseen uint64
	reached    atomic.Int64 // a copy of the streams', for readers that hold no lock
	device     device

	historyStarts map[codec.ObjectRef]int64 // see SetHistoryStarts

	first  store  // what store points to until it is replaced, so that one prefetch covers both
	stores uint64 // how often store was replaced
	closed bool

	// wholeEntry is held while an entry is applied in part, and before mu.
	wholeEntry adaptive.RWMutex
	partial    *partialEntry // of that entry, while store.inEntry is set
	// entryIsAwaited says that a read waits for the rest of that entry.
	entryIsAwaited atomic.Bool
	following      following
}

// shardHotBytes, at the start of a Shard, hold all that a read or an update usually needs of it. A test checks that.
const shardHotBytes = 17*64 - allocationHeaderBytes

const allocationHeaderBytes = 8 // Go puts these before an object of this size

// NewShard returns an empty copy of one of a cluster's shards. It takes no pool memory until it holds something.
func NewShard(pool *Pool, secret [16]byte, shard, shards int) *Shard {
	s := &Shard{pool: pool}
	s.store = s.first.init(pool, placement{hasher: codec.NewHasher(secret), shard: shard, shards: shards}, &s.device)
	return s
}

// lend gives the store scratch space for the length of a change.
func (st *store) lend(space *scratch) {
	st.scratch = space
	st.trees.Scratch = &space.Scratch
}

// restartWalks sends the sweep, the snapshot and the merge back to the start of the index, whose order has changed.
func (st *store) restartWalks() {
	st.sweep.hash, st.sweep.slot = 0, 0
	if st.snapshot != nil {
		st.snapshot.hash = 0
	}
	if m := st.disk.merge; m != nil {
		m.walked = 0
	}
}

// change runs f with the lock held and scratch space at hand.
func (s *Shard) change(f func()) {
	space := s.pool.scratch.Get().(*scratch)
	defer s.pool.scratch.Put(space)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.store.lend(space)
	f()
}

// replaceStore empties the shard, and returns what it held.
func (s *Shard) replaceStore() *store {
	old := s.store
	s.stores++
	s.unforeseen++
	s.changes++
	s.store = new(store).init(s.pool, old.placement, &s.device)
	s.store.ancestry = nil
	s.store.diskFailed = old.diskFailed
	s.store.rules = old.rules
	s.store.stamp = old.stamp
	if old.scratch != nil { // a shard that has applied nothing has none
		s.store.lend(old.scratch)
	}
	old.Cache = nil
	return old
}

// Close frees the shard's memory. A snapshot that is under way can still be finished, and frees it then.
func (s *Shard) Close() { s.BeginClose()(nil) }

// BeginClose closes the shard at once, and returns the function that frees its memory. That may run beside any call on the shard,
// unless a snapshot is under way.
func (s *Shard) BeginClose() (free func(between pause.Func)) {
	s.mu.Lock()
	old := s.replaceStore()
	s.closed = true
	s.restore = nil
	s.loader = nil
	s.mu.Unlock()
	return func(between pause.Func) {
		old.release(between)
		s.pool.arena.DrainCaches()
		for s.pool.arena.Maintain() {
			between.Now()
		}
	}
}

// treesInAPiece is how many trees are checked or freed between two pauses.
const treesInAPiece = 64

func (st *store) release(between pause.Func) {
	st.released = true
	if st.snapshot != nil {
		return
	}
	st.index.Free(between)
	for f := range st.disk.files {
		f.index.Free(&st.Heap)
	}
	afterTree := between.Every(treesInAPiece)
	for t := range st.trees.All {
		if afterTree(); t.Root != 0 {
			st.trees.FreeSubtree(t.Root, t.Height)
		}
	}
	for _, table := range st.idTables() {
		table.Free()
	}
	for _, table := range st.retired {
		table.Free()
	}
	*st = store{}
}

// serving reports whether the shard has contents to answer from and to change.
func (s *Shard) serving() bool {
	return s.store.parsedSchema != nil && s.restore == nil && s.loader == nil && !s.store.diskFailed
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
