package ingest

import (
	"errors"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// Decoder maps JSON records that come one at a time, as from a stream. It is for one goroutine.
type Decoder struct {
	schema *schema.Schema
	json   apijson.EventDecoder
	values schema.Row
}

// NewDecoder checks the mapping against the schema.
func NewDecoder(s *schema.Schema, m *Mapping) (*Decoder, error) {
	if _, err := m.zone(); err != nil {
		return nil, err
	}
	return &Decoder{schema: s, values: make(schema.Row, s.RowLen())}, nil
}

// Decode returns the record's event, which is valid for the schema. Its strings are parts of record, and its Fields
// are appended to fields.
func (d *Decoder) Decode(record string, fields []api.Field) (api.Event, error) {
	event, invalid := d.json.Decode(record, fields)
	if invalid == nil {
		_, invalid = d.schema.Bind(d.values, &event)
	}
	if invalid != nil {
		return event, errors.New(invalid.Message)
	}
	return event, nil
}
