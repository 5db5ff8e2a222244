package ingest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

const wrappedRow = `"id":"e","time":1799100000000,"card_id":"c","country":"TR"`

func TestAWrappedMarkHidesNoChangeRecord(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	for _, c := range []struct {
		record, args string
		want         error
	}{
		{`{ROW,"__op":{"string":"c"},"__deleted":{"string":"false"}}`, "", nil},
		{`{ROW,"__op":{"string":"r"}}`, "", NoEventError{Change: Snapshot}},
		{`{ROW,"__op":{"string":"u"}}`, "--ignore __op", NoEventError{Change: Update}},
		{`{ROW,"__op.string":"u"}`, "", NoEventError{Change: Update}},
		{`{ROW,"__deleted":{"boolean":true}}`, "", NoEventError{Change: Delete}},
		{`{ROW,"__op":"c","__source_snapshot":{"string":"last"}}`, "", NoEventError{Change: Snapshot}},
		{`{ROW,"__op":{"S":"r"}}`, "", ErrUnreadRows},
		{`{ROW,"__op":{"S":"r"}}`, "--ignore __op", nil},
		{`{ROW,"__op":"upsert"}`, "", ErrUnreadRows},
		{`{ROW,"__op":"upsert"}`, "--ignore __op", nil},
		{`{"op":"c","after":{"db.Value":{ROW}},"source":{"snapshot":{"string":"true"}}}`, "--flatten after.db.Value --ignore source", NoEventError{Change: Snapshot}},
		{`{"op":{"string":"u"},"after":{ROW}}`, "--flatten after", ErrUnfitMapping},
		{`{"op":{"string":"u"},"after":{ROW}}`, "--flatten after --changes insert", NoEventError{Change: Update}},
		{`{"OP":"u","AFTER":{ROW,"long":28}}`, "--flatten AFTER --changes insert", NoEventError{Change: Update}},
		{`{"op":"c","after":{ROW},"source":"{\"snapshot\":\"true\"}"}`, "--flatten after", NoEventError{Change: Snapshot}},
		{`{"op":"c","after":{ROW},"source":"{\"snapshot\":\"false\"}"}`, "--flatten after", nil},
		{`{"op":"c","after":{ROW},"source":"{web"}`, "--flatten after", ErrUnfitMapping},
		{`{"op":"c","after":{ROW},"source":"{web"}`, "--flatten after --ignore source", nil},
		{`{"op":"open",ROW,"source":"[web]"}`, "", nil},
	} {
		record, m := strings.ReplaceAll(c.record, "ROW", wrappedRow), flags(t, strings.Fields(c.args+" --absent amount")...)
		decoder, err := NewDecoder(s, &m)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := decoder.Decode(record, nil); !errors.Is(err, c.want) {
			t.Errorf("%s with %s: got %v, want %v", c.record, c.args, err, c.want)
		}
		if o := loadFor(t, s, record, m); c.want == nil {
			o.want(t, eventOf("c", "TR"))
		} else if len(o.events) > 0 {
			t.Errorf("%s with %s: as a file it gave %+v", c.record, c.args, o)
		}
	}
	const table = "id,time,card_id,country,__op.string\ne,1799100000000,c,TR,c\ne,1799100000000,c,ZA,u\n"
	loadFor(t, s, table, flags(t, "--changes", "insert", "--absent", "amount")).want(t, eventOf("c", "TR"))
}

