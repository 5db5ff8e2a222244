package engine

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/arena"
)

// heap is a view of the pool that counts what it holds.
type heap struct {
	pool  *arena.Pool
	cache *arena.Cache // lent while entries are applied
	bytes int64
}

func (h *heap) alloc(class arena.Class) arena.Ref {
	h.bytes += int64(class.Size())
	if h.cache != nil {
		return h.cache.Alloc(class)
	}
	return h.pool.Alloc(class)
}

func (h *heap) free(ref arena.Ref, class arena.Class) {
	h.bytes -= int64(class.Size())
	if h.cache != nil {
		h.cache.Free(ref, class)
	} else {
		h.pool.Free(ref, class)
	}
}

// settle moves a block if the pool wants it moved, and returns where it is.
func (h *heap) settle(ref arena.Ref, class arena.Class) arena.Ref {
	if !h.pool.Stranded(ref, class) {
		return ref
	}
	moved := h.alloc(class)
	copy(h.pool.Bytes(moved, class.Size()), h.pool.Bytes(ref, class.Size()))
	h.free(ref, class)
	return moved
}

// block is a record or a tree's leaf: the unit that is allocated, changed and written to a snapshot. Its capacity is
// that of its class.
//
//	length u16 | class u8 | snapshot u16 | era u16 | body
//
// snapshot is the serial number of the last snapshot that has no more need of the block. era is the shard's era when
// the block was last trimmed.
type block []byte

const (
	blockHeaderBytes = 7
	blockEraAt       = 5
	hasTrees         = 0x80 // set in the class of a record that has, or once had, a tree
)

func (b block) class() arena.Class { return arena.Class(b[2] &^ hasTrees) }
func (b block) snapshot() uint16   { return binary.LittleEndian.Uint16(b[3:]) }
func (b block) era() uint16        { return binary.LittleEndian.Uint16(b[blockEraAt:]) }
func (b block) body() []byte       { return b[blockHeaderBytes:] }

func (b block) setSnapshot(serial uint16) { binary.LittleEndian.PutUint16(b[3:], serial) }
func (b block) setEra(era uint16)         { binary.LittleEndian.PutUint16(b[blockEraAt:], era) }

func (h *heap) block(ref arena.Ref) block { return blockIn(h.pool.Mem(ref)) }

func blockIn(m arena.Mem) block { return m.Slice(m.Uint16(0), arena.Class(m.Byte(2)&^hasTrees).Size()) }

// span is an editable stretch of a block: a leaf's body, or a section of a record. An edit may move the block, so
// whoever opened the span stores ref afterwards.
type span struct {
	heap       *heap
	ref        arena.Ref
	block      block
	start, end int
	sized      bool // the two bytes before start hold the length
}

// open makes sp a span of a block's whole body. Spans are filled in place, since copying one costs more than an edit.
func (sp *span) open(h *heap, ref arena.Ref) {
	b := blockIn(h.pool.Mem(ref))
	sp.heap, sp.ref, sp.block = h, ref, b
	sp.start, sp.end, sp.sized = blockHeaderBytes, len(b), false
}

// newBlock returns a block with this body, and room for spare more bytes.
func (st *store) newBlock(body []byte, spare int) span {
	length := blockHeaderBytes + len(body)
	class := arena.ClassOf(length + spare)
	ref := st.alloc(class)
	b := block(st.pool.Bytes(ref, class.Size())[:length])
	binary.LittleEndian.PutUint16(b, uint16(length))
	b[2] = byte(class)
	b.setSnapshot(uint16(st.serial))
	b.setEra(st.era)
	copy(b.body(), body)
	return span{heap: &st.heap, ref: ref, block: b, start: blockHeaderBytes, end: length}
}

func (sp *span) bytes() []byte { return sp.block[sp.start:sp.end] }

// splice replaces remove bytes at offset at with insert bytes of any contents, and returns the span's bytes.
func (sp *span) splice(at, remove, insert int) []byte {
	sp.resize(sp.start+at+remove, insert-remove)
	return sp.bytes()
}

// resize lengthens the span, or shortens it, by moving all from an offset in the block on. It returns the block.
func (sp *span) resize(from, by int) arena.Mem {
	before := len(sp.block)
	if before+by > cap(sp.block) {
		sp.move(arena.ClassOf(before + by))
	}
	sp.block = sp.block[:before+by]
	sp.end += by
	m := arena.MemOf(sp.block)
	m.SetUint16(0, before+by)
	if sp.sized {
		m.SetUint16(sp.start-2, sp.end-sp.start)
	}
	if from < before && by != 0 {
		copy(m.Bytes(from+by, before-from), m.Bytes(from, before-from))
	}
	return m
}

// move copies the block to a new one of a class.
func (sp *span) move(class arena.Class) block {
	old, ref := sp.block, sp.heap.alloc(class)
	sp.block = sp.heap.pool.Bytes(ref, class.Size())[:len(old)]
	copy(sp.block, old)
	sp.block[2] = byte(class) | old[2]&hasTrees
	sp.heap.free(sp.ref, old.class())
	sp.ref = ref
	return sp.block
}

// replace makes data, which must lie outside the block, the span's bytes.
func (sp *span) replace(data []byte) { copy(sp.splice(0, sp.end-sp.start, len(data)), data) }

// compact moves the block if it would fit a smaller one, or if the pool wants it moved.
func (sp *span) compact() {
	if class := arena.ClassOf(len(sp.block)); class < sp.block.class() || sp.heap.pool.Stranded(sp.ref, class) {
		sp.move(class)
	}
}

func (sp *span) free() { sp.heap.free(sp.ref, sp.block.class()) }
