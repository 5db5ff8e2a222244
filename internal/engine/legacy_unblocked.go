package engine

import "slices"

// olderErasuresEnd returns a time after the shard's erasures from before RulesV5, or 0 if it has had none. Those rules didn't record
// what the blocklist evicted, so no new stream may start earlier. Established streams go on: they have kept it from evicting.
func (st *erasureState) olderErasuresEnd() int64 {
	older := st.cutoffs.olderUpTo
	if older == 0 || !slices.ContainsFunc(st.blocked.entries, func(v blockedValue) bool { return v.upTo <= older }) {
		return 0 // if later rules have evicted the last of them, unblockedBefore covers them all
	}
	return min(st.erasedUpTo, older) + 1
}
