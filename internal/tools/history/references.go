package history

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// reference is the fields by which an event can name an entity: those of its type's key, or others that a named check
// takes for that key, as a payee is an account.
type reference struct {
	entity *schema.Entity
	fields []schema.FieldID
}

// heldReferences lists those whose values other entities can hold as they were sent.
func heldReferences(c *codec.Codec) (references []reference) {
	s := c.Schema()
	add := func(r reference) {
		isListed := slices.ContainsFunc(references, func(other reference) bool { return other.entity == r.entity && slices.Equal(other.fields, r.fields) })
		inKeys := slices.ContainsFunc(s.Entities, func(holder schema.Entity) bool { return r.inKeyOf(&holder) })
		if !isListed && (inKeys || r.inItems(c)) {
			references = append(references, r)
		}
	}
	for i := range s.Entities {
		add(reference{&s.Entities[i], s.Entities[i].Key})
	}
	for _, check := range s.Checks {
		for i, value := range check.Values {
			add(reference{s.Entity(value.Entity), s.KeyFields(&check.Values[i])})
		}
	}
	return references
}

// inKeyOf reports whether the key of another entity type has all the fields, among several.
func (r reference) inKeyOf(holder *schema.Entity) bool {
	return holder.ID != r.entity.ID && len(holder.Key) > 1 &&
		!slices.ContainsFunc(r.fields, func(field schema.FieldID) bool { return !slices.Contains(holder.Key, field) })
}

// inItems reports whether another entity's sequence or list can hold the key.
func (r reference) inItems(c *codec.Codec) bool {
	return len(r.fields) == 1 && slices.ContainsFunc(c.Layout().Entities, func(e codec.EntityLayout) bool {
		isOwnKey := e.ID == r.entity.ID && slices.Equal(r.fields, r.entity.Key)
		return !isOwnKey && slices.ContainsFunc(e.Slots, func(slot codec.Slot) bool {
			return slices.ContainsFunc(slot.Columns, func(column schema.Field) bool { return column.ID == r.fields[0] })
		})
	})
}

// Mentioned reports whether other entities can hold an entity type's keys as they were sent.
func Mentioned(c *codec.Codec, held *schema.Entity) bool {
	return slices.ContainsFunc(heldReferences(c), func(r reference) bool { return r.entity.ID == held.ID })
}
