package ingest

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go/deprecated"
)

const (
	noticeSchema = `
fields: {card: string, paid_at: int}
entities: {card: {key: card, objects: {notices: {sequence: {fields: [paid_at], limit: 10}, keep: 30d}}}}`
	// elevenOClock counts the milliseconds that a clock shows at 11:00 on 2027-01-05. In Tokyo that is 02:00 UTC.
	elevenOClock = 1799146800000
	paidInTokyo  = `"paid_at":1799114400000`
	paidInUTC    = `"paid_at":1799146800000`
	tokyoNotice  = `{"id":"n","time":"2027-01-05T02:00:00Z","card":"c",` + paidInTokyo + "}"
)

func TestALocalTimestampInAFieldIsPlacedInTheZone(t *testing.T) {
	type row struct {
		ID     string `parquet:"id"`
		Time   int64  `parquet:"time,timestamp(millisecond)"`
		Card   string `parquet:"card"`
		PaidAt int64  `parquet:"paid_at,optional,timestamp(microsecond:local)"`
		Unused int64  `parquet:"exported_at,optional,timestamp(microsecond:local)"`
	}
	s, tokyo := parseSchema(t, []byte(noticeSchema)), Mapping{TimeZone: "Asia/Tokyo"}
	paid := parquetFile(t, row{"n", 1799114400000, "c", elevenOClock * 1000, 1})
	loadFor(t, s, paid, tokyo).want(t, tokyoNotice)
	loadFor(t, s, paid, Mapping{}).wantRefusal(t, "paid_at", "--time-zone")

	// A day without values needs no other flags than the others.
	unpaid := parquetFile(t, row{ID: "n", Time: 1799114400000, Card: "c"})
	for _, m := range []Mapping{tokyo, {}} {
		loadFor(t, s, unpaid, m).lacking("paid_at").want(t, `{"id":"n","time":"2027-01-05T02:00:00Z","card":"c"}`)
	}
}

func TestFieldsFollowTheTimeWhereTheFormatNamesNoZone(t *testing.T) {
	s, local := parseSchema(t, []byte(noticeSchema)), []string{"--time-format", "local-milliseconds", "--time-zone", "Asia/Tokyo"}
	const nanos = 11 * 3600_000_000_000
	impala := deprecated.Int96{nanos & (1<<32 - 1), nanos >> 32, 2461411}
	loadFor(t, s, parquetFile(t, struct {
		ID     string           `parquet:"id"`
		Time   deprecated.Int96 `parquet:"time"`
		Card   string           `parquet:"card"`
		PaidAt deprecated.Int96 `parquet:"paid_at"`
	}{"n", impala, "c", impala}), flags(t, local...)).want(t, tokyoNotice)

	type labelled struct {
		ID     string `parquet:"id"`
		Time   int64  `parquet:"time,timestamp(millisecond)"`
		Card   string `parquet:"card"`
		PaidAt int64  `parquet:"paid_at,timestamp(millisecond)"`
	}
	loadFor(t, s, parquetFile(t, labelled{"n", elevenOClock, "c", elevenOClock}), flags(t, local...)).want(t, tokyoNotice)
	loadFor(t, s, parquetFile(t, struct {
		ID     string `parquet:"id"`
		Time   int64  `parquet:"time"`
		Card   string `parquet:"card"`
		PaidAt int64  `parquet:"paid_at,timestamp(millisecond)"`
	}{"n", elevenOClock, "c", 1799114400000}), flags(t, local...)).want(t, tokyoNotice)

	numbers := fmt.Sprintf(`{"id":"n","time":%d,"card":"c","paid_at":%[1]d}`, elevenOClock)
	loadFor(t, s, numbers, flags(t, append(local, "--time-fields", "paid_at")...)).want(t, tokyoNotice)
	loadFor(t, s, numbers, flags(t, append(local, "--time-fields", "card")...)).wantRefusal(t, "only an int")
	text := "id,time,card,paid_at\nn,2027-01-05 11:00,c,2027-01-05 11:00\n"
	loadFor(t, s, text, flags(t, "--time-zone", "Asia/Tokyo", "--time-fields", "paid_at")).want(t, tokyoNotice)
}

