package consume

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/go-faster/jx"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
)

// header returns the last value of a header, as Kafka's own clients do, or nil.
func header(record *kgo.Record, name string) (value []byte) {
	for _, h := range record.Headers {
		if h.Key == name {
			value = h.Value
		}
	}
	return value
}

// readChangeHeaders returns what a connector's headers say of a record's change.
func readChangeHeaders(record *kgo.Record, ignore []string) (ingest.Headers, error) {
	headers, err := ingest.ReadHeaders(func(name string) string { return string(unwrapHeader(header(record, name))) }, ignore)
	oldKey := header(record, "__debezium.oldkey")
	headers.NewKey, headers.OldKey = oldKey != nil, string(unwrapHeader(oldKey))
	return headers, err
}

// jsonNull is how Kafka Connect's JsonConverter writes a null without a schema. It puts the word in quotes.
const jsonNull = "null"

// unwrapHeader takes off what Kafka Connect's JsonConverter puts around a value: quotes, and an object with its schema.
// It returns nil for a null.
func unwrapHeader(value []byte) []byte {
	if string(value) == jsonNull {
		return nil
	}
	if len(value) == 0 || value[0] != '{' && value[0] != '"' || !jx.Valid(value) {
		return value
	}
	members := map[string]jx.Raw{}
	_ = jx.DecodeBytes(value).Obj(func(d *jx.Decoder, name string) (err error) { // a string has no members
		members[name], err = d.Raw()
		return err
	})
	if payload := members["payload"]; len(members) == 2 && members["schema"] != nil && payload != nil {
		if payload.Type() == jx.Null {
			return nil
		}
		value = bytes.TrimSpace(payload)
	}
	if text, err := jx.DecodeBytes(value).StrBytes(); err == nil {
		return text
	}
	return value
}

// readHeaders returns an object of the headers that are text. It unwraps each, unless the mapping reads only members inside it.
func readHeaders(record *kgo.Record, columns []string) (ingest.Record, error) {
	var e jx.Encoder
	e.ObjStart()
	for _, h := range record.Headers {
		column := headersColumn + "." + h.Key
		isNamed := slices.Contains(columns, column)
		if isNamed || !names(columns, column) {
			h.Value = unwrapHeader(h.Value)
		}
		if isText(h.Value) && isText([]byte(h.Key)) {
			e.FieldStart(h.Key)
			e.ByteStr(h.Value)
		} else if isNamed {
			return ingest.Record{}, fmt.Errorf("%s: %w", api.Quote(column), errBinary)
		}
	}
	e.ObjEnd()
	return ingest.Record{JSON: e.Bytes()}, nil
}
