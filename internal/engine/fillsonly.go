package engine

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// keepToLackingObjects takes from a fill's update the inputs of objects that lack no history. A token that may only fill could
// otherwise add to any set or extreme, which take an event any number of times.
func (st *store) keepToLackingObjects(c *codec.ChunkHeader, u *update) {
	if st.rules >= codec.RulesV7 && c.FillsOnly() {
		u.inputs = slices.DeleteFunc(u.inputs, func(in input) bool { return st.history(in.object).completeFrom == 0 })
	}
}
