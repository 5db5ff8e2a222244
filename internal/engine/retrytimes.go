package engine

import (
	"sort"

	"github.com/latelydb/lately/internal/engine/ledger"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A top-up relies on the shard's having the ID of every event that is later than forgottenUpTo. But an export may give an event the time
// of a retry, which is later than the time under which its ID will be forgotten. So from RulesV7 on, such a retry adds a second ID
// to the log, which is made from the first and the retry's minute. No live event looks for it.

func (u *update) asRetry() update {
	retry := *u
	retry.id.Low ^= mix(uint64(u.time / ledger.SpanMillis))
	return retry
}

// rememberRetryTime takes a duplicate. Every ID in the log must be stamped.
func (st *onceState) rememberRetryTime(u *update) {
	if st.rules < codec.RulesV7 || u.time > st.stamp+maxEarliness {
		return
	}
	for _, ids := range [...]*recentIDs{&st.ids, &st.streams.backlog} {
		if at, found := ids.Find(u.id); found {
			i := sort.Search(len(ids.periods), func(i int) bool { return ids.periods[i].end > at })
			if i < len(ids.periods) && ids.periods[i].newest < u.time {
				retry := u.asRetry()
				st.remember(&retry, nil)
			}
			return
		}
	}
}

// recogniseAnyTry is recognise, also for a retry whose first try has been forgotten.
func (st *onceState) recogniseAnyTry(u *update, otherwise codec.Outcome) codec.Outcome {
	retry := u.asRetry()
	return st.recognise(u, st.recognise(&retry, otherwise))
}
