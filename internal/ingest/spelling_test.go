package ingest

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
)

const someDay, someMicros = 20_823, 1799100000_000_123

// Clusters hold keys, members and IDs in these spellings, which are those of every release.
func TestParquetKeepsItsSpellingsAndIsRefusedBesideAStream(t *testing.T) {
	type dated struct {
		ID   string `parquet:"id"`
		Time int64  `parquet:"time"`
		Day  int32  `parquet:"card_id,date"`
		At   int64  `parquet:"country,timestamp(microsecond)"`
	}
	s, file := parseSchema(t, []byte(shopSchema)), parquetOfRows(t, dated{"e", 1799100000000, someDay, someMicros})
	event := eventOf("2027-01-05", "2027-01-04T22:00:00Z")
	loadFor(t, s, file, Mapping{}).lacking("amount").want(t, event)
	loadFor(t, s, file, Mapping{BesideStreams: true}).wantRefusal(t, `"2027-01-05T00:00:00Z"`, "--verbatim card_id")
	loadFor(t, s, file, Mapping{BesideStreams: true, Verbatim: []string{"card_id"}}).lacking("amount").want(t, event)

	derived := Mapping{IDFrom: []string{"id", "country"}, Verbatim: []string{"card_id"}}
	event = strings.Replace(event, `"e"`, `"e/2027-01-04T22:00:00Z"`, 1)
	loadFor(t, s, file, derived).lacking("amount").want(t, event)
	derived.BesideStreams = true
	loadFor(t, s, file, derived).wantRefusal(t, "all its decimals", "--verbatim country")
	loadFor(t, s, parquetOfRows(t, dated{"e", 1799100000000, someDay, someMicros / 1000 * 1000}), derived).lacking("amount").want(t, event)
	derived.Verbatim = []string{"card_id", "id"}
	loadFor(t, s, file, derived).lacking("amount").want(t, event)
}

func TestAvroKeepsItsSpellingsAndATrialAsksToConfirmThem(t *testing.T) {
	avro := &avroType{kind: "record", fields: []avroField{
		{"id", &avroType{kind: "long"}},
		{"time", &avroType{kind: "int", logical: "date"}},
		{"card_id", &avroType{kind: "int", logical: "date"}},
		{"country", &avroType{kind: "long", logical: "timestamp-micros"}},
	}}
	var body []byte
	for _, n := range []int64{7, someDay, someDay, someMicros} {
		body = binary.AppendVarint(body, n)
	}
	record, err := avroToJSON(avro, body)
	if err != nil {
		t.Fatal(err)
	}
	s := parseSchema(t, []byte(shopSchema))
	for _, c := range []struct{ args, cure string }{
		{"", "--verbatim card_id"},
		{"--verbatim card_id", ""},
		{"--verbatim card_id --id-from id,country", "--verbatim country"},
		{"--verbatim card_id,country --id-from id,country", ""},
	} {
		sample, err := NewSample(s, new(flags(t, strings.Fields(c.args)...)))
		if err != nil || !sample.Add(record) {
			t.Fatal("the record is no event:", err)
		}
		if err := sample.CheckSpelling(); (err == nil) != (c.cure == "") || err != nil && !strings.Contains(err.Error(), c.cure) {
			t.Errorf("%q: got %v, want %q", c.args, err, c.cure)
		}
		event, err := sample.decoder.DecodeRecord(record, nil)
		const want = `"time":"2027-01-05T00:00:00Z","card_id":"2027-01-05T00:00:00Z","country":"2027-01-04T22:00:00.000123Z"}`
		if got := Show(s, event); err != nil || !strings.HasSuffix(got, want) {
			t.Errorf("%q: got %s and %v", c.args, got, err)
		}
	}
}

func TestOnePartOfAnIDIsConfirmedBesideABinaryPart(t *testing.T) {
	type ordered struct {
		Order []byte `parquet:"order"`
		Time  int64  `parquet:"time,timestamp(microsecond)"`
		Card  string `parquet:"card_id"`
	}
	s, file := parseSchema(t, []byte(shopSchema)), parquetOfRows(t, ordered{[]byte{0xff, 0, 0xfe}, someMicros, "c"})
	const event = `{"id":"ff00fe/2027-01-04T22:00:00Z","time":"2027-01-04T22:00:00Z","card_id":"c"}`
	m := Mapping{IDFrom: []string{"order", "time"}}
	loadFor(t, s, file, m).lacking("amount").want(t, event)
	m.BesideStreams = true
	loadFor(t, s, file, m).wantRefusal(t, "--verbatim time")
	m.Verbatim = []string{"order"}
	loadFor(t, s, file, m).wantRefusal(t, "--verbatim time")
	m.Verbatim = []string{"time"}
	loadFor(t, s, file, m).lacking("amount").want(t, event)
}

