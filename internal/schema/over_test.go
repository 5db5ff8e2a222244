package schema

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/oracle/features"
	"github.com/latelydb/lately/internal/zoneinfo"
)

func TestMistakesInHopsAndPeriods(t *testing.T) {
	for value, want := range map[string]string{
		"{ask: account.spend, window: 1d, over: card.accounts, reduce: sum}":                 `over: the check has no value "card.accounts"`,
		"{ask: account.spend, window: 1d, over: today, reduce: sum}":                         "over: today is not a list",
		"{ask: account.spend, window: 1d, over: earlier, reduce: sum}":                       "over: earlier is not a list",
		"{ask: account.spend, window: 1d, over: v, reduce: latest}":                          "over: v has an over itself",
		"{ask: account.spend, window: 1d, over: payees, reduce: sum}":                        "over: the items of payees have no field account",
		"{ask: account.spend, window: 1d, over: accounts}":                                   "over: needs a reduce",
		"{ask: account.spend, window: 1d, over: accounts, reduce: sum, before_event: true}":  "before_event: can't go with over",
		"{ask: account.spend, window: 1d, over: accounts, reduce: sum, if: \"amount > 10\"}": `if: the rows have no field "amount"; they have value, account`,
		"{ask: card.rows, key: payee, over: payees, reduce: count}":                          "over: needs a question that gives each member a single value",
		"{ask: account.spend, since: midnight}":                                              "since: must be day, week, month or year",
		"{ask: account.spend, since: day, window: 1d}":                                       "since: can't go with window",
		"{ask: account.spend, since: day, ago: 1d}":                                          "ago: can't go with since",
		"{ask: account.spend, window: 1d, zone: UTC}":                                        "zone: goes only with since",
		"{ask: account.spend, since: day, zone: Paris}":                                      `zone: "Paris" is not a time zone`,
		"{ask: account.large, since: day, zone: Europe/London}":                              "since: a day in Europe/London can begin inside a bucket of 24h",
	} {
		if _, err := Parse([]byte(features.HopsSchema + "    v: " + value)); err == nil || !strings.Contains(err.Error(), "line 27: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", value, err, want)
		}
	}
	if _, err := Parse([]byte(strings.ReplaceAll(features.HopsSchema, "400d", "31d"))); err == nil || !strings.Contains(err.Error(), "month.since: needs an object with a keep of") {
		t.Errorf("a short keep gave %v", err)
	}
}

func TestHopsAndPeriodsArePrintedAsTheyWereWritten(t *testing.T) {
	s, err := Parse([]byte(features.HopsSchema))
	if err != nil {
		t.Fatal(err)
	}
	if want := "month: {ask: account.spend, since: month, zone: \"Asia/Kathmandu\", over: accounts, reduce: sum}"; !strings.Contains(string(asReceived(t, s).YAML()), want) {
		t.Errorf("got %s", s.YAML())
	}
}

func TestAPeriodStartsAtItsFirstMomentWhenClocksChange(t *testing.T) {
	s := Schema{findZone: zoneinfo.Rules}
	// Havana and Santiago change their clocks at midnight, Lord Howe by half an hour, and Apia skipped a day in 2011.
	for _, name := range []string{"UTC", "America/New_York", "America/Havana", "America/Santiago", "Australia/Lord_Howe", "Pacific/Apia"} {
		zone, err := s.zone(name)
		if err != nil {
			t.Fatal(err)
		}
		for unit, nameOf := range map[string]func(time.Time) any{
			"day": func(t time.Time) any { return t.YearDay() }, "week": func(t time.Time) any { _, week := t.ISOWeek(); return week },
			"month": func(t time.Time) any { return t.Month() }, "year": func(t time.Time) any { return t.Year() },
		} {
			for _, year := range []int{2011, 2028} {
				for at := time.Date(year, 1, 1, 0, 0, 0, 0, zone); at.Year() < year+2; at = at.Add(310 * time.Minute) {
					start := (&Period{unit, zone}).Start(at).In(zone)
					if start.After(at) || nameOf(start) != nameOf(at) || nameOf(start.Add(-time.Millisecond)) == nameOf(at) {
						t.Fatalf("the %s of %v starts at %v", unit, at, start)
					}
				}
			}
		}
	}
}

func TestAHopGivesNoItemWithTwoFieldsOfOneName(t *testing.T) {
	withValue := strings.ReplaceAll(features.HopsSchema, "amount", "value")
	for reduction, isRefused := range map[string]bool{"largest": true, "first": true, "sum": false, "count, by: value": false} {
		_, err := Parse([]byte(withValue + "    v: {ask: account.spend, window: 1d, key: payee, over: payees, reduce: " + reduction + "}"))
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "two fields named value") {
			t.Errorf("%s gave %v", reduction, err)
		}
	}
}

func TestAHopOverGroupsCannotGoByTime(t *testing.T) {
	const text = `fields: {card: string, shop: string}
entities:
  card: {key: card, objects: {shops: {counter: {by: shop}, keep: 1d, bucket: 1h}}}
  shop: {key: shop, objects: {tries: {counter: {}, keep: 1d, bucket: 1h}}}
checks:
  c:
    shops: {ask: card.shops, window: 1d}
    v: {ask: shop.tries, window: 1d, over: shops, `
	for reduction, isRefused := range map[string]bool{
		"reduce: latest}": true, "reduce: first}": true, `reduce: count, until: "value > 1"}`: true, "reduce: sum, half_life: 1h}": true, "reduce: sum}": false,
	} {
		if _, err := Parse([]byte(text + reduction)); (err != nil) != isRefused || err != nil && !strings.Contains(err.Error(), "no times of their own") {
			t.Errorf("%s gave %v", reduction, err)
		}
		if _, err := ParseStored([]byte(text + reduction)); err != nil {
			t.Errorf("a stored schema with %s doesn't open: %v", reduction, err)
		}
	}
}
