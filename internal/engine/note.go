package engine

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Notes are numbers that a shard must remember beside its entities. They are kept as records of entity type 0, each with one
// table, so that the index, snapshots and digests need nothing more for them. A note's key holds only hashes.
const (
	noteErasure         = iota // of an entity: up to what event time
	noteChunks                 // of an import job: the digests of the chunks that were taken
	noteRejection              // of an update in a chunk: its outcome, for when the chunk comes again
	noteDoubt                  // of an entity's object: what a repair has left inexact
	noteSplit                  // of a bucket or a set's member: its events by the minute, during a bucketSplit
	noteExemption              // of an update whose time an erasure's reach covers: whether it counts
	noteHolder                 // of an entity whose key holds one that was just erased: its updates since
	noteRemovedFirst           // of a set's member: the first sighting that the repair under way has removed
	noteMissed                 // of an entity: a doubt for its first sightings, since events that have expired were given up
	noteChunkValues            // of an import job: the digests of those chunks' values, and the schema versions that they are of
	noteDoubtedRun             // of a set's member: the time before which a repair may have broken its run of sightings
	noteAnyDoubtedRun          // of the shard: the latest such time
	noteFilledSightings        // of an object: the period in which fills have given it sightings
	noteErasedAhead            // of an entity: the IDs of the events that were stamped ahead when it was erased
	noteNewTypeGap             // of an entity type: the time before which it lacked events when it was added
	noteFirstType              // of an entity type's ID that an overruled schema gave: a hash of the type that first had it
	noteErasedMember           // of an erased key that the shard's sets hold: its cutoff
	noteUnknownReturns         // of the same: a doubt for the period in which it may have returned before the shard knew of the erasure
	noteReturn                 // of a set's member: its first sighting since its erasure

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

func chunkValuesNote(chunk *codec.ChunkHeader) noteKey {
	return newNoteKey(noteChunkValues, chunk.Job, chunk.Number/chunksPerNote)
}

func rejectionNote(chunk *codec.ChunkHeader, u *update) noteKey {
	return newNoteKey(noteRejection, chunk.Job^mix(chunk.Number), u.id.Low^mix(uint64(u.time)<<24|uint64(u.id.Fingerprint)))
}

func (st *recordState) writeNote(key noteKey, number uint64, value int64) {
	st.foldIntoNote(key, number, table.FoldNone, value)
}

// foldIntoNote combines a value with one of a note's numbers. With FoldNone, the value replaces the number.
func (st *recordState) foldIntoNote(key noteKey, number uint64, fold table.Fold, value int64) {
	st.foldRowIntoNote(key, fold, table.Row{Key: number, Total: table.Total{A: value}})
}

func (st *recordState) foldRowIntoNote(key noteKey, fold table.Fold, row table.Row) {
	number, sum := row.Key, row.Total
	var record block.Editor
	s := st.openRecord(&record, key[:])
	section := record.Block.FirstSection()
	if !section.Exists() {
		section = record.AddSection(0, block.FormInline)
		st.notes++
	}
	record.NarrowTo(section)
	var t table.Table
	t.Open(record.Bytes())
	i, found := t.Search(number)
	if found && fold != table.FoldNone {
		sum = fold.Combine(t.Row(i).Total, sum)
	}
	st.scratch.Tables.Put(&record, &t, i, found, table.Row{Key: number, Total: sum}, false)
	s.Set(&record)
}

// noteTable returns a note's numbers, or an empty table. It is valid until the next change.
func (st *recordState) noteTable(key noteKey) (t table.Table) {
	if record := st.findRecord(key[:]); record != nil {
		section := record.FirstSection()
		t.Open(record[section.Start:section.End])
	}
	return t
}

func (st *recordState) readNote(key noteKey, number uint64) (value int64, found bool) {
	t := st.noteTable(key)
	if i, found := t.Search(number); found {
		return t.Row(i).A, true
	}
	return 0, false
}

// noteRow returns 0 for a row that the note lacks.
func (st *recordState) noteRow(key noteKey, number uint64) int64 {
	value, _ := st.readNote(key, number)
	return value
}

func (st *recordState) dropNote(key noteKey) {
	if st.dropKey(key[:]) {
		st.notes--
	}
}
