package consume

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
)

func withHeader(name, value string) *kgo.Record {
	return &kgo.Record{Headers: []kgo.RecordHeader{{Key: name, Value: []byte(value)}}}
}

func TestAConnectorsHeaderIsReadOrRefused(t *testing.T) {
	for _, c := range []struct {
		name, value string
		want        ingest.Headers
		err         error
	}{
		{"__op", `u`, ingest.Headers{Op: "u"}, nil},
		{"__op", `"u"`, ingest.Headers{Op: "u"}, nil},
		{"__op", `{"schema":{"type":"string","optional":false},"payload":"u"}`, ingest.Headers{Op: "u"}, nil},
		{"ce_iodebeziumop", `{"payload": "d", "schema": null}`, ingest.Headers{Op: "d"}, nil},
		{"__source_snapshot", `{"schema":{"type":"boolean"},"payload": true}`, ingest.Headers{Snapshot: "true"}, nil},
		{"__source_snapshot", `{"schema":{"type":"string"},"payload": null}`, ingest.Headers{}, nil},
		{"__source_snapshot", `null`, ingest.Headers{}, nil},
		{"__source_snapshot", `perhaps`, ingest.Headers{}, ingest.ErrUnreadMetadata},
		{"__op", `UPDATE`, ingest.Headers{}, ingest.ErrUnreadMetadata},
		{"__op", `{"string":"u"}`, ingest.Headers{}, ingest.ErrUnreadMetadata},
		{"__op", "\x00\x00\x00\x00\x01\x02u", ingest.Headers{}, ingest.ErrUnreadMetadata},
	} {
		if got, err := readChangeHeaders(withHeader(c.name, c.value), nil); got != c.want || !errors.Is(err, c.err) {
			t.Errorf("%s: %q gave %+v and %v", c.name, c.value, got, err)
		}
		if got, err := readChangeHeaders(withHeader(c.name, c.value), []string{"kafka:headers." + c.name}); got != c.want || err != nil {
			t.Errorf("%s: %q gave %+v and %v, though it is ignored", c.name, c.value, got, err)
		}
	}
}

func TestAFieldInAHeaderIsTheSameFromEveryConverter(t *testing.T) {
	for _, value := range []string{`c1`, `"c1"`, `{"schema":{"type":"string"},"payload":"c1"}`} {
		for _, column := range []string{"kafka:headers.card", "kafka:headers"} {
			if got, err := readHeaders(withHeader("card", value), []string{column}); err != nil || string(got.JSON) != `{"card":"c1"}` {
				t.Errorf("%s gave %s and %v, for the column %s", value, got.JSON, err, column)
			}
		}
	}
}
