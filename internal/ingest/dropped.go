package ingest

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/api"
)

// A record is still read for the fields that the schema has dropped, since a shard compares it by those with an event that
// it saved before the drop. Nothing else depends on them, so their columns count as ignored, and are never refused.

// addDroppedSlots adds a slot for each dropped name that isn't declared again, in the type that it had last.
func (p *plan) addDroppedSlots() {
	p.firstDropped = len(p.slots)
	for _, dropped := range slices.Backward(p.schema.DroppedFields) {
		if i := slices.IndexFunc(p.slots, func(s slot) bool { return s.field != nil && s.name == dropped.Name }); i >= 0 {
			p.slots[i].retyped = p.slots[i].retyped || p.slots[i].field.Type != dropped.Type
			continue
		}
		s := p.addFieldSlot(&dropped.Field)
		if text, isSet := p.Set[dropped.Name]; isSet {
			s.constant = api.StringValue(text)
		}
	}
}

func (p *plan) isDropped(slot int) bool { return slot >= p.firstDropped }

// isNeeded reports whether a column feeds any slot but those of dropped fields.
func (p *plan) isNeeded(c *column) bool { return len(c.feeds) > 0 && !p.isDropped(c.feeds[0].slot) }

// isOfDropped reports whether a column feeds only the slots of dropped fields.
func (p *plan) isOfDropped(c *column) bool { return len(c.feeds) > 0 && !p.isNeeded(c) }

// appendDropped appends the values of dropped fields that can be read.
func (b *builder) appendDropped(fields []api.Field) []api.Field {
	for i := b.firstDropped; i < len(b.slots); i++ {
		s, in := &b.slots[i], &b.inputs[i]
		value := s.constant
		if s.takesAsIs(in) {
			value = api.StringValue(in.Text())
		} else if !in.IsAbsent() {
			value, _ = b.value(s, in) // it is absent after an error
		}
		if !value.IsAbsent() {
			fields = append(fields, api.Field{Name: s.name, Value: b.forEveryType(s, in, value)})
		}
	}
	return fields
}

// forEveryType returns what an event gives for a slot whose value has been read. If the field had another type, that is the
// value before its conversion, since the text 12.50 can't be had back from a float.
func (b *builder) forEveryType(s *slot, in *input, converted api.Value) api.Value {
	if !s.retyped || in.IsAbsent() {
		return converted
	}
	meant, _ := b.meaning(s, in) // it has been read without an error, or the event is invalid
	return meant
}
