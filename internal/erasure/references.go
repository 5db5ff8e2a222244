package erasure

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Reference is a codec.Reference with its entity type.
type Reference struct {
	codec.Reference
	Type *schema.Entity

	place     uint64 // a hash of the fields' names, if it was made from Places
	isRemoved bool   // only a check that the schema no longer has gave these fields as a key
}

func newReference(entity *schema.Entity, fields []schema.FieldID) Reference {
	return Reference{Reference: codec.Reference{Entity: entity.ID, Fields: fields}, Type: entity}
}

// references lists the ways in which an event can name an entity.
func references(s *schema.Schema) (all []Reference) {
	for _, r := range codec.KeyPlaces(s) {
		all = append(all, newReference(s.EntityByID(r.Entity), r.Fields))
	}
	return all
}

// droppedReferences lists the keys of the dropped types whose fields the schema still has. Their erasures remain in force.
func droppedReferences(s *schema.Schema) (all []Reference) {
	for _, dropped := range s.DroppedTypes {
		for _, r := range (Places{dropped.Key}).references(s, &schema.Entity{ID: dropped.ID, Name: dropped.Name}) {
			r.Type.Key = r.Fields
			if len(r.Fields) > 0 {
				all = append(all, r)
			}
		}
	}
	return all
}

// removedReferences lists the keys that only removed checks gave. An erasure that searched them remains in force there.
func removedReferences(s *schema.Schema) (all []Reference) {
	known := append(references(s), droppedReferences(s)...)
	for _, own := range known {
		for _, key := range s.DroppedCheckKeys {
			if !own.IsOwnKey() || key.Entity != own.Type.Name || len(key.Key) != len(own.Fields) {
				continue
			}
			for _, r := range (Places{key.Key}).references(s, own.Type) {
				if r.isRemoved = true; !r.isAmong(known) {
					all = append(all, r)
				}
			}
		}
	}
	return all
}

func (r Reference) isAmong(others []Reference) bool {
	return slices.ContainsFunc(others, func(other Reference) bool { return r.Equal(other.Reference) })
}

// placesOf returns codec.Erasure.Places for references that were made from Places.
func placesOf(references []Reference) (places []uint64) {
	for _, r := range references {
		if !r.IsOwnKey() {
			places = append(places, r.place)
		}
	}
	return places
}

// keysOf returns, in order, the erased keys that are of the reference's type.
func (r Reference) keysOf(erased map[string]Extent) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(erased)), func(key string) bool { return codec.EntityOf([]byte(key)) != r.Entity })
}

// erasableReferences lists the ways in which an event can name an entity that may have been erased.
func erasableReferences(s *schema.Schema) []Reference {
	return slices.Concat(references(s), droppedReferences(s), removedReferences(s))
}

// HeldReferences lists the references whose keys other entities can store, in their keys, sequences, lists or sets.
func HeldReferences(c *codec.Codec) []Reference {
	return slices.DeleteFunc(erasableReferences(c.Schema()), func(r Reference) bool { return !r.isHeld(c) })
}

// IsOwnKey reports whether the reference's fields are those of its type's key.
func (r Reference) IsOwnKey() bool { return slices.Equal(r.Fields, r.Type.Key) }

// OwnKey returns the reference to the same type by the fields of its key.
func (r Reference) OwnKey() Reference { return newReference(r.Type, r.Type.Key) }

func (r Reference) isHeld(c *codec.Codec) bool { return r.inKeys(c) || r.inItems(c) || r.inSets(c) }

// inKeys reports whether another entity's key can hold the key.
func (r Reference) inKeys(c *codec.Codec) bool {
	return slices.ContainsFunc(c.Schema().Entities, func(holder schema.Entity) bool { return r.InKeyOf(holder.ID, holder.Key) })
}

// inItems reports whether another entity's sequence or list can hold the key.
func (r Reference) inItems(c *codec.Codec) bool {
	return r.inObjects(c, func(holderKey []schema.FieldID, slot *codec.Slot) bool { return r.InItemsOf(holderKey, slot.Columns) })
}

// inSets reports whether another entity's set can have the key as a member.
func (r Reference) inSets(c *codec.Codec) bool { return r.inObjects(c, r.InMembersOf) }

func (r Reference) inObjects(c *codec.Codec, holds func(holderKey []schema.FieldID, slot *codec.Slot) bool) bool {
	return slices.ContainsFunc(c.Layout().Entities, func(e codec.EntityLayout) bool {
		return (e.ID != r.Entity || !r.IsOwnKey()) && slices.ContainsFunc(e.Slots, func(slot codec.Slot) bool {
			return holds(e.Key, &slot)
		})
	})
}

// KeysIn yields the encoded key that an event has in the reference's fields, if it has one. If a field is a list, each element makes a key.
func (r Reference) KeysIn(c *codec.Codec, row schema.Row) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var parts []string
		for _, field := range r.Fields {
			parts = append(parts, row[field].String())
		}
		varying, values := 0, parts[:1:1]
		if at := slices.IndexFunc(r.Fields, func(id schema.FieldID) bool { return c.Schema().FieldByID(id).Type == schema.List }); at >= 0 {
			varying = at
			values, _ = schema.Elements(row[r.Fields[at]].Text()) // a row's list has been converted, and an absent one has none
		}
		for _, parts[varying] = range values {
			if key, err := c.KeyOf(r.Type, parts); err == nil && !yield(key) {
				return
			}
		}
	}
}

// IsIn reports whether an event has an encoded key in the reference's fields.
func (r Reference) IsIn(c *codec.Codec, row schema.Row, key []byte) bool {
	for named := range r.KeysIn(c, row) {
		if bytes.Equal(named, key) {
			return true
		}
	}
	return false
}

// HeldKey returns the encoded key that another entity's key holds in the reference's fields, or "" if it holds none.
func (r Reference) HeldKey(c *codec.Codec, key []byte) string {
	holder := c.Schema().EntityByID(codec.EntityOf(key))
	if holder == nil || !r.InKeyOf(holder.ID, holder.Key) {
		return ""
	}
	var parts []string
	for _, field := range r.Fields {
		parts = append(parts, string(codec.KeyPart(key, slices.Index(holder.Key, field), len(holder.Key))))
	}
	held, err := c.KeyOf(r.Type, parts)
	if err != nil {
		return ""
	}
	return string(held)
}

// WithoutHolders returns the erased keys, but for those that went only because they hold another. Blocking such a key would take
// its other fields out of the items too, such as the shop of an erased card's visit.
func WithoutHolders(c *codec.Codec, erased map[string]Extent) map[string]Extent {
	direct, references := maps.Clone(erased), HeldReferences(c)
	maps.DeleteFunc(direct, func(key string, extent Extent) bool {
		holder := c.Schema().EntityByID(codec.EntityOf([]byte(key)))
		return holder != nil && slices.ContainsFunc(references, func(r Reference) bool {
			held := erased[r.HeldKey(c, []byte(key))].In(r)
			return len(r.Fields) < len(holder.Key) && held.Before >= extent.Before && max(held.Before, held.DoubtfulBefore) >= extent.DoubtfulBefore
		})
	})
	return direct
}
