package codec

import (
	"github.com/latelydb/lately/internal/schema"
)

// SeenObject is the object ID of an entity's own first and last times.
const SeenObject = schema.SeenObjectID

// Layout is what both ends derive from one schema version to agree on an update's bytes.
type Layout struct {
	Entities []EntityLayout
}

// EntityLayout lists an entity type's objects in the order of the bits of an update's mask.
type EntityLayout struct {
	*schema.Entity
	Slots []Slot
}

// Slot is one object, with the types of its fields resolved.
type Slot struct {
	schema.Object
	InputType schema.Type
	Columns   []schema.Field // of a sequence, of a set's list, or of a counter's groups
	// sinceEvent marks the copy by which a named check decodes a window that its event's time sets. No such time may fail the check.
	sinceEvent bool
	FullName   string // such as card.spend
}

// MaskBytes returns the size of the mask that says which objects an update is for.
func (e *EntityLayout) MaskBytes() int { return (len(e.Slots) + 7) / 8 }

// NewLayout derives the layout of s.
func NewLayout(s *schema.Schema) *Layout {
	layout := &Layout{}
	for i := range s.Entities {
		entity := EntityLayout{Entity: &s.Entities[i]}
		for _, object := range entity.Objects {
			slot := Slot{Object: object, InputType: fieldOf(s, object.Input).Type.OfMember(), FullName: schema.FullName(entity.Name, object.Name)}
			for _, id := range object.Fields {
				slot.Columns = append(slot.Columns, fieldOf(s, id))
			}
			if object.List > 0 {
				slot.Columns = []schema.Field{fieldOf(s, object.Input)}
			}
			if object.Grouping != "" {
				slot.Columns = []schema.Field{slot.Columns[0], s.TotalColumn(&object)}
			}
			if object.Grouping == schema.GroupedAt { // a group is a bucket's number, and no value that an erasure looks for
				slot.Columns[0] = schema.Field{Type: schema.Int}
			}
			entity.Slots = append(entity.Slots, slot)
		}
		if entity.SeenKeep > 0 {
			entity.Slots = append(entity.Slots, Slot{Object: entity.SeenObject(), FullName: schema.FullName(entity.Name, "")})
		}
		layout.Entities = append(layout.Entities, entity)
	}
	return layout
}

func fieldOf(s *schema.Schema, id schema.FieldID) schema.Field {
	if field := s.FieldByID(id); field != nil {
		return *field
	}
	return schema.Field{ID: id}
}

func (l *Layout) entity(name string) *EntityLayout {
	for i := range l.Entities {
		if l.Entities[i].Name == name {
			return &l.Entities[i]
		}
	}
	return nil
}

// slot returns the index of the named object, or -1. The empty name stands for the entity's own times.
func (e *EntityLayout) slot(name string) int {
	for i := range e.Slots {
		if e.Slots[i].Name == name {
			return i
		}
	}
	return -1
}
