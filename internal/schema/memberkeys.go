package schema

import "slices"

// MemberKey says that a set's input holds keys of an entity type, since a check asks the set for such a key as its `member`.
type MemberKey struct {
	Entity EntityID
	Fields []FieldID // those in which checks or events have the key, with the set's input in the place of the member's field
}

// MemberKeys lists the further fields in which an erasure must search. Without them, a check would still find an erased account among
// the elements of a list. It leaves out a field that holds some key already: that may name another type's entities, which an erasure would drop.
func (s *Schema) MemberKeys() (found []MemberKey) {
	var known []MemberKey
	var asking []*CheckValue
	for _, entity := range s.Entities {
		known = append(known, MemberKey{entity.ID, entity.Key})
	}
	for _, check := range s.Checks {
		for i := range check.Values {
			if value := &check.Values[i]; value.Asks() {
				known, asking = append(known, MemberKey{s.Entity(value.Entity).ID, s.KeyFields(value)}), append(asking, value)
			}
		}
	}
	for _, value := range asking {
		member, set := s.AnyField(value.Member), s.Entity(value.Entity).Object(value.AskedObject())
		if member == nil || set == nil || slices.ContainsFunc(known, func(k MemberKey) bool { return slices.Contains(k.Fields, set.Input) }) {
			continue
		}
		for _, key := range known {
			if at := slices.Index(key.Fields, member.ID); at >= 0 {
				key.Fields = slices.Clone(key.Fields)
				key.Fields[at] = set.Input
				if !slices.ContainsFunc(found, key.equal) {
					found = append(found, key)
				}
			}
		}
	}
	return found
}

func (k MemberKey) equal(other MemberKey) bool {
	return k.Entity == other.Entity && slices.Equal(k.Fields, other.Fields)
}
