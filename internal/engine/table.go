package engine

import (
	"encoding/binary"
	"math/bits"

	"github.com/latelydb/lately/internal/wire/codec"
)

// row is a counter's bucket or a set's member.
//
// For a counter, key is the bucket's number and (a, b) its total. For a set, key is the member's hash, a is when it
// was last seen, and b how long before that it was first seen.
type row struct {
	key uint64
	total
}

// table is a view of rows sorted by key, in columns as narrow as their values allow:
//
//	key width | a width << 4 | b width | base width << 4 | base | { key | a | b }...
//
// A counter's keys, and a set's a, are offsets from base. Only a set has keys eight bytes wide. No bytes at all are an
// empty table.
type table struct {
	data                []byte
	start, stride, rows int
	keyWidth, aWidth    int
	bWidth              int
	keyMask, aMask      uint64
	base, keyBase       uint64
}

const (
	memberKeyWidth = 8
	maxTableRows   = 512
)

func widthOf(v uint64) int    { return (bits.Len64(v) + 7) / 8 }
func maskOf(width int) uint64 { return masks[width&15] }

var masks = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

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

func (t *table) open(data []byte) {
	if len(data) < 2 {
		*t = table{}
		return
	}
	keyWidth, aWidth, bWidth, baseWidth := int(data[0]&15), int(data[0]>>4), int(data[1]&15), int(data[1]>>4)
	start, stride := 2+baseWidth, keyWidth+aWidth+bWidth
	t.data, t.start, t.stride, t.rows = data, start, stride, int(uint32(len(data)-start)/uint32(stride))
	t.keyWidth, t.aWidth, t.bWidth = keyWidth, aWidth, bWidth
	t.keyMask, t.aMask, t.base = maskOf(keyWidth), maskOf(aWidth), word(data, 2)&maskOf(baseWidth)
	t.keyBase = t.base
	if keyWidth == memberKeyWidth {
		t.keyBase = 0
	}
}

func tableRows(data []byte) int {
	if len(data) < 2 {
		return 0
	}
	return int(uint32(len(data)-2-int(data[1]>>4)) / uint32(data[0]&15+data[0]>>4+data[1]&15))
}

func (t *table) isSet() bool { return t.keyWidth == memberKeyWidth }

func (t *table) key(i int) uint64 { return t.keyBase + word(t.data, t.start+i*t.stride)&t.keyMask }

func (t *table) row(i int) row {
	at := t.start + i*t.stride + t.keyWidth
	r, a := row{key: t.key(i)}, word(t.data, at)&t.aMask
	if t.isSet() {
		r.a = int64(t.base + a)
	} else {
		r.a = codec.Unzigzag(a)
	}
	if t.bWidth > 0 {
		r.b = codec.Unzigzag(word(t.data, at+t.aWidth) & maskOf(t.bWidth))
	}
	return r
}

// search returns the first row whose key is at least key, and whether it is key.
func (t *table) search(key uint64) (int, bool) {
	if t.rows == 0 {
		return 0, false
	}
	// Most writes and windows of a counter are at its end.
	if last := t.key(t.rows - 1); key > last {
		return t.rows, false
	} else if key == last {
		return t.rows - 1, true
	}
	// Subtracting instead of comparing leaves the processor no branch to guess.
	data, stride, mask := t.data[t.start:], t.stride, t.keyMask
	low, target := 0, key-min(key, t.keyBase)
	for n := t.rows; n > 1; {
		half := n / 2
		_, below := bits.Sub64(word(data, (low+half-1)*stride)&mask, target, 0)
		low, n = low+half&-int(below), n-half
	}
	return low, t.key(low) == key
}

// cutAt narrows the view to the rows before a key.
func (t *table) cutAt(key uint64) {
	t.rows, _ = t.search(key)
	t.data = t.data[:t.start+t.rows*t.stride]
}

// columns returns a row as it is stored.
func (t *table) columns(r row) (key, a, b uint64) {
	if t.isSet() {
		return r.key, uint64(r.a) - t.base, codec.Zigzag(r.b)
	}
	return r.key - t.base, codec.Zigzag(r.a), codec.Zigzag(r.b)
}

func (t *table) write(dst []byte, key, a, b uint64) {
	if t.bWidth == 0 && t.stride <= 8 {
		putUint(dst[:t.stride], key|a<<(8*uint(t.keyWidth)&63))
		return
	}
	putUint(dst[:t.keyWidth], key)
	putUint(dst[t.keyWidth:t.keyWidth+t.aWidth], a)
	putUint(dst[t.keyWidth+t.aWidth:t.stride], b)
}

func (t *table) appendRows(dst []row) []row {
	for i := range t.rows {
		dst = append(dst, t.row(i))
	}
	return dst
}

// encodeTable returns the table of rows, in scratch space.
func (st *store) encodeTable(rows []row, set bool) []byte {
	if len(rows) == 0 {
		return nil
	}
	t := table{base: rows[0].key}
	if set {
		t.keyWidth, t.base = memberKeyWidth, uint64(rows[0].a)
		for _, r := range rows {
			t.base = min(t.base, uint64(r.a))
		}
	}
	keys, as, bs := uint64(1), uint64(1), uint64(0)
	for _, r := range rows {
		key, a, b := t.columns(r)
		keys, as, bs = keys|key, as|a, bs|b
	}
	t.keyWidth, t.aWidth, t.bWidth = max(t.keyWidth, widthOf(keys)), widthOf(as), widthOf(bs)
	t.start, t.stride = 2+widthOf(t.base), t.keyWidth+t.aWidth+t.bWidth
	data := append(st.scratch.bytes[:0], make([]byte, t.start+len(rows)*t.stride)...)
	data[0], data[1] = byte(t.keyWidth|t.aWidth<<4), byte(t.bWidth|widthOf(t.base)<<4)
	putUint(data[2:t.start], t.base)
	for i, r := range rows {
		key, a, b := t.columns(r)
		t.write(data[t.start+i*t.stride:], key, a, b)
	}
	st.scratch.bytes = data
	return data
}

// put replaces row i of t, which views ed, or inserts a row before it. t is stale afterwards.
func (st *store) put(ed *editor, t *table, i int, replace bool, r row, set bool) {
	if key, a, b := t.columns(r); t.rows > 0 && key <= t.keyMask && a <= t.aMask && b <= maskOf(t.bWidth) {
		data, at := t.data, t.start+i*t.stride
		if !replace {
			data = ed.splice(at, 0, t.stride)
		}
		t.write(data[at:], key, a, b)
		return
	}
	rows := t.appendRows(st.scratch.rows[:0])
	if !replace {
		rows = append(rows, row{})
		copy(rows[i+1:], rows[i:])
	}
	rows[i], st.scratch.rows = r, rows
	ed.replace(st.encodeTable(rows, set))
}

// splitTable moves the upper half of a table's rows to a new block.
func (st *store) splitTable(ed *editor) editor {
	var t table
	t.open(ed.bytes())
	rows := t.appendRows(st.scratch.rows[:0])
	st.scratch.rows = rows
	upper := st.newBlock(st.encodeTable(rows[len(rows)/2:], t.isSet()), 0)
	ed.replace(st.encodeTable(rows[:len(rows)/2], t.isSet()))
	return upper
}
