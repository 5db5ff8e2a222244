package ingest

import (
	"cmp"
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Avro and Parquet give different text for three kinds of value:
//
//	                              Avro                           Parquet
//	a date                        2027-01-05T00:00:00Z           2027-01-05
//	a timestamp with microseconds 2027-01-05T09:00:00.000123Z    2027-01-05T09:00:00Z
//	a decimal that ends in 0      12.5                           12.50
//
// Clusters hold keys, members and IDs in all these spellings, so none may change. Where the two formats can meet, the
// operator must instead confirm a spelling with --verbatim: in a Parquet file for a cluster that has had a stream, and in
// a stream's Avro. Until then such a key or member is ambiguous, and a stream stops if it begins to bring dates or timestamps to a
// cluster that has events.

// midnightOf reads a count of days since 1970, as both formats store a date.
func midnightOf(days int64) time.Time { return time.Unix(days*int64(api.Day/time.Second), 0).UTC() }

// needsOneSpelling reports whether a second spelling of a value would change a count, and the operator has confirmed none.
func (s *slot) needsOneSpelling() bool {
	return s.isCompared && s.kind == schema.String && !s.verbatim && !s.partConfirmed
}

// verbatimName is what --verbatim takes, to confirm the spelling of just this slot.
func (s *slot) verbatimName() string { return cmp.Or(s.part, s.name) }

// isUnlikeParquet reports whether Parquet spells some values of a type differently.
func (t *avroType) isUnlikeParquet() bool {
	return t.isDebeziumTime || t.logical == "date" || t.logical == "timestamp-micros" || t.logical == "timestamp-nanos"
}

func errUnlikeAvro(s *slot, in *input) error {
	avro := "with all its decimals"
	if in.Kind() != api.KindString && in.origin == typed {
		avro = "without its last zeros"
	} else if in.origin != utcTimestamp {
		avro = "as " + api.Quote(in.Text()+"T00:00:00Z")
	}
	return fmt.Errorf("is read as %s, and a stream spells the same value from Avro %s, so it could count as two. "+
		"If a stream brings or has brought it as Avro, export the column as text in that spelling; if none has, give --verbatim %s", api.Quote(in.text()), avro, argument(s.verbatimName()))
}

// Unconfirmed is a column of an Avro record that gives a key, a member or an ID in a spelling which isn't Parquet's.
type Unconfirmed struct {
	Column   string
	verbatim string // what the operator would confirm
}

func (u Unconfirmed) String() string {
	return fmt.Sprintf("%s is a date or a timestamp, which Avro spells as 2027-01-05T00:00:00Z or with all its decimals, and Parquet doesn't, so a value could count as two. "+
		"If every other sender and file spells it as Avro does, give --verbatim %s; if not, have the producer write it as text", api.Quote(u.Column), argument(u.verbatim))
}

// Unconfirmed follows the decoding of a record. The type decides, even of a null, so that a
// stream is judged before its first such value.
func (d *Decoder) Unconfirmed(record Record) (columns []Unconfirmed) {
	for _, m := range record.marks {
		for i := range d.json.firstDropped {
			if s := &d.json.slots[i]; m.kind == unlikeParquet && s.needsOneSpelling() && d.json.columnOf(i) == m.path {
				columns = append(columns, Unconfirmed{m.path, s.verbatimName()})
			}
		}
	}
	return columns
}
