package engine

import (
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
)

// index finds a record by its key. It is an extendible hash table: the hash's top bits choose a segment of up to 4 KiB,
// which is probed linearly, and which grows, splits or merges alone. So no step takes longer in a large index, and a
// walk in hash order stays valid while the index changes.
type index struct {
	directory []segment // 1<<depth entries, of which a segment has a run
	depth     uint8
	// rebuilds counts the changes of secret. A walk that finds it changed must start again from hash 0.
	rebuilds uint32
	records  int64
}

// segment is allocated to fit. Segments fill at one rate, so at a fixed size all would be half empty at once.
type segment struct {
	ref     arena.Ref
	size    uint16 // in slots
	records uint16 // kept in the first entry of the run only
	depth   uint8
}

const (
	maxSegmentSlots = 512
	mergeBelow      = maxSegmentSlots * 5 / 16 // records in two segments together
	// minRecordsPerEntry bounds the directory. By chance it never has fewer than about a hundred records an entry.
	minRecordsPerEntry = 8
)

// slotsToHold leaves a new segment two thirds full at most.
func slotsToHold(records int) int {
	return arena.ClassOf(8*min(max(records*3/2, 32), maxSegmentSlots)).Size() / 8
}

func (s *segment) full() bool         { return s.records >= s.size*13/16 }
func (s *segment) class() arena.Class { return arena.ClassOf(8 * int(s.size)) }

// home is the first place to look for a hash, or for a slot, which has the hash's low bits.
func (s *segment) home(hash uint64) uint { return uint(uint16(hash)) * uint(s.size) >> 16 }

func (s *segment) after(i uint) uint {
	if i+1 == uint(s.size) {
		return 0
	}
	return i + 1
}

// at goes by offset, since Go tests a pointer to an array for nil by loading its first line, a second miss.
func (s *segment) at(pool *arena.Pool, i uint) *slot {
	return arena.At[slot](pool, s.ref+arena.Ref(8*i))
}

// likely returns the slot that a hash most likely stands for, or an empty one.
func (s *segment) likely(pool *arena.Pool, hash keyHash) *slot {
	for i := s.home(uint64(hash)); ; i = s.after(i) {
		if held := s.at(pool, i); *held == 0 || held.mayHold(hash) {
			return held
		}
	}
}

func (x *index) entryOf(hash keyHash) int { return int(hash >> 1 >> (^x.depth & 63)) }

// segmentOf needs an index that isn't empty.
func (x *index) segmentOf(hash keyHash) *segment { return &x.directory[x.entryOf(hash)] }

// entriesOf returns the directory entries of the segment that holds hash.
func (x *index) entriesOf(hash keyHash) []segment {
	entry := x.entryOf(hash)
	length := 1 << (x.depth - x.directory[entry].depth)
	return x.directory[entry&^(length-1):][:length]
}

// after returns the first hash past the segment that holds hash, or 0 if that is the last.
func (x *index) after(hash keyHash) keyHash { return hash | (1<<(64-x.segmentOf(hash).depth) - 1) + 1 }

func (st *store) slots(s *segment) []slot { return arena.Slice[slot](st.pool, s.ref, int(s.size)) }

// find returns the slot of a key's record, or nil. It is good until the index next changes.
func (st *store) find(key []byte, hash keyHash) *slot {
	if st.index.directory == nil {
		return nil
	}
	segment := st.index.segmentOf(hash)
	for i := segment.home(uint64(hash)); ; i = segment.after(i) {
		s := segment.at(st.pool, i)
		if *s == 0 {
			return nil
		}
		if s.mayHold(hash) && hasKey(st.pool.Mem(s.ref()), key) {
			return s
		}
	}
}

// findAt is find, given a guess at the slot, which may be nil.
func (st *store) findAt(guess *slot, key []byte, hash keyHash) *slot {
	if guess != nil && *guess != 0 && hasKey(st.pool.Mem(guess.ref()), key) {
		return guess
	}
	return st.find(key, hash)
}

// insert adds a record whose key isn't in the index.
func (st *store) insert(hash keyHash, record *editor) *slot {
	var s slot
	s.set(record)
	return st.insertSlot(hash, s)
}

