package engine

import (
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/engine/tree"
)

// write counts an update in its objects, and returns how many of them were being filled and held it already.
// s is the slot of its record, or nil.
func (st *store) write(u *update, s *keyindex.Slot, mode fillMode) (held int) {
	st.newest = max(st.newest, u.time)
	if st.hasBlocked && st.noteErasedMembers(u) {
		s = st.findAgain(u)
	}
	if u.omitted != nil && (mode != noteInFill || !st.markBadField(u)) {
		st.markOmitted(u)
	}
	if st.mayHaveStaleInputs(u) {
		held = st.dropStaleInputs(u, mode)
	}
	// An event that is sent again may have another time, so any update may be one that is marked as missing.
	if st.hasMissing && mode == noteInFill {
		st.clearMarkOf(u)
	}
	if len(u.inputs) == 0 {
		return held
	}
	if u.time <= st.erasedUpTo {
		for _, o := range st.blankBlockedValues(u) {
			st.doubtItem(u.key, o, u.time)
			s = st.findAgain(u)
		}
	}
	if st.isWatched(u.key) {
		st.noteHoldersUpdate(u)
		s = st.findAgain(u)
	}
	if st.isSiblings(u.key) {
		return held
	}
	if st.hasBlocked && st.addCutoffs(u) {
		s = st.findAgain(u)
	}
	if st.usesDisk && st.entities[u.entity].keepsOnDisk() {
		st.writeOrDefer(u)
	} else {
		var record block.Editor
		s = st.editRecord(&record, s, u.key, u.hash)
		for i := range u.inputs {
			st.writeObject(&record, &u.inputs[i], u.time)
		}
		s.Set(&record)
	}
	if st.splitting() {
		st.recordInSplit(u)
	}
	return held
}

func (st *recordState) mayHaveStaleInputs(u *update) bool {
	return u.time < max(st.allCompleteFrom, st.stamp-st.shortestKeep)
}

// dropStaleInputs takes out of an old update the inputs that have expired, and those that their objects hold already.
func (st *onceState) dropStaleInputs(u *update, mode fillMode) (held int) {
	kept := u.inputs[:0]
	for _, in := range u.inputs {
		switch o := in.object; {
		case u.time < st.stamp-o.keep && u.time < st.readableFrom(o, st.stamp):
		case u.time < st.allCompleteFrom && st.history(o).fill != nil && st.noteFill(o, u, mode):
			held++
		default:
			kept = append(kept, in)
		}
	}
	u.inputs = kept
	return held
}

// writeObject counts an input in its object, and moves the object to a tree if it has outgrown the record. It first tries
// the edits in place that serve nearly every input.
func (st *recordState) writeObject(record *block.Editor, in *input, time int64) {
	o, before := in.object, len(record.Block)
	s := record.Block.FindTag(o.tag)
	if !s.Exists() {
		s = record.AddSection(o.ID, block.FormInline)
	}
	record.NarrowTo(s)
	form, done := s.Form(), false
	switch {
	case form != block.FormInline || s.Start == s.End:
	case o.fold == table.FoldAdd:
		done = table.AddInPlace(record, uint64(time)/uint64(o.unit), in.value, o.unit, o.trimThreshold(st.stamp))
	case o.content == tree.HoldsMembers && !o.FirstSeen:
		done = table.AddMemberInPlace(record, uint64(in.value), time, o.unit, o.trimThreshold(st.stamp), o.MaxMembers)
	case o.content == tree.HoldsItems && !o.hidden && !o.isGrouped() && len(in.cells) <= smallItemBytes:
		st.addToRun(o, record, in.cells, time)
		done = true
	}
	added := done || st.writeAnyObject(record, form, in, time)
	if record.End-record.Start > alwaysInlineBytes || len(record.Block) > largeRecordBytes {
		st.promoteIfLarge(o, record)
	}
	if !added {
		st.noteOverflow(o, record, time)
	}
	usage := &st.usage[o.ordinal]
	usage.bytes += int64(len(record.Block) - before)
	if time >= st.stamp-maxLateness {
		usage.lastSaved = st.stamp
	}
}

// smallItemBytes of cells fit an inline run, however many fields they have.
const smallItemBytes = 512

// writeAnyObject is the part of writeObject that takes every case. record is narrowed to the object's section. It
// reports false if a full set has refused the input.
func (st *recordState) writeAnyObject(record *block.Editor, form block.Form, in *input, time int64) (added bool) {
	switch o := in.object; {
	case o.isGrouped():
		return st.writeGroup(record, form, in, time)
	case o.isList() && !st.removeFromList(o, record, form, in.cells, time):
	case o.content == tree.HoldsMembers:
		return st.writeMember(o, record, form, uint64(in.value), time)
	case o.content == tree.HoldsItems:
		st.writeItem(record, form, in, time)
	case form == block.FormTree:
		st.addToTree(o, st.treeAt(record.Bytes(), 0), uint64(time)/uint64(o.unit), in.value)
	default:
		st.addToBuckets(record, o, time, in.value)
	}
	return true
}

// writeItem adds an item to the sequence that record is narrowed to.
func (st *recordState) writeItem(record *block.Editor, form block.Form, in *input, time int64) {
	if form != block.FormTree && in.storedBytes() <= tree.HoldsItems.LeafBytes()/2 {
		st.addToRun(in.object, record, in.cells, time)
		return
	}
	if form != block.FormTree {
		st.promote(in.object, record)
	}
	st.addToRuns(in.object, st.treeAt(record.Bytes(), 0), in, time)
}
