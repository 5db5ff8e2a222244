package schema

import (
	"errors"
	"strings"
	"testing"

	"github.com/latelydb/lately/internal/wire/api"
)

func schemaWithGroups(object, value string) []byte {
	return []byte("fields: {shop: string, country: string, amount: int, count: int, score: float, paid_at: time, host: {derive: \"lower(shop)\"}}\nentities:\n  shop:\n    key: shop\n    objects:\n      g: " + object +
		"\nchecks:\n  c:\n    v: " + value + "\n")
}

const byCountry = "{counter: {by: country}, keep: 30d, bucket: 2h}"

func TestACounterByAFieldPrintsAsItWasWritten(t *testing.T) {
	for _, c := range [][2]string{
		{byCountry, "{ask: shop.g, window: 2h}"},
		{"{counter: {max: score, by: country, max_members: 5}, keep: 30d, bucket: 2h, store: disk}", "{ask: shop.g, window: 2h, reduce: largest, of: max, top: 2}"},
		{"{counter: {sum: amount, at: paid_at}, keep: 30d, bucket: 1h}", "{ask: shop.g, window: 2h, ago: 7d}"},
		{"{counter: {by: amount}, keep: 30d, bucket: 2h}", "{ask: shop.g, window: 2h, reduce: quantile, of: amount, q: 0.9, weight: count}"},
		{"{counter: {by: amount}, keep: 30d, bucket: 2h}", `{ask: shop.g, window: 2h, reduce: quantile, of: "amount * count", q: 0.9}`},
	} {
		s, err := Parse(schemaWithGroups(c[0], c[1]))
		if err != nil {
			t.Fatalf("%s: %v", c, err)
		}
		if printed := string(s.YAML()); !strings.Contains(printed, "g: "+c[0]+"\n") || !strings.Contains(printed, "v: "+c[1]+"\n") {
			t.Errorf("%s is printed as\n%s", c, printed)
		}
	}
}

func TestAMistakeInACounterByAFieldNamesItsLine(t *testing.T) {
	const byAmount = "{counter: {by: amount}, keep: 30d, bucket: 1d}"
	for _, c := range []struct{ object, value, want string }{
		{"{counter: {by: contry}, keep: 1d, bucket: 1h}", "", `line 6: entities.shop.objects.g.counter.by: "contry" is not declared`},
		{"{counter: {mean: amount, by: country}, keep: 1d, bucket: 1h}", "", "line 6: entities.shop.objects.g.counter.by: can't go with mean"},
		{"{counter: {by: count}, keep: 1d, bucket: 1h}", "", "two fields named count"},
		{"{counter: {max_members: 5}, keep: 1d, bucket: 1h}", "", "max_members: goes only with by"},
		{"{counter: {by: country, max_members: 10001}, keep: 1d, bucket: 1h}", "", "line 6: entities.shop.objects.g.counter.max_members:"},
		{"{counter: {by: country}, keep: 1d, bucket: 1m}", "", "line 6: entities.shop.objects.g.bucket: cuts keep and the minute ahead into 1441 buckets"},
		{"{counter: {by: country, max_members: 5000}, keep: 365d, bucket: 1d}", "", "lower max_members"},
		{"{counter: {by: host}, keep: 1d, bucket: 1h}", "{ask: shop.g, window: 1d}", "erasing a key would leave it readable"},
		{"{counter: {at: amount}, keep: 1d, bucket: 1h}", "", "line 6: entities.shop.objects.g.counter.at: needs a time field"},
		{"{counter: {at: paid_at, by: country}, keep: 1d, bucket: 1h}", "", "at: can't go with by: give the counter to an entity type whose key also has country"},
		{"{counter: {at: paid_at, max_members: 5}, keep: 1d, bucket: 1h}", "", "max_members: goes only with by"},
		{"{counter: {sum: paid_at}, keep: 1d, bucket: 1h}", "", "paid_at is a time"},
		{"{counter: {at: paid_at}, keep: 1d, bucket: 1h}", "{ask: shop.g, window: 1d, reduce: count}", "line 9: checks.c.v.reduce: goes only with"},
		{byCountry, "{ask: shop.g}", "line 9: checks.c.v: window: is missing"},
		{byCountry, "{ask: shop.g, window: 1d, last: 3}", "use {reduce: largest, of: count, top: 3}"},
		{byCountry, "{ask: shop.g, window: 1d, reduce: latest}", "line 9: checks.c.v.reduce: needs the rows of a sequence"},
		{byCountry, "{ask: shop.g, window: 1d, reduce: count, before_event: true}", "use exclude_event"},
		{byCountry, "{ask: shop.g, window: 1d, reduce: sum, of: amount}", "they have country, count"},
		{byAmount, "{ask: shop.g, window: 1d, reduce: quantile, of: amount, q: 0.5}", "add `weight: count`"},
		{byAmount, "{ask: shop.g, window: 1d, reduce: quantile, of: 'amount / 100', q: 0.5}", "add `weight: count`"},
		{byCountry, "{ask: shop.g, window: 1d, reduce: quantile, of: count, q: 0.5, weight: country}", "line 9: checks.c.v.weight: must name an int"},
		{byAmount, "{ask: shop.g, window: 1d, reduce: sum, of: amount, weight: count}", "can't go with `reduce: sum`"},
	} {
		if _, err := Parse(schemaWithGroups(c.object, c.value)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %s: got %v, want %q", c.object, c.value, err, c.want)
		}
	}
}

