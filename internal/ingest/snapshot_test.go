package ingest

import (
	"strings"
	"testing"
	"time"
)

func TestALoadTakesAConnectorsSnapshotAndNoChange(t *testing.T) {
	s := parseSchema(t, []byte("fields: {card: string}\nentities: {card: {key: card, objects: {blocked: {table: {}}}}}"))
	card := s.Entity("card")
	for record, args := range map[string][]string{
		`{"card":"c","__op":"OP","__deleted":"false","__source_ts_ms":1799100000000}`:             nil,
		`{"op":"OP","source":{"lsn":1,"ts_ms":1799100000000},"before":null,"after":{"card":"c"}}`: {"--flatten", "after"},
	} {
		m := flags(t, args...)
		m.SnapshotAsOf = time.UnixMilli(1799100000000)
		read := func(op string) outcome {
			return loadFor(t, s.ForRowsOf(card, card.Object("blocked")), strings.Replace(record, "OP", op, 1), m)
		}
		read("r").want(t, `{"id":"-","time":"2027-01-04T22:00:00Z","card":"c"}`)
		read("u").wantRefusal(t, "a load takes only a table's rows")
		read("d").wantRefusal(t, "a load takes only a table's rows")
	}
}
