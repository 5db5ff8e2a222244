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
}

// An item's head is a varint of the time since the item before, which means nothing in the first, above two bits that
// hold the size of its cells if that is 1 to 3. If they are 0, a varint of the size follows.
const (
	ItemSizeBits = 2
	ItemSizeMask = 1<<ItemSizeBits - 1
)

// AppendItem appends an item to a Block's Items.
func AppendItem(dst []byte, gap int64, cells []byte) []byte {
	if head := uint64(gap) << ItemSizeBits; len(cells) == 0 || len(cells) > ItemSizeMask {
		return AppendBytes(binary.AppendUvarint(dst, head), cells)
	}
	return append(binary.AppendUvarint(dst, uint64(gap)<<ItemSizeBits|uint64(len(cells))), cells...)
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
	return TimeBytes + 3*binary.MaxVarintLen16 + len(b.Sizes) + len(b.Names) + len(b.Items)
}

// AppendTo appends the block to a sequence's answer, which lists blocks from newest to oldest.
func (b *Block) AppendTo(dst []byte) []byte {
	return AppendBytes(AppendBytes(AppendBytes(AppendTime(dst, b.Newest), b.Sizes), b.Names), b.Items)
}

// itemPlace is where an item's cells lie in its block.
type itemPlace struct {
	gap        int64
	start, end uint32
}

// DecodeItems implements api.ItemDecoder. It stops at malformed bytes.
func (s *Slot) DecodeItems(data []byte, _ int, yield func(api.Item) bool) {
	// All strings are cut from one copy. A subslice's capacity tells where it starts.
	text := string(data)
	textOf := func(part []byte) string { return text[cap(data)-cap(part):][:len(part)] }
	fields := make([]api.Field, len(s.Columns))
	places := make([]itemPlace, 0, 64)
	for r := NewReader(data); r.More(); {
		block := Block{Newest: r.Time(), Sizes: r.Bytes(), Names: r.Bytes(), Items: r.Bytes()}
		if r.Failed() || len(block.Sizes) > MaxNames {
			return
		}
		var names [MaxNames]string
		joined := NewReader(block.Names)
		for i, size := range block.Sizes {
			if name := joined.Take(uint64(size)); name != nil {
				names[i] = textOf(name)
			}
		}
		places = places[:0]
		items := NewReader(block.Items)
		for items.More() {
			gap, cells := items.Item()
			_, end := items.Cursor()
			places = append(places, itemPlace{int64(gap), uint32(end - len(cells)), uint32(end)})
		}
		if items.Failed() {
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
				case form == CellName:
					field.Value = bytesValue(column.Type, names[number%MaxNames])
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
