// Package table encodes the buckets of a counter, and the members of a set, as sorted rows.
package table

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Row is a counter's bucket or a set's member.
//
// For a counter, key is the bucket's number and (a, b) its total. For a set, key is the member's hash, a is when it
// was last seen, and b how long before that it was first seen.
type Row struct {
	Key uint64
	Total
}

// Table is a view of rows sorted by key, in columns as narrow as their values allow:
//
//	key width | a width << 4 | b width | base width << 4 | base | { key | a | b }...
//
// A counter's keys, and a set's a, are offsets from base. Only a set has keys eight bytes wide. No bytes at all are an
// empty table.
type Table struct {
	data                []byte
	start, stride, Rows int
	keyWidth, aWidth    int
	bWidth              int
	keyMask, aMask      uint64
	Base, keyBase       uint64
}

const (
	memberKeyWidth = 8
	maxTableRows   = 512
)

// Writer edits tables. It holds their scratch space, so it serves one goroutine at a time. The zero value is ready to use.
type Writer struct {
	bytes []byte
	rows  []Row
}

func widthOf(v uint64) int { return (bits.Len64(v) + 7) / 8 }

// word returns the eight bytes at an offset, of which the caller wants some. They may reach past len(b).
func word(b []byte, at int) uint64 {
	if at+8 <= cap(b) {
		return binary.LittleEndian.Uint64(b[at : at+8])
	}
	var v uint64
	for i, c := range b[at:] {
		v |= uint64(c) << (8 * uint(i) & 63)
	}
	return v
}

func putUint(b []byte, v uint64) {
	if len(b) == 8 {
		binary.LittleEndian.PutUint64(b, v)
		return
	}
	for i := range b {
		b[i], v = byte(v), v>>8
	}
}

// Open points the view at a table's bytes.
func (t *Table) Open(data []byte) {
	if len(data) < 2 {
		*t = Table{}
		return
	}
	keyWidth := int(data[0] & 15)
	aWidth := int(data[0] >> 4)
	bWidth := int(data[1] & 15)
	baseWidth := int(data[1] >> 4)
	start, stride := 2+baseWidth, keyWidth+aWidth+bWidth
	t.data = data
	t.start = start
	t.stride = stride
	t.Rows = int(uint32(len(data)-start) / uint32(stride))
	t.keyWidth = keyWidth
	t.aWidth = aWidth
	t.bWidth = bWidth
	t.keyMask, t.aMask = arena.Mask(keyWidth), arena.Mask(aWidth)
	t.Base = word(data, 2) & arena.Mask(baseWidth)
	t.keyBase = t.Base
	if keyWidth == memberKeyWidth {
		t.keyBase = 0
	}
}

// Rows returns the number of rows in a table.
func Rows(data []byte) int {
	if len(data) < 2 {
		return 0
	}
	return int(uint32(len(data)-2-int(data[1]>>4)) / uint32(data[0]&15+data[0]>>4+data[1]&15))
}

// IsSet reports whether the rows are a set's members, and not a counter's buckets.
func (t *Table) IsSet() bool { return t.keyWidth == memberKeyWidth }

// Key returns the key of the i-th row.
func (t *Table) Key(i int) uint64 { return t.keyBase + word(t.data, t.start+i*t.stride)&t.keyMask }

// Row returns the i-th row.
func (t *Table) Row(i int) Row {
	at := t.start + i*t.stride + t.keyWidth
	r, a := Row{Key: t.Key(i)}, word(t.data, at)&t.aMask
	if t.IsSet() {
		r.A = int64(t.Base + a)
	} else {
		r.A = codec.Unzigzag(a)
	}
	if t.bWidth > 0 {
		r.B = codec.Unzigzag(word(t.data, at+t.aWidth) & arena.Mask(t.bWidth))
	}
	return r
}

// Search returns the first row whose key is at least key, and whether it is key.
func (t *Table) Search(key uint64) (int, bool) {
	if t.Rows == 0 {
		return 0, false
	}
	// Most writes and windows of a counter are at its end.
	if last := t.Key(t.Rows - 1); key > last {
		return t.Rows, false
	} else if key == last {
		return t.Rows - 1, true
	}
	// Subtracting instead of comparing leaves the processor no branch to guess.
	data := t.data[t.start:]
	stride := t.stride
	mask := t.keyMask
	low, target := 0, key-min(key, t.keyBase)
	for n := t.Rows; n > 1; {
		half := n / 2
		_, below := bits.Sub64(word(data, (low+half-1)*stride)&mask, target, 0)
		low, n = low+half&-int(below), n-half
	}
	return low, t.Key(low) == key
}

// cutAt narrows the view to the rows before a key.
func (t *Table) cutAt(key uint64) {
	t.Rows, _ = t.Search(key)
	t.data = t.data[:t.start+t.Rows*t.stride]
}

// columns returns a row as it is stored.
func (t *Table) columns(r Row) (key, a, b uint64) {
	if t.IsSet() {
		return r.Key, uint64(r.A) - t.Base, codec.Zigzag(r.B)
	}
	return r.Key - t.Base, codec.Zigzag(r.A), codec.Zigzag(r.B)
}

