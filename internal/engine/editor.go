package engine

import "github.com/latelydb/lately/internal/engine/arena"

// editor edits a range of a block: a leaf's body, or a section of a record. An edit may move the block, so
// whoever opened the editor stores ref afterwards.
type editor struct {
	heap       *heap
	ref        arena.Ref
	block      block
	start, end int
	hasLength  bool // the two bytes before start hold the length
}

// open points ed at a block's whole body. Editors are filled in place, since copying one costs more than an edit.
func (ed *editor) open(h *heap, ref arena.Ref) {
	b := blockIn(h.pool.Mem(ref))
	ed.heap, ed.ref, ed.block = h, ref, b
	ed.start, ed.end, ed.hasLength = blockHeaderBytes, len(b), false
}

func (ed *editor) bytes() []byte { return ed.block[ed.start:ed.end] }

// splice replaces remove bytes at offset at with insert bytes of any contents, and returns the range's bytes.
func (ed *editor) splice(at, remove, insert int) []byte {
	ed.resize(ed.start+at+remove, insert-remove)
	return ed.bytes()
}

// resize lengthens the range, or shortens it, by moving all from an offset in the block on. It returns the block.
func (ed *editor) resize(from, by int) arena.Mem {
	before := len(ed.block)
	if before+by > cap(ed.block) {
		ed.move(arena.ClassOf(before + by))
	}
	ed.block = ed.block[:before+by]
	ed.end += by
	m := arena.MemOf(ed.block)
	m.SetUint16(0, before+by)
	if ed.hasLength {
		m.SetUint16(ed.start-2, ed.end-ed.start)
	}
	if from < before && by != 0 {
		copy(m.Bytes(from+by, before-from), m.Bytes(from, before-from))
	}
	return m
}

// move copies the block to a new one of a class.
func (ed *editor) move(class arena.Class) block {
	old, ref := ed.block, ed.heap.alloc(class)
	ed.block = ed.heap.pool.Bytes(ref, class.Size())[:len(old)]
	copy(ed.block, old)
	ed.block[2] = byte(class) | old[2]&hasTrees
	ed.heap.free(ed.ref, old.class())
	ed.ref = ref
	return ed.block
}

// replace makes data, which must lie outside the block, the range's bytes.
func (ed *editor) replace(data []byte) { copy(ed.splice(0, ed.end-ed.start, len(data)), data) }

// compact moves the block if it would fit a smaller one, or if the pool wants it moved.
func (ed *editor) compact() {
	if class := arena.ClassOf(len(ed.block)); class < ed.block.class() || ed.heap.pool.Stranded(ed.ref, class) {
		ed.move(class)
	}
}

func (ed *editor) free() { ed.heap.free(ed.ref, ed.block.class()) }
