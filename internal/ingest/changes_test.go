package ingest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestAChangeRecordMeansTheSameInAFileAndAStream(t *testing.T) {
	const (
		row     = `{"id":"e","time":1799100000000,"card_id":"c","country":"TR"}`
		canal   = `{"database":"d","table":"t","id":7,"es":1799100000000,"ts":1799100000000,`
		binlog  = `{"id":"name:shop;file:bin.000003;pos:4015","time":1799100000000,"iodebeziumop":"c",`
		maxwell = `{"database":"d","table":"t",`
	)
	s := parseSchema(t, []byte(shopSchema))
	for _, c := range []struct {
		record, args string
		want         error
	}{
		{`{"before":null,"after":ROW,"op":"c"}`, "--flatten after", nil},
		{`{"op" : "u", "after": ROW}`, "--flatten after", NoEventError{Change: Update}},
		{`{"op":"u","after":ROW}`, "--flatten after --changes update", nil},
		{`{"schema":{},"payload":{"before":{},"after":null,"op":"d"}}`, "--flatten payload.after", NoEventError{Change: Delete}},
		{`{"payload":"{\"after\":{},\"op\":\"u\"}"}`, "--flatten payload.after", NoEventError{Change: Update}},
		{`{"after":ROW,"op":"r"}`, "--flatten after", NoEventError{Change: Snapshot}},
		{`{"after":ROW,"op":"c","source":{"snapshot":true}}`, "--flatten after", NoEventError{Change: Snapshot}},
		{`{"after":ROW,"op":"c","source":{"snapshot":"first"}}`, "--flatten after", NoEventError{Change: Snapshot}},
		{`{"after":ROW,"op":"c","source":{"snapshot":"incremental"}}`, "--flatten after --ignore source", NoEventError{Change: Snapshot}},
		{`{"payload":{"after":ROW,"op":"c","source":{"snapshot":"last"}}}`, "--flatten payload.after", NoEventError{Change: Snapshot}},
		{`{"id":1,"__op":"c","__source_snapshot":"last_in_data_collection"}`, "", NoEventError{Change: Snapshot}},
		{`{"iodebeziumop":"c","iodebeziumsnapshot":"true","data":{"after":ROW}}`, "--flatten data.after", NoEventError{Change: Snapshot}},
		{`{"after":ROW,"op":"c","source":{"snapshot":"true"}}`, "--flatten after --changes insert,snapshot", nil},
		{`{"after":ROW,"op":"c","source":{"snapshot":"false"}}`, "--flatten after", nil},
		{`{"after":ROW,"op":"c","source":{"snapshot":false}}`, "--flatten after", nil},
		{`{"after":ROW,"op":"c","source":{"snapshot":null},"extra":{"source":{"snapshot":true}}}`, "--flatten after", nil},
		{`{"row":ROW,"source":{"snapshot":true}}`, "--flatten row", nil},
		{`{"after":ROW,"op":"x","source":{}}`, "--flatten after", ErrUnreadRows},
		{`{"op":"m","source":{},"message":{}}`, "--flatten after", NoEventError{Change: marker}},
		{`{"op":"m","source":{},"row":ROW}`, "--flatten row", nil},
		{`{"op":"m","source":null,"message":"hello","row":ROW}`, "--flatten row", nil},
		{`{"op":"m","before":{},"after":{},"row":ROW}`, "--flatten row", nil},
		{`{"iodebeziumop":"m","data":{"message":{}}}`, "--flatten data.after", NoEventError{Change: marker}},
		{`{"iodebeziumop":"u","data":{"after":ROW}}`, "--flatten data.after", NoEventError{Change: Update}},
		{binlog + `"data":{"after":{"key":"e","card_id":"c","country":"TR"}}}`, "--flatten data.after", ErrUnfitMapping},
		{binlog + `"data":{"after":{"key":"e","card_id":"c","country":"TR"}}}`, "--flatten data.after --id-from data.after.key", nil},
		{`{"id":1,"__op":"u"}`, "", NoEventError{Change: Update}},
		{`{"id":1,"__deleted":"true"}`, "", NoEventError{Change: Delete}},
		{`{"after":ROW,"op":"c","source":{"ts_ms":1799100000000},"ts_ms":1799100000001}`, "--flatten after --rename source.ts_ms=time", nil},
		{`{"after":ROW,"op":"c","source":{"ts_ms":1799100000000},"ts_ms":1799100000001}`, "--flatten after --rename ts_ms=time", ErrUnfitMapping},
		{`{"after":ROW,"op":"c","source":{"app":"shop"},"ts_ms":1799100000000}`, "--flatten after --rename ts_ms=time", ErrUnfitMapping},
		{`{"after":ROW,"op":"c","source":{"app":"shop"},"ts_ms":1799100000000}`, "--flatten after --rename ts_ms=time --verbatim time", nil},
		{maxwell + `"type":"update","data":ROW,"old":{}}`, "--flatten data", NoEventError{Change: Update}},
		{maxwell + `"type":"delete","xid":7,"commit":true,"data":ROW}`, "--flatten data", NoEventError{Change: Delete}},
		{maxwell + `"type":"bootstrap-insert","data":ROW}`, "--flatten data", NoEventError{Change: Snapshot}},
		{canal + `"isDdl":false,"type":"DELETE","data":[ROW]}`, "--flatten data.0 --id-from data.0.id", NoEventError{Change: Delete}},
		{maxwell + `"type":"insert","data":ROW}`, "--flatten data", nil},
		{maxwell + `"type":"update","data":ROW}`, "--flatten data", ErrUnfitMapping},
		{maxwell + `"type":"delete","data":ROW}`, "--flatten data", ErrUnfitMapping},
		{maxwell + `"type":"bootstrap-start","data":{}}`, "--flatten data", NoEventError{Change: marker}},
		{maxwell + `"type":"table-alter","sql":"ALTER"}`, "--flatten data", NoEventError{Change: marker}},
		{canal + `"isDdl":true,"type":"ALTER","data":null}`, "--flatten data.0", NoEventError{Change: marker}},
		{canal + `"isDdl":false,"type":"INSERT","data":[ROW]}`, "--flatten data.0 --id-from data.0.id", nil},
		{canal + `"isDdl":false,"type":"INSERT","data":[ROW]}`, "--flatten data.0 --id-from data.0.id --rename ts=time", ErrUnfitMapping},
		{canal + `"isDdl":false,"type":"INSERT","data":[{"card_id":"c"}]}`, "--flatten data.0 --rename es=time", ErrUnfitMapping},
		{canal + `"isDdl":false,"type":"INSERT","data":[ROW,ROW]}`, "--rename data.0.id=id,es=time,data.0.card_id=card_id", ErrUnreadRows},
		{`{"rows":[ROW,ROW]}`, "--flatten rows.0", ErrUnreadRows},
		{`{"op":"u","before":5,"after":6,"row":ROW}`, "--flatten row", nil},
		{`{"op":"d","before":5,"after":null,"row":ROW}`, "--flatten row", nil},
		{`{"op":"d","before":null,"after":null,"row":ROW}`, "--flatten row", nil},
		{`{"op":"d","before":{},"after":null,"row":ROW}`, "--flatten row", ErrUnfitMapping},
		{maxwell + `"type":"update","data":{},"row":ROW}`, "--flatten row", ErrUnfitMapping},
		{`{"after":{"op":"u","before":{},"id":"e","time":1799100000000,"card_id":"c","country":"TR"},"op":"c"}`, "--flatten after", nil},
		{`{"type":"update","table":"7","data":ROW}`, "--flatten data", nil},
		{`{"op":"change_email","source":"web","before":{},"after":{},"row":ROW}`, "--flatten row", nil},
		{`{"op":"change_email","source":{},"before":null,"after":{},"row":ROW}`, "--flatten row", nil},
		{`{"op":"change_email","source":"web","after":ROW}`, "--flatten after", nil},
		{`{"op":"change_email","source":{},"after":ROW}`, "--flatten after --ignore op", nil},
		{`{"op":"u","source":{},"after":ROW}`, "--flatten after --ignore op", NoEventError{Change: Update}},
		{`{"id":1,"op":"change_email","before":null,"__op":"u"}`, "", NoEventError{Change: Update}},
	} {
		record, m := strings.ReplaceAll(c.record, "ROW", row), flags(t, strings.Fields(c.args+" --absent amount")...)
		decoder, err := NewDecoder(s, &m)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := decoder.Decode(record, nil); !errors.Is(err, c.want) {
			t.Errorf("%s with %s: got %v, want %v", c.record, c.args, err, c.want)
		}
		if o := loadFor(t, s, record, m); c.want == nil {
			o.want(t, eventOf("c", "TR"))
		} else if len(o.events) > 0 || o.err == nil && len(o.bad) == 0 && !errors.Is(c.want, NoEventError{Change: marker}) {
			t.Errorf("%s with %s: as a file it gave %+v", c.record, c.args, o)
		}
	}
}

