package schema

import (
	"fmt"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
)

const schemaWithExpressions = `fields: {card: string, n: int, n-1: int, d: {derive: %q}}
entities: {card: {key: card, objects: {rows: {sequence: {fields: [n, card], limit: 5}, keep: 1h}, tries: {counter: {}, keep: 1h, bucket: 1m}}}}
checks:
  c:
    n: {ask: card.rows, reduce: count, if: %q}
    e: {expr: %q}
    o: {ask: card.tries, window: 1h, over: rows, reduce: count, until: %q}
    rows: {ask: card.rows}
`

func TestMisleadingSyntaxIsRefusedInEveryKindOfExpression(t *testing.T) {
	for source, want := range map[string]string{
		"3 < n // 100 || n > 10":            "use floor(a / b)",
		"n > 3 // large\n|| n < 0":          "use floor(a / b)",
		"n /* cents */ > 3":                 "has a comment",
		"3 < n -- 5":                        "has a comment",
		"n > 3 | coalesce(n < 0, false)":    "use ||",
		"n-1 > 3":                           "the name n-1",
		"event.n-1 > 3":                     "the name n-1",
		"floor(n / 100) > 3":                "",
		"n - 1 > n-10 - -event['n-1']":      "",
		"event.card not in ['é//', '/*|']":  "",
		"not (n > 1) and not  not (n > -2)": "",
	} {
		for place, line := range []int{1, 5, 6, 7} {
			sources := []any{"n > 0", "n > 0", "n > 0", "n > 0"}
			sources[place] = source
			_, err := Parse(fmt.Appendf(nil, schemaWithExpressions, sources...))
			if (err == nil) != (want == "") || err != nil && (!strings.Contains(err.Error(), want) || !strings.HasPrefix(err.Error(), fmt.Sprint("line ", line))) {
				t.Errorf("%q in line %d gave %v, want %q", source, line, err, want)
			}
		}
	}
}

func TestAStoredExpressionKeepsItsMeaning(t *testing.T) {
	s, err := ParseStored(fmt.Appendf(nil, schemaWithExpressions, "n // 100", "n > 0 // a", "n > 0 /* b */", "n-1 > 0"))
	if err != nil {
		t.Fatal(err)
	}
	s = asReceived(t, s)
	row := make(Row, s.RowLen())
	if _, err := s.Bind(row, eventAtDawn(api.Int("n", 250))); err != nil || derivedValues(s, row) != "250" {
		t.Errorf("got %s, %v", derivedValues(s, row), err)
	}
	if _, mistake := s.CompileCheck(&s.Checks[0]); mistake != nil {
		t.Error(mistake.Cause)
	}
}
