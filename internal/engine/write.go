package engine

import (
	"github.com/latelydb/lately/internal/engine/arena"
)

// write counts an update in its objects, and returns how many of them were being filled and held it already.
// s is the slot of its record, or nil.
func (st *store) write(u *update, s *slot, mode fillMode) (held int) {
	st.newest = max(st.newest, u.time)
	if st.mayHaveStaleInputs(u) {
		held = st.dropStaleInputs(u, mode)
	}
	if len(u.inputs) == 0 {
		return held
	}
	record := editor{heap: &st.heap}
	if s != nil {
		record.ref = s.ref()
		record.block = blockIn(st.pool.Mem(record.ref))
	}
	if s == nil || st.snapshot != nil || arena.MemOf(record.block).Uint16(blockEraAt) != int(st.era) {
		s = st.editRecord(&record, s, u.key, u.hash)
	}
	for i := range u.inputs {
		st.writeObject(&record, &u.inputs[i], u.time)
	}
	s.set(&record)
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

func (st *store) writeObject(record *editor, in *input, time int64) {
	o, before := in.object, len(record.block)
	s := record.block.findTag(o.tag)
	if !s.exists() {
		s = record.addSection(o.ID, formInline)
	}
	record.narrowTo(s)
	added := true
	switch {
	case o.isList() && !st.removeFromList(o, record, s, in.cells, time):
	case s.form() == formTree:
		added = st.writeTree(record.bytes(), in, time)
	case o.content == holdsBuckets:
		st.addToBuckets(record, o, time, in.value)
	case o.content == holdsMembers:
		added = st.addMember(o, record, uint64(in.value), time)
	case in.storedBytes() <= holdsItems.leafBytes()/2:
		st.addToRun(o, record, in.cells, time)
	default:
		st.promote(o, record, s)
		st.writeTree(record.bytes(), in, time)
	}
	size := record.end - record.start // tiny, if the section names trees
	bloatsRecord := len(record.block) > largeRecordBytes && size > tinySectionBytes
	if size > o.inlineBytes || bloatsRecord {
		st.promote(o, record, s)
	}
	if !added {
		st.noteOverflow(o, record, time)
	}
	st.sizes[o.ordinal] += int64(len(record.block) - before)
}

func (st *store) writeTree(numbers []byte, in *input, time int64) (added bool) {
	switch o, t := in.object, st.treeAt(numbers, 0); t.content {
	case holdsBuckets:
		st.addToTree(o, t, uint64(time)/uint64(o.unit), in.value)
	case holdsMembers:
		return st.addMemberToTree(o, t, st.treeAt(numbers, 1), uint64(in.value), time, o.horizon(st.stamp))
	case holdsItems:
		st.addToRuns(o, t, in, time)
	}
	return true
}
