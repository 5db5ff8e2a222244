package apijson

import (
	"bytes"
	"strconv"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// DecodedSize bounds the memory that decoding body and answering for its events takes.
func DecodedSize(body []byte) int {
	// Its strings are copied as text, as updates, as commands and as frames.
	const copies, perField, perEvent = 4, 48, 512
	return copies*len(body) + maxFields(body)*perField + min(len(body)/2, api.MaxEvents, 1+bytes.Count(body, []byte(",")))*perEvent
}

// Buffers holds the lists of a decoded request, which is valid until they are used again.
type Buffers struct {
	questions  []api.Question
	events     []api.Event
	fields     []api.Field
	checkEvent api.Event
}

// Clear lets go of the last request's text.
func (buffers *Buffers) Clear() {
	clear(buffers.questions)
	clear(buffers.events)
	clear(buffers.fields)
	*buffers = Buffers{questions: buffers.questions[:0], events: buffers.events[:0], fields: buffers.fields[:0]}
}

// reserve returns an empty list, never nil, that can hold n entries.
func reserve[T any](list *[]T, n int) []T {
	if *list == nil || cap(*list) < n {
		*list = make([]T, 0, max(n, min(2*cap(*list), n+n/4))) // a caller's batches vary a little
	}
	*list = (*list)[:n] // for Clear
	return (*list)[:0:n]
}

// EventsRequest is the body of POST /v1/events.
type EventsRequest struct {
	Batch
	Timeout time.Duration
}

// DecodeEvents reads the body of POST /v1/events. Like the other decoders, it keeps no reference to body.
func (buffers *Buffers) DecodeEvents(body []byte) (EventsRequest, *api.Error) {
	var d decoder
	d.reset(body)
	request := EventsRequest{Timeout: api.DefaultTimeout}
	for o := range d.request("events", "timeout_ms").each {
		if o.name == "events" {
			request.Batch = d.batch(buffers)
		} else {
			request.Timeout = o.timeout()
		}
	}
	d.need("events", request.Events != nil)
	return request, d.finish()
}

func (d *decoder) need(name string, given bool) { option{d: d, question: -1}.need(name, given) }

// ImportTimeout is the default timeout_ms of work that yields to live traffic.
const ImportTimeout = 30 * time.Second

// ImportRequest is the body of POST /v1/import.
type ImportRequest struct {
	Batch
	Import  api.Import // its Events are the Batch's
	Timeout time.Duration
}

// DecodeImport reads the body of POST /v1/import.
func (buffers *Buffers) DecodeImport(body []byte) (ImportRequest, *api.Error) {
	var d decoder
	d.reset(body)
	request, numbered := ImportRequest{Timeout: ImportTimeout}, false
	for o := range d.request("events", "job", "chunk", "before", "only", "unique_ids", "disjoint", "timeout_ms").each {
		switch o.name {
		case "events":
			request.Batch = d.batch(buffers)
			request.Import.Events = request.Events
		case "job":
			request.Import.Job = o.text()
		case "chunk":
			var err error
			request.Import.Chunk, err = strconv.ParseUint(o.text(), 10, 64)
			if err != nil {
				o.failf("must be a whole number, 0 or more")
			}
			numbered = true
		case "before":
			request.Import.Before = o.time()
		case "only":
			request.Import.Only = o.texts(schema.MaxEntities * schema.MaxObjects)
		case "disjoint":
			request.Import.Disjoint = o.flag()
		case "unique_ids":
			request.Import.UniqueIDs = o.flag()
		case "timeout_ms":
			request.Timeout = o.timeout()
		}
	}
	d.need("job", request.Import.Job != "")
	d.need("chunk", numbered)
	d.need("events", request.Events != nil)
	return request, d.finish()
}

// FilledRequest is the body of POST /v1/filled.
type FilledRequest struct {
	Objects []string
	Since   time.Time // zero means for all time
	Timeout time.Duration
}

// DecodeFilled reads the body of POST /v1/filled.
func DecodeFilled(body []byte) (FilledRequest, *api.Error) {
	var d decoder
	d.reset(body)
	request := FilledRequest{Timeout: ImportTimeout}
	for o := range d.request("objects", "since", "timeout_ms").each {
		switch o.name {
		case "objects":
			request.Objects = o.texts(schema.MaxEntities * schema.MaxObjects)
		case "since":
			request.Since = o.time()
		case "timeout_ms":
			request.Timeout = o.timeout()
		}
	}
	d.need("objects", request.Objects != nil)
	return request, d.finish()
}

// EraseRequest is the body of POST /v1/erase.
type EraseRequest struct {
	Entity  string
	Key     []string
	Timeout time.Duration
}

// DecodeErase reads the body of POST /v1/erase.
func DecodeErase(body []byte) (EraseRequest, *api.Error) {
	var d decoder
	d.reset(body)
	request := EraseRequest{Timeout: MaxTimeout} // it may search every shard
	for o := range d.request("entity", "key", "timeout_ms").each {
		switch o.name {
		case "entity":
			request.Entity = o.text()
		case "key":
			var key string
			key, request.Key = o.key()
			if request.Key == nil {
				request.Key = []string{key}
			}
		case "timeout_ms":
			request.Timeout = o.timeout()
		}
	}
	d.need("entity", request.Entity != "")
	d.need("key", request.Key != nil)
	return request, d.finish()
}
