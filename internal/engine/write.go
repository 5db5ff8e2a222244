package engine

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/keyindex"
	"github.com/latelydb/lately/internal/engine/tree"
)

// write counts an update in its objects, and returns how many of them were being filled and held it already.
// s is the slot of its record, or nil.
func (st *store) write(u *update, s *keyindex.Slot, mode fillMode) (held int) {
	st.newest = max(st.newest, u.time)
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
		st.blankBlockedValues(u)
	}
	record := block.Editor{Heap: &st.Heap}
	if s != nil {
		record.Ref = s.Ref()
		record.Block = block.In(st.Pool.Mem(record.Ref))
	}
	if s == nil || st.snapshot != nil || arena.MemOf(record.Block).Uint16(block.EraAt) != int(st.Era) {
		s = st.editRecord(&record, s, u.key, u.hash)
	}
	for i := range u.inputs {
		st.writeObject(&record, &u.inputs[i], u.time)
	}
	s.Set(&record)
	if st.splitting() {
		st.recordInSplit(u)
	}
	return held
}

func (st *store) mayHaveStaleInputs(u *update) bool {
	return u.time < max(st.allCompleteFrom, st.stamp-st.shortestKeep)
}

// dropStaleInputs takes out of an old update the inputs that have expired, and those that their objects hold already.
func (st *store) dropStaleInputs(u *update, mode fillMode) (held int) {
	kept := u.inputs[:0]
	for _, in := range u.inputs {
		switch o := in.object; {
		case u.time < st.stamp-o.keep && u.time < o.horizon(st.stamp):
		case u.time < st.allCompleteFrom && st.noteFill(o, u, mode):
			held++
		default:
			kept = append(kept, in)
		}
	}
	u.inputs = kept
	return held
}

func (st *store) writeObject(record *block.Editor, in *input, time int64) {
	o, before := in.object, len(record.Block)
	s := record.Block.FindTag(o.tag)
	if !s.Exists() {
		s = record.AddSection(o.ID, block.FormInline)
	}
	record.NarrowTo(s)
	added := true
	switch {
	case o.isList() && !st.removeFromList(o, record, s, in.cells, time):
	case s.Form() == block.FormTree:
		added = st.writeTree(record.Bytes(), in, time)
	case o.content == tree.HoldsBuckets:
		st.addToBuckets(record, o, time, in.value)
	case o.content == tree.HoldsMembers:
		added = st.addMember(o, record, uint64(in.value), time)
	case in.storedBytes() <= tree.HoldsItems.LeafBytes()/2:
		st.addToRun(o, record, in.cells, time)
	default:
		st.promote(o, record, s)
		st.writeTree(record.Bytes(), in, time)
	}
	size := record.End - record.Start // tiny, if the section names trees
	bloatsRecord := len(record.Block) > largeRecordBytes && size > tinySectionBytes
	if size > o.inlineBytes || bloatsRecord {
		st.promote(o, record, s)
	}
	if !added {
		st.noteOverflow(o, record, time)
	}
	st.sizes[o.ordinal] += int64(len(record.Block) - before)
}

func (st *store) writeTree(numbers []byte, in *input, time int64) (added bool) {
	switch o, t := in.object, st.treeAt(numbers, 0); t.Content {
	case tree.HoldsBuckets:
		st.addToTree(o, t, uint64(time)/uint64(o.unit), in.value)
	case tree.HoldsMembers:
		return st.addMemberToTree(o, t, st.treeAt(numbers, 1), uint64(in.value), time, o.horizon(st.stamp))
	case tree.HoldsItems:
		st.addToRuns(o, t, in, time)
	}
	return true
}
