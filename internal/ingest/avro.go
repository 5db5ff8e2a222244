package ingest

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/big"
	"sync"
	"time"

	"github.com/go-faster/jx"
	"github.com/twmb/avro"
	"github.com/twmb/franz-go/pkg/sr"
)

// Registry reads records that begin with the ID of their schema in a schema registry. It writes an Avro record as JSON,
// so that one mapping serves both. It is safe for concurrent use.
type Registry struct {
	client *sr.Client

	mu      sync.Mutex
	schemas map[uint32]*registered
}

type registered struct {
	avro     *avro.Schema // nil for JSON
	unusable error
}

// ErrRegistry marks an error that says nothing of the record: the registry could not be asked.
var ErrRegistry = errors.New("the schema registry")

const (
	// registryHeaderBytes is a zero and the schema's ID.
	registryHeaderBytes = 5
	maxCachedSchemas    = 1024
	maxReferences       = 256
)

// NewRegistry returns a reader that asks the client for each schema once.
func NewRegistry(client *sr.Client) *Registry {
	return &Registry{client: client, schemas: map[uint32]*registered{}}
}

// JSON returns a record as JSON. One that names no schema is returned as it is, since no JSON begins with a zero.
func (r *Registry) JSON(ctx context.Context, record []byte) ([]byte, error) {
	if len(record) < registryHeaderBytes || record[0] != 0 {
		return record, nil
	}
	id, body := binary.BigEndian.Uint32(record[1:]), record[registryHeaderBytes:]
	schema, err := r.schema(ctx, id)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrRegistry, err)
	case schema.unusable != nil:
		return nil, fmt.Errorf("schema %d: %w", id, schema.unusable)
	case schema.avro == nil:
		return body, nil
	}
	var value any
	rest, err := schema.avro.Decode(body, &value)
	if err == nil && len(rest) > 0 {
		err = fmt.Errorf("%d bytes are left over", len(rest))
	}
	if err != nil {
		return nil, fmt.Errorf("the record doesn't fit its Avro schema, %d: %w", id, err)
	}
	var e jx.Encoder
	e.Grow(3 * len(body))
	writeAvro(&e, value)
	return e.Bytes(), nil
}

func (r *Registry) schema(ctx context.Context, id uint32) (*registered, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if schema := r.schemas[id]; schema != nil {
		return schema, nil
	}
	found, err := r.client.SchemaByID(ctx, int(id))
	// Any other failure, even a 404, may come from a wrong address, and must not condemn the records.
	if refusal, ok := errors.AsType[*sr.ResponseError](err); ok && refusal.ErrorCode == sr.ErrSchemaNotFound.Code {
		return &registered{unusable: errors.New("is not in the registry")}, nil
	}
	if err != nil {
		return nil, err
	}
	schema := new(registered)
	switch found.Type {
	case sr.TypeAvro:
		var named avro.SchemaCache
		texts, err := r.withReferences(ctx, found, map[sr.SchemaReference]bool{})
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(texts) && schema.unusable == nil; i++ {
			schema.avro, schema.unusable = named.Parse(texts[i], localTimestamps...)
		}
	case sr.TypeJSON:
	default:
		schema.unusable = fmt.Errorf("is %s, and only Avro and JSON are read", found.Type)
	}
	if len(r.schemas) == maxCachedSchemas {
		clear(r.schemas)
	}
	r.schemas[id] = schema
	return schema, nil
}

// withReferences returns a schema's text, after those that it needs.
func (r *Registry) withReferences(ctx context.Context, schema sr.Schema, seen map[sr.SchemaReference]bool) (texts []string, err error) {
	for _, reference := range schema.References {
		if seen[reference] {
			continue
		}
		seen[reference] = true
		if len(seen) > maxReferences {
			return nil, fmt.Errorf("a schema refers to more than %d others", maxReferences)
		}
		found, err := r.client.SchemaByVersion(ctx, reference.Subject, reference.Version)
		if err != nil {
			return nil, err
		}
		needed, err := r.withReferences(ctx, found.Schema, seen)
		if err != nil {
			return nil, err
		}
		texts = append(texts, needed...)
	}
	return append(texts, schema.Schema), nil
}

// localTimestamps are written without a zone, so that the mapping must give one. The library would take them for UTC.
var localTimestamps = []avro.SchemaOpt{localTimestamp64("millis", 1), localTimestamp64("micros", 1e3), localTimestamp64("nanos", 1e6)}

func localTimestamp64(unit string, perMillisecond int64) avro.CustomType {
	return avro.CustomType{LogicalType: "local-timestamp-" + unit, AvroType: "long", Decode: func(value any, _ *avro.SchemaNode) (any, error) {
		count, _ := value.(int64)
		return time.UnixMilli(count / perMillisecond).UTC().Format("2006-01-02T15:04:05.999"), nil
	}}
}

func writeAvro(e *jx.Encoder, value any) {
	switch v := value.(type) {
	case nil:
		e.Null()
	case string:
		e.Str(v)
	case bool:
		e.Bool(v)
	case int32:
		e.Int32(v)
	case int64:
		e.Int64(v)
	case float32:
		writeFloat(e, float64(v), 32)
	case float64:
		writeFloat(e, v, 64)
	case *big.Rat:
		places, _ := v.FloatPrec()
		e.RawStr(v.FloatString(places))
	case time.Time:
		e.Str(v.Format(time.RFC3339Nano))
	case time.Duration: // a time of day
		e.Str(time.Time{}.Add(v).Format("15:04:05.999"))
	case []byte:
		e.Str(hex.EncodeToString(v))
	case [16]byte: // a UUID
		e.Str(fmt.Sprintf("%x-%x-%x-%x-%x", v[:4], v[4:6], v[6:8], v[8:10], v[10:]))
	case []any:
		e.ArrStart()
		for _, element := range v {
			writeAvro(e, element)
		}
		e.ArrEnd()
	case map[string]any:
		e.ObjStart()
		for name, member := range v {
			e.FieldStart(name)
			writeAvro(e, member)
		}
		e.ObjEnd()
	default:
		e.Str(fmt.Sprint(v))
	}
}

// writeFloat writes as text what JSON has no number for, so that a field refuses it instead of taking it for absent.
func writeFloat(e *jx.Encoder, v float64, bits int) {
	switch {
	case math.IsNaN(v) || math.IsInf(v, 0):
		e.Str(fmt.Sprint(v))
	case bits == 32:
		e.Float32(float32(v))
	default:
		e.Float64(v)
	}
}
