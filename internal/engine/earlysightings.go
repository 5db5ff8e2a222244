package engine

import (
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An event that is stamped ahead can come while its member's run is live, though by the events' times a pause of over keep lies between
// them. A row holds one run, and a second live row would count as another member. Nor may the earlier run be dropped, since an event that
// comes on time may yet close the pause. So from RulesV8 on the two are joined, and the row says that its first sighting is in doubt.
//
// It says so by holding that time in seconds, which no event's milliseconds can be. The doubt thus survives every later join, takes no
// memory, and ends with the run.

// bridgesPause reports whether two live runs of a member are over keep apart.
func (st *recordState) bridgesPause(o *object, a, b sighting) bool {
	return st.rules >= codec.RulesV8 && (a.last < o.horizon(b.first) || b.last < o.horizon(a.first))
}

func doubtedFirst(first int64) int64 {
	if first < api.MinTimeMillis {
		return first
	}
	return first / 1000
}

// undoubtedFirst gives a first sighting to the second if it is in doubt.
func (st *recordState) undoubtedFirst(o *object, first int64) (_ int64, isDoubted bool) {
	if first >= api.MinTimeMillis || !o.FirstSeen || st.rules < codec.RulesV8 {
		return first, false
	}
	return first * 1000, true
}
