package ingest

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/sr"
)

const cartsSchema = `
fields: {card: string, paid_at: time, skus: list}
entities:
  card: {key: card, objects: {net: {counter: {at: paid_at}, keep: 1d, bucket: 1h}, skus: {distinct: {of: skus}, keep: 1d, bucket: 1h}}}`

const (
	sentAt, paidAt = 1799100000000, 1799096400123
	cartEvent      = `{"id":"e","time":"2027-01-04T22:00:00Z","card":"c","paid_at":1799096400123,"skus":"[12,7]"}`
)

func cartInParquet[Time, List any](t *testing.T, paid Time, skus List) outcome {
	type row struct {
		ID     string `parquet:"id"`
		Time   int64  `parquet:"time"`
		Card   string `parquet:"card"`
		PaidAt Time   `parquet:"paid_at"`
		SKUs   List   `parquet:"skus"`
	}
	return loadFor(t, parseSchema(t, []byte(cartsSchema)), parquetOfRows(t, row{"e", sentAt, "c", paid, skus}), Mapping{})
}

func TestTimesAndListsFromParquet(t *testing.T) {
	cartInParquet(t, time.UnixMilli(paidAt), `["7", 12]`).want(t, cartEvent)
	cartInParquet(t, int64(paidAt), []byte(`[7, 12]`)).want(t, cartEvent)
	cartInParquet(t, "2027-01-04T22:00:00.123+01:00", `[7, 12]`).want(t, cartEvent)
	cartInParquet(t, int64(paidAt), []string{"7", "12"}).wantRefusal(t, "is a Parquet list")
}

func wantCart(t *testing.T, name string, record Record) {
	t.Helper()
	event, err := decoderWith(t, cartsSchema, "").DecodeRecord(record, nil)
	if got := Show(parseSchema(t, []byte(cartsSchema)), event); err != nil || got != cartEvent {
		t.Errorf("%s gives %s and %v, want %s", name, got, err, cartEvent)
	}
}

func TestTimesAndListsFromAvro(t *testing.T) {
	const texts, numbers = "\x04\x027\x0412\x00", "\x02\x0e\x02\x18\x00" // the second has two blocks
	for _, c := range []struct{ timeType, time, listType, list string }{
		{`"long"`, varint(paidAt), `{"type": "array", "items": "string"}`, texts},
		{`{"type": "long", "logicalType": "timestamp-millis"}`, varint(paidAt), `{"type": "array", "items": "long"}`, numbers},
		{`["null", {"type": "long", "logicalType": "timestamp-micros"}]`, "\x02" + varint(paidAt*1000+9), `["null", {"type": "array", "items": "int"}]`, "\x02" + numbers},
		{`{"type": "long", "logicalType": "timestamp-nanos"}`, varint(paidAt * 1e6), `{"type": "array", "items": ["null", "long"]}`, "\x06\x02\x0e\x00\x02\x18\x00"},
	} {
		r := newFakeRegistry(t)
		r.schemas++
		r.SeedSchema("a-value", 1, r.schemas, sr.Schema{Schema: fmt.Sprintf(`{"type": "record", "name": "Cart", "fields": [{"name": "id", "type": "string"},
			{"name": "time", "type": "long"}, {"name": "card", "type": "string"}, {"name": "paid_at", "type": %s}, {"name": "skus", "type": %s}]}`, c.timeType, c.listType)})
		wantCart(t, c.timeType+" with "+c.listType, r.read(r.connect("", ""), "\x02e"+varint(sentAt)+"\x02c"+c.time+c.list))
	}
}

func TestTimesAndListsFromProtobuf(t *testing.T) {
	for fields, body := range map[string]string{
		"sint64 paid_at = 4; repeated string skus = 5;":                   "\x20" + varint(paidAt) + nested(5, "7") + nested(5, "12"),
		"google.protobuf.Timestamp paid_at = 4; repeated int64 skus = 5;": nested(4, "\x08"+varint(paidAt/2000)+"\x10"+varint(123e6/2)) + nested(5, "\x07\x0c"),
	} {
		r := newFakeRegistry(t)
		r.addProtobuf("a-value", 1, proto3+`import "google/protobuf/timestamp.proto"; message Cart { string id = 1; sint64 time = 2; string card = 3; `+fields+"}")
		wantCart(t, fields, r.read(r.connect("", ""), "\x00"+nested(1, "e")+"\x10"+varint(sentAt)+nested(3, "c")+body))
	}
}
