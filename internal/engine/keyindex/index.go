// Package keyindex finds an entity's record by its key.
package keyindex

import (
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/pause"
)

// Index finds a record by its key. It is an extendible hash table: the hash's top bits choose a segment of up to 4 KiB,
// which is probed linearly, and which grows, splits or merges alone. So no step takes longer in a large index, and a
// walk in hash order stays valid while the index changes.
type Index struct {
	hashing.KeyHasher
	pool      *arena.Pool
	Directory []Segment // 1<<depth entries, of which a segment has a run
	depth     uint8
	// Reshapes counts the moves of segments by inserts, which leave pointers to slots stale.
	Reshapes uint32
	Records  int64
	// Rebuilds counts the changes of secret.
	Rebuilds uint32

	heap      *block.Heap
	secrets   *hashing.Secrets
	onRebuild func()
}

// New returns an empty index. It calls onRebuild after it has changed its secret: every walk must then start again from hash 0.
func New(heap *block.Heap, secrets *hashing.Secrets, onRebuild func()) Index {
	return Index{KeyHasher: secrets.NewKeyHasher(), pool: heap.Pool, heap: heap, secrets: secrets, onRebuild: onRebuild}
}

// Free frees the index and its records.
func (x *Index) Free(between pause.Func) {
	const recordsInAPiece = 1024
	afterRecord := between.Every(recordsInAPiece)
	x.EachRecord(func(ref arena.Ref) {
		x.heap.Free(ref, x.heap.Block(ref).Class())
		afterRecord()
	})
	x.eachSegment(func(s *Segment) { x.heap.Free(s.ref, s.class()) })
}

// Segment is allocated to fit. Segments fill at one rate, so at a fixed size all would be half empty at once.
type Segment struct {
	ref     arena.Ref
	size    uint16 // in slots
	records uint16 // kept in the first entry of the run only
	depth   uint8
}

const (
	maxSegmentSlots = 512
	mergeBelow      = maxSegmentSlots * 5 / 16 // records in two segments together
	// MinRecordsPerEntry bounds the directory. By chance it never has fewer than about a hundred records an entry.
	MinRecordsPerEntry = 8
)

// slotsToHold leaves a new segment two thirds full at most.
func slotsToHold(records int) int {
	return arena.ClassOf(8*min(max(records*3/2, 32), maxSegmentSlots)).Size() / 8
}

func (s *Segment) full() bool         { return s.records >= s.size*13/16 }
func (s *Segment) class() arena.Class { return arena.ClassOf(8 * int(s.size)) }

// Home returns the number of the first slot to search for a hash. A Slot may be passed as the hash, since it has the
// hash's low bits.
func (s *Segment) Home(hash uint64) uint { return uint(uint16(hash)) * uint(s.size) >> 16 }

func (s *Segment) after(i uint) uint {
	if i+1 == uint(s.size) {
		return 0
	}
	return i + 1
}

// At returns the i-th slot. It uses an offset and not an array, since Go tests a pointer to an array for nil by loading
// its first line, which would be a second cache miss.
func (s *Segment) At(pool *arena.Pool, i uint) *Slot {
	return arena.At[Slot](pool, s.ref+arena.Ref(8*i))
}

// Likely returns the first slot whose hash bits match, or an empty one. It compares no keys, so the caller must.
func (s *Segment) Likely(pool *arena.Pool, hash hashing.KeyHash) *Slot {
	slots := pool.Mem(s.ref)
	for i := s.Home(uint64(hash)); ; i = s.after(i) {
		if held := arena.In[Slot](slots, int(8*i)); *held == 0 || held.mayHold(hash) {
			return held
		}
	}
}

func (x *Index) entryOf(hash hashing.KeyHash) int { return int(hash >> 1 >> (^x.depth & 63)) }

// SegmentOf returns the directory entry for a hash. The index must not be empty.
func (x *Index) SegmentOf(hash hashing.KeyHash) *Segment { return &x.Directory[x.entryOf(hash)] }

// entriesOf returns the directory entries of the segment that holds hash.
func (x *Index) entriesOf(hash hashing.KeyHash) []Segment {
	entry := x.entryOf(hash)
	length := 1 << (x.depth - x.Directory[entry].depth)
	return x.Directory[entry&^(length-1):][:length]
}

// After returns the first hash past the segment that holds hash, or 0 if that is the last.
func (x *Index) After(hash hashing.KeyHash) hashing.KeyHash {
	return hash | (1<<(64-x.SegmentOf(hash).depth) - 1) + 1
}

// Slots returns all the slots of a segment, empty ones included.
func (x *Index) Slots(s *Segment) []Slot { return arena.Slice[Slot](x.pool, s.ref, int(s.size)) }

// Find returns the slot of a key's record, or nil. It is good until the index next changes.
func (x *Index) Find(key []byte, hash hashing.KeyHash) *Slot {
	if x.Directory == nil {
		return nil
	}
	segment := x.SegmentOf(hash)
	for i := segment.Home(uint64(hash)); ; i = segment.after(i) {
		s := segment.At(x.pool, i)
		if *s == 0 {
			return nil
		}
		if s.mayHold(hash) && block.HasKey(x.pool.Mem(s.Ref()), key) {
			return s
		}
	}
}

