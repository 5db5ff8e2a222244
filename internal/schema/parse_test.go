package schema_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/schema"
)

// everything uses each setting that the format has.
const everything = `
remember_ids: 1h
fields: {type: string, amount: int, score: float, test: bool, card: string, shop: int}
require:
  - type
  - {where: {type: payment}, fields: [card, amount]}
entities:
  card:
    key: card
    seen: {keep: 90d}
    objects:
      small:  {counter: {}, where: {amount: {gte: 1, lt: 100}, type: {not: [refund, "a, b"]}}, keep: 1h, bucket: 1s}
      most:   {counter: {max: score}, where: {test: {exists: false}}, keep: 400d, bucket: 1d}
      shops:  {distinct: {of: shop, max_members: 10, first_seen: true}, where: {score: {gt: 0.5}}, keep: 24h, bucket: 1m}
      latest: {sequence: {fields: [id, amount], limit: 3}, where: {test: [false], type: "007"}, keep: 1h30m}
  pair:
    key: [card, shop]
    seen: {keep: 30d}
`

func mustParse(t testing.TB, file string) *schema.Schema {
	t.Helper()
	s, err := schema.Parse([]byte(file))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestParseTallowmere(t *testing.T) {
	s := mustParse(t, string(examples.Tallowmere))
	want := schema.Object{
		ID: 2, Name: "spend", Kind: schema.Sum, Input: s.Field("amount").ID, Keep: 86_400_000, Bucket: 60_000, AddedIn: 1,
		Where: schema.Where{
			{Field: s.Field("type").ID, Op: schema.In, Strings: []string{"payment"}},
			{Field: s.Field("outcome").ID, Op: schema.In, Strings: []string{"ok"}},
		},
	}
	if got := *s.Entity("card").Object("spend"); !reflect.DeepEqual(got, want) {
		t.Errorf("card.spend = %+v, want %+v", got, want)
	}
	if s.Version != 1 || s.RememberIDs != 600_000 || len(s.Entities) != 4 || s.LastObject != 11 {
		t.Errorf("got %+v", s)
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	clean := string(examples.Tallowmere)
	wide := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(clean)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	for name, file := range map[string]string{
		"byte order mark":  "\ufeff" + clean,
		"CRLF":             strings.ReplaceAll(clean, "\n", "\r\n"),
		"UTF-16":           string(wide),
		"trailing spaces":  strings.ReplaceAll(clean, "\n", "  \n"),
		"document markers": "---\n" + clean + "---\n",
		"no final newline": strings.TrimSpace(clean),
		"anchors": strings.NewReplacer(
			"attempts:  {counter: {}, where: {type: payment}", "attempts:  {counter: , where: &pay {type: payment}",
			"where: {type: payment, outcome: ok}", "where: {type: payment, <<: [*pay, {outcome: ok}]}",
			"where: {type: payment}, keep: 24h", "where: *pay, keep: 1d",
		).Replace(clean),
	} {
		if got, err := schema.Parse([]byte(file)); err != nil || !reflect.DeepEqual(got, mustParse(t, clean)) {
			t.Errorf("%s: differs from the clean file (error: %v)", name, err)
		}
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for _, c := range []struct{ old, typed, want string }{
		{"amount: int", "amount: integer", `line 5: fields.amount: "integer" is not a type`},
		{"amount: int", "time: int", "line 5: fields.time: every event has an id and a time"},
		{"amount: int", "type: int", "line 5: fields.type: is given twice, first on line 3"},
		{"  amount: int", "\tamount: int", "line 5: not valid YAML: found a tab character"},
		{"type: string", "type:\u00a0string", "line 3: not valid YAML: found a no-break space"},
		{"# The schema", "```yaml\n#", "line 1: not valid YAML: found a Markdown fence"},
		{"key: card_id", "key: cardid", `line 13: entities.card.key: "cardid" is not declared`},
		{"key: card_id", "key: [card_id, card_id]", "line 13: entities.card.key: lists card_id twice"},
		{"key: card_id", "seen: {keep: 1d}", "line 12: entities.card.key: is missing"},
		{"key: card_id", "key: card_id\n    seen: true", "line 14: entities.card.seen: must say how long"},
		{"keep: 1h, bucket: 1s", "keep: 1h", "line 15: entities.card.objects.attempts.bucket: is missing; it is the step"},
		{"{sum: amount}", "amount", "spend.counter: must be a mapping, as in {sum: ...}; its settings are sum, min,"},
		{"{type: payment}", `{amount: "> 2"}`, "where.amount: is no number; write a comparison as {lt: NUMBER}"},
		{"keep: 1h, bucket: 1s", "keep:1h, bucket: 1s", `line 15: entities.card.objects.attempts: "keep:1h" needs a space`},
		{"keep: 1h, bucket: 1s", "keep: 3600, bucket: 1s", `keep: "3600" is not a duration`},
		{"keep: 1h, bucket: 1s", "keep: 1h, bucket: 0s", "must be longer than zero"},
		{"keep: 1h, bucket: 1s", "keep: 1h, bucket: 2h", "bucket: is longer than keep (1h)"},
		{"keep: 1h, bucket: 1s", "keep: 365d, bucket: 1s", "into 31536000 buckets"},
		{"keep: 1h, bucket: 1s", "keep: 1h, buckets: 1s", "buckets: is not a setting here; the choices are counter,"},
		{"keep: 1h, bucket: 1s}", "keep: 1h, bucket: 1s", "starts on line 15"},
		{"{sum: amount}", "{sum: type}", "line 16: entities.card.objects.spend.counter.sum: needs an int, decimal or float field"},
		{"{sum: amount}", "{sum: amount, max: amount}", "max: can't go with sum"},
		{"counter: {}, where", "where", "line 15: entities.card.objects.attempts: needs one of counter, distinct, sequence"},
		{"{type: payment}", "{type: “payment”}", "has a curly quote"},
		{"{type: payment}", "{type: != view}", `line 15: YAML takes "!=" for a tag`},
		{"{type: payment}", "{type: ! view}", "{not: VALUE}"},
		{"{type: payment}", "{type: !not view}", "{not: VALUE}"},
		{"{type: payment}", "{type: !in [view, search]}", "{not: VALUE}"},
		{"{type: payment}", "{type: [payment, ! view]}", "{not: VALUE}"},
		{"{type: payment}", "{! type: view}", "{not: VALUE}"},
		{"{type: payment}", "! {type: view}", "{not: VALUE}"},
		{"{type: payment}", "{type: !! view}", "line 15"},
		{"{type: payment}", "{type: !!not view}", "{not: VALUE}"},
		{"{type: payment}", "{type: <> view}", "line 15: entities.card.objects.attempts.where.type: begins like a comparison"},
		{"{type: payment}", "{type: == payment}", "begins like a comparison"},
		{"{type: payment}", "{type: NOT view}", "begins like a comparison"},
		{"{type: payment}", "{amount: {gt: 200, lt: 100}}", "where.amount: can never hold"},
		{"{type: payment}", "{amount: {gt: 1, lt: 2}}", "can never hold"},
		{"{type: payment}", "{type: []}", "where.type: is an empty list"},
		{"{type: payment}", "{type: null}", "write {exists: false}"},
		{"{type: payment}", "{type: {lt: 3}}", "compares numbers, and type is a string"},
		{"{type: payment}", "{amount: 1.5}", `"1.5" can't be taken as a 64-bit int`},
		{"limit: 50}, keep: 30d", "limit: 50}, keep: 30d, bucket: 1m", "a sequence keeps exact times"},
		{"limit: 50", "limit: 0", "limit: must be from 1 to 10000"},
		{"entities:", "remember_ids: 1m\nentities:", "line 11: remember_ids: must be at least 10m"},
		{"entities:", "---\nentities:", "line 11: a second YAML document"},
		{"in cents", "in \xa2", "not UTF-8"},
		{string(examples.Tallowmere), "# nothing\n", "the schema is empty"},
	} {
		_, err := schema.Parse([]byte(strings.Replace(string(examples.Tallowmere), c.old, c.typed, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.typed, err, c.want)
		}
	}
}

// FuzzParse checks that whatever parses survives both of its other forms.
func FuzzParse(f *testing.F) {
	f.Add(examples.Tallowmere)
	f.Add([]byte(everything))
	f.Add([]byte("fields: &a {<<: [*a, *a, *a, *a, *a, *a]}"))
	f.Fuzz(func(t *testing.T, file []byte) {
		s, err := schema.Parse(file)
		if err != nil {
			return
		}
		if _, changes, err := schema.Evolve(s, mustParse(t, string(s.YAML())), false); err != nil || len(changes) > 0 {
			t.Fatalf("the printed schema differs: %v, %v\n%s", changes, err, s.YAML())
		}
		encoded, err := json.Marshal(s)
		if err != nil {
			t.Fatal(err)
		}
		var decoded schema.Schema
		if err := json.Unmarshal(encoded, &decoded); err != nil || !reflect.DeepEqual(&decoded, s) {
			t.Fatalf("JSON changed the schema (error: %v): %s", err, encoded)
		}
	})
}

func TestAliasesCannotMultiplyASchemaPastOneMessage(t *testing.T) {
	list := "&long " + strings.Repeat("x", 1024) + strings.Repeat(", *long", 50_000)
	_, err := schema.Parse([]byte("fields: {k: string}\nentities: {e: {key: k, objects: {n: {counter: {}, keep: 1h, bucket: 1m, where: {k: [" + list + "]}}}}}"))
	if err == nil || !strings.Contains(err.Error(), "too large once its aliases are expanded") {
		t.Fatalf("50 MB of conditions gave %v", err)
	}
}

func TestTextThatLooksLikeAnOperatorCanBeQuoted(t *testing.T) {
	const file = `
fields: {k: string}
entities: {e: {key: k, objects: {n: {counter: {}, keep: 1h, bucket: 1m, where: {k: ["!= ok", 'not found', "<5", !!str 7, nothing]}}}}}`
	want := []string{"!= ok", "7", "<5", "not found", "nothing"}
	for _, text := range []string{file, string(mustParse(t, file).YAML())} {
		if got := mustParse(t, text).Entities[0].Objects[0].Where[0].Strings; !slices.Equal(slices.Sorted(slices.Values(got)), want) {
			t.Errorf("got %q from\n%s", got, text)
		}
	}
	if _, err := schema.ParseStored([]byte(strings.Replace(file, `"!= ok"`, "!= ok", 1))); err != nil {
		t.Errorf("a cluster that has such a schema would not start: %v", err)
	}
}

// wordySchema has sequences that each get their own copy of 32 long words, if they hold the field that a condition compares.
func wordySchema(entities int, compared func(entity int) bool) string {
	var words, text strings.Builder
	for i := range schema.MaxWords {
		fmt.Fprintf(&words, "%01000d,", i)
	}
	text.WriteString("fields: {k: string, w: string}\nentities:\n")
	for e := range entities {
		fmt.Fprintf(&text, "  e%d:\n    key: k\n    objects:\n", e)
		for o := range 60 {
			fmt.Fprintf(&text, "      s%d: {sequence: {fields: [%s], limit: 1}, keep: 1h}\n", o, map[bool]string{true: "w", false: "k"}[compared(e)])
		}
	}
	fmt.Fprintf(&text, "  counted: {key: k, objects: {n: {counter: {}, keep: 1h, bucket: 1m, where: {w: [%s]}}}}\n", words.String())
	return text.String()
}

func TestASmallFileCannotCompileToMoreThanANodeCanSend(t *testing.T) {
	always := func(int) bool { return true }
	if _, err := schema.Parse([]byte(wordySchema(30, always))); !errors.Is(err, schema.ErrTooLarge) {
		t.Errorf("58 MB of words gave %v", err)
	}

	// A sequence keeps its words when the condition goes, so changes that each fit can add up.
	running := mustParse(t, wordySchema(2, always))
	wanted := mustParse(t, strings.NewReplacer("w: string", "w: string, v: string", "[k]", "[v]", "{w: [", "{v: [", "counted:", "other:").
		Replace(wordySchema(4, func(e int) bool { return e < 2 })))
	if _, _, err := schema.Evolve(running, wanted, true); !errors.Is(err, schema.ErrTooLarge) {
		t.Errorf("two changes of 4 MB gave %v", err)
	}
}
