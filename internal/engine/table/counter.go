package table

import (
	"math"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/engine/block"
)

// Add folds a value into a bucket of the table in ed.
func (w *Writer) Add(ed *block.Editor, f Fold, bucket uint64, value int64) {
	if f == FoldAdd && ed.Start < ed.End && AddInPlace(ed, bucket, value, 0, 0) {
		return
	}
	w.addRow(ed, f, Row{bucket, Total{A: value}})
}

func (w *Writer) addRow(ed *block.Editor, f Fold, r Row) {
	var t Table
	t.Open(ed.Bytes())
	i, found := t.Search(r.Key)
	if found {
		r.Total = f.Combine(t.Row(i).Total, r.Total)
	}
	w.Put(ed, &t, i, found, r, false)
}

// Merge folds another counter's buckets, from one on, into the table in ed.
func (w *Writer) Merge(ed *block.Editor, f Fold, other []byte, from uint64) {
	var t Table
	t.Open(other)
	for i, _ := t.Search(from); i < t.Rows; i++ {
		w.addRow(ed, f, t.Row(i))
	}
}

// TrimBuckets drops the buckets before horizon from the counter in ed.
func TrimBuckets(ed *block.Editor, horizon uint64) {
	var t Table
	t.Open(ed.Bytes())
	if i, _ := t.Search(horizon); i < t.Rows {
		ed.Splice(t.start, i*t.stride, 0)
	} else {
		ed.Replace(nil)
	}
}

// NoEnd is the end of a window that has none, as a bucket.
const NoEnd = math.MaxUint64

// WindowSum folds a counter's buckets from one up to, but not including, another.
type WindowSum struct {
	Fold        Fold
	From, Until uint64
	Total
	Floats *FloatSum // takes the place of total for FoldFloat
	Found  bool      // some bucket is in the window
}

// AddTable folds in the rows of a table that are inside the window. The table must lie in the pool, since reads may pass
// its end.
func (s *WindowSum) AddTable(data []byte) {
	if len(data) == 0 {
		return
	}
	if t := packedAt(arena.MemOf(data), 0); s.Fold == FoldAdd && s.Until == NoEnd && t.isNarrow() {
		first := t.firstFrom(s.From, len(data))
		s.Found = s.Found || first < len(data)
		s.Total = FoldAdd.Combine(s.Total, Total{A: t.sum(first, len(data))})
		return
	}
	var t Table
	t.Open(data)
	i, _ := t.Search(s.From)
	if s.Until != NoEnd {
		t.cutAt(s.Until)
	}
	s.Found = s.Found || i < t.Rows
	if s.Fold == FoldFloat {
		s.Floats.AddRows(&t, i, 1)
	} else {
		s.Total = s.Fold.Rows(s.Total, &t, i)
	}
}
