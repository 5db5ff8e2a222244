package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// keepToLackingObjects takes from a fill's update the inputs of objects that lack no history, or from RulesV8 on none of the update's time.
// A token that may only fill could otherwise add to a set or an extreme, which take an event any number of times.
func (st *store) keepToLackingObjects(c *codec.ChunkHeader, u *update) {
	if st.rules >= codec.RulesV7 && c.FillsOnly() {
		u.inputs = slices.DeleteFunc(u.inputs, func(in input) bool {
			completeFrom := st.history(in.object).completeFrom
			return completeFrom == 0 || st.rules >= codec.RulesV8 && u.time >= completeFrom
		})
	}
}

// fillsOnlyTrials reports whether the extend right may have sent an update. It must be called before keepToLackingObjects.
func (st *store) fillsOnlyTrials(c *codec.ChunkHeader, u *update) bool {
	isOther := func(in input) bool { return !in.object.hidden && !st.schema.IsOnTrial(in.object.entity, in.object.ID) }
	return st.rules >= codec.RulesV8 && c.FillsOnly() && len(u.inputs) > 0 && !slices.ContainsFunc(u.inputs, isOther)
}

// doubtImported is doubtTimeOf. With onlyTrials it spares the objects that others rely on, which the update doesn't feed.
func (st *store) doubtImported(u *update, onlyTrials bool) {
	if !onlyTrials {
		st.doubtTimeOf(u)
		return
	}
	e := st.entityOf(u.key)
	for i := range e.objects {
		if o := &e.objects[i]; st.schema.IsOnTrial(o.entity, o.ID) {
			st.doubtForErasure(u.key, o, codec.Period{From: u.time, To: u.time + 1})
		}
	}
}
