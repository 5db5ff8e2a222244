package ingest

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/sr"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"
)

// maxProtobufBytes is less than MaxRecordBytes because the library builds a tree, with a few hundred bytes for each nested message.
const maxProtobufBytes = 1 << 20

// decodingProtobuf counts the bytes of the records that are being decoded, so that more cores build no more trees of that size.
var decodingProtobuf = semaphore.NewWeighted(maxProtobufBytes)

// protobufWriter writes a message as JSON, with its values spelled as Avro's are. Protobuf's own JSON would give bytes
// another spelling, and has no place for marks.
type protobufWriter struct{ recordWriter }

// protobufToJSON reads a record. Its message's indexes follow the schema's ID: in header if that has the ID, and else in body.
func protobufToJSON(file *protobufFile, body, header []byte, counting MessageIndexes) (_ Record, err error) {
	var doubt *schemaDoubt
	var kind protoreflect.MessageDescriptor
	if _, _, indexes, headerErr := new(sr.ConfluentHeader).DecodeIDOrGUID(header); headerErr == nil {
		kind, _, doubt, err = findMessage(file, indexes, counting)
	} else {
		kind, body, doubt, err = findMessage(file, body, counting)
	}
	if err != nil {
		return Record{}, err
	}
	if len(body) > maxProtobufBytes {
		return Record{}, fmt.Errorf("it is over %d MiB", maxProtobufBytes>>20)
	}
	_ = decodingProtobuf.Acquire(context.Background(), int64(len(body))) // it fails only with its context
	defer decodingProtobuf.Release(int64(len(body)))
	message, err := unmarshalProtobuf(kind, body)
	if err != nil {
		return Record{}, err
	}
	var w protobufWriter
	w.message(message)
	record, err := w.result()
	return record.withDoubt(doubt), err
}

// unmarshalProtobuf turns a panic of the library's into the record's error. It panics if a map's entry repeats its key with another type.
func unmarshalProtobuf(kind protoreflect.MessageDescriptor, body []byte) (message *dynamicpb.Message, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it is malformed: %v", cause)
		}
	}()
	message = dynamicpb.NewMessage(kind)
	return message, proto.UnmarshalOptions{RecursionLimit: maxRecordDepth}.Unmarshal(body, message)
}

func (w *protobufWriter) message(m protoreflect.Message) {
	kind := m.Descriptor()
	fields := kind.Fields()
	w.checkUnknown(m)
	number := func(n protoreflect.FieldNumber) protoreflect.Value { return m.Get(fields.ByNumber(n)) }
	switch name := kind.FullName(); {
	case name == "google.protobuf.Timestamp" && hasFields(kind, protoreflect.Int64Kind, protoreflect.Int32Kind):
		w.out.Str(time.Unix(number(1).Int(), number(2).Int()).UTC().Format(time.RFC3339Nano))
	case name == "confluent.type.Decimal" && hasFields(kind, protoreflect.BytesKind, protoreflect.Uint32Kind, protoreflect.Int32Kind):
		w.decimal(number(1).Bytes(), number(3).Int())
	case fields.Len() == 1 && slices.Contains([]string{"google/protobuf/wrappers.proto", "google/protobuf/struct.proto"}, kind.ParentFile().Path()):
		w.field(m, fields.Get(0))
	case name == "google.protobuf.Value" && kind.Oneofs().Len() == 1:
		if chosen := m.WhichOneof(kind.Oneofs().Get(0)); chosen != nil && chosen.Enum() == nil {
			w.field(m, chosen)
		} else {
			w.out.Null()
		}
	default:
		w.out.ObjStart()
		for i := range fields.Len() {
			w.member(columnName(fields.Get(i)), func() {
				w.field(m, fields.Get(i))
				w.markUnset(m, fields.Get(i))
			})
		}
		if len(m.GetUnknown()) > 0 {
			w.member(unknownFields, func() { w.out.Bool(true) })
		}
		w.out.ObjEnd()
	}
}

// unknownFields is the column that stands for the fields which a record has and its schema lacks. One may be a needed value under a new number.
const unknownFields = "unknown-fields"