func TestAFolderMayGiveTheKindOfAChange(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	for _, c := range []struct{ insert, other, file, args string }{
		{"op=c", "op=r", `{"after":{` + wrappedRow + `}}`, "--flatten after"},
		{"op=c", "op=u", "after.id,after.time,after.card_id,after.country\ne,1799100000000,c,TR\n", "--flatten after"},
		{"__op=c", "__op=d", `{"__op":null,` + wrappedRow + `}`, ""},
		{"database=d/table=t/type=insert", "database=d/table=t/type=update", `{"data":{` + wrappedRow + `}}`, "--flatten data"},
	} {
		load := func(folder, more string) outcome {
			return loadNamed(t, s, folder+"/part", c.file, flags(t, strings.Fields(c.args+" --absent amount "+more)...))
		}
		load(c.insert, "").want(t, eventOf("c", "TR"))
		load(c.insert, "--changes insert").want(t, eventOf("c", "TR"))
		load(c.other, "").wantRefusal(t, "--changes insert,")
		load(c.other, "--changes insert").want(t)
		load(c.other, "--changes insert,update,delete,snapshot").want(t, eventOf("c", "TR"))
	}
	loadNamed(t, s, "op=d/part", "{"+wrappedRow+"}", flags(t, "--absent", "amount")).want(t, eventOf("c", "TR"))
	loadNamed(t, s, "__op=d/part", `{"__op":"c",`+wrappedRow+"}", flags(t, "--absent", "amount")).want(t, eventOf("c", "TR"))
}

func TestFilesWithoutAChangeRecordAreRefusedWithChanges(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	const file = `{"__operation":"UPDATE",` + wrappedRow + "}"
	m := flags(t, "--absent", "amount", "--changes", "insert")
	loadFor(t, s, file, m).wantRefusal(t, `"__operation"`, "name it __op")
	loadFor(t, s, "{"+wrappedRow+"}", m).wantRefusal(t, "--changes had no effect", "leave the flag out")
	loadFor(t, s, file, flags(t, "--absent", "amount")).want(t, eventOf("c", "TR"))
	loadFor(t, s, file, flags(t, "--absent", "amount", "--changes", "insert,update,delete,snapshot")).want(t, eventOf("c", "TR"))
	loadFor(t, s, `{"__deleted":false,`+wrappedRow+"}", m).wantRefusal(t, "no column for __op")

	sample, err := NewSample(s, &m)
	if err != nil {
		t.Fatal(err)
	}
	sample.Add(Record{JSON: []byte(file)})
	if err := sample.Check(); !strings.Contains(fmt.Sprint(err), "--changes had no effect") {
		t.Errorf("a new stream gave %v, want a refusal", err)
	}
}

func TestAChangedKeyIsRefusedHoweverItsPlaceIsWritten(t *testing.T) {
	const row = `"after":{"id":"ID","time":1799100000000,"card_id":"c"}`
	s := parseSchema(t, []byte(shopSchema))
	for _, c := range []struct{ header, line string }{
		{"", `{"iodebeziumop":"OP",` + row + `,"iodebeziumlsn":"LSN","iodebeziumtxtotalorder":"ID","iodebeziumtxdatacollectionorder":"ID"}`},
		{"", `{"op":"OP",` + row + `,"source":"{\"lsn\":LSN,\"event_serial_no\":ID}"}`},
		{"", `{"op":"OP",` + row + `,"source":"{'lsn': LSN}"}`},
		{"", `{"op":"OP",` + row + `,"source":{"lsn":{"long":LSN},"event_serial_no":{"long":ID}}}`},
		{"", `{"op":"OP",` + row + `,"source":{"changeLsn":LSN,"eventSerialNo":ID}}`},
		{"op,after.id,after.time,after.card_id,source\n", `OP,ID,1799100000000,c,"{""lsn"":LSN}"`},
	} {
		m := flags(t, "--flatten", "after", "--changes", "insert", "--absent", "amount")
		if strings.Contains(c.line, "'") { // Python's text is refused otherwise
			m.Ignore = []string{"source"}
		}
		record := func(op, id, lsn string) string {
			return strings.NewReplacer("OP", op, "ID", id, "LSN", lsn).Replace(c.line) + "\n"
		}
		deleted := c.header + record("c", "1", "10") + record("d", "1", "20")
		loadFor(t, s, deleted+record("c", "2", "20"), m).wantRefusal(t, "primary key")
		if o := loadFor(t, s, deleted+record("c", "2", "21"), m); o.err != nil || len(o.events) != 2 {
			t.Errorf("%s: a delete and an unrelated insert gave %+v", c.line, o)
		}
	}
}
