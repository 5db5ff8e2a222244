package codec

import (
	"encoding/binary"
	"sort"

	"github.com/latelydb/lately/internal/radix"
	"github.com/latelydb/lately/internal/wire/bloom"
)

// AwaitedNames lists the updates that an import has for a shard, each by the low 48 bits of its AwaitedName, in ascending order.
// The sixth release's importer sent a bloom.Filter in its place, whose length no list has.
type AwaitedNames []byte

const (
	awaitedNameBytes = 6
	awaitedNameMask  = 1<<(8*awaitedNameBytes) - 1

	// AwaitedPieceBytes is how much of a list one ImportName step brings.
	AwaitedPieceBytes = 10_000 * awaitedNameBytes
	// MaxAwaitedBytes bounds a shard's list, at 2 million updates. A larger import names none.
	MaxAwaitedBytes = 200 * AwaitedPieceBytes
)

// AwaitedName takes the hashes of an update's event ID and key.
func AwaitedName(event, entity uint64) uint64 { return event ^ entity }

// NewAwaitedNames returns the list of some names, which it overwrites.
func NewAwaitedNames(names []uint64) AwaitedNames {
	if len(names)*awaitedNameBytes > MaxAwaitedBytes {
		return nil
	}
	radix.Sort(names, 0, 8*awaitedNameBytes)
	list := make(AwaitedNames, 0, len(names)*awaitedNameBytes)
	for _, name := range names {
		list = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(list, uint32(name)), uint16(name>>32))
	}
	return list
}

func (n AwaitedNames) isFilter() bool { return len(n) == bloom.Bytes }

func (n AwaitedNames) at(i int) uint64 {
	name := n[i*awaitedNameBytes:]
	return uint64(binary.LittleEndian.Uint32(name)) | uint64(binary.LittleEndian.Uint16(name[4:]))<<32
}

// MayHave is true of each name in the list. With a million of them, it is true of one other in 280 million.
func (n AwaitedNames) MayHave(name uint64) bool {
	if n.isFilter() {
		return bloom.Filter(n).MayHave(name)
	}
	count, name := len(n)/awaitedNameBytes, name&awaitedNameMask
	i := sort.Search(count, func(i int) bool { return n.at(i) >= name })
	return i < count && n.at(i) == name
}
