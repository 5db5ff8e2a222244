package schema

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
)

func TestEqualListsHaveOneSpelling(t *testing.T) {
	for given, want := range map[string]string{
		` [ "b", null, "a", "", "b" ] `: `["a","b"]`, `["7", 7, "07", -3]`: `[-3,"07",7]`, `["\u00e9\"", "é\""]`: `["é\""]`, `[]`: "", `[null]`: "",
		`[7.0, null, -3.00, 7]`: `[-3,7]`, `["\ud83d\ude00", "\ufffd", "\\ud800\ufffd"]`: `["\\ud800` + "\ufffd" + `","` + "\ufffd" + `","😀"]`,
	} {
		got, err := List.Convert(api.ArrayValue(given))
		if again, _ := List.Convert(got); err != nil || got != api.StringValue(want) || again != got {
			t.Errorf("%s gives %v and %v, and then %v", given, got, err, again)
		}
	}
	for _, given := range []string{`a`, `"a"`, `a,b`, `["a"] x`, `["a"`, `[1.5]`, `[1e3]`, `[9007199254740994.0]`, `["\ud800"]`, `["a\uDC00\ud83d\ude00"]`, `[true]`, `[["a"]]`, `[{"sku": "a"}]`, `{"a": 1}`} {
		if got, err := List.Convert(api.StringValue(given)); err == nil {
			t.Errorf("%s is taken as %v", given, got)
		}
	}
}

func TestAListIsNeverLongerThanWhatWasSent(t *testing.T) {
	for _, character := range []string{`\b`, `\f`, `\n`, `\r`, `\t`, `\"`, `\\`, `\\u0008`, `\\\b`, `\u0001`, "/", "<", "\x7f", "\u2028"} {
		given := `["` + strings.Repeat(character, (api.MaxStringBytes-4)/len(character)) + `"]`
		if got, err := List.Convert(api.ArrayValue(given)); err != nil || got.Text() != given {
			t.Errorf("%d bytes of %s become %d: %v", len(given), character, len(got.Text()), err)
		}
	}
}

func TestAListOfAnySizeBindsAlikeInEverySpelling(t *testing.T) {
	s, err := Parse(schemaWithList(setOfList, "{ask: card.s, window: 1d}"))
	if err != nil {
		t.Fatal(err)
	}
	var elements []string
	for size := 1; size < 3*api.MaxStringBytes; size += len(elements[len(elements)-1]) + len(",") {
		plain := "[" + strings.Join(elements, ",") + "]"
		reversed := slices.Concat(elements, elements)
		slices.Reverse(reversed)
		var rows []Row
		for _, spelling := range []string{plain, "[ " + strings.Join(append(reversed, "null"), ", ") + "]", strings.ReplaceAll(plain, "茶", `\u8336`)} {
			row, event := make(Row, s.RowLen()), api.Event{Fields: []api.Field{{Name: "skus", Value: api.ArrayValue(spelling)}}}
			if long, invalid := s.BindCheckFields(row, &event, time.Now()); invalid != nil || (long != nil) != (size > api.MaxStringBytes) {
				t.Fatalf("%d bytes, spelled in %d, give %v and %v", size, len(spelling), long, invalid)
			}
			if rows = append(rows, row); !slices.Equal(row, rows[0]) {
				t.Fatalf("%s binds otherwise than %s", spelling, plain)
			}
		}
		elements = append(elements, fmt.Sprintf(`"茶茶茶%d"`, len(elements)))
	}
}

func schemaWithList(object, value string) []byte {
	return []byte("fields: {card: string, sku: string, skus: list}\nrequire: [skus]\nentities:\n  card:\n    key: card\n    objects:\n      s: " + object + "\nchecks:\n  c:\n    v: " + value + "\n")
}

const setOfList = "{distinct: {of: skus}, where: {skus: {exists: true}}, keep: 1d, bucket: 1h}"

func TestOnlyAListFieldTakesAnArray(t *testing.T) {
	s, err := Parse(schemaWithList(setOfList, "{ask: card.s, window: 1d, member: sku}"))
	if err != nil {
		t.Fatal(err)
	}
	long, row := api.ArrayValue(`["`+strings.Repeat("x", api.MaxStringBytes)+`"]`), make(Row, s.RowLen())
	event := api.Event{ID: "e", Time: time.Now(), Fields: []api.Field{api.String("card", "c"), {Name: "skus", Value: long}}}
	if _, _, invalid := s.BindCheckEvent(row, &event); invalid != nil {
		t.Fatalf("a long list makes a check's event invalid: %v", invalid)
	}
	if takes, lacks := s.TakesLongRow(&s.Entities[0].Objects[0], row); takes || !lacks {
		t.Error("a set isn't marked as lacking a list that is too long")
	}
	event.Fields = append(event.Fields, api.Field{Name: "sku", Value: long})
	if _, _, invalid := s.BindCheckEvent(row, &event); invalid == nil || !strings.Contains(invalid.Message, "sku: an object or array") {
		t.Errorf("an array in a string field gives %v", invalid)
	}
}

func TestOnlyASetTakesAList(t *testing.T) {
	for _, c := range []struct{ object, value, want string }{
		{"{sequence: {fields: [skus], limit: 5}, keep: 1d}", "", "line 7: entities.card.objects.s.sequence.fields: skus is a list, which only a set takes"},
		{"{counter: {by: skus}, keep: 1d, bucket: 1h}", "", "line 7: entities.card.objects.s.counter.by: skus is a list"},
		{"{counter: {}, where: {skus: a}, keep: 1d, bucket: 1h}", "", "line 7: entities.card.objects.s.where.skus: skus is a list"},
		{"{distinct: {of: skus, list: 5}, keep: 1d, bucket: 1h}", "", "line 7: entities.card.objects.s.distinct.list: can't keep the elements"},
		{"&s " + setOfList + "\n      t: *s\n      u: *s\n      v: *s\n      w: *s", "", "have 5 sets that take a list"},
		{setOfList, "{ask: card.s, window: 1d, member: skus}", "line 10: checks.c.v.member: skus is a list"},
		{setOfList, "{ask: card.s, window: 1d, key: skus}", "line 10: checks.c.v.key: skus is a list"},
		{setOfList, `{expr: "event.skus == 'a'"}`, "skus is a list"},
	} {
		if _, err := Parse(schemaWithList(c.object, c.value)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %s: got %v, want %q", c.object, c.value, err, c.want)
		}
	}
}
