package ingest

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// Kafka Connect's JSON has a decimal and bytes in base64, and a date as a count of days. By default it puts a schema beside each payload,
// which names those types. With Mapping.AsExported, this file reads such values as PostgreSQL's export writes them, so that both roads give one key.

// connectType is a part of such a schema.
type connectType struct {
	Type, Name, Field string
	Optional          *bool
	Default           json.RawMessage
	Parameters        struct{ Scale string }
	Fields            []connectType

	defaultValue api.Value
}

// connectSchema has the types of a payload's columns, by their paths.
type connectSchema map[string]*connectType

// maxConnectSchemas bounds those that a walker keeps for one member.
const maxConnectSchemas = 64

// parseConnectSchema returns nil for an object that is none.
func parseConnectSchema(text, payload string) connectSchema {
	var root connectType
	if json.Unmarshal([]byte(text), &root) != nil || root.Type == "" || root.Optional == nil {
		return nil
	}
	columns := connectSchema{}
	columns.add(payload, &root)
	return columns
}

func (s connectSchema) add(path string, t *connectType) {
	if s[path] = t; t.Default != nil {
		var cursor apijson.Cursor
		cursor.Reset(string(t.Default))
		t.defaultValue = cursor.Value()
	}
	for i := range t.Fields {
		s.add(path+"."+t.Fields[i].Field, &t.Fields[i])
	}
}

// readConnectSchema reads the object at the cursor if it is such a schema, and reports whether it has.
func (j *jsonWalker) readConnectSchema(node *jsonNode) bool {
	cursor := j.cursor
	text := cursor.Raw()
	columns, isKnown := node.schemas[text]
	if !isKnown && strings.Contains(text, `"optional"`) {
		if node.schemas == nil || len(node.schemas) == maxConnectSchemas {
			node.schemas = map[string]connectSchema{}
		}
		columns = parseConnectSchema(text, strings.TrimSuffix(node.name, "schema")+"payload")
		node.schemas[strings.Clone(text)] = columns
	}
	if columns != nil {
		j.cursor, j.connectSchemas = cursor, append(j.connectSchemas, columns)
	}
	return columns != nil
}

func (j *jsonWalker) connectTypeOf(column string) *connectType {
	for _, columns := range j.connectSchemas {
		if t := columns[column]; t != nil {
			return t
		}
	}
	return nil
}

// applyConnectTypes follows the reading of a record that has a schema.
func (j *jsonWalker) applyConnectTypes() {
	// Debezium leaves source.snapshot null in a change, so the converter shows there what it does with a null.
	mark := slices.IndexFunc(j.clues, func(c clue) bool { return c.key == snapshotKey && j.connectTypeOf(c.prefix+snapshotKey) != nil })
	keepsNulls, replacesNulls := mark >= 0 && j.clues[mark].value.IsAbsent(), mark >= 0 && j.clues[mark].value.Text() == "false"
	j.hasConnectSchema = true
	for i := range j.slots {
		t, in, s := j.connectTypeOf(j.columnOf(i)), &j.inputs[i], j.laterSlot(i)
		if t == nil || in.IsAbsent() {
			in.isNullGeometry = t != nil && strings.HasPrefix(t.Name, "io.debezium.data.geometry.Geo") && s == &j.slots[i]
			continue
		}
		if in.stated = isNoDefault; in.Value == t.defaultValue {
			in.stated = isDefault
		}
		mayBeNull := in.stated == isDefault && t.Optional != nil && *t.Optional && !keepsNulls && !s.verbatim && s.field != nil
		if mayBeNull && t.hasComputedDefault() {
			*in = input{}
			continue
		}
		in.mayBeNull = mayBeNull && replacesNulls
		if !slices.Contains(j.timeSlots, i) && !s.isTime {
			j.respell(in, s, t.exported(in.Value, j.sources[i].node.object, s))
		}
	}
}

// respell gives an input the export's spelling. Callers and earlier releases may have used the record's own for a string, so that takes the mapping's word.
func (p *plan) respell(in *input, s *slot, exported api.Value) {
	switch {
	case p.AsExported || s.kind != schema.String || in.Value == api.CompositeValue() || isUnavailable(exported):
		in.Value = exported
	case exported != in.Value:
		in.unlikeExport = true
	}
}

// hasComputedDefault reports whether the default is Debezium's stand-in for a function, such as gen_random_uuid() or now(). No row has that value.
func (t *connectType) hasComputedDefault() bool {
	return (t.Name == "io.debezium.data.Uuid" || strings.HasSuffix(t.Name, "Timestamp") || strings.HasSuffix(t.Name, ".Date")) && isBlank(t.defaultValue)
}

