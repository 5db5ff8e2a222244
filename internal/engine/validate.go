package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// This file checks the records, tables and runs of a snapshot, whose bytes may be damaged or forged.

// validRun reports whether untrusted bytes are a run that the code here could have made.
func validRun(r run) bool {
	if len(r) == 0 {
		return true
	}
	if len(r) < runSizesAt || r.names() > codec.MaxNames || len(r) < runSizesAt+2*r.names() || r.itemsAt() >= len(r) ||
		r.itemsAt() != r.nameAt(r.names()) {
		return false
	}
	var uses [codec.MaxNames]int
	count, time := 0, r.oldest()
	for items := codec.NewReader(r[r.itemsAt():]); items.More(); count++ {
		gap, cells := items.Item()
		if items.Failed() || gap >= 1<<(8*codec.TimeBytes) || !countNames(cells, &uses) {
			return false
		}
		if count > 0 {
			time += int64(gap)
		}
	}
	for i, n := range uses {
		if i < r.names() && n == int(r.uses()[i]) && (n == 0) == (r.sizes()[i] == 0) {
			continue
		}
		if i < r.names() || n > 0 {
			return false
		}
	}
	return count == r.count() && time == r.newest()
}

// countNames adds the uses of names in untrusted cells, and reports whether they are valid.
func countNames(data []byte, uses *[codec.MaxNames]int) bool {
	cells := codec.NewReader(data)
	for cells.More() {
		if form, name, _ := cells.Cell(); form == codec.CellName {
			if name >= codec.MaxNames {
				return false
			}
			uses[name]++
		}
	}
	return cells.Done()
}

// validTable reports whether untrusted bytes are a table that the code here could have made.
func validTable(data []byte, set bool) bool {
	if len(data) == 0 {
		return true
	}
	if len(data) < 2 {
		return false
	}
	keyWidth, aWidth, bWidth, baseWidth := data[0]&15, data[0]>>4, data[1]&15, data[1]>>4
	timeWidth := keyWidth
	if set {
		timeWidth = aWidth
	}
	if (keyWidth == memberKeyWidth) != set || keyWidth == 0 || aWidth == 0 || max(aWidth, bWidth) > 8 ||
		max(timeWidth, baseWidth) > codec.TimeBytes || len(data) <= 2+int(baseWidth) {
		return false
	}
	var t table
	t.open(data)
	if t.rows > maxTableRows || t.start+t.rows*t.stride != len(data) {
		return false
	}
	for i := 1; i < t.rows; i++ {
		if t.key(i-1) >= t.key(i) {
			return false
		}
	}
	return true
}

func validNote(key, sections []byte) bool {
	r := codec.NewReader(sections)
	_, f, data := readSection(&r)
	if len(key) != 2+16 || f != formInline || !r.Done() || !validTable(data, false) {
		return false
	}
	var t table
	t.open(data)
	return t.rows > 0 && t.key(t.rows-1) < chunksPerNote
}

func validSections(e *entity, r codec.Reader, thorough bool) bool {
	var seen []uint32
	for r.More() {
		id, f, data := readSection(&r)
		o := e.object(id)
		if o == nil || (!thorough && f == formInline) {
			continue
		}
		tag := tagOf(id, f|formTree)
		if slices.Contains(seen, tag) || !o.validSection(f, data) {
			return false
		}
		seen = append(seen, tag)
	}
	return r.Done()
}

func (o *object) validSection(f form, data []byte) bool {
	switch {
	case o.ID == codec.SeenObject && (f == formTree || len(data) > tinySectionBytes/2):
		return false
	case f == formInline:
		return o.content.valid(data)
	case f == formTree:
		return len(data) == 4*len(o.contents())
	default:
		return f == formOverflow && len(data) == codec.TimeBytes
	}
}

func (c content) valid(data []byte) bool {
	if c == holdsItems {
		if !validRun(data) {
			return false
		}
		oneLargeItem := run(data).count() == 1 && len(data) <= maxRecordBytes
		return len(data) <= 2*c.leafBytes() || oneLargeItem
	}
	return validTable(data, c == holdsMembers)
}
