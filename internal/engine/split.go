package engine

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A repair replaces a bucket with the events of an export. No export has all the events of a bucket that is still open,
// and the bucket's one total can't be divided into the part that the export covers and the part that came later.
//
// So the repair tool starts a split. For an hour, the shard records each new event twice: in its bucket as usual, and by
// the minute in a note. A repair that ends on a whole minute of that hour resets the bucket to the total of the later
// minutes, and then adds the export's events. Answers never read the notes, so an abandoned split changes none.

// bucketSplit is the shard's latest split. The zero value is inactive.
type bucketSplit struct {
	until int64 // the stamp at which it expires
	// from is a whole minute. The notes have exactly the objects' events from then on.
	from   int64
	number uint32 // is part of each note's key, so that the sweep can tell the notes of an earlier split
}

const splitMillis = 60 * codec.SplitUnit

func (st *gapState) splitting() bool { return st.maySplit && st.stamp < st.split.until }

// splitsBuckets reports whether a whole minute can fall inside one of the object's buckets.
func (o *object) splitsBuckets() bool { return o.unit > 1 && codec.SplitUnit%o.unit != 0 }

// startSplit keeps an active split, for which an operator may be waiting, unless half of its time has passed.
func (st *gapState) startSplit() {
	if st.stamp+splitMillis/2 < st.split.until {
		return
	}
	from := codec.NextSplitPoint(max(st.stamp, st.newest+1))
	st.split = bucketSplit{until: from + splitMillis, from: from, number: st.split.number + 1}
	st.maySplit = true
}

// splitPoint returns the first time at or after end from which the notes have all events.
func (st *gapState) splitPoint(end int64) int64 { return max(st.split.from, codec.NextSplitPoint(end)) }

// splitRow returns the row of a note that holds a time.
func (st *gapState) splitRow(time int64) uint64 {
	return uint64((time - (st.split.until - splitMillis)) / codec.SplitUnit)
}

// splitNote returns the key of the note for a counter's bucket, or for a set's member.
func (st *gapState) splitNote(key []byte, o *object, row uint64) noteKey {
	low, high := st.hasher.Sum128(key)
	return newNoteKey(noteSplit, low^mix(mix(uint64(o.ID))+row), high<<32|uint64(st.split.number))
}

// isStaleNote reports whether a record is a note of a split that has ended. Copies sweep those at different moments.
func (st *gapState) isStaleNote(key []byte) bool {
	if !isNote(key) {
		return false
	}
	return st.isStaleRemovedFirst(key) || key[1] == noteSplit && (!st.splitting() || binary.LittleEndian.Uint32(key[10:]) != st.split.number)
}

// recordInSplit adds an update that has just been written to the notes of the active split.
func (st *gapState) recordInSplit(u *update) {
	if u.time < st.split.from {
		return
	}
	for _, in := range u.inputs {
		switch o := in.object; {
		case !o.splitsBuckets():
		case o.content == tree.HoldsBuckets:
			st.foldIntoNote(st.splitNote(u.key, o, uint64(u.time/o.Bucket)), st.splitRow(u.time), o.fold, in.value)
		case o.isGrouped():
			cell, counted, _ := o.groupInput(in.cells)
			if o.hasAt() {
				cell, _ = o.groupAt(nil, cell, u.time)
			} else {
				st.foldIntoNote(st.lastInSplitNote(u.key, o, cell), 0, table.FoldMax, u.time)
			}
			note := st.splitNote(u.key, o, st.groupSplitRow(u.key, o, cell, uint64(u.time/o.Bucket)))
			st.foldIntoNote(note, st.splitRow(u.time), o.total.fold, counted.value)
		case o.Kind == schema.Distinct:
			if _, held := st.sightingOf(u.key, o, uint64(in.value)); held { // a full set refuses new members
				st.writeNote(st.splitNote(u.key, o, uint64(in.value)), st.splitRow(u.time), 0)
			}
		}
	}
}

// afterSplitPoint reports whether a bucket or a member has had events since splitPoint(end), and returns a bucket's
// total of those.
func (st *gapState) afterSplitPoint(key []byte, o *object, row uint64, end int64) (sum table.Total, found bool) {
	if !st.splitting() || !o.splitsBuckets() {
		return table.Total{}, false
	}
	minutes := st.noteTable(st.splitNote(key, o, row))
	first, _ := minutes.Search(st.splitRow(st.splitPoint(end)))
	if first == minutes.Rows || o.content != tree.HoldsBuckets {
		return table.Total{}, first < minutes.Rows
	}
	return o.fold.Rows(minutes.Row(first).Total, &minutes, first+1), true
}

// dropSplitTotals drops an erased entity's totals, which a repair would otherwise put back in its counters. The note of a
// set's member can stay: it holds no value, and only keeps a member that the set has.
func (st *gapState) dropSplitTotals(e *entity, key []byte) {
	for i := range e.objects {
		o := &e.objects[i]
		if !st.splitting() || !o.splitsBuckets() || !o.hasBuckets() {
			continue
		}
		if o.isGrouped() {
			st.foldIntoNote(st.splitNote(key, o, erasuresRow), 0, table.FoldAdd, 1)
			continue
		}
		for bucket := (st.split.until - splitMillis) / o.Bucket; bucket <= st.newest/o.Bucket; bucket++ {
			st.dropNote(st.splitNote(key, o, uint64(bucket)))
		}
	}
}

func (s *bucketSplit) appendTo(dst []byte) []byte {
	return varint.Append(dst, uint64(s.until), uint64(s.from), uint64(s.number))
}

func readBucketSplit(r *codec.Reader) bucketSplit {
	s := bucketSplit{until: readTime(r), from: readTime(r), number: uint32(r.Uvarint())}
	if s.from < s.until-splitMillis {
		r.Fail()
	}
	return s
}
