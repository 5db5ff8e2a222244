package httpapi_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/wire/api"
)

func TestABatchGivesEachKeyItsValuesAndSavesNothing(t *testing.T) {
	_, c := start(t, namedSchema)
	var saved, keys []object
	for i := range 1000 {
		keys = append(keys, event("card", fmt.Sprint(i), "shop", "s1"))
		saved = append(saved, event("card", fmt.Sprint(i), "shop", "s1", "amount", i))
	}
	c.record(saved...).is(200)
	batch := func(events any, options ...any) reply {
		t.Helper()
		return c.post("/v1/batch", set(object{"check": "pay", "events": events, "timeout_ms": 60_000}, options...))
	}
	all := batch(keys).is(200, "trusted", "true")
	for i := range keys {
		all.is(200, fmt.Sprintf("results.%d.values.total", i), fmt.Sprint(i), fmt.Sprintf("results.%d.values.tries", i), "1")
	}

	batch(append(keys, object{})).is(413, "error.code", "too_large")
	batch([]any{object{}, "c1"}).invalid("events[1]")
	batch(append(keys[:500:500], object{"amount": "much"}), "partial", true).invalid("events[500]: amount")
	batch(keys, "check", "pey").is(404, "error.code", "not_found")
	batch(keys[:1], "save", "first").invalid("save")

	huge := func() object { return event("card", "1", "shop", "s2", "amount", int64(1)<<62) }
	c.record(huge(), huge()).is(200)
	batch(keys).is(422).says("error.message", "events[1]: values.total")
	batch(keys[:2], "partial", true).is(200, "trusted", "false", "results.0.trusted", "true", "results.0.doubts", "-", "results.1.trusted", "false",
		"results.1.doubts.tries", "-", "results.1.errors.total.code", "overflow").says("results.1.doubts.shops", "max_members")
	c.post("/v1/check", object{"questions": []object{inHour("card", "1", "tries"), inHour("card", "1", "shops")}}).
		is(200, "trusted", "false", "doubts.0", "-").says("doubts.1", "max_members")
}

func TestTheLargestBatchFitsTheSmallestBudget(t *testing.T) {
	text := triesSchema + "checks:\n  wide:\n"
	for i := range api.MaxQuestions {
		text += fmt.Sprintf("    v%d: {ask: card.tries, window: %ds}\n", i, i+1)
	}
	cluster := devtest.Start(t, dev.Options{Nodes: 1, Schema: []byte(text), NodeArgs: func(int) []string { return []string{"--memory", "512MiB"} }})
	batch := object{"check": "wide", "events": slices.Repeat([]object{{"card": "c"}}, 1000), "timeout_ms": 60_000}
	callerAt(t, cluster.Addrs()[0]).post("/v1/batch", batch).is(200, "results.999.values.v0", "0")
}
