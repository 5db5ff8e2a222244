package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/sr"
)

// Record is a value of a stream, as JSON.
type Record struct {
	JSON     []byte
	Headers  Headers
	Delivery Delivery
	marks    []mark
	ruled    []ruledField
	doubts   []*schemaDoubt
}

// schemaDoubt is the ambiguity of a record that may have been written with another schema than it was read with.
type schemaDoubt struct {
	reading     Value // names the choice that was made
	explanation string
}

func (r Record) withDoubt(doubt *schemaDoubt) Record {
	if doubt != nil {
		r.doubts = append(r.doubts, doubt)
	}
	return r
}

// TimestampColumn is the column by which a mapping reaches a record's own timestamp.
const TimestampColumn = "kafka:timestamp"

// OffsetColumn is the column by which a mapping reaches a record's partition and offset, as one value.
const OffsetColumn = "kafka:offset"

// KeyColumn is where a mapping finds a record's key.
const KeyColumn = "kafka:key"

// HeadersColumn is the object in which a mapping finds a record's headers.
const HeadersColumn = "kafka:headers"

// mark notes what JSON can't say of an Avro value, and what makes it unfit for some fields.
type mark struct {
	path string
	kind markKind
}

type markKind uint8

const (
	noMark markKind = iota

	hexadecimal     // bytes, which a number field could mistake for decimal digits
	roundedFloat    // a float too large to tell neighbouring whole numbers apart, as a key must
	unlikeParquet   // see spelling.go
	trimmedDecimal  // a decimal whose last zeros are left out, which Parquet keeps
	cutToMillis     // a local timestamp or a time of day that had further digits
	unsetOrZero     // a number of Protobuf's that is 0, in a field that doesn't record whether it was set; or a declared default
	unsetChoice     // a bool or an enum that has no bytes in such a field, or has its declared default
	unsetDeprecated // an unset field of Protobuf's that its schema calls deprecated
	meaningless     // text that describes a value which nothing can take: an infinity, or an enum's number that its schema lacks

	// Timestamps; see timefields.go.
	utcText
	localText      // it has no zone
	debeziumMillis // a count of a database's clock, whose zone Debezium doesn't know
	debeziumMicros
	debeziumNanos
)

// With returns a record, which must be an object, with one more member.
func (r Record) With(name string, member Record) Record {
	rest, isObject := bytes.CutPrefix(bytes.TrimSpace(r.JSON), []byte("{"))
	if !isObject {
		return r // the Decoder refuses it
	}
	with := Record{JSON: fmt.Appendf(nil, "{%q:%s", name, member.JSON), Headers: r.Headers, Delivery: r.Delivery, marks: slices.Clone(r.marks), ruled: slices.Concat(r.ruled, member.ruled)}
	with.doubts = slices.Concat(r.doubts, member.doubts)
	if !bytes.HasPrefix(bytes.TrimSpace(rest), []byte("}")) {
		with.JSON = append(with.JSON, ',')
	}
	with.JSON = append(with.JSON, rest...)
	for _, m := range member.marks {
		with.marks = append(with.marks, mark{strings.TrimSuffix(name+"."+m.path, "."), m.kind})
	}
	return with
}

// Registry reads records that name their schema in a schema registry. It writes an Avro record as JSON, so that one
// mapping serves both. It is safe for concurrent use. A nil Registry reads only plain JSON.
type Registry struct {
	*schemaCache
	searches bool // see ForSearch
}

type schemaCache struct {
	client  *sr.Client
	indexes MessageIndexes

	mu      sync.Mutex
	schemas map[schemaID]*writerSchema
	misses  recentMisses
}

// recentMisses has the schemas that searches have asked for in vain, for up to missLifetime.
type recentMisses struct {
	since  time.Time
	causes map[schemaID]error
	waited time.Duration // for those replies
}

// schemaID names a schema by its subject and number, or else by its GUID.
type schemaID struct {
	subject string
	number  int
	guid    string
}

func (id schemaID) String() string {
	if id.guid != "" {
		return id.guid
	}
	return strconv.Itoa(id.number)
}

// The errors that are no fault of the record's.
var (
	// ErrRegistry says that the registry could not be asked. A later try may succeed.
	ErrRegistry = errors.New("the schema registry")
	// ErrUnusableSchema says that no record of this schema can be read.
	ErrUnusableSchema = errors.New("can't be used")
	// ErrUnreadMetadata says that a registry or a connector has said something of a record that may change its meaning.
	ErrUnreadMetadata = errors.New("the record has metadata that Lately can't apply")
	// ErrUnknownSchema says that the registry lacks the schema that the record names.
	ErrUnknownSchema = errors.New("is not in the registry; check --schema-registry")
	// ErrNotAsked says that a search has passed over a record, which may be sound, rather than wait for its schema.
	ErrNotAsked = errors.New("the record's schema was not asked for")
)

const (
	maxCachedSchemas = 1024
	// Searches wait for about maxMissWait in each missLifetime for schemas that turn out to be missing.
	missLifetime = time.Minute
	maxMissWait  = 10 * time.Second
)

