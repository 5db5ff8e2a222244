package ingest

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"

	"github.com/latelydb/lately/internal/wire/api"
)

func TestAFloatFieldTakesAnyAvroDouble(t *testing.T) {
	server := srfake.New()
	defer server.Close()
	server.SeedSchema("s", 1, 1, sr.Schema{Schema: `{"type": "record", "name": "Value", "fields": [
		{"name": "id", "type": "string"}, {"name": "time", "type": "long"}, {"name": "card", "type": "string"}, {"name": "amount", "type": "double"}]}`})
	client, err := sr.NewClient(sr.URLs(server.URL()))
	if err != nil {
		t.Fatal(err)
	}
	s := parseSchema(t, []byte("fields: {card: string, amount: float}\nentities: {card: {key: card, objects: {most: {counter: {max: amount}, keep: 1h, bucket: 1m}}}}"))
	decoder, err := NewDecoder(s, new(Mapping))
	if err != nil {
		t.Fatal(err)
	}
	for _, amount := range []float64{1.2345678901234567e15, 1.2345678901234567e18, -1.2345678901234567e18, 1.2345678901234567e19, math.MaxFloat64} {
		encoded := binary.LittleEndian.AppendUint64([]byte("\x00\x00\x00\x00\x01\x02p"+varint(1799150400000)+"\x02c"), math.Float64bits(amount))
		record, err := NewRegistry(client, "").Read(t.Context(), "payments-value", encoded, nil)
		if err != nil {
			t.Fatal(err)
		}
		event, err := decoder.DecodeRecord(record, nil)
		if err != nil || !slices.Contains(event.Fields, api.Field{Name: "amount", Value: api.FloatValue(amount)}) {
			t.Errorf("%g: got %v and %v", amount, event.Fields, err)
		}
	}
}