func (t *Table) write(dst []byte, key, a, b uint64) {
	if t.bWidth == 0 && t.stride <= 8 {
		putUint(dst[:t.stride], key|a<<(8*uint(t.keyWidth)&63))
		return
	}
	putUint(dst[:t.keyWidth], key)
	putUint(dst[t.keyWidth:t.keyWidth+t.aWidth], a)
	putUint(dst[t.keyWidth+t.aWidth:t.stride], b)
}

// AppendRows appends all the rows to dst.
func (t *Table) AppendRows(dst []Row) []Row {
	for i := range t.Rows {
		dst = append(dst, t.Row(i))
	}
	return dst
}

// Encode returns the table of rows, in scratch space.
func (w *Writer) Encode(rows []Row, set bool) []byte {
	if len(rows) == 0 {
		return nil
	}
	t := Table{Base: rows[0].Key}
	if set {
		t.keyWidth, t.Base = memberKeyWidth, uint64(rows[0].A)
		for _, r := range rows {
			t.Base = min(t.Base, uint64(r.A))
		}
	}
	keys := uint64(1)
	as := uint64(1)
	bs := uint64(0)
	for _, r := range rows {
		key, a, b := t.columns(r)
		keys = keys | key
		as = as | a
		bs = bs | b
	}
	t.keyWidth = max(t.keyWidth, widthOf(keys))
	t.aWidth = widthOf(as)
	t.bWidth = widthOf(bs)
	t.start, t.stride = 2+widthOf(t.Base), t.keyWidth+t.aWidth+t.bWidth
	data := append(w.bytes[:0], make([]byte, t.start+len(rows)*t.stride)...)
	data[0], data[1] = byte(t.keyWidth|t.aWidth<<4), byte(t.bWidth|widthOf(t.Base)<<4)
	putUint(data[2:t.start], t.Base)
	for i, r := range rows {
		key, a, b := t.columns(r)
		t.write(data[t.start+i*t.stride:], key, a, b)
	}
	w.bytes = data
	return data
}

// Put replaces row i of t, which views ed, or inserts a row before it. t is stale afterwards.
func (w *Writer) Put(ed *block.Editor, t *Table, i int, replace bool, r Row, set bool) {
	if key, a, b := t.columns(r); t.Rows > 0 && key <= t.keyMask && a <= t.aMask && b <= arena.Mask(t.bWidth) {
		data, at := t.data, t.start+i*t.stride
		if !replace {
			data = ed.Splice(at, 0, t.stride)
		}
		t.write(data[at:], key, a, b)
		return
	}
	rows := t.AppendRows(w.rows[:0])
	if !replace {
		rows = append(rows, Row{})
		copy(rows[i+1:], rows[i:])
	}
	rows[i], w.rows = r, rows
	ed.Replace(w.Encode(rows, set))
}

// Split moves the upper half of a table's rows to a new block.
func (w *Writer) Split(ed *block.Editor) block.Editor {
	var t Table
	t.Open(ed.Bytes())
	rows := t.AppendRows(w.rows[:0])
	w.rows = rows
	upper := ed.Heap.NewBlock(w.Encode(rows[len(rows)/2:], t.IsSet()), 0)
	ed.Replace(w.Encode(rows[:len(rows)/2], t.IsSet()))
	return upper
}

// Replace removes the row with a key, if there is one, and puts the replacement in its place, if one is given.
func (w *Writer) Replace(ed *block.Editor, key uint64, replacement ...Row) (removed Row, found bool) {
	var t Table
	t.Open(ed.Bytes())
	i, found := t.Search(key)
	if !found {
		return Row{}, false
	}
	removed = t.Row(i)
	w.rows = slices.Replace(t.AppendRows(w.rows[:0]), i, i+1, replacement...)
	ed.Replace(w.Encode(w.rows, t.IsSet()))
	return removed, true
}

// Valid reports whether untrusted bytes are a table that the code here could have made.
func Valid(data []byte, set bool) bool { return valid(data, set, maxTableRows) }

// ValidCounter is Valid for a counter that is never split, and may have more rows.
func ValidCounter(data []byte, maxRows int) bool { return valid(data, false, maxRows) }

func valid(data []byte, set bool, maxRows int) bool {
	if len(data) == 0 {
		return true
	}
	if len(data) < 2 {
		return false
	}
	keyWidth := data[0] & 15
	aWidth := data[0] >> 4
	bWidth := data[1] & 15
	baseWidth := data[1] >> 4
	timeWidth := keyWidth
	if set {
		timeWidth = aWidth
	}
	if (keyWidth == memberKeyWidth) != set || keyWidth == 0 || aWidth == 0 || max(aWidth, bWidth) > 8 ||
		max(timeWidth, baseWidth) > codec.TimeBytes || len(data) <= 2+int(baseWidth) {
		return false
	}
	var t Table
	t.Open(data)
	if t.Rows > maxRows || t.start+t.Rows*t.stride != len(data) {
		return false
	}
	for i := 1; i < t.Rows; i++ {
		if t.Key(i-1) >= t.Key(i) {
			return false
		}
	}
	return true
}

// Join returns one table with the rows of several, in scratch space. Each one's keys must come before the next one's.
func (w *Writer) Join(tables ...[]byte) []byte {
	var t Table
	w.rows = w.rows[:0]
	for _, data := range tables {
		t.Open(data)
		w.rows = t.AppendRows(w.rows)
	}
	return w.Encode(w.rows, t.IsSet())
}