// NewRegistry returns a reader that asks the client for each schema once.
func NewRegistry(client *sr.Client, indexes MessageIndexes) *Registry {
	return &Registry{schemaCache: &schemaCache{client: client, indexes: indexes, schemas: map[schemaID]*writerSchema{}}}
}

// Confirmed lists the ambiguities that the registry's settings settle; see Decoder.Explained.
func (r *Registry) Confirmed() (values []Value) {
	if r == nil {
		return nil
	}
	if r.indexes == DeclaredIndexes {
		values = append(values, declaredReading)
	}
	if prefix := namedContext(r.client); prefix != "" {
		values = append(values, contextReading(prefix))
	}
	return values
}

// ForSearch returns a Registry for records that were read before, which shares r's schemas. It remembers which are
// missing. r asks for those at every record, since a schema may be registered at any moment.
func (r *Registry) ForSearch() *Registry {
	if r == nil {
		return nil
	}
	return &Registry{schemaCache: r.schemaCache, searches: true}
}

// Read returns a value as JSON. The ID of its schema is in header, if that isn't empty, or else in front of the value.
// A value that names no schema is taken for JSON, which never begins with a zero. subject is the topic's name, with -key or -value.
func (r *Registry) Read(ctx context.Context, subject string, value, header []byte) (Record, error) {
	id, body, named := findSchemaID(value, header)
	id.subject = subject
	switch {
	case !named && len(header) > 0:
		return Record{}, fmt.Errorf("the schema in the record's header %w", unusable("its ID is not in Confluent's form"))
	case !named:
		return plainJSON(value)
	case r == nil:
		return Record{}, errors.New("the record names a schema in a registry, as Avro does; give --schema-registry")
	}
	schema, err := r.schema(ctx, id)
	switch {
	case err != nil:
		return Record{}, err
	case schema.protobuf != nil:
		record, err := protobufToJSON(schema.protobuf, body, header, r.indexes)
		return record.withDoubt(schema.doubt), misfit("Protobuf", id, err)
	case schema.avro == nil && len(body) > MaxRecordBytes:
		return Record{}, errRecordTooLarge
	case schema.avro == nil:
		return Record{JSON: body, ruled: schema.ruled}.withDoubt(schema.doubt), nil
	}
	record, err := avroToJSON(schema.avro, body)
	record.ruled = schema.ruled
	return record.withDoubt(schema.doubt), misfit("Avro", id, err)
}

// misfit names the schema in an error of decoding.
func misfit(format string, id schemaID, err error) error {
	if err == nil || errors.Is(err, errRecordTooLarge) {
		return err
	}
	return fmt.Errorf("the record doesn't fit its %s schema, %s: %w", format, id, err)
}

func findSchemaID(value, header []byte) (id schemaID, body []byte, found bool) {
	var framing sr.ConfluentHeader
	if guid, _, err := framing.DecodeGUID(header); err == nil {
		return schemaID{guid: guid}, value, true
	}
	if number, _, err := framing.DecodeID(header); err == nil {
		return schemaID{number: number}, value, true
	}
	number, body, err := framing.DecodeID(value)
	return schemaID{number: number}, body, err == nil
}

var errNotJSON = errors.New("the record is neither a JSON object in UTF-8, nor Avro or Protobuf with a schema's ID in front or in the header __value_schema_id")

func plainJSON(value []byte) (Record, error) {
	switch {
	case len(value) > MaxRecordBytes:
		return Record{}, errRecordTooLarge
	case !bytes.HasPrefix(bytes.TrimLeft(value, " \t\r\n\ufeff"), []byte("{")):
		return Record{}, errNotJSON
	}
	return Record{JSON: bytes.TrimPrefix(value, []byte("\ufeff"))}, nil
}

func (r *Registry) schema(ctx context.Context, id schemaID) (*writerSchema, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if parsed, isCached := r.schemas[id]; isCached {
		return parsed, nil
	}
	if !r.searches {
		return r.load(ctx, id)
	}
	began := time.Now()
	if began.Sub(r.misses.since) > missLifetime {
		r.misses = recentMisses{since: began, causes: map[schemaID]error{}}
	}
	if cause := r.misses.causes[id]; cause != nil {
		return nil, cause
	}
	if r.misses.waited >= maxMissWait {
		return nil, ErrNotAsked
	}
	parsed, err := r.load(ctx, id)
	if err != nil && !errors.Is(err, ErrRegistry) {
		r.misses.causes[id] = err
		r.misses.waited += time.Since(began)
	}
	return parsed, err
}

// load asks the registry for a schema, and caches it. It needs the lock.
func (r *Registry) load(ctx context.Context, id schemaID) (*writerSchema, error) {
	parsed, err := fetchSchema(ctx, r.client, id)
	switch {
	case errors.Is(err, ErrRegistry):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("schema %s %w", id, err)
	}
	if len(r.schemas) == maxCachedSchemas {
		clear(r.schemas)
	}
	r.schemas[id] = &parsed
	return &parsed, nil
}
