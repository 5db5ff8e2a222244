package engine

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// input is what an update gives one object.
type input struct {
	object *object
	value  int64  // a number as its fold keeps it, or a member's hash
	cells  []byte // of an item
}

// storedBytes is the most that an item can add to a run: a head, its cells, and two bytes for each name.
func (in *input) storedBytes() int {
	return 2*binary.MaxVarintLen64 + len(in.cells) + 2*len(in.object.Columns)
}

// parseInputs checks the whole of an update's body, so that nothing can fail once it has begun to count. It returns
// how many of inputs it filled, or -1. e may be nil.
func (e *entity) parseInputs(body []byte, inputs []input) (n int) {
	if e == nil {
		return -1
	}
	at := codec.IDBytes + int(uint(e.slots+7)/8)
	if at > len(body) {
		return -1
	}
	for i, set := range body[codec.IDBytes:at] {
		for ; set != 0; set &= set - 1 {
			slot := 8*i + bits.TrailingZeros8(set)
			if slot >= e.slots {
				return -1
			}
			in, o := &inputs[n], &e.objects[slot]
			in.object = o
			n++
			switch {
			case o.takes <= takesOne:
				in.value = int64(o.takes)
			case o.takes == takesMember && at+8 <= len(body):
				in.value, at = int64(binary.LittleEndian.Uint64(body[at:at+8])), at+8
			case o.takes == takesItem && o.last:
				in.cells, at = body[at:], len(body)
				if !o.validCells(in.cells) {
					return -1
				}
			default:
				r := codec.NewReader(body[at:])
				in.parse(&r)
				if r.Failed() {
					return -1
				}
				at = len(body) - len(r.Rest())
			}
			if len(o.parts) > 0 {
				r := codec.NewReader(body[at:])
				n += in.feedParts(&r, inputs[n:])
				if r.Failed() {
					return -1
				}
				at = len(body) - len(r.Rest())
			}
		}
	}
	if at != len(body) {
		return -1
	}
	return n
}

// parse reads the rarer kinds of input.
func (in *input) parse(r *codec.Reader) {
	switch o := in.object; o.takes {
	case takesInt:
		in.value = r.Varint()
	case takesFloat:
		in.value = int64(r.Uint64())
		if f := floatOf(in.value); math.IsNaN(f) || math.IsInf(f, 0) {
			r.Fail()
		}
		if o.fold != foldFloat {
			in.value = ordered(in.value)
		}
	case takesItem:
		in.cells = r.Bytes()
		if !o.validCells(in.cells) {
			r.Fail()
		}
	default:
		r.Fail()
	}
}

func (o *object) validCells(cells []byte) bool {
	at := 0
	for n := len(o.Columns); n > 0 && at < len(cells); n-- {
		head := uint64(cells[at])
		at++
		if head >= 0x80 {
			var size int
			head, size = binary.Uvarint(cells[at-1:])
			if size <= 0 {
				return false
			}
			at += size - 1
		}
		if head&1 != 0 { // CellBytes or CellName
			if head&codec.CellFormMask == codec.CellName || head>>codec.CellFormBits > api.MaxStringBytes {
				return false
			}
			at += int(head >> codec.CellFormBits)
		}
	}
	return at == len(cells)
}

// write counts an update in its objects, and returns how many of them were being filled and held it already.
// s is the slot of its record, or nil.
func (st *store) write(u *update, s *slot, mode fillMode) (held int) {
	st.newest = max(st.newest, u.time)
	if st.needsSifting(u) {
		held = st.sift(u, mode)
	}
	if len(u.inputs) == 0 {
		return held
	}
	record := span{heap: &st.heap}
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

func (st *store) needsSifting(u *update) bool {
	return u.time < max(st.wholeFrom, st.stamp-st.shortestKeep)
}

// sift takes out of an old update the inputs that have expired, and those that their objects hold already.
func (st *store) sift(u *update, mode fillMode) (held int) {
	kept := u.inputs[:0]
	for _, in := range u.inputs {
		switch o := in.object; {
		case u.time < st.stamp-o.keep && u.time < o.horizon(st.stamp):
		case u.time < st.wholeFrom && st.noteFill(o, u, mode):
			held++
		default:
			kept = append(kept, in)
		}
	}
	u.inputs = kept
	return held
}

func (st *store) writeObject(record *span, in *input, time int64) {
	o, before := in.object, len(record.block)
	s := record.block.findTag(o.tag)
	if !s.exists() {
		s = record.addSection(o.ID, formInline)
	}
	record.enter(s)
	added := true
	switch {
	case o.isList() && !st.unlist(o, record, s, in.cells, time):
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
	// A section that names trees is tiny.
	if size := record.end - record.start; size > o.inlineBytes || (len(record.block) > roomyRecordBytes && size > tinySectionBytes) {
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
