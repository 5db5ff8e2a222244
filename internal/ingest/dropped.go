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
		if slices.ContainsFunc(p.slots, func(s slot) bool { return s.field != nil && s.name == dropped.Name }) {
			continue
		}
		s := &p.slots[p.addSlot(dropped.Name, dropped.Type, p.renamedTo(dropped.Name))]
		s.field = &dropped.Field
		if text, isSet := p.Set[dropped.Name]; isSet {
			s.constant = api.StringValue(text)
		}
	}
}

func (p *plan) isDropped(slot int) bool { return slot >= p.firstDropped }

// isNeeded reports whether a column feeds any slot but those of dropped fields.
func (p *plan) isNeeded(c *column) bool { return len(c.feeds) > 0 && !p.isDropped(c.feeds[0].slot) }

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
			fields = append(fields, api.Field{Name: s.name, Value: value})
		}
	}
	return fields
}
