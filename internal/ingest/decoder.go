package ingest

import (
	"cmp"
	"errors"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Decoder maps JSON records that come one at a time, as from a stream. It is for one goroutine.
type Decoder struct {
	json   *jsonWalker
	values schema.Row
}

// NewDecoder checks the mapping against the schema.
func NewDecoder(s *schema.Schema, m *Mapping) (*Decoder, error) {
	p, err := newPlan(s, m)
	switch {
	case err != nil:
		return nil, err
	case p.MakeIDs:
		return nil, errors.New("--make-ids needs a whole file: for a stream, give --id-from")
	case p.Encoding != "":
		return nil, errors.New("--encoding is for files: JSON in a stream is UTF-8")
	}
	return &Decoder{json: newJSONWalker(newBuilder(p)), values: make(schema.Row, s.RowLen())}, nil
}

// Decode returns the record's event, which is valid for the schema. Its strings are parts of record, and its Fields
// are appended to fields.
func (d *Decoder) Decode(record string, fields []api.Field) (api.Event, error) {
	if err := d.json.read(record, nil); err != nil {
		return api.Event{}, err
	}
	var event api.Event
	err := d.json.build(&event, fields, d.values)
	return event, cmp.Or(d.json.doubt, err)
}
