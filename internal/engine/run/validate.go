package run

import "github.com/latelydb/lately/internal/wire/codec"

// Valid reports whether untrusted bytes are a run that the code here could have made.
func Valid(r Run) bool {
	if len(r) == 0 {
		return true
	}
	if len(r) < HeaderBytes || r.names() > codec.MaxNames || len(r) < HeaderBytes+2*r.names() || r.ItemsAt() >= len(r) ||
		r.ItemsAt() != r.NameAt(r.names()) {
		return false
	}
	var uses [codec.MaxNames]int
	count, time := 0, r.Oldest()
	for items := codec.NewReader(r[r.ItemsAt():]); items.More(); count++ {
		gap, cells := items.Item()
		if items.Failed() || gap >= 1<<(8*codec.TimeBytes) || !countNames(cells, &uses) {
			return false
		}
		if count > 0 {
			time += int64(gap)
		}
	}
	for i, n := range uses {
		if i < r.names() && n == int(r.uses()[i]) && (n == 0) == (r.Sizes()[i] == 0) {
			continue
		}
		if i < r.names() || n > 0 {
			return false
		}
	}
	return count == r.Count() && time == r.Newest()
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
