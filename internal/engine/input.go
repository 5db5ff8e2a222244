package engine

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/latelydb/lately/internal/engine/table"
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
			case o.inputKind <= inputOne:
				in.value = int64(o.inputKind)
			case o.inputKind == inputMember && at+8 <= len(body):
				in.value, at = int64(binary.LittleEndian.Uint64(body[at:at+8])), at+8
			case o.inputKind == inputItem && o.last:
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
	switch o := in.object; o.inputKind {
	case inputInt:
		in.value = r.Varint()
	case inputFloat:
		in.value = int64(r.Uint64())
		if f := table.FloatOf(in.value); math.IsNaN(f) || math.IsInf(f, 0) {
			r.Fail()
		}
		if o.fold != table.FoldFloat {
			in.value = table.Ordered(in.value)
		}
	case inputItem:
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
