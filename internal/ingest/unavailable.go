package ingest

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/apijson"
)

// PostgreSQL's log leaves out a large value that an update hasn't changed, and Debezium writes a placeholder for it. The row before the
// update supplies the value, if the record has that. Otherwise the event is read without it, and is ambiguous.

// unavailable is Debezium's default placeholder.
const unavailable = "__debezium_unavailable_value"

// unavailableObject is the placeholder of an hstore.
const unavailableObject = `{"` + unavailable + `":"` + unavailable + `"}`

// unavailableTexts are the placeholder as it stands in each type of column.
var unavailableTexts = func() []string {
	asHex := hex.EncodeToString([]byte(unavailable))
	return []string{
		unavailable,
		base64.StdEncoding.EncodeToString([]byte(unavailable)), base64.RawURLEncoding.EncodeToString([]byte(unavailable)), // bytea
		asHex, strings.ToUpper(asHex), `\x` + asHex,
		"b68a35a7-17ad-35b3-af2a-ae46edb4545a", // an element of uuid[]: the placeholder's UUID of version 3
		unavailableObject,
		`["` + unavailable + `"]`, "{" + unavailable + "}", // text[], once it is exported as text
	}
}()

func isUnavailable(value api.Value) bool {
	text := value.Text()
	return len(text) >= len(unavailable) && slices.Contains(unavailableTexts, text)
}

var errUnavailable = errors.New("is " + unavailable + ", Debezium's placeholder for a large value that an update left alone; set the table's REPLICA IDENTITY to FULL")

// isUnavailableArray looks at the array that a copy of a cursor is about to read. Debezium writes the placeholder as its one
// element, or each of its bytes as a number.
func isUnavailableArray(cursor apijson.Cursor) bool {
	for i := range cursor.Elements {
		value := cursor.Value()
		if i == 0 && isUnavailable(value) {
			return true
		}
		if number, err := strconv.ParseFloat(value.String(), 64); err != nil || number != float64(unavailable[i]) {
			return false
		}
		if i == len(unavailable)-1 {
			return true
		}
	}
	return false
}

// fillFromUnavailableParents follows the reading of a record, and gives the placeholder to the slots whose columns would be inside one.
// A flattened one may have held any field that the record lacks.
func (j *jsonWalker) fillFromUnavailableParents() {
	for _, node := range j.unavailableParents {
		inside := slices.Clone(node.nullSlots)
		for i := range j.schema.Fields {
			if node.flattened && !j.hasColumn(i) && j.slots[i].constant.IsAbsent() {
				inside = append(inside, i)
			}
		}
		for _, i := range inside {
			if j.inputs[i].IsAbsent() || node.isParentOf(j.columnOf(i)) {
				j.sources[i], j.inputs[i] = jsonSource{node: node}, input{Value: api.StringValue(unavailable)}
			}
			if j.survey != nil {
				j.survey.named[i] = true
			}
		}
	}
}

// findUnavailable goes before a record's values are compared or built. It takes the placeholder out of the inputs of fields.
func (b *builder) findUnavailable() {
	clear(b.unavailable)
	for i := range b.slots[:b.firstDropped] {
		s, in := &b.slots[i], &b.inputs[i]
		if !isUnavailable(in.Value) || slices.Contains(b.earlierSlots, i) || (s.verbatim || s.partConfirmed) && b.change != Update {
			continue
		}
		if n := slices.Index(b.laterSlots, i); n >= 0 && b.change == Update {
			if earlier := b.inputs[b.earlierSlots[n]]; !earlier.IsAbsent() && !isUnavailable(earlier.Value) {
				*in = earlier
				continue
			}
		}
		if b.unavailable.add(i); s.field != nil {
			*in = input{}
		}
	}
}

// raiseUnavailable is for a record that is an event.
func (b *builder) raiseUnavailable() {
	for i := range b.schema.Fields {
		if b.unavailable.has(i) {
			b.effects.nullValues.mark()
			b.raise(unavailableValue, i, "")
		}
	}
}

// explainUnavailable adds the cause to the error of a record that a placeholder may have left without a key or a required value.
func (b *builder) explainUnavailable(message string) string {
	for i := range b.schema.Fields {
		if b.unavailable.has(i) {
			return message + "; " + b.slots[i].name + " " + errUnavailable.Error()
		}
	}
	return message
}