func TestACounterKeepsItsGroupingAndNeverLosesRoom(t *testing.T) {
	parse := func(object string) *Schema {
		s, err := Parse(schemaWithGroups(object, "{ask: shop.g, window: 1d}"))
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	for object, want := range map[string]error{
		"{counter: {by: country, max_members: 1200}, keep: 60d, bucket: 2h}": nil,
		"{counter: {by: country, max_members: 999}, keep: 30d, bucket: 2h}":  ErrChangesMeaning,
		"{counter: {by: amount}, keep: 30d, bucket: 2h}":                     ErrChangesMeaning,
		"{counter: {}, keep: 30d, bucket: 2h}":                               ErrChangesMeaning,
	} {
		if _, changes, err := Evolve(parse(byCountry), parse(object), false); !errors.Is(err, want) || len(changes) == 0 {
			t.Errorf("a change to %s gave %v and %v, want %v", object, changes, err, want)
		}
	}
	withAt := func(keep string) *Schema { return parse("{counter: {at: paid_at}, bucket: 1d, keep: " + keep + "}") }
	if _, _, err := Evolve(withAt("30d"), withAt("31d"), true); err == nil || !strings.Contains(err.Error(), "keep can't be raised") {
		t.Errorf("raising the keep of a counter with at gave %v", err)
	}
	if lowered, _, err := Evolve(withAt("30d"), withAt("2d"), true); err != nil || lowered.Entities[0].Objects[0].Limit != withAt("30d").Entities[0].Objects[0].Limit {
		t.Errorf("lowering it gave %v, or left less room", err)
	}
}

func TestATimeFieldIsReadAsAnEventsTimeIs(t *testing.T) {
	const millis = 1799143200000
	for _, given := range []api.Value{api.StringValue("2027-01-05T11:00:00+01:00"), api.StringValue("1799143200000"), api.NumberValue("1799143200000"), api.IntValue(millis)} {
		if got, err := Time.Convert(given); err != nil || got != api.IntValue(millis) {
			t.Errorf("%v gives %v and %v", given, got, err)
		}
	}
	for _, given := range []api.Value{api.IntValue(millis / 1000), api.IntValue(millis * 1000), api.StringValue("2027-01-05T10:00:00"), api.BoolValue(true), api.CompositeValue()} {
		if got, err := Time.Convert(given); err == nil {
			t.Errorf("%v is taken as %v", given, got)
		}
	}
}
