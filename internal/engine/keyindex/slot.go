package keyindex

import (
	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/engine/hashing"
)

// Slot packs a record's ref, whether it has trees, its size, and the low bits of its hash. Zero is empty.
type Slot uint64

const (
	slotSizeBits = 6
	slotSizeUnit = 64
	slotRefAt    = 64 - (arena.RefBits - arena.RefAlignBits)
	SlotHasTrees = 1 << (slotRefAt - 1)
	slotHashBits = slotRefAt - 1 - slotSizeBits
	slotHashMask = 1<<slotHashBits - 1

	// SlotReach is how many bytes past its home a search is likely to go.
	SlotReach = 6 * 8
)

// Ref returns where the record is.
func (s Slot) Ref() arena.Ref                    { return arena.Ref(s>>slotRefAt) << arena.RefAlignBits }
func (s Slot) mayHold(hash hashing.KeyHash) bool { return (uint64(s)^uint64(hash))&slotHashMask == 0 }

// Bytes is the record's size, roughly, and at most 4 KiB.
func (s Slot) Bytes() int { return int(s>>slotHashBits%(1<<slotSizeBits)+1) * slotSizeUnit }

// Set points the slot at a record that may have moved or grown.
func (s *Slot) Set(record *block.Editor) {
	size := min(Slot(len(record.Block)-1)/slotSizeUnit, 1<<slotSizeBits-1)
	trees := Slot(arena.MemOf(record.Block).Byte(2)&block.HasTrees) * (SlotHasTrees / block.HasTrees)
	*s = Slot(record.Ref)<<(slotRefAt-arena.RefAlignBits) | trees | size<<slotHashBits | *s&slotHashMask
}

// Prefetch starts to load the record, unless the slot is empty.
func (s Slot) Prefetch(pool *arena.Pool) {
	if s != 0 {
		pool.Prefetch(s.Ref(), s.Bytes())
	}
}
