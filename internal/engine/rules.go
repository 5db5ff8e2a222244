package engine

import "github.com/latelydb/lately/internal/wire/codec"

// Rules returns the version of the rules by which the shard applies its next entry.
func (s *Shard) Rules() codec.Rules {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.ownRules()
}

func (st *store) setRules(rules codec.Rules) codec.Outcome {
	switch {
	case rules > codec.NewestRules:
		return codec.Invalid
	case rules <= st.rules:
		return codec.Duplicate
	}
	earlier := st.rules
	st.rules = rules
	st.upgradeFrom(earlier)
	st.reviewRetryTimes()
	return codec.Saved
}

// upgradeFrom adapts contents that were built under earlier rules to st.rules. It runs at the entry that sets later
// rules, and in the restore of an older backup. Either may skip versions, so each step tests whether it is crossed.
func (st *store) upgradeFrom(earlier codec.Rules) {
	if st.parsedSchema == nil {
		return // the shard has no contents yet
	}
	crosses := func(version codec.Rules) bool { return earlier < version && version <= st.rules }
	if crosses(codec.RulesV2) {
		st.upgradedAt = st.stamp
		st.beginPast()
		st.streams.unremembered = st.newest
	}
	if crosses(codec.RulesV3) && !st.streaming && st.streams.passed > 0 {
		st.noteRetirement() // the shard had a stream, and kept no note of when it was retired
	}
	if crosses(codec.RulesV4) {
		st.beginRepeats()
		st.schemaInForce = st.schema.Version
		st.late = lateSightings{expectedFrom: st.stamp} // some copies have trimmed all that has expired
	}
	if crosses(codec.RulesV5) {
		st.cutoffs.olderUpTo = st.stamp + maxEarliness // by another shard's clock
	}
	if crosses(codec.RulesV6) && st.hasBlocked {
		st.impositions.note(0, st.stamp) // earlier rules didn't note when
	}
	if crosses(codec.RulesV7) {
		st.tallies, st.idHold.filledUpTo = nil, st.changedAt // no fill has had a later event
		if !st.missing.isEmpty() {
			st.keepEarlierMarksFromStreams()
		}
	}
	if crosses(codec.RulesV8) {
		for _, o := range st.objects {
			st.noteReturnedFields(o)
		}
		st.cutExpiredRows()
	}
}
