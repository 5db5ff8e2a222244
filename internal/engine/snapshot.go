package engine

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"sync"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/dedup"
	"github.com/latelydb/lately/internal/engine/hashing"
	"github.com/latelydb/lately/internal/engine/pagefile"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/poison"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// MaxPageBytes is the most that Snapshot.Next appends.
const MaxPageBytes = 256 << 10

// A snapshot is a stream of items, cut into pages anywhere: kind u8 | length varint | bytes. The first is the head,
// the second the state, and the last the end; between them the order is free. The end closes with the CRC-32C of all
// that came before. Remembered IDs may instead follow the end, in items that each close with such a checksum too.
const (
	itemHead = iota + 1
	itemState
	itemRecord
	itemLeaf
	itemIDs
	itemEnd
	itemDetachedIDs
	itemManifest
	itemFile
	itemKinds
)

const (
	endItemBytes    = 2 + crc32.Size
	checksumResidue = pagefile.ChecksumResidue
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Snapshot is an exact cut of a shard, written out while the shard goes on changing.
//
// It walks the records and the trees, and marks each block that it has written. A change to a block that isn't marked
// first writes it to a queue, which the next pages carry. So every block is written once, as it was at the cut, and
// the extra memory is what changes between two calls of Next.
type Snapshot struct {
	store    *store
	queued   arena.Queue
	checksum uint32
	page     []byte // being filled by Next
	room     int    // in page
	ended    bool

	// What the schema of the cut lacks is left out. The sweep may not have freed it yet, and no erasure searches it.
	schema *parsedSchema
	era    uint16
	// seenSince has the era in which a type's sightings were added again, since they then take their old ID.
	seenSince map[schema.EntityID]uint16
	kept      []byte // scratch space

	files       []File
	ids         IDRange
	detached    pinnedLog // has no table unless the IDs are
	logs        []pinnedLog
	hash        hashing.KeyHash
	recordsDone bool
	tree        uint32
	leaf        tree.Position
}

// pinnedLog is the part of an ID table that is yet to be written.
type pinnedLog struct {
	table  *dedup.Table
	number uint64 // of the object whose fill it is, backlogTable, laterIDsTable, or 0
	end    uint64
}

// These are no object's numbers.
const (
	backlogTable = math.MaxUint16 + 1 + iota
	laterIDsTable
)

// Snapshot takes a cut at the present index, in time that doesn't depend on the shard's size. Close it before taking
// another.
func (s *Shard) Snapshot() *Snapshot {
	st := s.store
	if st.snapshot != nil {
		panic("engine: a snapshot is already under way")
	}
	if st.Serial-st.completed == math.MaxUint16-1 {
		// So many were given up that a block's 16-bit mark could look current. Run one to its end.
		sn := s.beginSnapshot()
		for page, done := []byte(nil), false; !done; {
			page, done = sn.Next(page[:0])
		}
		sn.Close()
	}
	return s.beginSnapshot()
}

var stateBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (s *Shard) beginSnapshot() *Snapshot {
	st := s.store
	sn := &Snapshot{store: st, queued: arena.NewQueue(st.Pool), schema: st.parsedSchema, era: st.Era, seenSince: st.erasOfSeen()}
	st.snapshot = sn
	st.Serial++
	sn.write(itemHead, nil, s.appendHead(nil))
	state := stateBuffers.Get().(*[]byte)
	*state = st.appendState((*state)[:0])
	sn.write(itemState, nil, *state)
	poison.Bytes(*state)
	stateBuffers.Put(state)
	if st.diskFailed {
		sn.write(itemHead, nil, nil) // a second head, so that nothing loads contents that may be wrong
	}
	if st.usesDisk {
		sn.write(itemManifest, nil, st.appendManifest(nil))
		sn.files = st.disk.list()
	}
	sn.ids = IDRange{s.stores, st.ids.Head, st.ids.Tail}
	sn.pin(&st.ids.Table, 0)
	sn.pin(&st.streams.backlog.Table, backlogTable)
	if st.laterIDs.Len() > 0 {
		sn.pin(&st.laterIDs, laterIDsTable)
	}
	for _, o := range st.allObjects() {
		if st.history(o).fill != nil {
			sn.pin(st.history(o).fill, uint64(o.ID))
		}
	}
	return sn
}

func (sn *Snapshot) pin(table *dedup.Table, number uint64) {
	table.PinnedFrom = table.Head
	sn.logs = append(sn.logs, pinnedLog{table, number, table.Tail})
}

// snapshotNeeds reports whether a snapshot has yet to write the block.
func (st *recordState) snapshotNeeds(b block.Block) bool {
	return st.snapshot != nil && b.Snapshot() != uint16(st.Serial)
}

// blockSavedAt is where the part of a block that a snapshot holds begins: its era and body.
const blockSavedAt = 5

// preserveRecord writes a record to the running snapshot, unless that has it already. Call it before any change to the
// record.
func (st *recordState) preserveRecord(b block.Block) {
	if st.snapshotNeeds(b) {
		st.snapshot.writeRecord(b)
		b.SetSnapshot(uint16(st.Serial))
	}
}

func (sn *Snapshot) writeRecord(b block.Block) {
	key, sections := b.Key()
	if b.Era() == sn.era || isNote(key) {
		sn.write(itemRecord, nil, b[blockSavedAt:])
		return
	}
	e := sn.schema.entityOf(key)
	if e == nil {
		return
	}
	sn.kept = append(sn.kept[:0], b[blockSavedAt:sections]...)
	for s := b.FirstSection(); s.Exists(); s = b.SectionAt(s.End) {
		if e.object(s.Object()) != nil && (s.Object() != codec.SeenObject || b.Era() >= sn.seenSince[e.id]) || e.isDelta(s) {
			sn.kept = append(sn.kept, b[s.Head:s.End]...)
		}
	}
	if len(sn.kept) > sections-blockSavedAt {
		sn.write(itemRecord, nil, sn.kept)
	}
}

// erasOfSeen returns, for each entity type whose sightings were dropped and added again, the era of that.
func (st *store) erasOfSeen() map[schema.EntityID]uint16 {
	eras := map[schema.EntityID]uint16{}
	if st.parsedSchema == nil {
		return eras
	}
	for _, o := range st.objects {
		for _, c := range st.history(o).cuts {
			if o.ID == codec.SeenObject && c.horizon == cutAll {
				eras[o.entity] = c.era
			}
		}
	}
	return eras
}

// PreserveLeaf is preserveRecord for a tree's leaf.
func (st *recordState) PreserveLeaf(t *tree.Tree, b block.Block) {
	if !st.snapshotNeeds(b) {
		return
	}
	if sn := st.snapshot; sn.schema.entity(t.Entity).object(t.Object) != nil {
		var space [4 * binary.MaxVarintLen32]byte
		sn.write(itemLeaf, varint.Append(space[:0], uint64(t.Number), uint64(t.Entity), uint64(t.Object), uint64(t.Content)), b[blockSavedAt:])
	}
	b.SetSnapshot(uint16(st.Serial))
}

func (sn *Snapshot) write(kind byte, prefix, data []byte) {
	var space [1 + 5*binary.MaxVarintLen32]byte
	header := append(binary.AppendUvarint(append(space[:0], kind), uint64(len(prefix)+len(data))), prefix...)
	sn.room -= len(header) + len(data)
	if sn.room >= 0 {
		sn.page = append(append(sn.page, header...), data...)
		return
	}
	sn.room = 0
	sn.queued.Write(header)
	sn.queued.Write(data)
}

// Next appends the next page, which may be empty, in about 100 µs. done comes with the last. It takes no lock, since
// readers never look at the marks.
func (sn *Snapshot) Next(dst []byte) (page []byte, done bool) { return sn.next(dst, MaxPageBytes) }

func (sn *Snapshot) next(dst []byte, limit int) (page []byte, done bool) {
	sn.page = sn.queued.Read(dst, limit)
	sn.room = limit - (len(sn.page) - len(dst))
	const visitsPerPage = 1024
	for visits := visitsPerPage; sn.room > 0 && visits > 0 && !sn.ended; {
		switch st := sn.store; {
		case !sn.recordsDone && st.index.Directory != nil:
			visits -= sn.walkSegment()
		case sn.tree < st.trees.Len():
			sn.recordsDone = true
			visits -= sn.walkTree()
		case len(sn.logs) > 0:
			sn.recordsDone = true
			sn.walkLog()
		case sn.room < endItemBytes:
			sn.room = 0
		default:
			sn.page = append(sn.page, itemEnd, crc32.Size)
			sn.page = binary.LittleEndian.AppendUint32(sn.page, crc32.Update(sn.checksum, castagnoli, sn.page[len(dst):]))
			sn.ended, st.completed = true, st.Serial
		}
	}
	page = sn.page
	sn.page = nil
	sn.room = 0
	sn.checksum = crc32.Update(sn.checksum, castagnoli, page[len(dst):])
	return page, sn.ended
}

func (sn *Snapshot) walkSegment() (visits int) {
	st := sn.store
	slots := st.index.Slots(st.index.SegmentOf(sn.hash))
	for i, s := range slots {
		st.index.PrefetchAhead(slots, i)
		if s != 0 {
			if sn.room == 0 {
				return 0 // the marks let the next call start the segment again
			}
			st.preserveRecord(st.Block(s.Ref()))
		}
	}
	sn.hash = st.index.After(sn.hash)
	sn.recordsDone = sn.hash == 0
	return len(slots) * 3 / 4
}

func (sn *Snapshot) walkTree() (visits int) {
	const leavesAtOnce = 16
	st, more := sn.store, false
	if t := st.trees.InUse(sn.tree); t != nil && t.Root != 0 && (t.State == tree.Live || t.DiedIn == st.Serial) {
		var p tree.Path
		for st.trees.Seek(&p, t, sn.leaf); ; st.trees.Step(&p, 1) {
			st.PreserveLeaf(t, st.Block(p.Leaf))
			visits += 2
			sn.leaf, more = st.trees.Following(&p)
			if !more || sn.room == 0 || visits == 2*leavesAtOnce {
				break
			}
		}
	}
	if !more {
		sn.tree, sn.leaf = sn.tree+1, tree.Position{}
	}
	return visits + 1
}

func (sn *Snapshot) walkLog() {
	log := &sn.logs[0]
	if log.table.PinnedFrom >= log.end { // a restore's first page unpins the empty table that it replaces
		log.table.PinnedFrom, sn.logs = dedup.Unpinned, sn.logs[1:]
		return
	}
	var space [binary.MaxVarintLen32]byte
	ids := log.table.BytesFrom(log.table.PinnedFrom, log.end)
	sn.write(itemIDs, binary.AppendUvarint(space[:0], log.number), ids)
	log.table.PinnedFrom += uint64(len(ids) / dedup.IDBytes)
}

// Close ends the snapshot, finished or not. Calling it again does nothing.
func (sn *Snapshot) Close() {
	st := sn.store
	if st.snapshot != sn {
		return
	}
	for _, log := range sn.logs {
		log.table.PinnedFrom = dedup.Unpinned
	}
	st.ids.PinnedFrom = dedup.Unpinned
	sn.queued.Free()
	st.snapshot = nil
	if st.released {
		st.release(nil)
	}
}
