package engine

import (
	"math"
	"sort"

	"github.com/latelydb/lately/internal/engine/dedup"
)

// Only a stream's progress ends the IDs that are held for it, and a full node refuses that progress. So a primary whose
// shard is short of memory logs codec.ShedIDs, and every copy forgets the same IDs. A streamed event that may have been
// among them is rejected, and its period marked incomplete.

// minShedShare keeps a shard from shedding IDs that are under 1/minShedShare of it, which would end no shortage.
const minShedShare = 64

// ShouldShedIDs reports whether codec.ShedIDs would free a useful part of the shard's memory.
func (s *Shard) ShouldShedIDs() bool {
	bytes := s.Bytes()
	s.mu.RLock()
	defer s.mu.RUnlock()
	st := s.store
	held := st.overdueIDs() + st.streams.backlog.Len()
	return (st.streaming || st.idHold.from != 0) && int64(held)*dedup.IDBytes > bytes/minShedShare
}

// overdueIDs counts the IDs that would have expired, but for a stream that is behind or a gap that a top-up could end.
func (st *onceState) overdueIDs() uint64 {
	periods := st.ids.periods
	overdue := sort.Search(len(periods), func(i int) bool { return st.stamp-periods[i].last <= st.rememberIDs })
	if overdue == 0 {
		return 0
	}
	return periods[overdue-1].end - st.ids.Head
}

func (st *onceState) shedIDs() {
	held := st.ids.periods
	st.ids.limitOverdue(st.stamp, st.rememberIDs, st.overdueIDs()/2)
	if shed := len(held) - len(st.ids.periods); shed > 0 && st.idHold.from != 0 {
		st.ruleOutTopUps(held[shed-1].last + st.rememberIDs + maxEarliness) // no retry of those events had a later time
	}
	s := &st.streams
	periods := s.backlog.periods
	s.backlog.limitOverdue(math.MaxInt64, 0, s.backlog.Len()/2)
	st.backlogged = s.backlog.Len() > 0
	s.noteForgotten(periods[:len(periods)-len(s.backlog.periods)])
}
