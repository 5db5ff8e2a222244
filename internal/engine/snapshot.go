package engine

import (
	"encoding/binary"
	"hash/crc32"
	"math"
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
)

const (
	endItemBytes = 2 + crc32.Size
	// checksumResidue is the CRC-32C of any bytes that end with the CRC-32C of the rest.
	checksumResidue = 0x48674bc7
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Snapshot is an exact cut of a shard, written out while the shard goes on changing.
//
// It walks the records and the trees, and marks each block that it has written. A change to a block that isn't marked
// first writes it to a queue, which the next pages carry. So every block is written once, as it was at the cut, and
// the extra memory is what changes between two calls of Next.
type Snapshot struct {
	store    *store
	queued   byteQueue
	checksum uint32
	page     []byte // being filled by Next
	room     int    // in page
	ended    bool

	ids         IDRange
	detached    pinnedLog // has no table unless the IDs are
	logs        []pinnedLog
	hash        keyHash
	recordsDone bool
	tree        uint32
	leaf        position
}

// pinnedLog is the part of an ID table that is yet to be written.
type pinnedLog struct {
	table  *idTable
	number uint64 // of the object whose fill it is, backlogTable, or 0
	end    uint64
}

// backlogTable is no object's number.
const backlogTable = math.MaxUint16 + 1

// Snapshot takes a cut at the present index, in time that doesn't depend on the shard's size. Close it before taking
// another.
func (s *Shard) Snapshot() *Snapshot {
	st := s.store
	if st.snapshot != nil {
		panic("engine: a snapshot is already under way")
	}
	if st.serial-st.completed == math.MaxUint16-1 {
		// So many were given up that a block's 16-bit mark could look current. Run one to its end.
		sn := s.beginSnapshot()
		for page, done := []byte(nil), false; !done; {
			page, done = sn.Next(page[:0])
		}
		sn.Close()
	}
	return s.beginSnapshot()
}

func (s *Shard) beginSnapshot() *Snapshot {
	st := s.store
	sn := &Snapshot{store: st, queued: byteQueue{pool: st.pool}}
	st.snapshot = sn
	st.serial++
	sn.write(itemHead, nil, s.appendHead(nil))
	sn.write(itemState, nil, st.appendState(nil))
	sn.ids = IDRange{s.stores, st.ids.head, st.ids.tail}
	sn.pin(&st.ids.idTable, 0)
	sn.pin(&st.streams.backlog.idTable, backlogTable)
	for _, o := range st.allObjects() {
		if st.history(o).fill != nil {
			sn.pin(st.history(o).fill, uint64(o.ID))
		}
	}
	return sn
}

func (sn *Snapshot) pin(table *idTable, number uint64) {
	table.pinnedFrom = table.head
	sn.logs = append(sn.logs, pinnedLog{table, number, table.tail})
}

// snapshotNeeds reports whether a snapshot has yet to write the block.
func (st *store) snapshotNeeds(b block) bool {
	return st.snapshot != nil && b.snapshot() != uint16(st.serial)
}

// blockSavedAt is where the part of a block that a snapshot holds begins: its era and body.
const blockSavedAt = 5

// preserveRecord must precede any change to a record.
func (st *store) preserveRecord(b block) {
	if st.snapshotNeeds(b) {
		st.snapshot.write(itemRecord, nil, b[blockSavedAt:])
		b.setSnapshot(uint16(st.serial))
	}
}

// preserveLeaf must precede any change to a leaf.
func (st *store) preserveLeaf(t *tree, b block) {
	if st.snapshotNeeds(b) {
		var space [4 * binary.MaxVarintLen32]byte
		st.snapshot.write(itemLeaf, appendUvarints(space[:0], uint64(t.number), uint64(t.entity), uint64(t.object), uint64(t.content)), b[blockSavedAt:])
		b.setSnapshot(uint16(st.serial))
	}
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
	sn.queued.write(header)
	sn.queued.write(data)
}

// Next appends the next page, which may be empty, in about 100 µs. done comes with the last. It takes no lock, since
// readers never look at the marks.
func (sn *Snapshot) Next(dst []byte) (page []byte, done bool) { return sn.next(dst, MaxPageBytes) }

func (sn *Snapshot) next(dst []byte, limit int) (page []byte, done bool) {
	sn.page = sn.queued.read(dst, limit)
	sn.room = limit - (len(sn.page) - len(dst))
	const visitsPerPage = 1024
	for visits := visitsPerPage; sn.room > 0 && visits > 0 && !sn.ended; {
		switch st := sn.store; {
		case !sn.recordsDone && st.index.directory != nil:
			visits -= sn.walkSegment()
		case sn.tree < st.trees.len():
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
			sn.ended, st.completed = true, st.serial
		}
	}
	page, sn.page, sn.room = sn.page, nil, 0
	sn.checksum = crc32.Update(sn.checksum, castagnoli, page[len(dst):])
	return page, sn.ended
}

func (sn *Snapshot) walkSegment() (visits int) {
	st := sn.store
	slots := st.slots(st.index.segmentOf(sn.hash))
	for i, s := range slots {
		st.prefetchAhead(slots, i)
		if s != 0 {
			if sn.room == 0 {
				return 0 // the marks let the next call start the segment again
			}
			st.preserveRecord(st.block(s.ref()))
		}
	}
	sn.hash = st.index.after(sn.hash)
	sn.recordsDone = sn.hash == 0
	return len(slots) * 3 / 4
}

func (sn *Snapshot) walkTree() (visits int) {
	const leavesAtOnce = 16
	st, more := sn.store, false
	if t := st.trees.inUse(sn.tree); t != nil && t.root != 0 && (t.state == treeLive || t.diedIn == st.serial) {
		var p path
		for st.seek(&p, t, sn.leaf); ; st.step(&p, 1) {
			st.preserveLeaf(t, st.block(p.leaf))
			visits += 2
			sn.leaf, more = st.following(&p)
			if !more || sn.room == 0 || visits == 2*leavesAtOnce {
				break
			}
		}
	}
	if !more {
		sn.tree, sn.leaf = sn.tree+1, position{}
	}
	return visits + 1
}

func (sn *Snapshot) walkLog() {
	log := &sn.logs[0]
	if log.table.pinnedFrom >= log.end { // a restore's first page unpins the empty table that it replaces
		log.table.pinnedFrom, sn.logs = unpinned, sn.logs[1:]
		return
	}
	var space [binary.MaxVarintLen32]byte
	ids := log.table.bytesFrom(log.table.pinnedFrom, log.end)
	sn.write(itemIDs, binary.AppendUvarint(space[:0], log.number), ids)
	log.table.pinnedFrom += uint64(len(ids) / eventIDBytes)
}

// Close ends the snapshot, finished or not. Calling it again does nothing.
func (sn *Snapshot) Close() {
	st := sn.store
	if st.snapshot != sn {
		return
	}
	for _, log := range sn.logs {
		log.table.pinnedFrom = unpinned
	}
	st.ids.pinnedFrom = unpinned
	sn.queued.free()
	st.snapshot = nil
	if st.released {
		st.release()
	}
}
