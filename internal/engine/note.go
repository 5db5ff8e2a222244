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

	chunksPerNote = 128
)

func isNote(key []byte) bool { return key[0] == 0 }

// The keys of notes are in scratch space.

func (st *store) noteKey(kind byte, words ...uint64) []byte {
	key := append(st.scratch.key[:0], 0, kind)
	for _, w := range words {
		key = binary.LittleEndian.AppendUint64(key, w)
	}
	st.scratch.key = key
	return key
}

func (st *store) erasureNote(entityKey []byte) []byte {
	low, high := st.hasher.Sum128(entityKey)
	return st.noteKey(noteErasure, low, high)
}

func (st *store) chunkNote(chunk *codec.ChunkHeader) (key []byte, number uint64) {
	return st.noteKey(noteChunks, chunk.Job, chunk.Number/chunksPerNote), chunk.Number % chunksPerNote
}

func (st *store) rejectionNote(chunk *codec.ChunkHeader, u *update) []byte {
	return st.noteKey(noteRejection, chunk.Job^mix(chunk.Number), u.id.low^mix(uint64(u.time)<<24|uint64(u.id.fingerprint)))
}

func (st *store) note(key []byte, number uint64, value int64) {
	hash := st.hash(key)
	var record span
	s := st.editRecord(&record, st.find(key, hash), key, hash)
	section := record.block.firstSection()
	if !section.exists() {
		section = record.addSection(0, formInline)
		st.notes++
	}
	record.enter(section)
	var t table
	t.open(record.bytes())
	i, found := t.search(number)
	st.put(&record, &t, i, found, row{number, total{a: value}}, false)
	s.set(&record)
}

func (st *store) recall(key []byte, number uint64) (value int64, found bool) {
	hash := st.hash(key)
	s := st.find(key, hash)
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