func TestATrialJudgesAvrosSpellingByItsTypes(t *testing.T) {
	optional := func(kind, logical string) *avroType {
		return &avroType{kind: "union", branches: []*avroType{{kind: "null"}, {kind: kind, logical: logical}}}
	}
	for name, c := range map[string]struct {
		part    *avroType
		value   int64
		refused bool
	}{
		"a null date":               {optional("int", "date"), 0, true},
		"null microseconds":         {optional("long", "timestamp-micros"), 0, true},
		"a whole millisecond":       {&avroType{kind: "long", logical: "timestamp-nanos"}, 1799100000_000_000_000, true},
		"null milliseconds":         {optional("long", "timestamp-millis"), 0, false},
		"a null without a spelling": {optional("long", ""), 0, false},
	} {
		long := &avroType{kind: "long"}
		var body []byte
		for _, n := range []int64{7, 1799100000000, 1, c.value, 0} {
			body = binary.AppendVarint(body, n)
		}
		fields := []avroField{{"id", long}, {"time", long}, {"card_id", long}, {"part", c.part}, {"unused", optional("int", "date")}}
		record, err := avroToJSON(&avroType{kind: "record", fields: fields}, body)
		if err != nil {
			t.Fatal(err)
		}
		sample, err := NewSample(parseSchema(t, []byte(shopSchema)), &Mapping{IDFrom: []string{"id", "part"}})
		if err != nil || !sample.Add(record) {
			t.Fatal(name, "is no event:", err)
		}
		if err := sample.CheckSpelling(); (err != nil) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestADecimalThatEndsInZeroIsConfirmedInBothFormats(t *testing.T) {
	s := parseSchema(t, []byte(shopSchema))
	for cents, differs := range map[int32]bool{1250: true, 1225: false} {
		file := parquetFile(t, struct {
			ID   string `parquet:"id"`
			Time int64  `parquet:"time"`
			Card int32  `parquet:"card_id,decimal(2:4)"`
		}{"e", 1799100000000, cents})
		if o := loadFor(t, s, file, Mapping{BesideStreams: true}); strings.Contains(fmt.Sprint(o.bad), "without its last zeros") != differs {
			t.Errorf("%d in Parquet: got %+v", cents, o)
		}
		var w recordWriter
		w.decimal([]byte{byte(cents >> 8), byte(cents)}, 2)
		price, _ := w.result()
		record := Record{JSON: []byte(expand(`{ROW,"type":"view"}`))}.With("x", price)
		if v := judgeRecord(t, record, "--rename x=card"); (v.flagged == "ambiguous spelling of card:actions") != differs || judgeRecord(t, record, "--rename x=card --verbatim card").flagged != "" {
			t.Errorf("%d in Avro: got %+v", cents, v)
		}
	}
}

func TestDebeziumsDateInAvroIsNoKeyUntilConfirmed(t *testing.T) {
	avro, err := avroNames{}.parse(`{"type":"record","name":"r","fields":[{"name":"id","type":"int"},{"name":"time","type":"long"},
		{"name":"card_id","type":{"type":"int","connect.name":"io.debezium.time.Date"}},{"name":"amount","type":"int"}]}`)
	if err != nil {
		t.Fatal(err)
	}
	var body []byte
	for _, n := range []int64{7, 1799100000000, someDay, 1} {
		body = binary.AppendVarint(body, n)
	}
	record, _ := avroToJSON(avro, body)
	for args, isAmbiguous := range map[string]bool{"": true, "--verbatim card_id": false} {
		d := decoderWith(t, shopSchema, args)
		if _, err := d.DecodeRecord(record, nil); err != nil || (len(d.Lacks()) > 0) != isAmbiguous {
			t.Errorf("%q: got %+v and %v", args, d.Lacks(), err)
		}
	}
}
