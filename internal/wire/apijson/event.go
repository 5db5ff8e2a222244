package apijson

import (
	"bytes"
	"cmp"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// DecodeEvent reads one event, such as a line of a JSON Lines file. The event doesn't refer to text. With an error,
// it still has its ID if that could be read.
func DecodeEvent(text []byte) (api.Event, *api.Error) {
	var d decoder
	d.reset(text)
	d.fields = make([]api.Field, 0, maxFields(text))
	event, err := d.event()
	return event, cmp.Or(d.finish(), err)
}

// maxFields bounds the number of members in a body: each has a colon, and the shortest is `"":0,`.
func maxFields(body []byte) int { return min(bytes.Count(body, []byte(":")), len(body)/5) }

// event reads an event. A fault in it is returned, and doesn't stop the decoder; whether its fields are right is for
// the schema to say.
func (d *decoder) event() (api.Event, *api.Error) {
	if d.peek() != '{' {
		d.value()
		return api.Event{}, api.Errorf(api.CodeInvalid, "an event must be a JSON object")
	}
	var (
		id, when api.Value
		twice    string
		first    = len(d.fields)
	)
	for name := range d.members {
		var value api.Value
		if d.peek() == '[' && name != "id" && name != "time" {
			value = api.ArrayValue(d.raw())
		} else {
			value = d.value()
		}
		slot := &id // of a member that an event may have only once
		switch {
		case value.IsAbsent():
			continue
		case name == "time":
			slot = &when
		case name != "id":
			d.fields = append(d.fields, api.Field{Name: name, Value: value})
			continue
		}
		if !slot.IsAbsent() && *slot != value {
			twice = name
		}
		*slot = value
	}

	event := api.Event{Fields: d.fields[first:len(d.fields):len(d.fields)]}
	// An event that isn't saved needs no ID, and expressions may still read its time. They must be able to tell a bad time from none.
	var badTime error
	if !when.IsAbsent() {
		if event.Time, badTime = api.ParseTime(when.String()); badTime != nil {
			event.Time = time.Unix(0, 0)
		}
	}
	converted, err := schema.String.Convert(id)
	if err != nil {
		if id.Kind() == api.KindString {
			event.ID = id.Text()
		}
		return event, api.Errorf(api.CodeInvalid, "id: %v", err)
	}
	event.ID = converted.Text()
	switch {
	case twice != "":
		return event, api.Errorf(api.CodeInvalid, "%s: is given twice, with different values", twice)
	case id.IsAbsent():
		return event, api.Errorf(api.CodeInvalid, "id: is missing")
	case when.IsAbsent():
		return event, api.Errorf(api.CodeInvalid, "time: is missing")
	case badTime != nil:
		return event, api.Errorf(api.CodeInvalid, "time: %v", badTime)
	}
	return event, nil
}

// Batch is the events of a request.
type Batch struct {
	Events     []api.Event // those that could be read, in order
	unreadable []unreadable
}

type unreadable struct {
	index  int
	result api.Result
}

func (d *decoder) batch(buffers *Buffers) Batch {
	var b Batch
	if d.peek() != '[' {
		d.failf("events: must be a list")
		return b
	}
	d.fields = reserve(&buffers.fields, maxFields(d.body))
	b.Events = reserve(&buffers.events, min(bytes.Count(d.body, []byte("{")), api.MaxEvents))
	for i := range d.elements {
		if i == api.MaxEvents {
			d.fail(api.Errorf(api.CodeTooLarge, "events: a request holds at most %d", api.MaxEvents))
		} else if event, err := d.event(); err == nil {
			b.Events = append(b.Events, event)
		} else {
			b.unreadable = append(b.unreadable, unreadable{i, api.Result{ID: event.ID, Status: api.Rejected, Err: err}})
		}
	}
	return b
}

// Results takes the results of b.Events and returns those of the whole request, with a rejection in the place of
// each event that could not be read.
func (b *Batch) Results(ofEvents []api.Result) []api.Result {
	if len(b.unreadable) == 0 {
		return ofEvents
	}
	all := make([]api.Result, 0, len(ofEvents)+len(b.unreadable))
	for _, bad := range b.unreadable {
		before := bad.index - len(all)
		all = append(append(all, ofEvents[:before]...), bad.result)
		ofEvents = ofEvents[before:]
	}
	return append(all, ofEvents...)
}