// exported returns a value as a slot is to read it. object is its text, if it is a JSON object.
func (t *connectType) exported(v api.Value, object string, s *slot) api.Value {
	isText := s.kind == schema.String
	if isText && (s.verbatim || s.partConfirmed) {
		return v
	}
	const exportedTime = "2006-01-02 15:04:05.999999999"
	name := t.Name[strings.LastIndexByte(t.Name, '.')+1:]
	count, _, isCount := api.ParseDecimal(v.String())
	switch {
	case name == "Decimal" && t.Type == "bytes" && v.Kind() == api.KindString:
		return readConnectDecimal(v.Text(), t.Parameters.Scale, isText)
	case t.Name == variableScaleDecimal:
		var parts struct {
			Scale json.Number
			Value string
		}
		if json.Unmarshal([]byte(object), &parts) == nil {
			return readConnectDecimal(parts.Value, parts.Scale.String(), isText)
		}
	case t.Type == "bytes" && t.Name == "":
		if data, err := base64.StdEncoding.DecodeString(v.Text()); err == nil {
			return api.StringValue(`\x` + hex.EncodeToString(data))
		}
	case !isText:
	case name == "Date" && isCount:
		return api.StringValue(midnightOf(count).Format(time.DateOnly))
	case !s.isCompared:
	case name == "ZonedTimestamp":
		if at, err := time.Parse(time.RFC3339, v.Text()); err == nil {
			return api.StringValue(at.UTC().Format(exportedTime + "-07"))
		}
	case isCount && connectClocks[strings.TrimSuffix(name, "stamp")] != nil:
		text := connectClocks[strings.TrimSuffix(name, "stamp")](count).UTC().Format(exportedTime)
		if !strings.HasSuffix(name, "stamp") {
			_, text, _ = strings.Cut(text, " ")
		}
		return api.StringValue(text)
	}
	return v
}

// connectClocks reads the count of each type of time of day, and of the timestamp that is named after it.
var connectClocks = map[string]func(int64) time.Time{
	"Time": time.UnixMilli, "MicroTime": time.UnixMicro, "NanoTime": func(n int64) time.Time { return time.Unix(0, n) },
}

// readConnectDecimal keeps the last zeros, as an export does. What is no decimal becomes a value that no field takes.
func readConnectDecimal(encoded, scaleText string, asText bool) api.Value {
	unscaled, err := base64.StdEncoding.DecodeString(encoded)
	scale, scaleErr := strconv.Atoi(scaleText)
	switch {
	case string(unscaled) == unavailable:
		return api.StringValue(unavailable)
	case errors.Join(err, scaleErr) != nil || len(unscaled) > maxDecimalDigits || max(scale, -scale) > maxDecimalDigits:
		return api.CompositeValue()
	}
	exact, _ := new(big.Rat).SetString(setTwosComplement(new(big.Int), unscaled).String() + "e" + strconv.Itoa(-scale))
	if asText {
		return api.StringValue(exact.FloatString(max(scale, 0)))
	}
	places, _ := exact.FloatPrec()
	return api.NumberValue(exact.FloatString(places))
}

// raiseBase64 finds the keys, members and IDs of Debezium's JSON that may be decimals, though the record has no schema to say so. Most of those
// end in =, and a token in base64 is longer.
func (j *jsonWalker) raiseBase64() {
	const longest = 16
	if j.change == NoChange || j.hasConnectSchema || j.envelope.isMaxwell() || j.envelope.isCanal() {
		return
	}
	for i := range j.markValue() {
		if text := j.inputs[i].Text(); len(text) <= longest && strings.HasSuffix(text, "=") && j.slots[i].needsOneSpelling() && looksLikeBase64(text) {
			j.raise(untypedBytes, i, j.columnOf(i))
		}
	}
}

// laterSlot returns the slot by which an input is read. That of the row before an update is read as the one after it.
func (p *plan) laterSlot(i int) *slot { return &p.slots[p.laterIndex(i)] }

func (p *plan) laterIndex(i int) int {
	if n := slices.Index(p.earlierSlots, i); n >= 0 {
		return p.laterSlots[n]
	}
	return i
}

// evenOutColumns is for a change record, or any that has a schema of Connect's. It takes off the spaces that pad a char(n), as the reader of its export does,
// and doubts the values that may stand for others.
func (b *builder) evenOutColumns() {
	for i := range b.inputs {
		in := &b.inputs[i]
		if text := in.Text(); in.Kind() == api.KindString && len(trimPadding(text)) < len(text) {
			if s := b.laterSlot(i); !s.verbatim && !s.partConfirmed {
				b.respell(in, s, api.StringValue(trimPadding(text)))
			}
		}
		if slot := b.laterIndex(i); in.unlikeExport && slot < b.markValue() {
			b.raise(unlikeExport, slot, "")
		}
		// Debezium has no placeholder for a large geometry that an update has left alone, and writes a null.
		if in.isNullGeometry && b.change == Update && !b.envelope.hasObject("before") && !slices.Contains(b.Verbatim, earlierRow) {
			in.Value = api.StringValue(unavailable)
		}
		if in.mayBeNull && b.slots[i].isUsed && b.change != Delete {
			b.raise(defaultForNull, i, "")
		}
	}
}
