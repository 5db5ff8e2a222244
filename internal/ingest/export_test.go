package ingest

import "github.com/latelydb/lately/internal/wire/api"

// Decode is decode for a record of JSON without headers.
func (d *Decoder) Decode(record string, fields []api.Field) (api.Event, error) {
	return d.decode(record, new(Record), fields)
}
