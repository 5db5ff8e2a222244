package history

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// reference is a codec.Reference with its entity type.
type reference struct {
	codec.Reference
	entity *schema.Entity
}

// heldReferences lists the references whose keys other entities can store unhashed, in a composite key, a sequence or a list.
func heldReferences(c *codec.Codec) (references []reference) {
	s := c.Schema()
	add := func(entity *schema.Entity, fields []schema.FieldID) {
		r := reference{codec.Reference{Entity: entity.ID, Fields: fields}, entity}
		isListed := slices.ContainsFunc(references, func(other reference) bool { return r.Equal(other.Reference) })
		if !isListed && (r.inKeys(c) || r.inItems(c)) {
			references = append(references, r)
		}
	}
	for i := range s.Entities {
		add(&s.Entities[i], s.Entities[i].Key)
	}
	for _, check := range s.Checks {
		for i, value := range check.Values {
			add(s.Entity(value.Entity), s.KeyFields(&check.Values[i]))
		}
	}
	return references
}

func (r reference) isOwnKey() bool { return slices.Equal(r.Fields, r.entity.Key) }

// inKeys reports whether another entity's key of several fields can hold the key.
func (r reference) inKeys(c *codec.Codec) bool {
	return slices.ContainsFunc(c.Schema().Entities, func(holder schema.Entity) bool { return r.InKeyOf(holder.ID, holder.Key) })
}

// inItems reports whether another entity's sequence or list can hold the key.
func (r reference) inItems(c *codec.Codec) bool {
	return len(r.Fields) == 1 && slices.ContainsFunc(c.Layout().Entities, func(e codec.EntityLayout) bool {
		return (e.ID != r.entity.ID || !r.isOwnKey()) && slices.ContainsFunc(e.Slots, func(slot codec.Slot) bool {
			return slices.ContainsFunc(slot.Columns, func(column schema.Field) bool { return column.ID == r.Fields[0] })
		})
	})
}

// blockedHashes returns the hashes of encoded keys, in each form in which other entities can hold them. It leaves out a
// key that the reference's fields can't hold, because they have other types.
func (r reference) blockedHashes(c *codec.Codec, keys []string) (hashes []uint64) {
	inKeys, inItems := r.inKeys(c), r.inItems(c)
	for _, key := range keys {
		if hash, err := c.HeldKeyHash(r.Reference, []byte(key)); inKeys && err == nil {
			hashes = append(hashes, hash)
		}
		if _, hash, err := c.MentionHashes(r.Fields[0], string(codec.KeyPart([]byte(key), 0, len(r.Fields)))); inItems && err == nil {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// Mentioned reports whether other entities can store an entity type's keys unhashed.
func Mentioned(c *codec.Codec, held *schema.Entity) bool {
	return slices.ContainsFunc(heldReferences(c), func(r reference) bool { return r.entity.ID == held.ID })
}
