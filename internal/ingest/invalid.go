package ingest

import (
	"slices"

	"github.com/latelydb/lately/internal/schema"
)

// An invalid record may hold a true event, which answers then lack. This file finds the objects that might have taken it, from
// the values that could be read.

// Target is an object of the entity whose key an invalid record names.
type Target struct {
	Entity schema.EntityID
	Object schema.ObjectID
}

// Missed follows a Decode that found its record invalid. It returns the objects that might have taken the event: as targets
// where the entity's key is known, and otherwise as lacks, which concern all entities.
func (d *Decoder) Missed() (targets []Target, lacks []Lack) {
	if !d.wasBuilt {
		return nil, d.MissedUnread()
	}
	b := d.json.builder
	d.findLacks()
	isUnknown := func(slot int) bool { return d.isUnreadable(slot) || b.unexplained.has(slot) }
	for i := range b.objects {
		o := &b.objects[i]
		if !b.judgeable(o).mayTake(d.values, isUnknown) {
			continue
		}
		switch lacked := slices.IndexFunc(o.key, b.unexplained.has); {
		case slices.ContainsFunc(o.key, d.isUnreadable):
			lacks = b.appendUnreadable(lacks, o)
		case lacked >= 0:
			lacks = append(lacks, b.named(b.lackOf(o.key[lacked], o, false), d.values))
			fallthrough // a derived key may do without that value, and explaining the lack must not end its entity's flag
		default:
			targets = append(targets, Target{o.entity, o.id})
		}
	}
	return targets, lacks
}

// UnknownKeys follows Missed or Lacks. It returns the entity types of which any entity may lack a rejected record's event: their key
// can't be read, or may be in an undeclared column.
func (d *Decoder) UnknownKeys() (entities []schema.EntityID) {
	isUnknown := func(slot int) bool {
		return d.isUnreadable(slot) && !d.json.UnreadableIsJunk || d.json.unexplained.has(slot) && len(d.json.undeclared) > 0
	}
	for _, o := range d.json.objects {
		if d.wasBuilt && slices.ContainsFunc(o.key, isUnknown) {
			entities = append(entities, o.entity)
		}
	}
	return slices.Compact(entities)
}

// IsJunk reports whether the mapping says that a rejected record holds no event, since it has an unreadable key.
func (d *Decoder) IsJunk() bool {
	isUnreadable := func(o fedObject) bool { return slices.ContainsFunc(o.key, d.isUnreadable) }
	return d.json.UnreadableIsJunk && (!d.wasBuilt || slices.ContainsFunc(d.json.objects, isUnreadable))
}

// judgeable returns an object without its tests of derived fields, if the current record lacks the ID or the time that those may read.
func (b *builder) judgeable(o *fedObject) *fedObject {
	if !b.lacksIDOrTime {
		return o
	}
	plain := new(fedObject)
	for n, test := range o.tests {
		if b.slotOf(test.Field) != noSlot {
			plain.tests, plain.slots = append(plain.tests, test), append(plain.slots, o.slots[n])
		}
	}
	return plain
}

func (d *Decoder) isUnreadable(slot int) bool {
	return d.json.unreadable.has(slot) || d.json.unavailable.has(slot) || d.json.sources[slot].conflict != nil || d.missesRequired(slot)
}

// missesRequired reports whether the schema requires a field that is null or excused. The producer may have renamed it, so its
// value is unknown. An unexplained lack is reported under the field's own name instead.
func (d *Decoder) missesRequired(slot int) bool {
	s, field := d.json.schema, d.json.slots[slot].field.ID
	isMissed := func(id schema.FieldID) bool { return d.values[id].IsAbsent() && slices.Contains(s.Sources(id), field) }
	isLacked := d.json.unexplained.has(slot) && !d.json.ambiguousNulls.has(slot)
	return d.values[field].IsAbsent() && !isLacked && slices.ContainsFunc(s.Require, func(r schema.Requirement) bool {
		return r.Where.Matches(d.values) && slices.ContainsFunc(r.Fields, isMissed)
	})
}

// requiredKeyLacks returns the objects that might have taken a keyless record under a key that the schema requires.
func (d *Decoder) requiredKeyLacks() []Lack {
	if !d.isKeyless {
		return nil
	}
	_, lacks := d.Missed()
	return slices.DeleteFunc(lacks, func(l Lack) bool { return l.ambiguity == "" })
}

// MissedUnread is Missed for a record of which nothing could be read.
func (d *Decoder) MissedUnread() (lacks []Lack) {
	for i := range d.json.objects {
		lacks = d.json.appendUnreadable(lacks, &d.json.objects[i])
	}
	return lacks
}

func (p *plan) appendUnreadable(lacks []Lack, o *fedObject) []Lack {
	a := ambiguity{unreadableKey, noSlot}
	if p.isConfirmed(a) {
		return lacks
	}
	return append(lacks, Lack{Value: p.valueOf(a), Entity: o.entity, Object: o.id, ambiguity: p.explain(raisedAmbiguity{ambiguity: a})})
}
