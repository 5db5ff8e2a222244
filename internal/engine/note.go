package engine

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/wire/codec"
)

// Notes are numbers that a shard must remember for ever. They are kept as records of entity type 0, each with one
// table, so that the index, snapshots and digests need nothing more for them. A note's key holds only hashes.
const (
	noteErasure   = iota // of an entity: up to what event time
	noteChunks           // of an import job: the digests of the chunks that were taken
	noteRejection        // of an update in a chunk: its outcome, for when the chunk comes again
	noteDoubt            // of an entity's object: what a repair has left inexact

	chunksPerNote = 128
)

// noteKey is a zero, the kind of note, and a hash of its subject.
type noteKey [2 + 16]byte

func isNote(key []byte) bool { return key[0] == 0 }

func newNoteKey(kind byte, low, high uint64) (key noteKey) {
	key[1] = kind
	binary.LittleEndian.PutUint64(key[2:], low)
	binary.LittleEndian.PutUint64(key[10:], high)
	return key
}

func chunkNote(chunk *codec.ChunkHeader) (key noteKey, number uint64) {
	return newNoteKey(noteChunks, chunk.Job, chunk.Number/chunksPerNote), chunk.Number % chunksPerNote
}

func rejectionNote(chunk *codec.ChunkHeader, u *update) noteKey {
	return newNoteKey(noteRejection, chunk.Job^mix(chunk.Number), u.id.low^mix(uint64(u.time)<<24|uint64(u.id.fingerprint)))
}

func (st *store) writeNote(key noteKey, number uint64, value int64) {
	hash := st.hash(key[:])
	var record editor
	s := st.editRecord(&record, st.find(key[:], hash), key[:], hash)
	section := record.block.firstSection()
	if !section.exists() {
		section = record.addSection(0, formInline)
		st.notes++
	}
	record.narrowTo(section)
	var t table
	t.open(record.bytes())
	i, found := t.search(number)
	st.put(&record, &t, i, found, row{number, total{a: value}}, false)
	s.set(&record)
}

func (st *store) readNote(key noteKey, number uint64) (value int64, found bool) {
	s := st.find(key[:], st.hash(key[:]))
	if s == nil {
		return 0, false
	}
	record := st.block(s.ref())
	section := record.firstSection()
	var t table
	t.open(record[section.start:section.end])
	if i, found := t.search(number); found {
		return t.row(i).a, true
	}
	return 0, false
}

func (st *store) dropNote(key noteKey) {
	if st.dropKey(key[:]) {
		st.notes--
	}
}