func TestALedgersColumnsAreNoChangeRecord(t *testing.T) {
	const ledger = "id,time,card_id,country,op,source,before,after\ne,1799100000000,c,TR,open,web,,5\ne,1799100000000,c,ZA,open,,,5\n"
	loadFor(t, parseSchema(t, []byte(shopSchema)), ledger, flags(t, "--absent", "amount")).want(t, eventOf("c", "TR"), eventOf("c", "ZA"))
}

func TestNoChangeIsTimedByItsSending(t *testing.T) {
	const row = `"id":"e","card_id":"c","at":1799100000000`
	s := parseSchema(t, []byte(shopSchema))
	for _, c := range []struct {
		members, opHeader, flatten string
		sent                       []string // beside the record's timestamp
		isOrdinary                 bool
	}{
		{members: `"op":"c","source":{},"after":{ROW}`, flatten: "after", sent: []string{"ts_ms"}},
		{members: `"op":"c","after":{ROW}`, flatten: "after"},
		{members: `"iodebeziumop":"c","data":{"after":{ROW}}`, flatten: "data.after"},
		{members: `"__op":"c",ROW`, sent: []string{"__ts_ms"}},
		{members: `ROW`, opHeader: "c", sent: []string{"__ts_ms", "kafka:headers.__ts_ms"}},
		{members: `"database":"d","table":"t","type":"insert","data":{ROW}`, flatten: "data", sent: []string{"push_ts"}},
		{members: `"isDdl":false,"type":"INSERT","data":[{ROW}]`, flatten: "data.0", sent: []string{"ts"}},
		{members: `ROW`, isOrdinary: true},
		{members: `"op":"c","source":"web","before":null,ROW`, sent: []string{"ts_ms"}, isOrdinary: true},
	} {
		inRow := strings.TrimPrefix(c.flatten+".at", ".")
		for _, column := range append(c.sent, TimestampColumn, inRow) {
			m := Mapping{Rename: map[string]string{column: "time"}, Flatten: strings.Fields(c.flatten), Ignore: []string{"type"}}
			decoder, err := NewDecoder(s, &m)
			if err != nil {
				t.Fatal(err)
			}
			record := fmt.Sprintf(`{%s,%q:1799100000000}`, strings.ReplaceAll(c.members, "ROW", row), column)
			want := ErrUnfitMapping
			if c.isOrdinary || column == inRow {
				want = nil
			}
			if _, err := decoder.DecodeRecord(Record{JSON: []byte(record), Headers: Headers{Op: c.opHeader}}, nil); !errors.Is(err, want) {
				t.Errorf("%s timed by %s: got %v, want %v", record, column, err, want)
			} else if err != nil && !strings.Contains(err.Error(), "--verbatim time") {
				t.Errorf("%s timed by %s: no cure for a record without another time: %v", record, column, err)
			}
			m.Verbatim = []string{"time"}
			if decoder, err = NewDecoder(s, &m); err != nil {
				t.Fatal(err)
			}
			if event, err := decoder.DecodeRecord(Record{JSON: []byte(record), Headers: Headers{Op: c.opHeader}}, nil); err != nil || event.Time.UnixMilli() != 1799100000000 {
				t.Errorf("%s timed by %s, confirmed: got %v and %v", record, column, event.Time, err)
			}
		}
	}
}