func (st *store) insertSlot(hash keyHash, s slot) *slot {
	x := &st.index
	if x.directory == nil {
		x.directory = []segment{st.newSegment(0, 0)}
	}
	for run := x.entriesOf(hash); run[0].full(); run = x.entriesOf(hash) {
		st.reshapes++
		switch {
		case run[0].size < maxSegmentSlots:
			setEntries(run, st.joinSegments(run[0].depth, run[0]))
		case len(run) > 1 || int64(len(x.directory)) < x.records/minRecordsPerEntry:
			st.splitSegment(hash)
		default:
			st.rebuildIndex()
			hash = st.hashOfRecord(s)
		}
	}
	x.records++
	return st.place(&x.entriesOf(hash)[0], s&^slotHashMask|slot(hash&slotHashMask))
}

func (st *store) hashOfRecord(s slot) keyHash {
	key, _ := st.block(s.ref()).key()
	return st.hash(key)
}

// rebuildIndex places every record by a new secret. It takes time in proportion to the shard, but only keys that were
// aimed with the old secret can call for it.
func (st *store) rebuildIndex() {
	old := st.index
	st.keyHasher, st.index = st.shared.secrets.keyHasher(), index{rebuilds: old.rebuilds + 1}
	old.eachSegment(func(segment *segment) {
		for _, s := range st.slots(segment) {
			if s != 0 {
				st.insertSlot(st.hashOfRecord(s), s)
			}
		}
		st.free(segment.ref, segment.class())
	})
	st.sweep.hash, st.sweep.slot = 0, 0
	if st.snapshot != nil {
		st.snapshot.hash = 0
	}
}

// reserve sizes an empty index for about so many records, which saves hashing keys again to split segments.
func (st *store) reserve(records uint64) {
	const maxDepth, recordsEach = 10, maxSegmentSlots * 3 / 4 // records is only a claim
	if records < recordsEach {
		return
	}
	depth := uint8(min(bits.Len64(records/recordsEach), maxDepth))
	st.index = index{directory: make([]segment, 1<<depth), depth: depth}
	for i := range st.index.directory {
		st.index.directory[i] = st.newSegment(int(min(records>>depth, recordsEach)), depth)
	}
}

func (st *store) place(segment *segment, s slot) *slot {
	i := segment.home(uint64(s))
	for *segment.at(st.pool, i) != 0 {
		i = segment.after(i)
	}
	segment.records++
	*segment.at(st.pool, i) = s
	return segment.at(st.pool, i)
}

// remove empties a slot of the segment that holds hash, and closes the gap with later slots.
func (st *store) remove(hash keyHash, s *slot) {
	segment := &st.index.entriesOf(hash)[0]
	slots, gap, size := st.slots(segment), segment.home(uint64(*s)), uint(segment.size)
	for &slots[gap] != s {
		gap = segment.after(gap)
	}
	for i := segment.after(gap); slots[i] != 0; i = segment.after(i) {
		if (size+i-segment.home(uint64(slots[i])))%size >= (size+i-gap)%size {
			slots[gap], gap = slots[i], i
		}
	}
	slots[gap] = 0
	segment.records--
	st.index.records--
}

func (x *index) eachSegment(visit func(*segment)) {
	for i := 0; i < len(x.directory); i += 1 << (x.depth - x.directory[i].depth) {
		visit(&x.directory[i])
	}
}

func (st *store) eachRecord(visit func(arena.Ref)) {
	st.index.eachSegment(func(segment *segment) {
		slots := st.slots(segment)
		for i, s := range slots {
			st.prefetchAhead(slots, i)
			if s != 0 {
				visit(s.ref())
			}
		}
	})
}

// prefetchAhead serves a walk through a segment that has reached slot i.
func (st *store) prefetchAhead(slots []slot, i int) {
	const burst, distance = 32, 8
	if i%burst == 0 {
		st.hintRecords(slots[min(i+min(i, burst), len(slots)):min(i+2*burst, len(slots))])
	}
	i += distance
	if i < len(slots) {
		slots[i].prefetch(st.pool)
	}
}

func (st *store) hintRecords(slots []slot) {
	var space [maxSegmentSlots / 2]*byte
	records := space[:0]
	for _, s := range slots {
		if s != 0 {
			records = append(records, arena.At[byte](st.pool, s.ref()))
		}
	}
	arena.PrefetchAll(records, 0)
}
