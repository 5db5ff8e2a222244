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

// defragment moves a block if the pool wants it moved, and returns where it is.
func (h *heap) defragment(ref arena.Ref, class arena.Class) arena.Ref {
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

// newBlock returns a block with this body, and room for spare more bytes.
func (st *store) newBlock(body []byte, spare int) editor {
	length := blockHeaderBytes + len(body)
	class := arena.ClassOf(length + spare)
	ref := st.alloc(class)
	b := block(st.pool.Bytes(ref, class.Size())[:length])
	binary.LittleEndian.PutUint16(b, uint16(length))
	b[2] = byte(class)
	b.setSnapshot(uint16(st.serial))
	b.setEra(st.era)
	copy(b.body(), body)
	return editor{heap: &st.heap, ref: ref, block: b, start: blockHeaderBytes, end: length}
}
