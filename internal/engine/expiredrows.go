package engine

import (
	"math"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// An alert's check comes up to some minutes after its event, and must find the rows that a table had then. So from RulesV8 on, a row stays
// for that long past its keep. Only an ask with a fixed start can reach it.

// readableFrom returns the earliest start that an ask of an object may have.
func (st *recordState) readableFrom(o *object, now int64) int64 {
	if o.isTable && st.rules >= codec.RulesV8 {
		now -= maxStreamLateness
	}
	return o.horizon(now)
}

// cutExpiredRows follows the upgrade to those rules, before which some copies have trimmed the expired rows.
func (st *store) cutExpiredRows() {
	tables := slices.DeleteFunc(slices.Clone(st.objects), func(o *object) bool { return !o.isTable })
	if len(tables) == 0 || st.Era == math.MaxUint16 {
		return
	}
	st.beginEra()
	for _, o := range tables {
		st.cutAt(o)
	}
}
