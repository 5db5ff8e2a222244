package ingest

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/avro"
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
	registry := NewRegistry(client, "")
	s := parseSchema(t, []byte("fields: {card_id: string, amount: decimal(2), score: float}\n"+
		"entities: {card: {key: card_id, objects: {spend: {counter: {sum: amount}, keep: 1h, bucket: 1m}}}}"))
	read := func(record []byte, zone string) (string, error) {
		decoder, err := NewDecoder(s, &Mapping{TimeZone: zone})
		if err != nil {
			t.Fatal(err)
		}
		value, err := registry.Read(t.Context(), "payments-value", record, nil)
		if err != nil {
			return "", err
		}
		event, err := decoder.DecodeRecord(value, nil)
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
		"an empty schema":    {[]byte("\x00\x00\x00\x00\x05\x00"), "", "can't be used: it has no message"},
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

// readAvro reads one value of a type, as the field of that name, through a registry.
func readAvro(t *testing.T, field, avroType, value string) (string, error) {
	t.Helper()
	server := srfake.New()
	defer server.Close()
	server.SeedSchema("s", 1, 1, sr.Schema{Schema: fmt.Sprintf(`{"type": "record", "name": "Value", "namespace": "shop-db.public.payments", "fields": [
		{"name": "id", "type": "string", "default": null}, {"name": "time", "type": "long"},
		{"name": "account_id", "type": "string"}, {"name": %q, "type": %s}]}`, field, avroType)})
	client, err := sr.NewClient(sr.URLs(server.URL()))
	if err != nil {
		t.Fatal(err)
	}
	record, err := NewRegistry(client, "").Read(t.Context(), "payments-value", []byte("\x00\x00\x00\x00\x01\x02p"+varint(1799150400000)+"\x02a"+value), nil)
	if err != nil {
		return "", err
	}
	s := parseSchema(t, []byte("fields: {account_id: string, card_id: string, amount: decimal(2)}\n"+
		"entities: {account: {key: account_id, objects: {spend: {counter: {sum: amount}, keep: 1h, bucket: 1m}}}}"))
	decoder, err := NewDecoder(s, new(Mapping))
	if err != nil {
		t.Fatal(err)
	}
	event, err := decoder.DecodeRecord(record, nil)
	return Show(s, event), err
}

func varint(n int64) string { return string(binary.AppendVarint(nil, n)) }

func TestAvroAsRegistriesReallyHoldIt(t *testing.T) {
	const (
		cents         = "\x04\x13\x87" // two bytes, of 4999
		variableScale = `{"type": "record", "name": "VariableScaleDecimal", "namespace": "io.debezium.data",
			"fields": [{"name": "scale", "type": "int"}, {"name": "value", "type": "bytes"}]}`
	)
	twoToThe := func(power int, bits int) string {
		if bits == 32 {
			return string(binary.LittleEndian.AppendUint32(nil, math.Float32bits(float32(math.Ldexp(1, power)))))
		}
		return string(binary.LittleEndian.AppendUint64(nil, math.Float64bits(math.Ldexp(1, power))))
	}
	for name, c := range map[string]struct{ field, avroType, value, want string }{
		"a variable scale":          {"amount", variableScale, "\x04" + cents, `"amount":49.99`},
		"a negative scale":          {"amount", `["null", ` + variableScale + `]`, "\x02\x01\x02\xfb", `"amount":-50`},
		"too small a precision":     {"amount", `{"type": "bytes", "logicalType": "decimal", "precision": 1, "scale": 2}`, cents, `"amount":49.99`},
		"no precision":              {"amount", `{"type": "bytes", "logicalType": "decimal", "scale": "2"}`, cents, `"amount":49.99`},
		"Kafka Connect's decimal":   {"amount", `{"type": "bytes", "connect.name": "org.apache.kafka.connect.data.Decimal", "connect.parameters": {"scale": "2"}}`, cents, `"amount":49.99`},
		"a mistyped default":        {"amount", `"long", "default": "none"`, "\x0a", `"amount":5`},
		"a hyphen in a symbol":      {"card_id", `{"type": "enum", "name": "a-b", "symbols": ["x", "pre-paid"]}`, "\x02", `"card_id":"pre-paid"`},
		"bytes for a string":        {"card_id", `"bytes"`, cents, `"card_id":"1387"`},
		"bytes for a number":        {"amount", `"bytes"`, cents, "is Avro's bytes"},
		"fixed for a number":        {"amount", `{"type": "fixed", "name": "F", "size": 2}`, cents[1:], "is Avro's bytes"},
		"a scale that is no number": {"amount", `{"type": "bytes", "logicalType": "decimal", "scale": "two"}`, cents, "is Avro's bytes"},
		"a key in a float":          {"card_id", `"float"`, twoToThe(24, 32), "too large to hold every whole number"},
		"a key in a double":         {"card_id", `"double"`, twoToThe(60, 64), "too large to hold every whole number"},
		"a small key in a float":    {"card_id", `"float"`, twoToThe(10, 32), `"card_id":"1024"`},
		"base64":                    {"amount", `"string"`, "\x08BNI=", "decimal.handling.mode"},
		"a unit":                    {"amount", `"string"`, "\x08USD5", "no unit"},
		"endless nulls":             {"other", `{"type": "array", "items": "null"}`, varint(1<<60) + "\x00", "over 4 MiB"},
		"endless nesting":           {"other", `"Value"`, strings.Repeat("\x00\x00\x00", 200), "nested over"},
		"an unknown branch":         {"other", `["null", "long"]`, "\x04", "alternative 2 of 2"},
	} {
		got, err := readAvro(t, c.field, c.avroType, c.value)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
	if _, err := readAvro(t, "other", `"Undefined"`, ""); !errors.Is(err, ErrUnusableSchema) {
		t.Errorf("a schema that can't be used is blamed on the record: %v", err)
	}
}

const (
	everyAvroType = `{"type": "record", "name": "All", "namespace": "a.b", "fields": [
		{"name": "flag", "type": "boolean"}, {"name": "small", "type": "int"}, {"name": "real", "type": "double"},
		{"name": "day", "type": {"type": "int", "logicalType": "date"}},
		{"name": "clock", "type": {"type": "int", "logicalType": "time-millis"}},
		{"name": "at", "type": {"type": "long", "logicalType": "timestamp-nanos"}},
		{"name": "uuid", "type": {"type": "fixed", "name": "U", "size": 16, "logicalType": "uuid"}},
		{"name": "debt", "type": {"type": "fixed", "name": "D", "size": 8, "logicalType": "decimal", "precision": 12, "scale": 3}},
		{"name": "again", "type": "a.b.D"},
		{"name": "lists", "type": {"type": "map", "values": {"type": "array", "items": ["null", "string", "long"]}}},
		{"name": "tree", "type": {"type": "record", "name": "Node", "fields": [{"name": "next", "type": ["null", "Node"]}]}}]}`
	everyAvroValue = `{"flag":true,"small":-7,"real":0.25,"day":"2027-01-05T00:00:00Z","clock":"01:00:00.5","at":"2027-01-05T12:00:00.000000001Z",` +
		`"uuid":"00112233-4455-6677-8899-aabbccddeeff","debt":-12.345,"again":7,"lists":{"k\"":[null,"é",3]},"tree":{"next":{"next":null}}}`
)

// encodeEveryAvroType has a library write everyAvroValue.
func encodeEveryAvroType(t testing.TB) (*avroType, []byte) {
	var value map[string]any
	in := json.NewDecoder(strings.NewReader(everyAvroValue))
	in.UseNumber()
	if err := in.Decode(&value); err != nil {
		t.Fatal(err)
	}
	value["clock"] = time.Hour + 500*time.Millisecond
	body, err := avro.MustParse(everyAvroType).Encode(value)
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := avroNames{}.parse(everyAvroType)
	if err != nil {
		t.Fatal(err)
	}
	return parsed, body
}

func TestEveryAvroTypeIsReadAsALibraryWroteIt(t *testing.T) {
	if got, err := avroToJSON(encodeEveryAvroType(t)); err != nil || string(got.JSON) != everyAvroValue {
		t.Errorf("got %s and %v, want %s", got.JSON, err, everyAvroValue)
	}
}

func FuzzAvro(f *testing.F) {
	_, body := encodeEveryAvroType(f)
	f.Add(everyAvroType, body)
	f.Fuzz(func(t *testing.T, schema string, body []byte) {
		parsed, err := avroNames{}.parse(schema)
		if err != nil {
			return
		}
		if record, err := avroToJSON(parsed, body); err == nil && !json.Valid(record.JSON) {
			t.Errorf("%s is not JSON", record.JSON)
		}
	})
}