func TestAFilesUpdatesAreBadUntilChangesSaysWhatCounts(t *testing.T) {
	type after struct {
		ID      string `parquet:"id"`
		Time    int64  `parquet:"time"`
		Card    string `parquet:"card_id"`
		Country string `parquet:"country"`
	}
	type change struct {
		Op    string `parquet:"op"`
		After after  `parquet:"after"`
	}
	const line = `{"op":%q,"after":{"id":"e","time":1799100000000,"card_id":"c","country":%q}}` + "\n"
	s := parseSchema(t, []byte(shopSchema))
	for _, file := range []string{
		fmt.Sprintf(line+line, "c", "TR", "u", "ZA"),
		"op,after.id,after.time,after.card_id,after.country\nc,e,1799100000000,c,TR\nu,e,1799100000000,c,ZA\n",
		parquetOfRows(t, change{"c", after{"e", 1799100000000, "c", "TR"}}, change{"u", after{"e", 1799100000000, "c", "ZA"}}),
	} {
		o := loadFor(t, s, file, flags(t, "--flatten", "after"))
		if len(o.events) != 1 || len(o.bad) != 1 {
			t.Errorf("got %+v", o)
		}
		loadFor(t, s, o.rejects, flags(t, "--flatten", "after")).wantRefusal(t, "--changes insert,update")
		loadFor(t, s, file, flags(t, "--flatten", "after", "--changes", "insert")).lacking("amount").want(t, eventOf("c", "TR"))
		loadFor(t, s, file, flags(t, "--flatten", "after", "--changes", "insert,update")).lacking("amount").want(t, eventOf("c", "TR"), eventOf("c", "ZA"))
	}
}