// Insert adds a record whose key isn't in the index.
func (x *Index) Insert(hash hashing.KeyHash, record *block.Editor) *Slot {
	var s Slot
	s.Set(record)
	return x.insertSlot(hash, s)
}

func (x *Index) insertSlot(hash hashing.KeyHash, s Slot) *Slot {
	if x.Directory == nil {
		x.Directory = []Segment{x.newSegment(0, 0)}
	}
	for run := x.entriesOf(hash); run[0].full(); run = x.entriesOf(hash) {
		x.Reshapes++
		switch {
		case run[0].size < maxSegmentSlots:
			setEntries(run, x.joinSegments(run[0].depth, run[0]))
		case len(run) > 1 || int64(len(x.Directory)) < x.Records/MinRecordsPerEntry:
			x.splitSegment(hash)
		default:
			x.rebuildIndex()
			hash = x.hashOfRecord(s)
		}
	}
	x.Records++
	return x.place(&x.entriesOf(hash)[0], s&^slotHashMask|Slot(hash&slotHashMask))
}

func (x *Index) hashOfRecord(s Slot) hashing.KeyHash {
	key, _ := x.heap.Block(s.Ref()).Key()
	return x.Hash(key)
}

// rebuildIndex places every record by a new secret. It takes time in proportion to the shard, but only keys that were
// aimed with the old secret can call for it.
func (x *Index) rebuildIndex() {
	old := *x
	*x = New(x.heap, x.secrets, x.onRebuild)
	x.Reshapes, x.Rebuilds = old.Reshapes, old.Rebuilds+1
	old.eachSegment(func(segment *Segment) {
		for _, s := range x.Slots(segment) {
			if s != 0 {
				x.insertSlot(x.hashOfRecord(s), s)
			}
		}
		x.heap.Free(segment.ref, segment.class())
	})
	x.onRebuild()
}

// Reserve sizes an empty index for about so many records, which saves hashing keys again to split segments.
func (x *Index) Reserve(records uint64) {
	const maxDepth, recordsEach = 10, maxSegmentSlots * 3 / 4 // records is only a claim
	if records < recordsEach {
		return
	}
	depth := uint8(min(bits.Len64(records/recordsEach), maxDepth))
	x.Directory, x.depth = make([]Segment, 1<<depth), depth
	for i := range x.Directory {
		x.Directory[i] = x.newSegment(int(min(records>>depth, recordsEach)), depth)
	}
}

func (x *Index) place(segment *Segment, s Slot) *Slot {
	i := segment.Home(uint64(s))
	for *segment.At(x.pool, i) != 0 {
		i = segment.after(i)
	}
	segment.records++
	*segment.At(x.pool, i) = s
	return segment.At(x.pool, i)
}

// Remove empties a slot of the segment that holds hash, and closes the gap with later slots.
func (x *Index) Remove(hash hashing.KeyHash, s *Slot) {
	segment := &x.entriesOf(hash)[0]
	slots := x.Slots(segment)
	gap := segment.Home(uint64(*s))
	size := uint(segment.size)
	for &slots[gap] != s {
		gap = segment.after(gap)
	}
	for i := segment.after(gap); slots[i] != 0; i = segment.after(i) {
		if (size+i-segment.Home(uint64(slots[i])))%size >= (size+i-gap)%size {
			slots[gap], gap = slots[i], i
		}
	}
	slots[gap] = 0
	segment.records--
	x.Records--
}

func (x *Index) eachSegment(visit func(*Segment)) {
	for i := 0; i < len(x.Directory); i += 1 << (x.depth - x.Directory[i].depth) {
		visit(&x.Directory[i])
	}
}

// EachRecord visits every record. It takes time in proportion to the shard, so no reader may be waiting for it.
func (x *Index) EachRecord(visit func(arena.Ref)) {
	x.eachSegment(func(segment *Segment) {
		slots := x.Slots(segment)
		for i, s := range slots {
			x.PrefetchAhead(slots, i)
			if s != 0 {
				visit(s.Ref())
			}
		}
	})
}

// PrefetchAhead prefetches the records that a walk through a segment will reach soon after slot i.
func (x *Index) PrefetchAhead(slots []Slot, i int) {
	const burst, distance = 32, 8
	if i%burst == 0 {
		x.hintRecords(slots[min(i+min(i, burst), len(slots)):min(i+2*burst, len(slots))])
	}
	i += distance
	if i < len(slots) {
		slots[i].Prefetch(x.pool)
	}
}

func (x *Index) hintRecords(slots []Slot) {
	var space [maxSegmentSlots / 2]*byte
	records := space[:0]
	for _, s := range slots {
		if s != 0 {
			records = append(records, arena.At[byte](x.pool, s.Ref()))
		}
	}
	arena.PrefetchAll(records, 0)
}
