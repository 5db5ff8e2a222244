package schema_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/schema"
)

func TestExpressionsAndReductionsSurviveBeingPrintedAndSent(t *testing.T) {
	s := mustParse(t, withValues(
		"rule:\n      expr: |\n        median > 3 ||\n          event.card == \"it's\"",
		"median: {ask: card.latest, window: 1m, last: 2, reduce: quantile, of: amount, q: 0.5, if: 'amount != event.amount'}",
		"streak: {ask: card.latest, reduce: count, by: amount, top: 2, until: 'amount > 0', before_event: true}",
		"decayed: {ask: card.latest, key: other_card, reduce: sum, of: 'amount * 2', half_life: 90s, exclude_event: true}",
	))
	if again := mustParse(t, string(s.YAML())); !reflect.DeepEqual(again, s) {
		t.Errorf("printed and parsed, it is\n%s", again.YAML())
	}
	var received schema.Schema
	if text, err := json.Marshal(s); err != nil || json.Unmarshal(text, &received) != nil || !reflect.DeepEqual(received.Checks, s.Checks) {
		t.Errorf("sent as JSON, it is %s, %v", text, err)
	}
}

func TestMistakesInExpressionsAndReductions(t *testing.T) {
	others := []string{"tries: {ask: card.tries, window: 1m}", "rows: {ask: card.latest}", "row: {ask: card.latest, last: 1}", "twice: {expr: 2 * tries}"}
	for value, want := range map[string]string{
		"{expr: 'tries +'}":               "expr: unexpected token",
		"{expr: ' '}":                     "expr: has no value",
		"{expr: tries, window: 1m}":       "window: can't go with expr",
		"{expr: trys}":                    `expr: the check has no value "trys"`,
		"{expr: amount}":                  "expr: the check has no value \"amount\"; for the event's field, write event.amount",
		"{expr: event.amt}":               `expr: "amt" is not declared`,
		"{expr: tries > event.card}":      "expr: > can't combine an int and a string",
		"{expr: v + 1}":                   "expr: values depend on themselves: v -> v",
		"{expr: twice.amount}":            "expr: twice is a single value",
		"{expr: rows.amount}":             "expr: rows is a list",
		"{expr: row == null}":             "expr: row is an item; name one of its fields",
		"{expr: row.shop}":                `expr: row has no field "shop"`,
		"{ask: card.latest, if: 'true'}":  "if: goes only with reduce",
		"{ask: card.tries, reduce: sum}":  "reduce: goes only with a sequence",
		"{ask: card.latest, reduce: avg}": `reduce: "avg" is not a reduction; the choices are any, count,`,
		"{ask: card.latest, reduce: sum}": "of: is missing",

		"{ask: card.latest, reduce: sum, of: shop}":                  `of: the rows have no field "shop"; they have amount`,
		"{ask: card.latest, reduce: sum, of: time}":                  "of: must give a number",
		"{ask: card.latest, reduce: count, of: amount}":              "of: can't go with `reduce: count`",
		"{ask: card.latest, reduce: count, top: 3}":                  "top: needs `by`",
		"{ask: card.latest, reduce: latest, top: 101}":               "top: must be from 1 to 100",
		"{ask: card.latest, reduce: count, by: shop}":                "by: the rows have no field",
		"{ask: card.latest, reduce: count, if: amount}":              "if: must give a bool, and gives an int",
		"{ask: card.latest, reduce: count, until: row.amount > 1}":   "until: row.amount: a reduction reads only its row and the event",
		"{ask: card.latest, reduce: quantile, of: amount, q: 50}":    "q: must be from 0 to 1",
		"{ask: card.latest, reduce: max, of: amount, half_life: 1h}": "half_life: can't go with",
	} {
		_, err := schema.Parse([]byte(withValues(append([]string{"v: " + value}, others...)...)))
		if want = "line 17: checks.pay.v." + want; err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", value, err, want)
		}
	}
}

func TestAMistakeIsReportedAtTheExpressionThatHasIt(t *testing.T) {
	var long []string
	for i := range 30 {
		long = append(long, fmt.Sprintf("v%d: {expr: %s1}", i, strings.Repeat("event.amount+", 199)))
	}
	for file, want := range map[string]string{
		withValues("a: {expr: b + 1}", "b: {expr: 1 + true}"):          "line 18: checks.pay.b.expr: + needs a number, and has a bool",
		withValues("a: {expr: b}", "b: {expr: c}", "c: {expr: 1 + b}"): "line 19: checks.pay.c.expr: values depend on themselves: b -> c -> b",
		withValues(long...): "line 37: checks.pay.v20.expr: takes the check's expressions past their limit of 4096 operations",
	} {
		if _, err := schema.Parse([]byte(file)); err == nil || err.Error() != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
