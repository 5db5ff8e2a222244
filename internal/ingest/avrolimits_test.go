package ingest

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/sr"
	"github.com/twmb/franz-go/pkg/sr/srfake"
)

// Each inner array is short enough to pass a limit on one array's length. As a tree of values, all of them take over 600 MB.
func TestManyShortAvroArraysTakeBoundedMemory(t *testing.T) {
	const arrays, nullsInEach, maxBytes = 10_000, 4096, 200 << 20
	value := varint(arrays) + strings.Repeat(varint(nullsInEach)+"\x00", arrays) + "\x00"
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := readAvro(t, "other", `{"type": "array", "items": {"type": "array", "items": "null"}}`, value)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, errRecordTooLarge) || allocated > maxBytes {
		t.Errorf("got %v after allocating %d MiB", err, allocated>>20)
	}
}

func TestTwoAvroReferencesMayEmbedTheSameType(t *testing.T) {
	const party = `{"type": "record", "name": %q, "fields": [
		{"name": "card", "type": {"type": "record", "name": "Card", "fields": [{"name": "id", "type": "string"}]}}]}`
	server := srfake.New()
	defer server.Close()
	var references []sr.SchemaReference
	for i, name := range []string{"Payer", "Payee"} {
		server.SeedSchema(name, 1, 2+i, sr.Schema{Schema: fmt.Sprintf(party, name)})
		references = append(references, sr.SchemaReference{Name: name, Subject: name, Version: 1})
	}
	server.SeedSchema("payments-value", 1, 1, sr.Schema{
		Schema:     `{"type": "record", "name": "Payment", "fields": [{"name": "from", "type": "Payer"}, {"name": "to", "type": "Payee"}]}`,
		References: references,
	})
	client, err := sr.NewClient(sr.URLs(server.URL()))
	if err != nil {
		t.Fatal(err)
	}
	record, err := NewRegistry(client, "").Read(t.Context(), "payments-value", []byte("\x00\x00\x00\x00\x01\x02a\x02b"), nil)
	if want := `{"from":{"card":{"id":"a"}},"to":{"card":{"id":"b"}}}`; err != nil || string(record.JSON) != want {
		t.Errorf("got %s and %v, want %s", record.JSON, err, want)
	}
}
