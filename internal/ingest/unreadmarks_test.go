package ingest

import (
	"testing"

	"github.com/latelydb/lately/internal/proof/knownbug"
)

func TestKnownAStreamWithChangesCountsNoUpdateWhoseMarkIsUnknown(t *testing.T) {
	s, m := parseSchema(t, []byte(shopSchema)), flags(t, "--absent", "amount", "--changes", "insert")
	for _, mark := range []string{`"__operation":"u"`, `"__op":"UPDATE"`} {
		t.Run(mark, func(t *testing.T) {
			record := `{` + mark + `,` + wrappedRow + `}`
			sample, err := NewSample(s, &m)
			if err != nil {
				t.Fatal(err)
			}
			decoder, err := NewDecoder(s, &m)
			if err != nil {
				t.Fatal(err)
			}
			sample.Add(Record{JSON: []byte(record)})
			_, err = decoder.Decode(record, nil)
			if bug := knownbug.Open(t, "a-wrapped-mark-hides-a-change-record"); err == nil && sample.CheckFirst() == nil {
				bug.Error("the stream is accepted, and the update is an event")
			}
		})
	}
}

func TestKnownAFileWithChangesCountsNoUpdateWhoseMarkIsUnknown(t *testing.T) {
	s, m := parseSchema(t, []byte(shopSchema)), flags(t, "--absent", "amount", "--changes", "insert")
	o := loadFor(t, s, `{"__op":"c",`+wrappedRow+"}\n"+`{"__op":"UPDATE",`+wrappedRow+"}\n", m)
	if bug := knownbug.Open(t, "a-wrapped-mark-hides-a-change-record"); o.err == nil && len(o.events) != 1 {
		bug.Errorf("an insert and an update gave %d events", len(o.events))
	}
}

func TestKnownASourceIsReadInAnyForm(t *testing.T) {
	type row struct {
		ID   string `parquet:"id"`
		Time int64  `parquet:"time"`
		Card string `parquet:"card_id"`
	}
	type record struct {
		Op     string            `parquet:"op"`
		After  row               `parquet:"after"`
		Source map[string]string `parquet:"source"`
	}
	change := func(op, id, lsn, snapshot string) record {
		return record{op, row{id, 1799100000000, "c"}, map[string]string{"lsn": lsn, "snapshot": snapshot}}
	}
	s, m := parseSchema(t, []byte(shopSchema)), flags(t, "--flatten", "after", "--changes", "insert", "--absent", "amount")
	const line = `,"after":{` + wrappedRow + `}}` + "\n"
	for name, file := range map[string]string{ // each has one true insert
		"a changed key in a Parquet map": parquetFile(t, change("c", "1", "10", "false"), change("d", "1", "20", "false"), change("c", "2", "20", "false")),
		"a snapshot in a Parquet map":    parquetFile(t, change("c", "1", "10", "true"), change("c", "2", "20", "false")),
		"a snapshot in Python's text":    `{"op":"c","source":"{'snapshot': 'true'}"` + line + `{"op":"c","source":"{'snapshot': 'false'}"` + line,
	} {
		t.Run(name, func(t *testing.T) {
			o := loadFor(t, s, file, m)
			if bug := knownbug.Open(t, "a-change-of-a-key-hides-its-place"); o.err == nil && len(o.events) != 1 {
				bug.Errorf("got %d events, want 1 or a refusal", len(o.events))
			}
		})
	}
}
