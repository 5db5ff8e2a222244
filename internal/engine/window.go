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
	if v.pending != nil {
		v.pending.of(v.object).addTo(&s, v.start, v.until)
	}
	return s.Total, s.Found
}

// count answers a question to a counter.
func (st *recordState) count(v *view) (codec.Form, int64) {
	if v.fold == table.FoldFloat {
		var sum table.FloatSum
		st.sumWindow(v, &sum)
		return floatAnswer(sum.Round())
	}
	return v.answerOfTotal(st.sumWindow(v, nil))
}

// answerOf turns a finished sum of a counter into its answer.
func (o *object) answerOf(s *table.WindowSum) (codec.Form, int64) {
	if o.fold == table.FoldFloat {
		return floatAnswer(s.Floats.Round())
	}
	return o.answerOfTotal(s.Total, s.Found)
}

// answerOfTotal is answerOf for any fold but table.FoldFloat.
func (o *object) answerOfTotal(sum table.Total, found bool) (codec.Form, int64) {
	switch {
	case o.fold == table.FoldAdd && sum.B != 0:
		return codec.FormOverflow, 0
	case o.fold == table.FoldAdd:
		return codec.FormInt, sum.A
	case !found:
		return codec.FormNone, 0
	case o.inputKind == inputFloat:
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
