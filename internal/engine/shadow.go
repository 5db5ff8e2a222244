package engine

import (
	"fmt"

	"github.com/latelydb/lately/internal/wire/codec"
)

// A rider is a shadow value's question in a query that a caller or an event waits for. It must not make that query large, or change
// how its other questions are answered. So a query's riders have a small budget of their own, and any that passes it is declined.
const (
	maxRiderBytes = 8 << 10
	// A node that is busy allows riders one part in busyShare of maxReductionCost, which is enough for about a hundred rows.
	busyShare = 16
)

var errSpareTooLarge = fmt.Errorf("%w: the shadow values' answers exceed %d KiB; ask for fewer items", ErrInvalid, codec.MaxSpareBytes>>10)

// riderBudget is what a query's riders have used.
type riderBudget struct{ bytes, cost int }

func newRiderBudget(query *codec.ParsedQuery) (used riderBudget) {
	if query.NodeIsBusy {
		used.cost = maxReductionCost - maxReductionCost/busyShare
	}
	return used
}

// answerRider answers the question of a view, which it leaves as the query's other questions need it. It reports false if the
// question names no reduction.
func (st *store) answerRider(dst []byte, query *view, used *riderBudget) (_ []byte, isValid bool) {
	v, at := *query, len(dst)
	v.reduction, v.unwritten, v.leaves, v.maxLength = nil, 0, 0, at+maxRiderBytes-used.bytes
	v.reductionWork = reductionWork{askedUnder: query.askedUnder, historyStarts: query.historyStarts, reductionCost: used.cost, searchCost: used.cost}
	if v.ask.Op == codec.OpReduce && !st.findReduction(&v, codec.Reader{}) {
		return dst, false
	}
	if answered, err := st.answerExplained(dst, &v); err == nil && v.unwritten == 0 {
		dst = answered
	} else {
		dst = codec.AppendAnswer(dst, codec.FormDeclined, codec.GapNone, 0, 0)
	}
	used.bytes, used.cost = used.bytes+len(dst)-at, min(max(v.reductionCost, v.searchCost), maxReductionCost)
	query.counted, query.maxLength = v.counted, query.maxLength+len(dst)-at
	return dst, true
}
