package ingest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bufbuild/protocompile"
	"github.com/bufbuild/protocompile/parser"
	"github.com/bufbuild/protocompile/reporter"
	"github.com/twmb/franz-go/pkg/sr"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
)

// builtInImports declares the wire format of files that a registry lets a schema import without a reference.
// The compiler itself has those in google/protobuf.
var builtInImports = map[string]string{
	"confluent/meta.proto": `syntax = "proto3"; package confluent; import "google/protobuf/descriptor.proto";
		message Meta { string doc = 1; map<string, string> params = 2; repeated string tags = 3; }
		extend google.protobuf.FileOptions { Meta file_meta = 1088; }
		extend google.protobuf.MessageOptions { Meta message_meta = 1088; }
		extend google.protobuf.FieldOptions { Meta field_meta = 1088; }
		extend google.protobuf.EnumOptions { Meta enum_meta = 1088; }
		extend google.protobuf.EnumValueOptions { Meta enum_value_meta = 1088; }`,
	"confluent/type/decimal.proto": `syntax = "proto3"; package confluent.type; message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }`,
	"google/type/date.proto":       `syntax = "proto3"; package google.type; message Date { int32 year = 1; int32 month = 2; int32 day = 3; }`,
	"google/type/timeofday.proto":  `syntax = "proto3"; package google.type; message TimeOfDay { int32 hours = 1; int32 minutes = 2; int32 seconds = 3; int32 nanos = 4; }`,
	"google/type/money.proto":      `syntax = "proto3"; package google.type; message Money { string currency_code = 1; int64 units = 2; int32 nanos = 3; }`,
}

// protobufFile is a compiled schema.
type protobufFile struct {
	protoreflect.FileDescriptor
	declaresEntries bool // see parseLeniently
}

// compileProtobuf compiles a schema with those that it imports. It refuses a rule even for tagged fields, since it reads no tags.
func compileProtobuf(ctx context.Context, client *sr.Client, schema registeredSchema) (*protobufFile, error) {
	if rules, err := fieldRules(schema.RuleSet); err != nil {
		return nil, err
	} else if len(rules) > 0 {
		return nil, errMustRun(rules[0])
	}
	schemas, err := withReferences(ctx, client, schema, map[sr.SchemaReference]bool{})
	if err != nil {
		return nil, err
	}
	const ownName = "(schema)"
	sources := maps.Clone(builtInImports)
	for name, s := range chooseImports(schema, schemas) {
		sources[name] = s.Text
	}
	sources[ownName] = schema.Text
	texts := protocompile.SourceResolver{Accessor: protocompile.SourceAccessorFromMap(sources)}
	find := func(name string) (protocompile.SearchResult, error) {
		if parsed, _ := parseLeniently(name, sources[name]); parsed != nil {
			return protocompile.SearchResult{Proto: parsed}, nil
		}
		return texts.FindFileByPath(name)
	}
	compiler := protocompile.Compiler{Resolver: protocompile.WithStandardImports(protocompile.ResolverFunc(find))}
	// A cancelled compilation would look like a bad schema, which stops the consumer.
	files, err := compiler.Compile(context.WithoutCancel(ctx), ownName)
	if err != nil {
		return nil, unusable("it doesn't compile as Protobuf: %w", err)
	}
	if files[0].Messages().Len() == 0 {
		return nil, unusable("it has no message")
	}
	_, declaresEntries := parseLeniently(ownName, schema.Text)
	return &protobufFile{files[0], declaresEntries}, nil
}

// chooseImports returns one version of each imported file: the one that the schema itself refers to, or else the newest. A
// producer is built with one version, and an import that was registered earlier still refers to an older one.
func chooseImports(schema registeredSchema, all []registeredSchema) map[string]registeredSchema {
	isDirect := func(s registeredSchema) bool {
		return slices.ContainsFunc(schema.References, func(r sr.SchemaReference) bool {
			return r.Name == s.reference.Name && r.Version == s.reference.Version && strings.HasSuffix(s.reference.Subject, r.Subject)
		})
	}
	chosen := map[string]registeredSchema{}
	for _, s := range all {
		if other, found := chosen[s.reference.Name]; !found || !isDirect(other) && (isDirect(s) || s.reference.Version > other.reference.Version) {
			chosen[s.reference.Name] = s
		}
	}
	return chosen
}

// parseLeniently returns nil unless a schema has what a registry takes and the compiler may refuse in text. That is a map's entry
// as a message with the option map_entry, a custom option, which Kafka Connect writes without its import, or two
// fields with one JSON name.
func parseLeniently(name, text string) (_ *descriptorpb.FileDescriptorProto, declaresEntries bool) {
	tree, err := parser.Parse(name, strings.NewReader(text), reporter.NewHandler(nil))
	if err != nil {
		return nil, false
	}
	parsed, err := parser.ResultFromAST(tree, false, reporter.NewHandler(nil))
	if err != nil {
		return nil, false
	}
	file := parsed.FileDescriptorProto()
	declaresEntries = slices.ContainsFunc(file.GetMessageType(), declaresEntry)
	hadOptions, hadNamesakes := dropCustomOptions(file.ProtoReflect()), separateNamesakes(file.GetMessageType())
	if !hadOptions && !hadNamesakes && !declaresEntries {
		return nil, false
	}
	return file, declaresEntries
}

