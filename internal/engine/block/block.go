// Package block has the units of the engine's memory, which are records and the leaves of trees, and an editor for them.
package block

import (
	"encoding/binary"

	"github.com/latelydb/lately/internal/engine/arena"
)

// Heap allocates one owner's blocks from a shared pool, and counts their bytes.
type Heap struct {
	Pool  *arena.Pool
	Cache *arena.Cache // set while entries are applied or a page is loaded, and nil otherwise
	Bytes int64
	// New blocks are marked with these.
	Serial uint64 // of the latest snapshot
	Era    uint16 // rises at each schema change or rewind; a block of an earlier era is trimmed before it is written
}

// Alloc returns a block of the class, with arbitrary contents.
func (h *Heap) Alloc(class arena.Class) arena.Ref {
	h.Bytes += int64(class.Size())
	if h.Cache != nil {
		return h.Cache.Alloc(class)
	}
	return h.Pool.Alloc(class)
}

// Free gives a block back to the pool.
func (h *Heap) Free(ref arena.Ref, class arena.Class) {
	h.Bytes -= int64(class.Size())
	if h.Cache != nil {
		h.Cache.Free(ref, class)
	} else {
		h.Pool.Free(ref, class)
	}
}

// Defragment copies a block to a lower address if it keeps the pool from freeing a slab, and returns where it is now.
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

// Class returns the size class in which the block was allocated.
func (b Block) Class() arena.Class { return arena.Class(b[2] &^ HasTrees) }

// Snapshot returns the serial number of the last snapshot that no longer needs the block.
func (b Block) Snapshot() uint16 { return binary.LittleEndian.Uint16(b[3:]) }

// Era returns the shard's era when the block was last trimmed.
func (b Block) Era() uint16 { return binary.LittleEndian.Uint16(b[EraAt:]) }

// Body returns what follows the header.
func (b Block) Body() []byte { return b[HeaderBytes:] }

// SetSnapshot records that a snapshot has saved the block.
func (b Block) SetSnapshot(serial uint16) { binary.LittleEndian.PutUint16(b[3:], serial) }

// SetEra records that the block has been trimmed for an era.
func (b Block) SetEra(era uint16) { binary.LittleEndian.PutUint16(b[EraAt:], era) }

// Block returns the block at ref.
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
