package engine

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// maxInputs is the most inputs of one update, and maxSingleInputs the most if no set of its entity takes a list.
const (
	maxSingleInputs = schema.MaxObjects + 1
	maxInputs       = maxSingleInputs + schema.MaxSetsOfLists*schema.MaxElements
)

// input is what an update gives one object. A set that takes a list gets one for each element.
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
func (e *entity) parseInputs(body []byte, inputs []input) int {
	if e != nil && e.mayEndWithEarlier {
		body, _ = codec.CutEarlier(body)
	}
	if n := e.parsePlainInputs(arena.MemOf(body), len(body), inputs); n >= 0 {
		return n
	}
	body, _ = codec.CutOmitted(body)
	return e.parseAnyInputs(body, inputs)
}

func (e *entity) parseAnyInputs(body []byte, inputs []input) int {
	if e == nil || len(body) < codec.IDBytes+e.maskBytes {
		return -1
	}
	r, n := codec.NewReader(body[codec.IDBytes+e.maskBytes:]), 0
	for i, set := range body[codec.IDBytes:][:e.maskBytes] {
		for ; set != 0 && !r.Failed(); set &= set - 1 {
			slot := 8*i + bits.TrailingZeros8(set)
			if slot >= e.slots {
				return -1
			}
			if o := &e.objects[slot]; o.OfList {
				for hashes := r.Take(8 * uint64(r.Int(schema.MaxElements))); len(hashes) > 0; hashes, n = hashes[8:], n+1 {
					inputs[n] = input{object: o, value: int64(binary.LittleEndian.Uint64(hashes))}
				}
				continue
			}
			in := &inputs[n]
			in.object = &e.objects[slot]
			in.parse(&r)
			n++
			if len(in.object.parts) > 0 && !r.Failed() {
				n += in.feedParts(&r, inputs[n:])
			}
		}
	}
	if !r.Done() {
		return -1
	}
	return n
}

// parsePlainInputs is parseInputs for a valid body that feeds only e.plainSlots, and returns -1 for any other. It takes
// half the instructions, since it needs no reader and calls nothing inside its loop.
func (e *entity) parsePlainInputs(body arena.Mem, end int, inputs []input) (n int) {
	if e == nil || e.plainSlots == 0 || end < codec.IDBytes+e.maskBytes {
		return -1
	}
	at, mask := codec.IDBytes+1, uint64(body.Byte(codec.IDBytes))
	for ; at < codec.IDBytes+e.maskBytes; at++ {
		mask |= uint64(body.Byte(at)) << (8 * uint(at-codec.IDBytes) & 63)
	}
	if mask&^e.plainSlots != 0 {
		return -1
	}
	var item *input
	for ; mask != 0 && at <= end; mask &= mask - 1 {
		in, o := &inputs[n], &e.objects[bits.TrailingZeros64(mask)]
		in.object = o
		n++
		switch {
		case o.inputKind <= inputOne:
			in.value = int64(o.inputKind)
		case o.inputKind == inputItem && at < end:
			in.cells = body.Bytes(at, end-at)
			at = end
			item = in
		case o.inputKind == inputMember && at+8 <= end:
			in.value, at = int64(body.Word(at)), at+8
		case o.inputKind == inputInt:
			var number uint64
			number, at = body.CheckedUvarint(at, end)
			in.value = codec.Unzigzag(number)
		default:
			return -1
		}
	}
	if at != end || (item != nil && !item.object.validCells(item.cells)) {
		return -1
	}
	return n
}

// isPlain reports whether parsePlainInputs can read the object's input.
func (o *object) isPlain() bool {
	return len(o.parts) == 0 && !o.OfList && o.inputKind != inputFloat && (o.inputKind != inputItem || o.last)
}

// parse reads the input of in.object.
func (in *input) parse(r *codec.Reader) {
	switch o := in.object; o.inputKind {
	case inputNone, inputOne:
		in.value = int64(o.inputKind)
	case inputMember:
		in.value = int64(r.Uint64())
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
		if o.last {
			in.cells = r.Take(uint64(len(r.Rest())))
		} else {
			in.cells = r.Bytes()
		}
		if !o.validCells(in.cells) {
			r.Fail()
		}
	}
}

func (o *object) validCells(cells []byte) bool {
	at := 0
	for n := len(o.Columns) + int(oneIf(o.isTable)); n > 0 && at < len(cells); n-- {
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
	if at == len(cells) && o.isGrouped() {
		_, _, isValid := o.groupInput(cells)
		return isValid
	}
	return at == len(cells)
}
