package engine

import "github.com/latelydb/lately/internal/wire/codec"

// Rules returns the version of the rules by which the shard applies its next entry.
func (s *Shard) Rules() codec.Rules {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.store.rules
}

func (st *store) setRules(rules codec.Rules) codec.Outcome {
	switch {
	case rules > codec.NewestRules:
		return codec.Invalid
	case rules <= st.rules:
		return codec.Duplicate
	}
	st.rules = rules
	st.upgrade()
	return codec.Saved
}

// upgrade adapts contents that were built under RulesV1, at the entry that sets later rules or in the restore of an
// older backup. A shard without a schema has none.
func (st *store) upgrade() {
	if st.parsedSchema != nil {
		st.upgradedAt = st.stamp
		st.beginPast(len(st.entities), st.stamp, st.newest)
		st.streams.unremembered = st.newest
	}
}