// namesakeSuffix begins what separateNamesakes adds to a field's name.
const namesakeSuffix = "_lately_namesake_"

// separateNamesakes renames each field whose JSON name may be an earlier one's, as with line_1 and line1, and reports whether there
// was any. columnName gives the field its name back.
func separateNamesakes(messages []*descriptorpb.DescriptorProto) (renamed bool) {
	for _, message := range messages {
		seen := map[string]bool{}
		for _, field := range message.GetField() {
			name := fold(field.GetName())
			if seen[name] && field.GetLabel() != descriptorpb.FieldDescriptorProto_LABEL_REPEATED { // a map's name must match its entry's
				field.Name, field.JsonName, renamed = new(fmt.Sprint(field.GetName(), namesakeSuffix, field.GetNumber())), nil, true
			}
			seen[name] = true
		}
		renamed = separateNamesakes(message.GetNestedType()) || renamed
	}
	return renamed
}

func columnName(field protoreflect.FieldDescriptor) string {
	name, _, _ := strings.Cut(string(field.Name()), namesakeSuffix)
	return name
}

// dropCustomOptions reports whether a part of a parsed file had any. None changes a record's bytes.
func dropCustomOptions(part protoreflect.Message) (dropped bool) {
	for field, value := range part.Range {
		switch {
		case field.Message() == nil:
		case !field.IsList():
			dropped = dropCustomOptions(value.Message()) || dropped
		default:
			list, kept := value.List(), 0
			for i := range list.Len() {
				element := list.Get(i)
				if option, ok := element.Message().Interface().(*descriptorpb.UninterpretedOption); ok && option.GetName()[0].GetIsExtension() {
					dropped = true
					continue
				}
				dropped = dropCustomOptions(element.Message()) || dropped
				list.Set(kept, element)
				kept++
			}
			list.Truncate(kept)
		}
	}
	return dropped
}

func declaresEntry(message *descriptorpb.DescriptorProto) bool {
	marksEntry := func(option *descriptorpb.UninterpretedOption) bool {
		return option.GetName()[0].GetNamePart() == "map_entry"
	}
	return slices.ContainsFunc(message.GetOptions().GetUninterpretedOption(), marksEntry) || slices.ContainsFunc(message.GetNestedType(), declaresEntry)
}

// MessageIndexes says how a producer numbers the nested messages of a Protobuf schema. The zero value leaves that open.
type MessageIndexes string

// The compiler adds a message for each map, and producers differ in whether they count it.
const (
	DeclaredIndexes MessageIndexes = "declared"
	CompiledIndexes MessageIndexes = "compiled"
)

var declaredReading = Value{Name: ambiguousPrefix + "message"}

// findMessage reads the indexes that follow a schema's ID, and say which of its messages a record is. It returns what follows them.
func findMessage(file *protobufFile, framed []byte, counting MessageIndexes) (_ protoreflect.MessageDescriptor, rest []byte, _ *schemaDoubt, _ error) {
	indexes, rest, err := new(sr.ConfluentHeader).DecodeIndex(framed, maxRecordDepth)
	if err != nil {
		return nil, nil, nil, errors.New("no message's index follows the schema's ID")
	}
	declared, declaredErr := file.messageAt(indexes, file.declaresEntries)
	compiled, compiledErr := file.messageAt(indexes, true)
	switch {
	case counting == CompiledIndexes, counting == "" && declaredErr != nil:
		return compiled, rest, nil, compiledErr
	case counting == DeclaredIndexes, compiledErr != nil, compiled == declared:
		return declared, rest, nil, declaredErr
	}
	return declared, rest, &schemaDoubt{declaredReading, fmt.Sprintf("a record is a %s or a %s, since producers number the messages after a map in two ways. "+
		"For the first, as from Confluent's Python client, give --protobuf-indexes %s. For the second, as from its Java client, give --protobuf-indexes %s",
		compiled.FullName(), declared.FullName(), CompiledIndexes, DeclaredIndexes)}, nil
}

func (f *protobufFile) messageAt(indexes []int, countsEntries bool) (message protoreflect.MessageDescriptor, _ error) {
	among := f.Messages()
	for _, index := range indexes {
		for i := 0; i <= index && i < among.Len(); i++ {
			if among.Get(i).IsMapEntry() && !countsEntries {
				index++
			}
		}
		if index < 0 || index >= among.Len() || among.Get(index).IsMapEntry() {
			return nil, fmt.Errorf("it names message %d of %d", index, among.Len())
		}
		message = among.Get(index)
		among = message.Messages()
	}
	return message, nil
}
