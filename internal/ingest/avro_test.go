package ingest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"
)

const avroPayment = `{"type": "record", "name": "Payment", "fields": [
	{"name": "id", "type": "string"},
	{"name": "time", "type": {"type": "long", "logicalType": "%s"}},
	{"name": "amount", "type": {"type": "bytes", "logicalType": "decimal", "precision": 18, "scale": 2}},
	{"name": "score", "type": ["null", "float"]},
	{"name": "card", "type": "Card"}]}`

// avroRecord encodes by hand, as the specification says, so that the test doesn't rest on the library that it tests.
func avroRecord(schemaID uint32, time, cents int64, score float32) []byte {
	text := func(dst, s []byte) []byte { return append(binary.AppendVarint(dst, int64(len(s))), s...) }
	record := text(binary.BigEndian.AppendUint32([]byte{0}, schemaID), []byte("p1"))
	record = text(binary.AppendVarint(record, time), append([]byte{0}, big.NewInt(cents).Bytes()...))
	if score == 0 {
		record = append(record, 0)
	} else {
		record = binary.LittleEndian.AppendUint32(append(record, 2), math.Float32bits(score))
	}
	return text(record, []byte("c1"))
}

func TestAvroThroughARegistry(t *testing.T) {
	server := srfake.New()
	defer server.Close()
	server.SeedSchema("card", 1, 1, sr.Schema{Schema: `{"type": "record", "name": "Card", "fields": [{"name": "id", "type": "string"}]}`})
	for id, timeType := range map[int]string{2: "timestamp-micros", 3: "local-timestamp-millis"} {
		references := []sr.SchemaReference{{Name: "Card", Subject: "card", Version: 1}}
		server.SeedSchema(timeType, 1, id, sr.Schema{Schema: fmt.Sprintf(avroPayment, timeType), References: references})
	}
	server.SeedSchema("json", 1, 4, sr.Schema{Schema: `{"type": "object"}`, Type: sr.TypeJSON})
	server.SeedSchema("proto", 1, 5, sr.Schema{Schema: `syntax = "proto3";`, Type: sr.TypeProtobuf})
	client, err := sr.NewClient(sr.URLs(server.URL()))
	if err != nil {
		t.Fatal(err)
	}
	registry := NewRegistry(client)
	s := parseSchema(t, []byte("fields: {card_id: string, amount: decimal(2), score: float}\n"+
		"entities: {card: {key: card_id, objects: {spend: {counter: {sum: amount}, keep: 1h, bucket: 1m}}}}"))
	read := func(record []byte, zone string) (string, error) {
		decoder, err := NewDecoder(s, &Mapping{TimeZone: zone})
		if err != nil {
			t.Fatal(err)
		}
		text, err := registry.JSON(t.Context(), record)
		if err != nil {
			return "", err
		}
		event, err := decoder.Decode(string(text), nil)
		return Show(s, event), err
	}

	const noon, plain = 1799150400000, `{"id":"p1","time":"2027-01-05T12:00:00Z","card_id":"c1"}`
	good := avroRecord(2, noon*1000, 1299, 0.1)
	for name, c := range map[string]struct {
		record     []byte
		zone, want string
	}{
		"all types":          {good, "", `{"id":"p1","time":"2027-01-05T12:00:00Z","card_id":"c1","amount":12.99,"score":0.1}`},
		"a large decimal":    {avroRecord(2, noon*1000, 900719925474099301, 0), "", `"amount":9007199254740993.01}`},
		"a local time":       {avroRecord(3, noon, 1, 0), "Europe/Paris", `"time":"2027-01-05T11:00:00Z"`},
		"one without a zone": {avroRecord(3, noon, 1, 0), "", "--time-zone"},
		"not a number":       {avroRecord(2, noon*1000, 1, float32(math.NaN())), "", "score: "},
		"cut short":          {good[:len(good)-1], "", "doesn't fit its Avro schema"},
		"too long":           {append(slices.Clone(good), 0), "", "left over"},
		"plain JSON":         {[]byte(plain), "", plain},
		"registered JSON":    {[]byte("\x00\x00\x00\x00\x04" + plain), "", plain},
		"Protobuf":           {[]byte("\x00\x00\x00\x00\x05\x00"), "", "only Avro and JSON"},
		"an unknown schema":  {avroRecord(99, noon, 1, 0), "", "is not in the registry"},
	} {
		got, err := read(c.record, c.zone)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) || errors.Is(err, ErrRegistry) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}

	server.Close()
	if _, err := read(good, ""); err != nil {
		t.Errorf("a known schema needs the registry: %v", err)
	}
	if _, err := read(avroRecord(98, noon, 1, 0), ""); !errors.Is(err, ErrRegistry) {
		t.Errorf("an outage of the registry is blamed on the record: %v", err)
	}
}