func TestAvrosTimestampsInANumberField(t *testing.T) {
	s := parseSchema(t, []byte(noticeSchema))
	tokyo, localNumbers := Mapping{TimeZone: "Asia/Tokyo"}, Mapping{TimeZone: "Asia/Tokyo", TimeFormat: "local-milliseconds"}
	for _, c := range []struct {
		annotation string
		value      int64
		mapping    Mapping
		want       string
	}{
		{`"logicalType": "local-timestamp-micros"`, elevenOClock*1000 + 7, tokyo, paidInTokyo},
		{`"logicalType": "local-timestamp-millis"`, elevenOClock, Mapping{}, "paid_at: \"2027-01-05T11:00:00\" has no time zone"},
		{`"logicalType": "timestamp-millis"`, elevenOClock, localNumbers, paidInUTC},
		{`"connect.name": "io.debezium.time.Timestamp"`, elevenOClock, localNumbers, paidInTokyo},
		{`"connect.name": "io.debezium.time.MicroTimestamp"`, elevenOClock * 1000, localNumbers, paidInTokyo},
		{`"connect.name": "io.debezium.time.Timestamp"`, elevenOClock, Mapping{}, paidInUTC},
	} {
		written, err := avroNames{}.parse(`{"type": "record", "name": "Notice", "fields": [{"name": "id", "type": "string"}, {"name": "time", "type": "long"},
			{"name": "card", "type": "string"}, {"name": "paid_at", "type": ["null", {"type": "long", ` + c.annotation + `}]}]}`)
		if err != nil {
			t.Fatal(err)
		}
		record, err := avroToJSON(written, []byte("\x02n"+varint(elevenOClock)+"\x02c\x02"+varint(c.value)))
		if err != nil {
			t.Fatal(err)
		}
		decoder, err := NewDecoder(s, &c.mapping)
		if err != nil {
			t.Fatal(err)
		}
		event, err := decoder.DecodeRecord(record, nil)
		if got := fmt.Sprint(Show(s, event), err); !strings.Contains(got, c.want) {
			t.Errorf("%s with %q: got %s, want %s", c.annotation, c.mapping.TimeFormat, got, c.want)
		}
	}
}

func TestProtobufsTimestampInANumberField(t *testing.T) {
	r := newFakeRegistry(t)
	r.addProtobuf("a-value", 1, proto3+`import "google/protobuf/timestamp.proto";
		message M { string id = 1; google.protobuf.Timestamp time = 2; string card = 3; google.protobuf.Timestamp paid_at = 4; }`)
	eleven := string(binary.AppendUvarint([]byte{8}, elevenOClock/1000))
	notice := "\x00" + nested(1, "n") + nested(2, eleven) + nested(3, "c")
	for _, m := range []Mapping{{}, {TimeZone: "Asia/Tokyo"}, {TimeFields: []string{"paid_at"}}, {TimeFields: []string{"paid_at"}, TimeZone: "Asia/Tokyo", TimeFormat: "local-seconds"}} {
		s := parseSchema(t, []byte(noticeSchema))
		decoder, err := NewDecoder(s, &m)
		if err != nil {
			t.Fatal(err)
		}
		for paidAt, want := range map[string]string{"": `"card":"c"}`, nested(4, eleven): paidInUTC, nested(4, eleven+"\x10\x07"): paidInUTC} {
			event, err := decoder.DecodeRecord(r.read(r.connect("", ""), notice+paidAt), nil)
			if got := Show(s, event); err != nil || !strings.Contains(got, want) {
				t.Errorf("%+v: got %s, %v, want %s", m, got, err, want)
			}
		}
	}
}
