package engine

import (
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A repair of its period ends most gaps. This file says which ones take more. The code that ends a gap asks here, and so does the list
// from which the status prints its commands.

// mayEventsComplete reports whether a fill or a repair can give a table all that it lacks before its completeFrom. Events bring back no
// loaded row that has expired, remove no row from the future, and hold no change that a stream has skipped.
func (st *recordState) mayEventsComplete(table *object) bool {
	gap := st.history(table).gap
	return table.TakesEvents() && (gap == codec.GapAdded || gap == codec.GapKeepRaised && st.loadsOf(table).LoadedAsOf == 0)
}

// tableAwaitingLoad returns the table of a lack that only a load of the whole table ends, or nil. Its stream has skipped or misread a change
// of some row. No export of events need have that change, and a repair removes no row that it has set wrongly.
// A dead letter's lack is not of that kind, since its event was never saved.
func (st *recordState) tableAwaitingLoad(l *lack) *object {
	if st.rules < codec.RulesV8 || l.valueName() == "" {
		return nil
	}
	return st.tableOf(l.Object)
}

// cureNeeds is what an object's history knows from RulesV8 on, so that no cure ends a gap which it hasn't mended.
type cureNeeds struct {
	// repairUpTo, unless it is 0, is the time up to which repairs must reach before they can end the gap before completeFrom. A counter
	// with `at` drops events that count in an expired bucket, however late they are themselves.
	repairUpTo int64
	// followsInterrupted says that a table's last load began while an earlier one counted as interrupted.
	followsInterrupted bool
	// newestAsOf is the latest AsOf of a table's loads before the last, even of those that never ended.
	newestAsOf int64
	// unblockedBefore follows the erasures whose keys the blocklist can't keep out of the object; see returnedfields.go.
	unblockedBefore int64
}

// noteRepaired follows a repair of all entities.
func (h *history) noteRepaired(p codec.Period) {
	if p.To >= h.repairUpTo {
		h.repairUpTo = min(h.repairUpTo, p.From)
	}
	if h.repairUpTo <= h.completeFrom {
		h.repairUpTo = 0
	}
}

func (st *recordState) appendCureNeeds(dst []byte) []byte {
	for i := 0; i < len(st.histories) && st.rules >= codec.RulesV8; i++ {
		needs := &st.histories[i].cureNeeds
		dst = varint.Append(dst, uint64(needs.repairUpTo), oneIf(needs.followsInterrupted), uint64(needs.newestAsOf), uint64(needs.unblockedBefore))
	}
	return dst
}

func (st *recordState) readCureNeeds(r *codec.Reader) {
	for i := range st.histories {
		st.histories[i].cureNeeds = cureNeeds{readTime(r), r.Int(1) == 1, readTime(r), readTime(r)}
	}
}
