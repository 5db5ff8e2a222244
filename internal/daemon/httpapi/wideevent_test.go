package httpapi_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnEventThatIsTooLargeToSendIsNeverAcknowledged(t *testing.T) {
	var fields []string
	values := []any{"card", "c"}
	for i := range 32 {
		fields = append(fields, fmt.Sprint("f", i))
		values = append(values, fields[i], strings.Repeat("x", 1024))
	}
	schema := "fields: {card: string, " + strings.Join(fields, ": string, ") + ": string}\nentities:\n"
	for entity := range 16 { // whose updates come to over 31 MiB
		schema += fmt.Sprintf("  t%d:\n    key: card\n    objects:\n      count: {counter: {}, keep: 1h, bucket: 1m}\n", entity)
		for sequence := range 63 {
			schema += fmt.Sprintf("      s%d: {sequence: {fields: [%s], limit: 2}, keep: 1h}\n", sequence, strings.Join(fields, ", "))
		}
	}
	_, node := start(t, schema)
	questions := []object{{"entity": "t0", "key": "c", "object": "count", "window": "1h"}}
	node.post("/v1/check", object{"save": "first", "event": event(values...), "questions": questions, "timeout_ms": 60_000}).
		is(422, "error.code", "too_large", "result.status", "rejected")
	node.post("/v1/check", object{"questions": questions, "timeout_ms": 60_000}).is(200, "answers.0.value", "0")
}
