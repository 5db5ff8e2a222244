package engine

import (
	"github.com/latelydb/lately/internal/wire/codec"
)

// countSearches answers codec.InspectSearches. It reads only hashes, so it also sees the erasures whose keys nobody has kept.
func (st *erasureState) countSearches(period codec.Period, others codec.Searches) codec.Searches {
	s, counts := &st.cutoffs, codec.Searches{}
	count := func(cutoff int64, hasEnded bool) {
		c := counts[cutoff]
		if hasEnded {
			c.Ended++
		} else {
			c.Unended++
		}
		counts[cutoff] = c
	}
	for _, v := range s.pending {
		if v.upTo < period.To {
			count(v.upTo, false)
		}
	}
	for _, v := range st.blocked.entries {
		_, isAsked := others[v.upTo]
		switch isSearched := timeIn(s.searched, v.hash) >= v.upTo; {
		case v.upTo >= period.To || timeIn(s.pending, v.hash) >= v.upTo:
		case period.Contains(v.upTo):
			count(v.upTo, isSearched || !st.keepsSearched(v.upTo)) // a repeat's cutoff is often not pending
		case isSearched || isAsked:
			count(v.upTo, true)
		}
	}
	if evicted := s.unblockedBefore - 1; evicted >= period.From { // another shard may lack what this one has forgotten
		count(min(evicted, period.To-1), false)
	}
	return counts
}

// keepsSearched reports whether cutoffs.searched must hold on to a cutoff.
func (st *erasureState) keepsSearched(cutoff int64) bool {
	return cutoff >= st.stamp-maxLateness || st.mayHaveUndone(cutoff)
}
