package schema

import "slices"

func isOfVersion5(v CheckValue) bool {
	return !v.Asks() || v.Reduce != nil || v.Over != nil || v.Since != ""
}

// FeatureOfVersion5 names something in the schema that a program of version 4 can't read, or returns "" if there is nothing.
func (s *Schema) FeatureOfVersion5() string {
	for _, check := range s.Checks {
		if i := slices.IndexFunc(check.Values, isOfVersion5); i >= 0 && check.Values[i].Since != "" {
			return "the since of " + check.Name + "." + check.Values[i].Name
		} else if i >= 0 {
			return "the expr or reduce of " + check.Name + "." + check.Values[i].Name
		}
	}
	for _, entity := range s.Entities {
		if i := slices.IndexFunc(entity.Objects, func(o Object) bool { return o.LimitRaised }); i >= 0 {
			return "the raised limit of " + entity.Name + "." + entity.Objects[i].Name
		}
	}
	if s.UsesDisk() {
		return "`store: disk`"
	}
	return s.EventFeatureOfVersion5()
}

// EventFeatureOfVersion5 is FeatureOfVersion5 for what changes an event's updates. A client of version 4 would save events
// wrongly, so it must not get such a schema at all.
func (s *Schema) EventFeatureOfVersion5() string {
	if derived := s.DerivedFields(); len(derived) > 0 {
		return "the derived field " + derived[0].Name
	}
	if i := slices.IndexFunc(s.Entities, func(e Entity) bool { return len(e.SeenWhere) > 0 }); i >= 0 {
		return "the where of " + s.Entities[i].Name + ".seen"
	}
	return ""
}

// ForVersion4 returns the schema as a client of version 4 may have it. That client can still save events and call the other checks.
//
// A check that it can't read is renamed. When it is called, the client fails with "the schema has no check NAME; it has ...",
// and the new name says why. The check keeps only the keys that it asks about, since erasures and imports must know those.
func (s *Schema) ForVersion4() *Schema {
	older := *s
	older.Checks = slices.Clone(s.Checks)
	for i, check := range s.Checks {
		if !slices.ContainsFunc(check.Values, isOfVersion5) {
			continue
		}
		older.Checks[i] = Check{Name: check.Name + " (only for newer releases of Lately: upgrade this client or gateway)"}
		for _, v := range check.Values {
			if v.Asks() {
				older.Checks[i].Values = append(older.Checks[i].Values, CheckValue{Name: v.Name, Entity: v.Entity, Key: v.Key})
			}
		}
	}
	return &older
}
