package ingest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
)

// avroType is the part of a writer's schema that determines how a value is decoded.
//
// Registries hold schemas that a strict parser refuses: hyphens in names, defaults of the wrong type, impossible
// precisions. None of those affects the bytes of a record, so avroNames.parse doesn't look at them.
type avroType struct {
	kind           string // a primitive's name, or record, enum, array, map, fixed or union
	logical        string
	timestamp      markKind
	isDebeziumTime bool // it is a plain count, where an export has a date or a time
	scale          int  // of a decimal
	size           int  // of a fixed
	symbols        []string
	fields         []avroField
	element        *avroType // of an array or a map
	branches       []*avroType
}

type avroField struct {
	name string
	*avroType
}

// variableScaleDecimal is the logical type given to Debezium's record of a scale and an unscaled value.
const variableScaleDecimal = "io.debezium.data.VariableScaleDecimal"

// avroNames holds the named types of a schema and of those that it refers to, by full name.
type avroNames map[string]*avroType

// parse reads a schema, and adds the types that it names.
func (names avroNames) parse(text string) (*avroType, error) {
	var tree any
	if err := json.Unmarshal([]byte(text), &tree); err != nil {
		return nil, fmt.Errorf("is not JSON: %w", err)
	}
	return names.parseType(tree, "")
}

func (names avroNames) parseType(tree any, namespace string) (*avroType, error) {
	switch node := tree.(type) {
	case string:
		return names.parseObject(map[string]any{"type": node}, namespace)
	case map[string]any:
		return names.parseObject(node, namespace)
	case []any:
		union := &avroType{kind: "union"}
		for _, branch := range node {
			parsed, err := names.parseType(branch, namespace)
			if err != nil {
				return nil, err
			}
			union.branches = append(union.branches, parsed)
		}
		return union, nil
	}
	return nil, errors.New("lacks a type where one is needed")
}

// parseObject also reads a record's field, since some writers put the attributes of a field's type beside its name.
func (names avroNames) parseObject(node map[string]any, namespace string) (_ *avroType, err error) {
	kind, isName := node["type"].(string)
	if !isName {
		return names.parseType(node["type"], namespace)
	}
	t := &avroType{kind: kind, logical: textOf(node["logicalType"])}
	t.isDebeziumTime = (kind == "int" || kind == "long") && strings.HasPrefix(textOf(node["connect.name"]), "io.debezium.time.")
	switch kind {
	case "null", "boolean", "int", "float", "double", "string":
	case "long":
		t.timestamp = timestampMarks[cmp.Or(t.logical, textOf(node["connect.name"]))]
	case "bytes":
		t.parseDecimal(node)
	case "array":
		t.element, err = names.parseType(node["items"], namespace)
	case "map":
		t.element, err = names.parseType(node["values"], namespace)
	case "fixed":
		names.define(t, node, namespace)
		t.parseDecimal(node)
		if t.size, err = strconv.Atoi(textOf(node["size"])); err != nil || t.size < 0 {
			return nil, errors.New("has a fixed type without a size")
		}
	case "enum":
		names.define(t, node, namespace)
		symbols, _ := node["symbols"].([]any)
		for _, symbol := range symbols {
			t.symbols = append(t.symbols, textOf(symbol))
		}
	case "record", "error":
		err = names.parseRecord(t, node, namespace)
	default:
		if t = cmp.Or(names[namespace+"."+kind], names[kind]); t == nil {
			return nil, fmt.Errorf("uses the type %s, which neither it nor its references define", api.Quote(kind))
		}
	}
	return t, err
}

func (names avroNames) parseRecord(t *avroType, node map[string]any, namespace string) error {
	t.kind = "record"
	fullName := names.define(t, node, namespace)
	namespace = fullName[:max(strings.LastIndexByte(fullName, '.'), 0)]
	fields, isList := node["fields"].([]any)
	if !isList {
		return fmt.Errorf("has no fields for the record %s", api.Quote(fullName))
	}
	for _, field := range fields {
		attributes, _ := field.(map[string]any)
		parsed, err := names.parseObject(attributes, namespace)
		if err != nil {
			return err
		}
		t.fields = append(t.fields, avroField{textOf(attributes["name"]), parsed})
	}
	if fullName == variableScaleDecimal && len(t.fields) == 2 && t.fields[0].kind == "int" && t.fields[1].kind == "bytes" {
		t.logical = variableScaleDecimal
	}
	return nil
}

// define enters a named type, and returns its full name.
func (names avroNames) define(t *avroType, node map[string]any, namespace string) string {
	name := textOf(node["name"])
	if own, isGiven := node["namespace"].(string); isGiven {
		namespace = own
	}
	if namespace != "" && !strings.Contains(name, ".") {
		name = namespace + "." + name
	}
	names[name] = t
	return name
}

// parseDecimal finds a decimal's scale, where Avro or Kafka Connect puts it. With an unreadable one, the type is bytes.
func (t *avroType) parseDecimal(node map[string]any) {
	if t.logical != "decimal" && textOf(node["connect.name"]) != "org.apache.kafka.connect.data.Decimal" {
		return
	}
	parameters, _ := node["connect.parameters"].(map[string]any)
	scale, err := strconv.Atoi(cmp.Or(textOf(node["scale"]), textOf(parameters["scale"]), "0"))
	if err != nil {
		t.logical = ""
		return
	}
	t.logical, t.scale = "decimal", scale
}

// textOf returns a schema's attribute as text, or "" if it is absent.
func textOf(attribute any) string {
	switch value := attribute.(type) {
	case nil:
		return ""
	case float64:
		return strconv.FormatFloat(value, 'f', -1, 64)
	}
	return fmt.Sprint(attribute)
}
