package schema

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/zoneinfo"
)

const derivingSchema = `
fields:
  card: string
  domain: {derive: "lower(substring_index(email, '@', -1))"}
  free: {derive: "domain in ['mail.test']"}
  day: {derive: "date(time, 'America/New_York')"}
  doubled: {derive: "2 * event.amount"}
  email: string
  amount: decimal(2)
entities:
  card:
    key: card
    objects:
      tries: {counter: {}, where: {free: true}, keep: 1h, bucket: 1m}
      total: {counter: {sum: doubled}, keep: 1h, bucket: 1m}
      days: {distinct: {of: day}, keep: 1h, bucket: 1m}
  domain: {key: domain, seen: {keep: 1h}}
`

func parseDeriving(t *testing.T, oldAndNew ...string) *Schema {
	t.Helper()
	s, err := Parse([]byte(strings.NewReplacer(oldAndNew...).Replace(derivingSchema)))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// asReceived returns a schema as a client gets it.
func asReceived(t *testing.T, s *Schema) (received *Schema) {
	t.Helper()
	text, err := json.Marshal(s)
	if err = errors.Join(err, json.Unmarshal(text, &received)); err != nil {
		t.Fatal(err)
	}
	return received
}

func derivedValues(s *Schema, row Row) string {
	var values []string
	for _, field := range s.DerivedFields() {
		values = append(values, row[field.ID].String())
	}
	return strings.Join(values, " ")
}

func eventAtDawn(fields ...api.Field) *api.Event {
	return &api.Event{ID: "e", Time: time.Date(2027, 7, 5, 3, 59, 0, 0, time.UTC), Fields: append(fields, api.String("card", "c"))}
}

func TestDerivedFieldsFollowOnlyTheEventAndTheSchemasOwnZones(t *testing.T) {
	s := parseDeriving(t)
	event := eventAtDawn(api.String("email", "a@b@Mail.TEST"), api.String("amount", "19.99"), api.String("domain", "forged"))
	for zone, want := range map[string]string{"America/New_York": "mail.test true 20270704 39.98", "Asia/Tokyo": "mail.test true 20270705 39.98"} {
		s.Zones["America/New_York"], _ = zoneinfo.Rules(zone)
		received, row := asReceived(t, s), make(Row, s.RowLen())
		if undeclared, err := received.Bind(row, event); err != nil || undeclared != 1 || derivedValues(s, row) != want {
			t.Errorf("by the rules of %s: got %q, %d undeclared, %v", zone, derivedValues(s, row), undeclared, err)
		}
	}
}

func TestAFieldThatCantBeDerivedActsAsAStringThatIsTooLong(t *testing.T) {
	s := parseDeriving(t)
	row, huge := make(Row, s.RowLen()), eventAtDawn(api.Decimal("amount", math.MaxInt64, 2))
	if _, err := s.Bind(row, huge); err == nil || !strings.HasPrefix(err.Message, "doubled: can't be derived") {
		t.Errorf("outside a check it gave %v", err)
	}
	huge.Fields = append(huge.Fields, api.String("email", strings.Repeat("x", 2000)+"@mail.test"))
	var result api.Result
	s.ExplainLongFields(huge, &result)
	if !slices.Equal(result.TooLong, []string{"email", "doubled"}) || !slices.Equal(result.NotSavedFor, []string{"card.total"}) {
		t.Errorf("in a check it gave %+v", result)
	}
	if _, _, err := s.BindCheckEvent(row, huge); err != nil || row[s.AnyField("domain").ID].Text() != "mail.test" {
		t.Errorf("a long address hid its domain: %v", err)
	}
}

func TestMistakesInDerivedFields(t *testing.T) {
	const exposed = "line 4: fields.domain: derives from the key field email"
	for _, c := range []struct{ from, to, want string }{
		{"2 * event.amount", "2 * email", "line 7: fields.doubled.derive: * needs a number"},
		{"2 * event.amount", "doubled + 1", "only the derived fields above it"},
		{"2 * event.amount", "ln(amount)", "can't use ln"},
		{"2 * event.amount", "amount ** 2", "can't use **"},
		{"America/New_York", "Local", `line 6: fields.day.derive: "Local" is not a time zone`},
		{"'America/New_York'", "email", "must be a literal"},
		{"key: card", "key: [card, day]", "line 6: fields.day: reads the time, so it can't be in a key"},
		{"entities:", "require: [day]\nentities:", "require can't use it"},
		{"key: card", "key: email", exposed},
		{"seen: {keep: 1h}}", "seen: {keep: 1h}}\nchecks: {c: {v: {ask: card.tries, key: email, window: 1h}}}", exposed},
	} {
		if _, err := Parse([]byte(strings.Replace(derivingSchema, c.from, c.to, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %s", c.to, err, c.want)
		}
	}
}

func TestAFieldFromAKeyIsNeverStoredReadably(t *testing.T) {
	for object, isAllowed := range map[string]bool{
		"sequence: {fields: [copy], limit: 5}":       false,
		"distinct: {of: copy, list: 5}, bucket: 1m":  false,
		"counter: {max: copy}, bucket: 1m":           false,
		"distinct: {of: copy}, bucket: 1m":           true,
		"counter: {}, where: {copy: 7}, bucket: 1m":  true,
		"sequence: {fields: [user, even], limit: 5}": true,
	} {
		_, err := Parse([]byte(`
fields: {user: int, shop: int, next: {derive: "user + 1"}, copy: {derive: "next - 1"}, even: {derive: "user % 2 == 0"}}
entities: {user: {key: user, seen: {keep: 1h}}, shop: {key: shop, objects: {o: {keep: 1h, ` + object + `}}}}`))
		if (err == nil) != isAllowed || err != nil && !strings.Contains(err.Error(), "derives from the key field user") {
			t.Errorf("%s: %v", object, err)
		}
	}
}

func TestEvolvingDerivedFields(t *testing.T) {
	old := asReceived(t, parseDeriving(t))
	printed, err := Parse(old.YAML())
	if err != nil {
		t.Fatal(err)
	}
	if _, changes, err := Evolve(old, printed, false); err != nil || len(changes) > 0 {
		t.Errorf("its own file gave %v, %v", changes, err)
	}
	for _, definition := range []string{`{derive: "3 * event.amount"}`, "decimal(2)"} {
		if _, _, err := Evolve(old, parseDeriving(t, `{derive: "2 * event.amount"}`, definition), true); !errors.Is(err, ErrChangesMeaning) {
			t.Errorf("%s gave %v", definition, err)
		}
	}

	next, _, err := Evolve(old, parseDeriving(t, "  card: string", "  first: {derive: 'left(card, 1)'}\n  note: string\n  card: string"), false)
	if err != nil {
		t.Fatal(err)
	}
	row := make(Row, next.RowLen())
	if _, err := next.Bind(row, eventAtDawn(api.Int("amount", 1))); err != nil || derivedValues(next, row) != "c   20270704 2" || derivedValues(old, row) != "  20270704 2" {
		t.Errorf("with more fields it gave %q, %v", derivedValues(next, row), err)
	}

	old.Zones["America/New_York"], _ = zoneinfo.Rules("EST")
	if _, changes, err := Evolve(old, printed, false); err != nil || len(changes) != 1 || changes[0].What != "time zone America/New_York" {
		t.Errorf("newer rules gave %v, %v", changes, err)
	}
	old.DroppedTypes = []DroppedType{{ID: 9, Name: "person", Key: []string{"email"}}}
	if _, _, err := Evolve(old, printed, true); err == nil || !strings.Contains(err.Error(), "derives from the key field email") {
		t.Errorf("the key of a dropped type gave %v", err)
	}
}

func TestTheDerivedFieldsOfAnEventHaveABoundedCost(t *testing.T) {
	var fields strings.Builder
	for i := range 30 {
		fmt.Fprintf(&fields, "  f%d: {derive: \"amount * %[1]d%s\"}\n", i, strings.Repeat(" + amount", 200))
	}
	if _, err := Parse([]byte(strings.Replace(derivingSchema, "entities:", fields.String()+"entities:", 1))); err == nil || !strings.Contains(err.Error(), "4096 operations") {
		t.Errorf("got %v", err)
	}
}

func TestDerivedFieldsShareOneLowercaseCopyOfALongString(t *testing.T) {
	var fields strings.Builder
	for i := range 30 {
		fmt.Fprintf(&fields, "  has%d: {derive: \"lower(email) contains 'tool%[1]d'\"}\n", i)
		fmt.Fprintf(&fields, "  part%d: {derive: \"lower(substring_index(trim(email), 'X', -%d))\"}\n", i, i+1)
	}
	s := parseDeriving(t, "entities:", fields.String()+"entities:")
	part := strings.Repeat("Éa", 10_000) + "TOOL7"
	email := " " + strings.Repeat(part+"X", 40) + part + "@Mail.TEST"
	row, event := make(Row, s.RowLen()), eventAtDawn(api.String("email", email))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err := s.BindCheckEvent(row, event)
	runtime.ReadMemStats(&after)
	if allocated := int(after.TotalAlloc - before.TotalAlloc); err != nil || allocated > 3*len(email) {
		t.Errorf("a string of %d bytes took %d: %v", len(email), allocated, err)
	}
	lowered := strings.Replace(part, "TOOL", "tool", 1)
	for name, want := range map[string]string{"domain": "mail.test", "has7": "true", "has8": "false", "part1": lowered + "x" + lowered + "@mail.test"} {
		if got := row[s.AnyField(name).ID].String(); got != want {
			t.Errorf("%s is %.40q, want %.40q", name, got, want)
		}
	}
}

func TestAnEmptyDerivedStringIsAbsentForTheFieldsBelowIt(t *testing.T) {
	s := parseDeriving(t, "lower(substring_index(email, '@', -1))", "amount > 9 ? 'large' : ''", "domain in ['mail.test']", "domain != null")
	row := make(Row, s.RowLen())
	if _, err := s.Bind(row, eventAtDawn(api.Int("amount", 1))); err != nil || derivedValues(s, row) != " false 20270704 2" {
		t.Errorf("got %q, %v", derivedValues(s, row), err)
	}
}

// Stored schemas have such fields, and their objects must go on counting the same events.
func TestTheFieldsBelowAnEmptyDerivedStringCanCompareIt(t *testing.T) {
	for derive, want := range map[string]string{
		"domain != 'large'":                      "true",
		"domain not in ['large']":                "true",
		"domain startsWith 'l'":                  "false",
		"(amount < 9 ? domain : 'x') != 'large'": "true",
		"coalesce(domain, 'none') == 'none'":     "true",
		"null == domain":                         "true",
	} {
		s := parseDeriving(t, "lower(substring_index(email, '@', -1))", "amount > 9 ? 'large' : ''", "domain in ['mail.test']", derive)
		row := make(Row, s.RowLen())
		if _, err := s.Bind(row, eventAtDawn(api.Int("amount", 1))); err != nil || derivedValues(s, row) != " "+want+" 20270704 2" {
			t.Errorf("%s: got %q, %v", derive, derivedValues(s, row), err)
		}
	}
}