func TestAChangedKeyInAFileIsRefused(t *testing.T) {
	type after struct {
		ID   string `parquet:"id"`
		Time int64  `parquet:"time"`
		Card string `parquet:"card_id"`
	}
	type source struct {
		LSN int `parquet:"lsn"`
	}
	type change struct {
		Op     string `parquet:"op"`
		After  after  `parquet:"after"`
		Source source `parquet:"source"`
	}
	asText := func(header, line string) func(...change) string {
		return func(changes ...change) string {
			text := header
			for _, c := range changes {
				text += fmt.Sprintf(line+"\n", c.Op, c.After.ID, c.Source.LSN)
			}
			return text
		}
	}
	const row = `"after":{"id":%q,"time":1799100000000,"card_id":"c"}`
	of := func(op, id string, lsn int) change { return change{op, after{id, 1799100000000, "c"}, source{lsn}} }
	first, deleted, rekeyed := of("c", "1", 10), of("d", "1", 20), of("c", "2", 20)
	s, m := parseSchema(t, []byte(shopSchema)), flags(t, "--flatten", "after", "--changes", "insert", "--absent", "amount")
	for name, write := range map[string]func(...change) string{
		"JSON":        asText("", `{"op":%q,`+row+`,"source":{"lsn":%d,"table":"t"}}`),
		"CloudEvents": asText("", `{"iodebeziumop":%q,`+row+`,"iodebeziumlsn":%d}`),
		"CSV":         asText("op,after.id,after.time,after.card_id,source.lsn\n", "%s,%s,1799100000000,c,%d"),
		"Parquet":     func(changes ...change) string { return parquetOfRows(t, changes...) },
	} {
		t.Run(name, func(t *testing.T) {
			loadFor(t, s, write(first, deleted, rekeyed), m).wantRefusal(t, "primary key")
			files := NewFiles(s, &m)
			loadNext(t, files, "b", write(rekeyed))
			loadNext(t, files, "a", write(first, deleted))
			if _, err := files.Check(); err == nil || !strings.Contains(err.Error(), "the insert at b:") {
				t.Errorf("in two files: %v", err)
			}
			for want, changes := range map[int][]change{1: {first, deleted}, 2: {first, rekeyed}, 3: {first, deleted, of("c", "2", 21), of("c", "3", 21)}} {
				if o := loadFor(t, s, write(changes...), m); o.err != nil || len(o.events) != want {
					t.Errorf("got %+v, want %d events", o, want)
				}
			}
		})
	}
}

