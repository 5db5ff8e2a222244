package engine

import "github.com/latelydb/lately/internal/engine/arena"

// slot packs a record's ref, whether it has trees, its size, and the low bits of its hash. Zero is empty.
type slot uint64

const (
	slotSizeBits = 6
	slotSizeUnit = 32
	slotRefAt    = 64 - (arena.RefBits - arena.RefAlignBits)
	slotHasTrees = 1 << (slotRefAt - 1)
	slotHashBits = slotRefAt - 1 - slotSizeBits
	slotHashMask = 1<<slotHashBits - 1

	// slotReach is how many bytes past its home a search is likely to go.
	slotReach = 6 * 8
)

func (s slot) ref() arena.Ref            { return arena.Ref(s>>slotRefAt) << arena.RefAlignBits }
func (s slot) mayHold(hash keyHash) bool { return (uint64(s)^uint64(hash))&slotHashMask == 0 }

// bytes is the record's size, roughly, and at most 2 KiB.
func (s slot) bytes() int { return int(s>>slotHashBits%(1<<slotSizeBits)+1) * slotSizeUnit }

// set points the slot at a record that may have moved or grown.
func (s *slot) set(record *editor) {
	size := min(slot(len(record.block)-1)/slotSizeUnit, 1<<slotSizeBits-1)
	trees := slot(arena.MemOf(record.block).Byte(2)&hasTrees) * (slotHasTrees / hasTrees)
	*s = slot(record.ref)<<(slotRefAt-arena.RefAlignBits) | trees | size<<slotHashBits | *s&slotHashMask
}

func hasKey(record arena.Mem, key []byte) bool {
	const keyAt = blockHeaderBytes + 1
	n, wanted := len(key), arena.MemOf(key)
	if uint(n-8) > 16 {
		n, at := smallUvarint(record, blockHeaderBytes)
		return string(record.Bytes(at, n)) == string(key)
	}
	middle := n>>1 - 4
	return record.Byte(blockHeaderBytes) == n &&
		(record.Word(keyAt)^wanted.Word(0))|(record.Word(keyAt+middle)^wanted.Word(middle))|(record.Word(keyAt+n-8)^wanted.Word(n-8)) == 0
}
