package engine

import (
	"bytes"
	"slices"

	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/run"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A bucket can't be divided, so a group whose value is erased must lose that value before a later event joins it. The erasure's search
// may come too late for that. So the input of each later event carries the cutoff, and its write sets an older group aside first:
//
//	the group's cell | the value's cell, or an absent one | the cutoff's cell
//
// That reads no file, and gives the same whenever a deferred update is replayed. Only a repeated erasure can find a group that has both.

// erasedGroup is the cell of the group that has lost its value.
var erasedGroup = []byte{codec.CellNumber}

// erasureOfGroup returns the last erasure of an input's group, if the update is later and the counter may have earlier events. Otherwise its cutoff is 0.
func (st *erasureState) erasureOfGroup(u *update, in *input) (last erasedMember) {
	o := in.object
	if !o.isGrouped() || o.hasAt() || o.horizon(st.stamp) > st.erasedUpTo {
		return last
	}
	for i, reference := range st.blocked.references {
		held := heldItem{st.entity(o.entity), u.key, o, in.cells}.keyIn(reference.Fields)
		if held == nil {
			continue
		}
		hash := st.hasher.Sum64(held)
		if cutoff := timeIn(st.blocked.entries, blockedHash(i, hash)); cutoff > last.cutoff && o.horizon(st.stamp) <= cutoff && cutoff < u.time {
			last = erasedMember{reference.Fields, hash, cutoff}
		}
	}
	return last
}

// addCutoffs gives an update's inputs the cutoffs of their groups. It reports whether slots may have moved.
func (st *erasureState) addCutoffs(u *update) (changed bool) {
	for i := range u.inputs {
		in := &u.inputs[i]
		erased := st.erasureOfGroup(u, in)
		if erased.cutoff == 0 {
			continue
		}
		cell, cells := storedGroupOf(in.cells).cell, slices.Clone(in.cells) // they are a part of the log entry
		if len(cells) == len(cell) {
			cells = append(cells, codec.CellNumber)
		}
		in.cells = codec.AppendCell(cells, api.IntValue(erased.cutoff))
		if st.splitting() {
			st.setSplitNotesAside(u.key, in.object, cell, erased.cutoff)
			changed = true
		}
	}
	return changed
}

// withoutCutoff returns an input's cells as they were before addCutoffs.
func (o *object) withoutCutoff(cells []byte) []byte {
	g := storedGroupOf(cells)
	if g.cutoff <= 0 {
		return cells
	} else if o.Kind == schema.Count {
		return g.cell
	}
	return bytes.TrimSuffix(cells, codec.AppendCell(nil, api.IntValue(g.cutoff)))
}

// setErasedAside joins a group to the one without a value, and returns the counter's new form.
func (st *recordState) setErasedAside(o *object, record *block.Editor, form block.Form, held *heldGroup) block.Form {
	erased := input{object: o, cells: slices.Concat(erasedGroup, appendGroupHead(nil, held.era, len(held.buckets)), held.buckets)}
	st.removeGroup(o, record, form, held)
	st.writeGroup(record, form, &erased, held.time)
	s := record.Block.FindTag(o.tag)
	record.NarrowTo(s)
	return s.Form()
}

// oldestErasableTime returns the earliest cutoff that erases some of a group, though the group may have had events since.
func (st *gapState) oldestErasableTime(o *object, it run.Item) int64 {
	var t table.Table
	t.Open(storedGroupOf(it.Cells).buckets)
	start := int64(t.Key(0)) * o.bucket
	if start <= st.noteRow(lateCutoffsNote(), erasureStamp) {
		return start
	}
	return min(it.Time, start+o.bucket-1)
}

// splitOffErased is for a group that has had events since its erasure. It moves the buckets that may have erased events to an item without
// a value, which it returns, and leaves the group's own cells nil if none is left.
func (st *erasureState) splitOffErased(key []byte, o *object, it *run.Item, m erasedMember) (_ run.Item, found bool) {
	var t table.Table
	g := storedGroupOf(it.Cells)
	t.Open(g.buckets)
	erased, hasBucket := t.Search(uint64((m.cutoff + 1) / o.bucket))
	later := codec.Period{From: m.cutoff + 1, To: min(o.floor(m.cutoff)+o.bucket, st.newest+1)}
	if hasBucket && !later.Empty() && st.unknownReturns(m).Overlaps(later) {
		erased++
		st.keepErasure(m)
		st.doubtForErasure(key, o, later)
	}
	if erased == 0 {
		return run.Item{}, false
	}
	rows := t.AppendRows(nil)
	if it.Cells = nil; erased < len(rows) {
		it.Cells = groupCells(g.cell, g.era, rows[erased:])
	}
	split := run.Item{Time: min(it.Time, int64(rows[erased-1].Key+1)*o.bucket-1), Cells: groupCells(erasedGroup, g.era, rows[:erased])}
	st.moveSplitNotes(key, o, g.cell, split)
	return split, true
}

// moveSplitNotes follows the loss of a group's value from the buckets of an item.
func (st *gapState) moveSplitNotes(key []byte, o *object, cell []byte, erased run.Item) {
	if !st.splitting() {
		return
	}
	var buckets table.Table
	buckets.Open(storedGroupOf(erased.Cells).buckets)
	for i, _ := buckets.Search(uint64((st.split.until - splitMillis) / o.bucket)); i < buckets.Rows; i++ {
		st.moveSplitNote(key, o, cell, buckets.Key(i))
	}
}

// lastInSplitNote has the time of a group's latest event in the split, so that the notes can follow a write to a group that is on disk.
func (st *gapState) lastInSplitNote(key []byte, o *object, cell []byte) noteKey {
	return st.splitNote(key, o, st.groupSplitRow(key, o, cell, 0)) // no split has that bucket
}

// setSplitNotesAside moves all of a group's notes exactly when writeGroup will move all of its buckets: if it has no event after the cutoff.
func (st *gapState) setSplitNotesAside(key []byte, o *object, cell []byte, cutoff int64) {
	last := st.noteRow(st.lastInSplitNote(key, o, cell), 0)
	for bucket := (st.split.until - splitMillis) / o.bucket; last <= cutoff && bucket <= last/o.bucket; bucket++ {
		st.moveSplitNote(key, o, cell, uint64(bucket))
	}
}

func (st *gapState) moveSplitNote(key []byte, o *object, cell []byte, bucket uint64) {
	from := st.splitNote(key, o, st.groupSplitRow(key, o, cell, bucket))
	to := st.splitNote(key, o, st.groupSplitRow(key, o, erasedGroup, bucket))
	minutes := st.noteTable(from)
	for _, minute := range minutes.AppendRows(nil) {
		st.foldRowIntoNote(to, o.total.fold, minute)
	}
	st.dropNote(from)
}
