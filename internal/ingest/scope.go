package ingest

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/api"
)

// An ambiguous record concerns only the entities that one of its readings would update. This file finds them, where the record shows them.

// scope says which entities a Lack concerns.
type scope uint8

const (
	allEntities      scope = iota
	ownEntity              // every reading has the same key
	undeclaredAsKeys       // the null is in the key, which is then one of the record's undeclared values, or none
)

func (b *builder) scopeOfNull(value int, o *fedObject) scope {
	switch {
	case b.lacksIDOrTime || slices.ContainsFunc(o.key, func(slot int) bool { return slot != value && b.isUncertain(slot) }): // a derived key may read the ID or the time
		return allEntities
	case slices.Contains(o.key, value):
		return undeclaredAsKeys
	}
	return ownEntity
}

// scopeOfAmbiguity narrows only the ambiguities of one field, and of one insert. The others are of a whole topic, or hide the key that a row had before.
func (b *builder) scopeOfAmbiguity(a ambiguity, o *fedObject) scope {
	isOfField := a.slot != noSlot && b.slots[a.slot].field != nil
	if !isOfField && a.kind != movedRow || b.lacksIDOrTime || slices.ContainsFunc(o.key, b.isUncertain) {
		return allEntities
	}
	return ownEntity
}

// isUncertain reports whether the current record's value for a slot may be another than it was read as.
func (b *builder) isUncertain(slot int) bool {
	return b.unreadable.has(slot) || b.unexplained.has(slot) || slices.ContainsFunc(b.raised, func(a raisedAmbiguity) bool { return a.slot == slot })
}

// Readings takes the last record's event and one of its lacks. It returns events that have the keys of all the entities which the lack
// concerns, or nil if it may concern any.
func (d *Decoder) Readings(event api.Event, l Lack) (readings []api.Event) {
	switch {
	case l.scope == allEntities, d.json.findDoubt() != nil:
		return nil
	case l.scope == ownEntity:
		return []api.Event{event}
	}
	j, s := d.json, &d.json.slots[l.index]
	others := slices.Clip(slices.DeleteFunc(slices.Clone(event.Fields), func(f api.Field) bool { return f.Name == s.name }))
	readings = append(readings, event)
	add := func(value api.Value) {
		event.Fields = append(others, api.Field{Name: s.name, Value: value})
		readings = append(readings, event)
	}
	for _, u := range j.undeclared {
		value := u.value
		if !j.mayHold(&u, l.index) {
			continue
		}
		if value == api.CompositeValue() || startsWithJSON(value.Text()) { // the key may be inside it
			return nil
		}
		add(api.StringValue(value.String())) // as --verbatim would read it
		if key, err := j.value(s, &input{Value: value}); err == nil && key != api.StringValue(value.String()) {
			add(key)
		}
	}
	return readings
}
