package schema

import (
	"slices"
	"strings"
)

// OnlyAddsTo reports whether s differs from old in nothing but its checks, and in added counters, sets and sequences. changes are those
// that Evolve has found. An event then means the same under both, so shards can take both for a while: see Schema.Overlaps.
func (s *Schema) OnlyAddsTo(old *Schema, changes []Change) bool {
	addsTable := func(e Entity) bool {
		return slices.ContainsFunc(e.Objects, func(o Object) bool { return o.AddedIn == s.Version && o.Table != nil })
	}
	isOther := func(c Change) bool {
		kind, _, _ := strings.Cut(c.What, " ")
		return kind != "check" && kind != "value" && !strings.HasPrefix(c.What, erasureChange) && (kind != "object" || c.Action != Add)
	}
	return !slices.ContainsFunc(changes, isOther) && !slices.ContainsFunc(s.Entities, addsTable) && slices.Equal(s.Fields, old.Fields) &&
		slices.EqualFunc(s.Entities, old.Entities, func(a, b Entity) bool { return a.ID == b.ID })
}
