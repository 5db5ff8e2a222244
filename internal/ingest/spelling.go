package ingest

import (
	"cmp"
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
)

// Avro and Parquet give different text for two kinds of value:
//
//	                              Avro                           Parquet
//	a date                        2027-01-05T00:00:00Z           2027-01-05
//	a timestamp with microseconds 2027-01-05T09:00:00.000123Z    2027-01-05T09:00:00Z
//
// Clusters hold keys, members and IDs in all four spellings, so none may change. Where the two formats can meet, the
// operator must instead confirm a spelling with --verbatim: in a Parquet file for a cluster that has a stream, and in a
// new stream's Avro for a cluster that has earlier events.

// midnightOf reads a count of days since 1970, as both formats store a date.
func midnightOf(days int64) time.Time { return time.Unix(days*int64(api.Day/time.Second), 0).UTC() }

// needsOneSpelling reports whether a second spelling of a value would change a count, and the operator has confirmed none.
func (s *slot) needsOneSpelling() bool {
	return s.isCompared && s.kind == schema.String && !s.verbatim && !s.partConfirmed
}

// isUnlikeParquet reports whether Parquet spells some values of a type differently.
func (t *avroType) isUnlikeParquet() bool {
	return t.logical == "date" || t.logical == "timestamp-micros" || t.logical == "timestamp-nanos"
}

func errUnlikeAvro(s *slot, in *input) error {
	avro := "with all its decimals"
	if in.origin != utcTimestamp {
		avro = "as " + api.Quote(in.Text()+"T00:00:00Z")
	}
	return fmt.Errorf("is read as %s, and a stream spells the same value from Avro %s, so it could count as two. "+
		"If a stream brings it as Avro, export the column as text in that spelling; if none does, give --verbatim %s", api.Quote(in.text()), avro, argument(cmp.Or(s.part, s.name)))
}

// checkSpelling refuses the Avro record that was last read if it has a type which a Parquet file spells differently.
// The type decides, even of a null, since a stream is new only until its first event.
func (d *Decoder) checkSpelling(record Record) error {
	for _, m := range record.marks {
		for i := range d.json.firstDropped {
			if s := &d.json.slots[i]; m.kind == unlikeParquet && s.needsOneSpelling() && d.json.columnOf(i) == m.path {
				return fmt.Errorf("%s is a date or a timestamp, which Avro spells as 2027-01-05T00:00:00Z or with all its decimals, and Parquet doesn't, so a value could count as two. "+
					"If every other sender and file spells it as Avro does, give --verbatim %[1]s; if not, have the producer write it as text", s.name)
			}
		}
	}
	return nil
}