// markUnset marks a field that has no bytes in the record, if it is deprecated, or if it reads as a value all the same.
func (w *protobufWriter) markUnset(m protoreflect.Message, field protoreflect.FieldDescriptor) {
	if field.IsList() || m.Has(field) {
		return
	}
	if options, _ := field.Options().(*descriptorpb.FieldOptions); options.GetDeprecated() {
		w.mark(unsetDeprecated)
	}
	switch kind := field.Kind(); {
	case field.HasPresence() && (!field.HasDefault() || field.ContainingOneof() != nil), kind == protoreflect.MessageKind: // it is a null
	case kind == protoreflect.BoolKind, kind == protoreflect.EnumKind:
		w.mark(unsetChoice)
	case field.HasDefault(), kind != protoreflect.StringKind && kind != protoreflect.BytesKind:
		w.mark(unsetOrZero)
	}
}

// hasFields reports whether a message's fields, numbered from 1, are single values of these kinds. A schema may declare
// another message under a well-known name.
func hasFields(message protoreflect.MessageDescriptor, kinds ...protoreflect.Kind) bool {
	for i, kind := range kinds {
		if field := message.Fields().ByNumber(protoreflect.FieldNumber(i + 1)); field == nil || field.Kind() != kind || field.IsList() {
			return false
		}
	}
	return true
}

// checkUnknown refuses a declared field that came with another type. The library sets it aside, so it would read as zero.
func (w *protobufWriter) checkUnknown(m protoreflect.Message) {
	for rest := m.GetUnknown(); len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest) // the library has checked these bytes
		if field := m.Descriptor().Fields().ByNumber(number); field != nil {
			w.fail(fmt.Errorf("%s was written with another type", field.FullName()))
			return
		}
		rest = rest[size:]
	}
}

// field writes null for a field that is known to be unset. A plain proto3 field doesn't tell unset from zero, and is zero.
func (w *protobufWriter) field(m protoreflect.Message, field protoreflect.FieldDescriptor) {
	if kind := field.Message(); kind != nil && kind.FullName() == "google.protobuf.Timestamp" {
		w.mark(unlikeParquet)
		w.mark(utcText)
	}
	switch {
	case field.HasPresence() && !m.Has(field) && (!field.HasDefault() || field.ContainingOneof() != nil):
		w.out.Null()
	case field.IsList():
		list := m.Get(field).List()
		w.out.ArrStart()
		for i := range list.Len() {
			w.child(strconv.Itoa(i), func() { w.value(field, list.Get(i)) })
		}
		w.out.ArrEnd()
	case field.IsMap():
		w.entries(field.MapValue(), m.Get(field).Map())
	default:
		w.value(field, m.Get(field))
	}
}

// entries sorts a map, so that a record which is read twice gives the same JSON.
func (w *protobufWriter) entries(field protoreflect.FieldDescriptor, entries protoreflect.Map) {
	var keys []protoreflect.MapKey
	for key := range entries.Range {
		keys = append(keys, key)
	}
	slices.SortFunc(keys, func(a, b protoreflect.MapKey) int { return cmp.Compare(a.String(), b.String()) })
	w.out.ObjStart()
	for _, key := range keys {
		w.member(key.String(), func() { w.value(field, entries.Get(key)) })
	}
	w.out.ObjEnd()
}

func (w *protobufWriter) member(name string, write func()) {
	w.child(name, func() {
		w.out.FieldStart(name)
		write()
	})
}

func (w *protobufWriter) child(name string, write func()) {
	if w.err == nil {
		w.path = append(w.path, name)
		write()
		w.path = w.path[:len(w.path)-1]
		w.checkSize()
	}
}

func (w *protobufWriter) value(field protoreflect.FieldDescriptor, value protoreflect.Value) {
	switch v := value.Interface().(type) {
	case bool:
		w.out.Bool(v)
	case int32, int64:
		w.out.Int64(value.Int())
	case uint32, uint64:
		w.out.UInt64(value.Uint())
	case float32:
		w.float(float64(v), 32)
	case float64:
		w.float(v, 64)
	case string:
		w.out.Str(v)
	case []byte:
		w.out.Str(hex.EncodeToString(v))
		w.mark(hexadecimal)
	case protoreflect.EnumNumber:
		if symbol := field.Enum().Values().ByNumber(v); symbol != nil {
			w.out.Str(string(symbol.Name()))
		} else { // as a number, it would silently match no "where"
			w.out.Str(fmt.Sprintf("%s has no value %d", field.Enum().FullName(), v))
			w.mark(meaningless)
		}
	case protoreflect.Message:
		w.message(v)
	}
}
