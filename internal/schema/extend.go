package schema

import (
	"fmt"
	"slices"
	"strings"
)

// This file says which changes the extend right allows, and which objects it may then fill.

// ObjectName names an object, or with SeenObjectID an entity's own times, by its IDs.
type ObjectName struct {
	Entity EntityID `json:"entity"`
	Object ObjectID `json:"object"`
}

// IsOnTrial reports whether the extend right may fill an object.
func (s *Schema) IsOnTrial(entity EntityID, object ObjectID) bool {
	return slices.Contains(s.OnTrial, ObjectName{entity, object})
}

// NoteTrials completes Evolve under rules of version 8. The extend right puts each object that it adds on trial. An admin does so by
// adding an object together with a shadow value that reads it. A trial ends with an admin's version in which the object's keep has changed,
// or in which a served value reads it.
func (s *Schema) NoteTrials(old *Schema, isAdmin bool) {
	s.OnTrial = nil
	for i := range s.Entities {
		entity := &s.Entities[i]
		for _, object := range entity.AllObjects() {
			byServed, byShadow := s.readersOf(entity, &object)
			isOnTrial := !isAdmin || byShadow && !byServed
			if object.AddedIn != s.Version {
				isOnTrial = old.IsOnTrial(entity.ID, object.ID) && (!isAdmin || !byServed && old.keepOf(entity, &object) == object.Keep)
			}
			if isOnTrial {
				s.OnTrial = append(s.OnTrial, ObjectName{entity.ID, object.ID})
			}
		}
	}
}

func (s *Schema) keepOf(entity *Entity, object *Object) Millis {
	objects := s.EntityByID(entity.ID).AllObjects()
	return objects[slices.IndexFunc(objects, func(o Object) bool { return o.ID == object.ID })].Keep
}

func (s *Schema) readersOf(entity *Entity, object *Object) (served, shadow bool) {
	for _, check := range s.Checks {
		for _, value := range check.Values {
			if value.Entity == entity.Name && value.AskedObject() == object.Name {
				served, shadow = served || !value.Shadow, shadow || value.Shadow
			}
		}
	}
	return served, shadow
}

// noteErasures follows the other changes. A value's `key` tells an erasure that those fields hold keys of its entity type, so the first
// such value changes what later erasures remove, shadow or not. If the fields are all of another type's key, that entity is then dropped too.
// A value's `member` may add fields as well; see MemberKeys.
func (e *evolution) noteErasures() {
	known := map[string]bool{}
	for _, s := range []*Schema{e.old, e.wanted} {
		for _, check := range s.Checks {
			for _, value := range check.Values {
				what, fields := erasureChange+value.Entity, strings.Join(value.Key, " with ")
				if value.Key == nil || known[what+" "+fields] || slices.Equal(value.Key, s.keyNames(s.Entity(value.Entity))) {
					continue
				}
				if known[what+" "+fields] = true; s == e.old {
					continue
				}
				change := Change{Action: Add, What: what, Detail: fmt.Sprintf("they will also search %s, because of %s.%s", fields, check.Name, value.Name)}
				for i := range s.Entities {
					if other := &s.Entities[i]; other.Name != value.Entity && haveSameElements(value.Key, s.keyNames(other)) {
						change.Detail, change.Drops = change.Detail+", and erase the "+other.Name+" that has the same key", true
					}
				}
				e.note(change)
			}
		}
		for _, key := range s.MemberKeys() {
			what, fields := erasureChange+s.EntityByID(key.Entity).Name, strings.Join(s.keyNames(&Entity{Key: key.Fields}), " with ")
			if !known[what+" "+fields] && s == e.wanted {
				e.note(Change{Action: Add, What: what, Detail: fmt.Sprintf("they will also search %s, since a check asks its set for such a key", fields)})
			}
			known[what+" "+fields] = true
		}
	}
}

const erasureChange = "erasures of "

func haveSameElements(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}
