package schema

import "slices"

// A shard notes an erasure by the type's ID and the key's bytes. A type with another key must therefore have another ID,
// or the erasure would hit whoever has the same bytes in another field.

// DroppedType is an entity type that an earlier version declared.
type DroppedType struct {
	ID   EntityID `json:"id"`
	Name string   `json:"name"`
	Key  []string `json:"key"` // by name, since a field that is dropped with the type returns with another ID
}

func (s *Schema) keyNames(e *Entity) (names []string) {
	for _, field := range e.Key {
		names = append(names, s.FieldByID(field).Name)
	}
	return names
}

// rememberKeys records the keys of the entity types that old has and s drops.
func (s *Schema) rememberKeys(old *Schema) {
	for _, e := range old.Entities {
		if s.Entity(e.Name) == nil {
			s.DroppedTypes = append(s.DroppedTypes, DroppedType{e.ID, e.Name, old.keyNames(&e)})
			delete(s.DroppedEntities, e.Name)
		}
	}
	if len(s.DroppedEntities) == 0 {
		s.DroppedEntities = nil
	}
}

// takeEntityID returns the ID for an entity type that s adds: the one that it had when it was dropped, or else a new one.
func (s *Schema) takeEntityID(e *Entity) EntityID {
	for i, dropped := range s.DroppedTypes {
		if dropped.Name == e.Name && slices.Equal(dropped.Key, s.keyNames(e)) {
			s.DroppedTypes = slices.Delete(s.DroppedTypes, i, i+1)
			return dropped.ID
		}
	}
	if id, ok := s.DroppedEntities[e.Name]; ok {
		delete(s.DroppedEntities, e.Name)
		return id
	}
	s.LastEntity++
	return s.LastEntity
}
