package engine

import (
	"math"

	"github.com/latelydb/lately/internal/engine/table"
	"github.com/latelydb/lately/internal/wire/codec"
)

// sumWindow folds a view's counter. floats is needed only for table.FoldFloat, and must be zero.
func (st *recordState) sumWindow(v *view, floats *table.FloatSum) (sum table.Total, found bool) {
	var s table.WindowSum // filled in place, since a copy of a fresh struct stalls the processor
	s.Fold = v.fold
	s.From, s.Until = uint64(v.from/v.unit), table.NoEnd
	s.Total, s.Floats = v.fold.Identity(), floats
	if v.until != math.MaxInt64 {
		s.Until = uint64(v.until / v.unit)
	}
	if v.isTree {
		st.trees.Sum(&s, st.treeOf(v, 0))
	} else {
		s.AddTable(v.data)
	}
	v.addPending(&s)
	return s.Total, s.Found
}

// count answers a question to a counter.
func (st *recordState) count(v *view) (codec.Form, int64) {
	if v.fold == table.FoldFloat {
		var sum table.FloatSum
		st.sumWindow(v, &sum)
		return floatAnswer(sum.Round())
	}
	switch sum, found := st.sumWindow(v, nil); {
	case v.fold == table.FoldAdd && sum.B != 0:
		return codec.FormOverflow, 0
	case v.fold == table.FoldAdd:
		return codec.FormInt, sum.A
	case !found:
		return codec.FormNone, 0
	case v.inputKind == inputFloat:
		return codec.FormFloat, table.Ordered(sum.A)
	default:
		return codec.FormInt, sum.A
	}
}

func floatAnswer(f float64) (codec.Form, int64) {
	if math.IsInf(f, 0) {
		return codec.FormOverflow, 0
	}
	return codec.FormFloat, table.BitsOf(f)
}