// SQL Server's connector numbers the two records of one change.
func TestAChangedKeyIsRefusedThoughItsRecordsAreNumbered(t *testing.T) {
	const row = `"after":{"id":%q,"time":1799100000000,"card_id":"c"}`
	s, m := parseSchema(t, []byte(shopSchema)), flags(t, "--flatten", "after", "--changes", "insert", "--absent", "amount")
	for _, line := range []string{
		`{"op":%q,` + row + `,"source":{"change_lsn":%q,"event_serial_no":%d}}` + "\n",
		`{"iodebeziumop":%q,` + row + `,"iodebeziumchangelsn":%q,"iodebeziumeventserialno":%d}` + "\n",
	} {
		deleted := fmt.Sprintf(line, "c", "1", "27:758:3", 1) + fmt.Sprintf(line, "d", "1", "27:ac0:2", 1)
		loadFor(t, s, deleted+fmt.Sprintf(line, "c", "2", "27:ac0:2", 2), m).wantRefusal(t, "primary key")
		if o := loadFor(t, s, deleted+fmt.Sprintf(line, "c", "2", "27:ac0:5", 1), m); o.err != nil || len(o.events) != 2 {
			t.Errorf("got %+v, want 2 events", o)
		}
	}
}

func TestCanalsTypesAreNoValuesForANull(t *testing.T) {
	decoder, err := NewDecoder(parseSchema(t, []byte(shopSchema)), new(flags(t, strings.Fields("--flatten data.0 --rename es=time --id-from data.0.key --ignore type")...)))
	if err != nil {
		t.Fatal(err)
	}
	event, err := decoder.Decode(`{"data":[{"key":"1","card_id":"c","amount":null}],"es":1799100000000,"isDdl":false,"type":"INSERT",`+
		`"mysqlType":{"key":"bigint","card_id":"varchar(32)","amount":"int"},"sqlType":{"key":-5,"card_id":12,"amount":4}}`, nil)
	if err != nil || len(event.Fields) != 1 {
		t.Errorf("got %v and %v, want only the card", event.Fields, err)
	}
}

// Spreadsheets and pandas write booleans with capitals, and some warehouses do so with names.
func TestCapitalsHideNoUnwrappedChangeRecord(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	for _, c := range []struct{ header, insert, other string }{
		{"__deleted", "False", "True"},
		{"__op,__source_snapshot", "c,FALSE", "c,TRUE"},
		{"__OP", "c", "d"},
		{"__OP,__SOURCE_SNAPSHOT", "c,false", "c,last"},
		{"IODEBEZIUMOP", "c", "u"},
	} {
		file := fmt.Sprintf("ID,TIME,CARD_ID,COUNTRY,%s\ne,1799100000000,c,TR,%s\ne,1799100000000,c,ZA,%s\n", c.header, c.insert, c.other)
		loadFor(t, s, file, flags(t, "--changes", "insert", "--absent", "amount,__op,__lsn")).want(t, eventOf("c", "TR"))
		loadFor(t, s, file, flags(t, "--changes", "insert,update,delete,snapshot", "--absent", "amount")).want(t, eventOf("c", "TR"), eventOf("c", "ZA"))
		if o := loadFor(t, s, file, flags(t, "--absent", "amount,__op")); len(o.events) != 1 || len(o.bad) != 1 {
			t.Errorf("without --changes, %q gave %+v, want an event and a bad row", file, o)
		}
	}
	loadFor(t, s, "ID,CARD_ID,__OP,__TS_MS\ne,c,c,1799100000000\n", flags(t, "--rename", "__TS_MS=time", "--absent", "amount,country")).wantRefusal(t, "when the connector sent")
}
