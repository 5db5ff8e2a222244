package httpapi_test

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/wire/api"
)

const triesSchema = `fields: {card: string}
entities:
  card: {key: card, objects: {tries: {counter: {}, keep: 1h, bucket: 1s}}}
`

func TestAWindowThatBeginsAfterTheChecksEventIsIncomplete(t *testing.T) {
	_, c := start(t, triesSchema)
	for _, save := range []string{"first", "after"} {
		card := fresh()
		tries := func(options ...any) object { return question("card", card, "tries", options...) }
		questions := []object{tries("window", "1m"), tries("window", "1m", "exclude_event", true), tries("window", "1h"), tries("since", ago(time.Minute))}
		c.post("/v1/check", object{"event": event("card", card, "time", ago(65*time.Second)), "save": save, "questions": questions}).
			is(200, "answers.*.value", "0 0 1 0", "answers.*.complete", "false false true true").says("answers.0.reason", "clock")
	}
}

func TestARetryIsADuplicateAfterATypeIsAdded(t *testing.T) {
	const onTimeFor = 5 * time.Second
	cluster, c := start(t, triesSchema)
	recent, old := event("card", "c1"), event("card", "c1", "time", ago(api.MaxLateness-onTimeFor))
	tooLate := time.After(onTimeFor + 2*time.Second)
	c.record(recent, old).is(200, "results.*.status", "saved saved")
	adding := admin.SchemaRequest{YAML: triesSchema + "  watch: {key: card, objects: {tries: {counter: {}, keep: 1h, bucket: 1s}}}\n"}
	if _, err := cluster.Admin().ApplySchema(t.Context(), adding); err != nil {
		t.Fatal(err)
	}
	<-tooLate

	c.record(recent, old).is(200, "results.*.status", "duplicate duplicate")
	questions := []object{inHour("card", "c1", "tries"), inHour("watch", "c1", "tries")}
	for _, save := range []string{"first", "after"} {
		c.post("/v1/check", object{"event": old, "save": save, "questions": questions}).is(200, "answers.*.value", "2 1", "answers.*.complete", "true false")
	}
	c.record(event("card", "c1", "time", old["time"])).is(422, "results.0.error.code", "too_late", "results.0.may_count", "-")
	c.record(event("card", "c1")).is(200, "results.0.status", "saved")
}

func TestACheckOfAPastEventIsNotTrusted(t *testing.T) {
	_, c := start(t, triesSchema+`checks:
  review:
    minute:  {ask: card.tries, window: 1m}
    hour:    {ask: card.tries, window: 1h}
    decline: {expr: "minute > 10"}
`)
	check := func(unsaved object) reply { return c.post("/v1/checks/review", object{"event": unsaved, "save": "no"}) }
	past, late := object{"card": "c1", "time": ago(10 * time.Minute)}, object{"card": "c1", "time": ago(10 * time.Second)}
	check(past).is(200, "trusted", "false").says("incomplete.decline", "replay")
	check(past).says("incomplete.hour", "replay")
	check(object{"card": "c1", "time": ago(2 * time.Minute)}).is(200, "trusted", "false", "incomplete.hour", "-")
	check(late).is(200, "trusted", "true")
	check(object{"card": "c1"}).is(200, "trusted", "true")
	c.post("/v1/batch", object{"check": "review", "events": []object{past, late}}).is(200, "trusted", "false", "results.*.trusted", "false true")
}

func TestAValueThatEndsAtAPastEventIsTrusted(t *testing.T) {
	_, c := start(t, `fields: {card: string}
entities:
  card: {key: card, objects: {rows: {sequence: {fields: [card], limit: 9}, keep: 1d}}}
checks:
  review:
    previous: {ask: card.rows, reduce: latest, before_event: true}
    latest:   {ask: card.rows, reduce: latest}
    hour:     {ask: card.rows, reduce: count, before_event: true, window: 1h}
`)
	past := object{"card": "c1", "time": ago(10 * time.Minute)}
	reviewed := c.post("/v1/checks/review", object{"event": past, "save": "no"}).is(200, "incomplete.previous", "-")
	reviewed.says("incomplete.latest", "replay")
	reviewed.says("incomplete.hour", "replay")
	questions := []object{question("card", "c1", "rows", "last", 1), question("card", "c1", "rows", "last", 1, "until", past["time"])}
	c.post("/v1/check", object{"event": past, "save": "no", "questions": questions}).is(200, "answers.*.complete", "false true")
}
