// Package block has the units of the engine's memory, which are records and the leaves of trees, and an editor for them.
package block

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/arena"
)

// Heap is a view of the pool that counts what it holds.
type Heap struct {
	Pool  *arena.Pool
	Cache *arena.Cache // lent while entries are applied
	Bytes int64
	// New blocks are marked with these.
	Serial uint64 // of the latest snapshot
	Era    uint16 // counts the changes that blocks must catch up with
}

func (h *Heap) Alloc(class arena.Class) arena.Ref {
	h.Bytes += int64(class.Size())
	if h.Cache != nil {
		return h.Cache.Alloc(class)
	}
	return h.Pool.Alloc(class)
}

func (h *Heap) Free(ref arena.Ref, class arena.Class) {
	h.Bytes -= int64(class.Size())
	if h.Cache != nil {
		h.Cache.Free(ref, class)
	} else {
		h.Pool.Free(ref, class)
	}
}

// Defragment moves a block if the pool wants it moved, and returns where it is.
func (h *Heap) Defragment(ref arena.Ref, class arena.Class) arena.Ref {
	if !h.Pool.Stranded(ref, class) {
		return ref
	}
	moved := h.Alloc(class)
	copy(h.Pool.Bytes(moved, class.Size()), h.Pool.Bytes(ref, class.Size()))
	h.Free(ref, class)
	return moved
}

// Block is a record or a tree's leaf: the unit that is allocated, changed and written to a snapshot. Its capacity is
// that of its class.
//
//	length u16 | class u8 | snapshot u16 | era u16 | body
//
// snapshot is the serial number of the last snapshot that has no more need of the block. era is the shard's era when
// the block was last trimmed.
type Block []byte

const (
	HeaderBytes = 7
	EraAt       = 5
	HasTrees    = 0x80 // set in the class of a record that has, or once had, a tree
)

func (b Block) Class() arena.Class { return arena.Class(b[2] &^ HasTrees) }
func (b Block) Snapshot() uint16   { return binary.LittleEndian.Uint16(b[3:]) }
func (b Block) Era() uint16        { return binary.LittleEndian.Uint16(b[EraAt:]) }
func (b Block) Body() []byte       { return b[HeaderBytes:] }

func (b Block) SetSnapshot(serial uint16) { binary.LittleEndian.PutUint16(b[3:], serial) }
func (b Block) SetEra(era uint16)         { binary.LittleEndian.PutUint16(b[EraAt:], era) }

func (h *Heap) Block(ref arena.Ref) Block { return In(h.Pool.Mem(ref)) }

// In returns the block that starts at m.
func In(m arena.Mem) Block { return m.Slice(m.Uint16(0), arena.Class(m.Byte(2)&^HasTrees).Size()) }

// NewBlock returns a block with this body, and room for spare more bytes.
func (h *Heap) NewBlock(body []byte, spare int) Editor {
	length := HeaderBytes + len(body)
	class := arena.ClassOf(length + spare)
	ref := h.Alloc(class)
	b := Block(h.Pool.Bytes(ref, class.Size())[:length])
	binary.LittleEndian.PutUint16(b, uint16(length))
	b[2] = byte(class)
	b.SetSnapshot(uint16(h.Serial))
	b.SetEra(h.Era)
	copy(b.Body(), body)
	return Editor{Heap: h, Ref: ref, Block: b, Start: HeaderBytes, End: length}
}
