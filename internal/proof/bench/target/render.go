package target

import (
	"math/bits"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/workload"
)

// renderer turns generated events into the client's. It reuses its slices, and
// allocates one string for all the IDs and keys of a call.
type renderer struct {
	events []lately.Event
	fields []lately.Field
	text   []byte
}

const idLength, keyDigits = 36, 16

// render's result is valid until its next call.
func (r *renderer) render(w *workload.Workload, events ...workload.Event) []lately.Event {
	r.events, r.fields, r.text = r.events[:0], r.fields[:0], r.text[:0]
	for i := range events {
		e := &events[i]
		r.text = e.AppendID(r.text)
		for f := range w.Fields {
			if e.Carries.Has(f) && w.Fields[f].Type == workload.Key {
				r.text = w.Fields[f].AppendText(r.text, e.Values[f])
			}
		}
	}
	text := string(r.text)
	take := func(n int) (s string) {
		s, text = text[:n], text[n:]
		return s
	}
	for i := range events {
		e, id, first := &events[i], take(idLength), len(r.fields)
		for f := range w.Fields {
			if !e.Carries.Has(f) {
				continue
			}
			switch field, value := &w.Fields[f], e.Values[f]; field.Type {
			case workload.Key:
				r.fields = append(r.fields, lately.String(field.Name, take(len(field.Prefix)+keyDigits)))
			case workload.Enum:
				r.fields = append(r.fields, lately.String(field.Name, field.Names[value]))
			case workload.Int:
				r.fields = append(r.fields, lately.Int(field.Name, int64(value)))
			case workload.Float:
				r.fields = append(r.fields, lately.Float(field.Name, workload.FloatOf(value)))
			case workload.Bool:
				r.fields = append(r.fields, lately.Bool(field.Name, value != 0))
			}
		}
		r.events = append(r.events, lately.Event{ID: id, Time: time.UnixMilli(e.Time), Fields: r.fields[first:]})
	}
	return r.events
}

// valueOf returns a field of a rendered event, which has those that it carries, in order.
func valueOf(e *lately.Event, carries workload.FieldSet, field int) lately.Value {
	return e.Fields[bits.OnesCount8(uint8(carries)&(1<<field-1))].Value
}
