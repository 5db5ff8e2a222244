package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// After a restore, a promotion or a recovery, the shards compare their blocklists to find the erasures that only some have whole.
// This file has what they compare. It reads only hashes, so it also sees the erasures whose keys nobody has kept.

// unsearched is a section of the state, from RulesV7 on. It has the blocklist's entries for which the shard has had no EndSearch.
// Its lists are in order of hash.
type unsearched struct {
	// imposed has those that an erasure has added, also if its cutoff was too early to be pending, as a repeat's often is.
	imposed []blockedValue
	// imported has the others. An import blocks a key only on the shards that its events reach.
	imported []blockedValue
}

// note takes the entries of a command, in order, and the blocklist's entries from before and after it.
func (u *unsearched) note(added, before, after []blockedValue, byErasure bool) {
	fresh := slices.DeleteFunc(slices.Clone(added), func(v blockedValue) bool {
		held := timeIn(before, v.hash)
		takesOverImport := byErasure && timeIn(u.imported, v.hash) == held
		return v.upTo < held || v.upTo == held && !takesOverImport
	})
	if byErasure {
		u.imposed, u.imported = mergeBlocked(u.imposed, fresh), withoutBlocked(u.imported, fresh)
	} else if len(fresh) > 0 {
		u.imported = mergeBlocked(u.imported, fresh)
	}
	isEvicted := func(v blockedValue) bool { return timeIn(after, v.hash) == 0 }
	u.imposed, u.imported = slices.DeleteFunc(u.imposed, isEvicted), slices.DeleteFunc(u.imported, isEvicted)
}

// withoutBlocked returns a new list of the entries that are later than the time which ended has for their hashes.
func withoutBlocked(entries, ended []blockedValue) (left []blockedValue) {
	for _, v := range entries {
		if v.upTo > timeIn(ended, v.hash) {
			left = append(left, v)
		}
	}
	return left
}

func (u *unsearched) rewind(stamp int64) {
	rewindBlocked(u.imposed, stamp)
	rewindBlocked(u.imported, stamp)
}

func (u *unsearched) appendTo(dst []byte) []byte {
	if len(u.imposed)+len(u.imported) == 0 {
		return dst
	}
	return appendBlocked(appendBlocked(dst, u.imposed), u.imported)
}

func (u *unsearched) read(r *codec.Reader) {
	*u = unsearched{readBlocked(r, codec.MaxBlocked), readBlocked(r, codec.MaxBlocked)}
}

// countSearches answers codec.InspectSearches.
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
	unended := mergeBlocked(s.pending, slices.Clone(st.unsearched.imposed))
	for _, v := range unended {
		if v.upTo < period.To {
			count(v.upTo, false)
		}
	}
	for _, v := range st.blocked.entries {
		_, isAsked := others[v.upTo]
		switch {
		case v.upTo >= period.To || timeIn(unended, v.hash) >= v.upTo || timeIn(st.unsearched.imported, v.hash) >= v.upTo:
		case v.upTo >= period.From || isAsked || timeIn(s.searched, v.hash) >= v.upTo:
			count(v.upTo, true)
		}
	}
	if evicted := s.unblockedBefore - 1; evicted >= period.From { // another shard may lack what this one has forgotten
		count(min(evicted, period.To-1), false)
	}
	return counts
}

// unvouchedPeriod answers codec.InspectUnvouched. It doesn't grow with an open loss, so the erasures of a busy cluster can't hold a vouch off.
func (st *gapState) unvouchedPeriod() codec.Period {
	i := slices.IndexFunc(st.losses, isUndone)
	if i < 0 {
		return codec.Period{}
	}
	// The loss ends maxEarliness after the shard has taken over, and the last cutoff may lie further ahead.
	end := st.losses[i].To - maxEarliness + maxCutoffLead
	return codec.Period{From: codec.Period{From: end - 1, To: end}.Hull(st.undonePeriod()).Hull(st.repairedUndone.Period).From, To: end}
}

// repairedUndone is a section of the state, from RulesV7 on. It covers what undonePeriod was before the repairs that have preceded a vouch.
type repairedUndone struct{ codec.Period }

func (r *repairedUndone) appendTo(dst []byte) []byte {
	if r.Empty() {
		return dst
	}
	return r.AppendTo(dst)
}

func (r *repairedUndone) read(from *codec.Reader) { r.Period = from.Period() }
