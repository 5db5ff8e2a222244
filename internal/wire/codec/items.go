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

// DecodeItems implements api.ItemDecoder. It stops at malformed bytes.
func (s *Slot) DecodeItems(data []byte, _ int, yield func(api.Item) bool) {
	// All strings are cut from one copy. A subslice's capacity tells where it starts.
	text := string(data)
	textOf := func(part []byte) string { return text[cap(data)-cap(part):][:len(part)] }
	fields := make([]api.Field, 0, len(s.Columns))
	starts := make([]int, 0, 64)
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
		starts = starts[:0]
		items := NewReader(block.Items)
		for items.More() {
			starts = append(starts, len(block.Items)-len(items.Rest()))
			items.Item()
		}
		if items.Failed() {
			return
		}
		at := block.Newest
		for _, start := range slices.Backward(starts) {
			item := NewReader(block.Items[start:])
			gap, encoded := item.Item()
			cells := NewReader(encoded)
			fields = fields[:0]
			for i := 0; i < len(s.Columns) && cells.More(); i++ {
				var value api.Value
				switch form, number, bytes := cells.Cell(); {
				case form == CellNumber:
					value = numberValue(s.Columns[i].Type, number)
				case form == CellName:
					value = bytesValue(s.Columns[i].Type, names[number%MaxNames])
				case form == CellWord && number < uint64(len(s.Words)):
					value = api.StringValue(s.Words[number])
				case bytes != nil:
					value = bytesValue(s.Columns[i].Type, textOf(bytes))
				}
				if !value.IsAbsent() {
					fields = append(fields, api.Field{Name: s.Columns[i].Name, Value: value})
				}
			}
			if !yield(api.Item{Time: time.UnixMilli(at).UTC(), Fields: fields}) {
				return
			}
			at -= int64(gap)
		}
	}
}
