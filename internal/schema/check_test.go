package schema_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/schema"
)

const beforeChecks = `
fields: {card: string, other_card: string, shop: int, amount: int}
entities:
  card:
    key: card
    seen: {keep: 90d}
    objects:
      tries:  {counter: {}, keep: 1h, bucket: 1s}
      shops:  {distinct: {of: shop}, keep: 24h, bucket: 1m}
      latest: {sequence: {fields: [amount], limit: 3}, keep: 1h}
  pair:
    key: [card, shop]
    objects:
      tries: {counter: {}, keep: 1h, bucket: 1s}
`

func withValues(values ...string) string {
	return beforeChecks + "checks:\n  pay:\n    " + strings.Join(values, "\n    ") + "\n"
}

func TestChecksSurviveBeingPrinted(t *testing.T) {
	s := mustParse(t, withValues(
		"tries: {ask: card.tries, window: 90s}",
		"other: {ask: pair.tries, key: [other_card, shop], window: 1m}",
		"known: {ask: card.shops, member: shop, window: 1h}",
		"visit: {ask: card.shops, member: shop, seen: last}",
		"first: {ask: card, seen: first}",
		"items: {ask: card.latest, last: 2}",
	))
	want := schema.CheckValue{Name: "other", Entity: "pair", Object: "tries", Key: []string{"other_card", "shop"}, Window: 60_000}
	if got := s.Check("pay").Values[1]; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if again := mustParse(t, string(s.YAML())); !reflect.DeepEqual(again, s) {
		t.Errorf("printed and parsed, it is\n%s", again.YAML())
	}
}

func TestMistakesInChecks(t *testing.T) {
	for value, want := range map[string]string{
		"v: {window: 1m}":                                "v.ask: is missing",
		"v: {ask: cart.tries, window: 1m}":               `"cart" is not declared under`,
		"v: {ask: card.trys, window: 1m}":                `card has no object "trys"`,
		"v: {ask: card}":                                 "needs an object",
		"v: {ask: pair, seen: last}":                     "doesn't keep when each pair was seen",
		"v: {ask: card, seen: early}":                    `must be "first" or "last"`,
		"v: {ask: card.tries}":                           "window: is missing",
		"v: {ask: card.tries, window: 2h}":               "longer than the object's keep, 1h",
		"v: {ask: card.tries, window: 1m, skip: 1}":      "is not a setting here",
		"v: {ask: card.tries, window: 1m, member: shop}": "goes only with a distinct set",
		"v: {ask: card.shops, window: 1m, member: shoe}": `"shoe" is not declared`,
		"v: {ask: card.shops, window: 1m, member: card}": "card is a string, and stands for shop",
		"v: {ask: card.latest, last: 4}":                 "from 1 to 3",
		"v: {ask: card.tries, window: 1m, key: shop}":    "shop is a 64-bit int, and stands for card",
		"v: {ask: pair.tries, window: 1m, key: card}":    "has 1 parts, and a key of pair has 2",
		"id: {ask: card.tries, window: 1m}":              "no value has either name",
	} {
		_, err := schema.Parse([]byte(withValues(value)))
		if err == nil || !strings.Contains(err.Error(), want) || !strings.HasPrefix(err.Error(), "line 17: checks.pay.") {
			t.Errorf("%s: got %v, want %q on line 17", value, err, want)
		}
	}
}

func TestAnyChangeToACheckMakesAVersion(t *testing.T) {
	const a, b = "a: {ask: card.tries, window: 1m}", "b: {ask: card.latest}"
	old := mustParse(t, withValues(a, b))
	for file, want := range map[string][]string{
		withValues(a, b): nil,
		withValues(b, a): {"~ check pay: the order of its values"},
		withValues(a):    {"- value pay.b (breaks its callers)"},
		beforeChecks:     {"- check pay (breaks its callers)"},
		withValues("a: {ask: card.tries, window: 5m}", b): {
			"~ value pay.a: {ask: card.tries, window: 1m} -> {ask: card.tries, window: 5m}",
		},
		withValues(a, b) + "  login: {c: {ask: card, seen: last}}": {"+ check login", "+ value login.c: {ask: card, seen: last}"},
	} {
		wanted := mustParse(t, file)
		removes := len(want) > 0 && strings.HasPrefix(want[0], "- ")
		next, changes, err := schema.Evolve(old, wanted, removes)
		var got []string
		for _, change := range changes {
			got = append(got, fmt.Sprint(change))
		}
		if err != nil || !slices.Equal(got, want) || !reflect.DeepEqual(next.Checks, wanted.Checks) {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
}

func TestMisleadingSettingsAreRefusedUnlessAClusterHasThem(t *testing.T) {
	withWhere := func(where string) string {
		return strings.Replace(beforeChecks, "tries:  {counter: {},", "tries:  {counter: {}, where: "+where+",", 1)
	}
	const comparesFields = "fields can't be compared"
	for file, want := range map[string]string{
		withValues("v: {ask: card.shops, window: 5s}"):                "v.window: 5s is shorter than the bucket of shops, 1m",
		withValues("v: {ask: card.shops, window: 59s, member: shop}"): "v.window: 59s is shorter than the bucket",
		withValues("v: {ask: card.tries, window: 1m, ago: 1ms}"):      "v.ago: 1ms is shorter than the bucket of tries, 1s",
		withWhere("{card: {not: $other_card}}"):                       comparesFields,
		withWhere("{card: [a, '${other_card}']}"):                     comparesFields,
		withWhere("{card: '{{ event.other_card }}'}"):                 comparesFields,
		withWhere("{card: event.other_card}"):                         comparesFields,
	} {
		if _, err := schema.Parse([]byte(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q, for %s", err, want, file)
		}
		if _, err := schema.ParseStored([]byte(file)); err != nil {
			t.Errorf("a stored schema was refused: %v", err)
		}
	}
	if _, err := schema.Parse([]byte(withWhere("{amount: {gt: $shop}}"))); err == nil || !strings.Contains(err.Error(), comparesFields) {
		t.Errorf("a comparison of two numbers got %v", err)
	}
	mustParse(t, withWhere("{card: [$5, $USD, other_card]}"))
	mustParse(t, withValues("a: {ask: card.shops, window: 1m}", "b: {ask: card.latest, window: 5ms, ago: 1ms}"))
}
