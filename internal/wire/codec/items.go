package codec

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

// Block is a run of a sequence's items as the engine keeps it, so that answering is one copy and decoding is left to
// a caller who reads the items.
type Block struct {
	Newest int64
	Sizes  []byte // of each name
	Names  []byte // strings that items refer to, joined
	// Items run from oldest to newest. Each is a head, then cells.
	Items []byte
	// Bare says that Items is only the cells of one item.
	Bare bool
}

// An item's head is a varint of the time since the item before, which means nothing in the first, above two bits that
// hold the size of its cells if that is 1 to 3. If they are 0, a varint of the size follows.
const (
	ItemSizeBits = 2
	ItemSizeMask = 1<<ItemSizeBits - 1
)

// AppendItem appends an item to a Block's Items.
func AppendItem(dst []byte, gap int64, cells []byte) []byte {
	return append(appendItemHead(dst, gap, len(cells)), cells...)
}

func appendItemHead(dst []byte, gap int64, size int) []byte {
	head := uint64(gap) << ItemSizeBits
	if size == 0 || size > ItemSizeMask {
		return binary.AppendUvarint(binary.AppendUvarint(dst, head), uint64(size))
	}
	return binary.AppendUvarint(dst, head|uint64(size))
}

// Item reads what AppendItem wrote.
func (r *Reader) Item() (gap uint64, cells []byte) {
	head := r.Uvarint()
	size := head & ItemSizeMask
	if size == 0 {
		size = r.Uvarint()
	}
	return head >> ItemSizeBits, r.Take(size)
}

// Size returns a little more than AppendTo appends.
func (b *Block) Size() int {
	return TimeBytes + 4*binary.MaxVarintLen16 + len(b.Sizes) + len(b.Names) + len(b.Items)
}

// AppendTo appends the block to a sequence's answer, which lists blocks from newest to oldest.
func (b *Block) AppendTo(dst []byte) []byte {
	var space [1 + binary.MaxVarintLen32]byte
	head := space[:0]
	if b.Bare {
		head = appendItemHead(head, 0, len(b.Items))
	}
	dst = AppendBytes(AppendBytes(AppendTime(dst, b.Newest), b.Sizes), b.Names)
	return append(append(binary.AppendUvarint(dst, uint64(len(head)+len(b.Items))), head...), b.Items...)
}

// Block reads what Block.AppendTo wrote.
func (r *Reader) Block() Block {
	return Block{Newest: r.Time(), Sizes: r.Bytes(), Names: r.Bytes(), Items: r.Bytes()}
}

// itemPlace is where an item's cells lie in its block.
type itemPlace struct {
	gap        int64
	start, end uint32
}

// nameOffsets says where each of a block's names starts, and where the last one ends.
type nameOffsets [MaxNames + 1]uint16

// index locates a block's names, and appends the places of its items, so that those can be read from the newest on.
func (b *Block) index(names *nameOffsets, places []itemPlace) (_ []itemPlace, wellFormed bool) {
	if b.Bare {
		return append(places, itemPlace{end: uint32(len(b.Items))}), true
	}
	if len(b.Sizes) > MaxNames {
		return nil, false
	}
	for i, size := range b.Sizes {
		names[i+1] = names[i] + uint16(size)
	}
	if int(names[len(b.Sizes)]) > len(b.Names) {
		return nil, false
	}
	for items, at := b.Items, 0; at < len(items); {
		head, start := uvarintAt(items, at)
		size := head & ItemSizeMask
		if size == 0 {
			size, start = uvarintAt(items, start)
		}
		if at = start + int(size); size > uint64(len(items)) || at > len(items) {
			return nil, false
		}
		places = append(places, itemPlace{int64(head >> ItemSizeBits), uint32(start), uint32(at)})
	}
	return places, true
}

// uvarintAt is Reader.Uvarint for a loop over rows, which is faster with its offset in a register. If the data end first, it
// returns 0 and an offset past their end.
func uvarintAt(data []byte, at int) (v uint64, next int) {
	for shift := uint(0); uint(at) < uint(len(data)); shift += 7 {
		b := data[at]
		v, at = v|uint64(b&0x7f)<<(shift&63), at+1
		if b < 0x80 {
			return v, at
		}
	}
	return 0, len(data) + 1
}

// ItemNoun serves api.ItemNoun.
func (s *Slot) ItemNoun() string {
	switch {
	case s.Table != nil:
		return "row"
	case s.Grouping != "":
		return "group"
	}
	return "event"
}

// DecodeItems implements api.ItemDecoder. It stops at malformed bytes.
func (s *Slot) DecodeItems(data []byte, _ int, yield func(api.Item) bool) {
	// All strings are cut from one copy. A subslice's capacity tells where it starts.
	text := string(data)
	textOf := func(part []byte) string { return text[cap(data)-cap(part):][:len(part)] }
	fields := make([]api.Field, len(s.Columns))
	places := make([]itemPlace, 0, 64)
	var names nameOffsets
	for r := NewReader(data); r.More(); {
		var wellFormed bool
		block := r.Block()
		if places, wellFormed = block.index(&names, places[:0]); r.Failed() || !wellFormed {
			return
		}
		at := block.Newest
		for _, place := range slices.Backward(places) {
			cells, present := NewReader(block.Items[place.start:place.end]), 0
			for i := 0; i < len(s.Columns) && cells.More(); i++ {
				// The field is filled in place, since a copy of a fresh struct stalls the processor.
				column, field := &s.Columns[i], &fields[present]
				switch form, number, bytes := cells.Cell(); {
				case form == CellNumber && number != 0:
					field.Value = numberValue(column.Type, number)
				case form == CellName && number < uint64(len(block.Sizes)):
					field.Value = bytesValue(column.Type, textOf(block.Names[names[number]:names[number+1]]))
				case form == CellWord && number < uint64(len(s.Words)):
					field.Value = api.StringValue(s.Words[number])
				case bytes != nil:
					field.Value = bytesValue(column.Type, textOf(bytes))
				default:
					continue
				}
				if !field.Value.IsAbsent() {
					field.Name = column.Name
					present++
				}
			}
			if !yield(api.Item{Time: time.UnixMilli(at).UTC(), Fields: fields[:present]}) {
				return
			}
			at -= place.gap
		}
	}
}
