package consume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/go-faster/jx"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
)

// Format says how a topic's records are written.
type Format struct {
	Registry  *ingest.Registry // nil if the records are plain JSON
	ignore    []string         // the columns of --ignore, which NewReader fills in
	tombstone []byte           // the value that one stands for, or nil; likewise
	readsKeys bool             // even if the mapping names none; likewise
}

// forSearch returns the format in which to read records again.
func (f Format) forSearch() Format { return Format{Registry: f.Registry.ForSearch()} }

// The columns by which a mapping reaches the parts of a record outside its value.
const (
	keyColumn       = ingest.KeyColumn
	headersColumn   = ingest.HeadersColumn
	timestampColumn = ingest.TimestampColumn
)

// skipped is the error for a routine record that is no event.
type skipped struct {
	reason  string
	inDoubt bool // see ingest.NoEventError
}

func (s skipped) Error() string { return s.reason }

var errTombstone = skipped{reason: "it is a tombstone, which has no value"}

// read returns a record as JSON, with a member for each of its other parts that columns name.
func (f Format) read(ctx context.Context, record *kgo.Record, columns []string) (ingest.Record, error) {
	value, err := f.readValue(ctx, record, columns)
	if err != nil {
		return value, err
	}
	if value.Headers, err = readChangeHeaders(record, f.ignore); err != nil {
		return value, err
	}
	value.Delivery = ingest.Delivery{Partition: record.Partition, Offset: record.Offset}
	isNamed := names(columns, keyColumn)
	if (isNamed || f.readsKeys) && (len(record.Key) > 0 || record.Key != nil && len(header(record, "__key_schema_id")) > 0) {
		key, err := f.readKey(ctx, record)
		if err != nil && (isNamed || errors.Is(err, ingest.ErrRegistry)) {
			return value, fmt.Errorf("%s: %w", keyColumn, err)
		}
		if err == nil && f.readsKeys {
			value.Delivery.Key = string(key.JSON)
		}
		if isNamed {
			value = value.With(keyColumn, key)
		}
	}
	if names(columns, ingest.OffsetColumn) {
		value = value.With(ingest.OffsetColumn, ingest.Record{JSON: fmt.Appendf(nil, "%q", &value.Delivery)})
	}
	if names(columns, headersColumn) {
		headers, err := readHeaders(record, columns)
		if err != nil {
			return value, err
		}
		value = value.With(headersColumn, headers)
	}
	if names(columns, timestampColumn) {
		value = value.With(timestampColumn, ingest.Record{JSON: fmt.Appendf(nil, "%q", record.Timestamp.UTC().Format(time.RFC3339Nano))})
	}
	return value, nil
}

func (f Format) readValue(ctx context.Context, record *kgo.Record, columns []string) (ingest.Record, error) {
	body, schemaID := record.Value, header(record, "__value_schema_id")
	isNull := body == nil && (len(schemaID) > 0 || header(record, "ce_specversion") == nil) // a CloudEvent without data has no value either
	isNull = isNull || isJSONNull(body)
	switch {
	case isNull && f.tombstone != nil:
		return ingest.Record{JSON: f.tombstone}, nil
	case isNull:
		return ingest.Record{}, errTombstone
	case len(body) > 0 || len(schemaID) > 0: // a Protobuf message whose fields are all defaults has no bytes
	case !names(columns, headersColumn) && !names(columns, timestampColumn): // it has no time, so it holds no event
		return ingest.Record{}, errTombstone
	default: // as in a CloudEvent without data
		body = []byte("{}")
	}
	return f.Registry.Read(ctx, record.Topic+"-value", body, schemaID)
}

// isJSONNull reports whether a value is what Kafka Connect's JsonConverter makes of a null that has a schema, as ExtractNewRecordState
// leaves of a delete.
func isJSONNull(value []byte) bool {
	value = bytes.TrimSpace(value)
	return string(value) == jsonNull || bytes.HasSuffix(value, []byte(`"payload":null}`)) && ingest.WithoutConnectSchema(string(value)) == jsonNull
}

// names reports whether one of the columns is a part of a record, or lies within it.
func names(columns []string, part string) bool {
	return slices.ContainsFunc(columns, func(column string) bool { return ingest.IsWithin(column, part) })
}

var errBinary = errors.New("is binary, and only text, JSON, Avro and Protobuf are read; have the producer copy it into the value")

// readKey takes a key for Avro if it names a schema, for JSON if it is an object, a quoted string or null, and else for text.
func (f Format) readKey(ctx context.Context, record *kgo.Record) (ingest.Record, error) {
	key, schemaID := record.Key, header(record, "__key_schema_id")
	switch {
	case len(schemaID) > 0, f.Registry != nil && key[0] == 0:
		return f.Registry.Read(ctx, record.Topic+"-key", key, schemaID)
	case string(key) == jsonNull, (key[0] == '{' || key[0] == '"') && jx.Valid(key):
		return ingest.Record{JSON: key}, nil
	case !isText(key):
		return ingest.Record{}, errBinary
	}
	var e jx.Encoder
	e.ByteStr(key)
	return ingest.Record{JSON: e.Bytes()}, nil
}

func isText(value []byte) bool {
	return utf8.Valid(value) && !bytes.ContainsFunc(value, unicode.IsControl)
}

// halts returns the error with which the consumer must wait or stop, if a record's error is no fault of that record's.
func halts(record *kgo.Record, err error) error {
	switch {
	case errors.Is(err, ingest.ErrRegistry):
		return err
	case errors.Is(err, ingest.ErrUnfitMapping), errors.Is(err, ingest.ErrUnreadMetadata):
		return stop("offset %d of partition %d: %v\nNothing was skipped.", record.Offset, record.Partition, err)
	case errors.Is(err, ingest.ErrUnusableSchema):
		return stop("offset %d of partition %d: %v\nNothing was skipped. Correct the schema in the registry. "+
			"If that can't be done, retire the stream, start it again with a --start after such records, and repair the period between.", record.Offset, record.Partition, err)
	}
	return nil
}
