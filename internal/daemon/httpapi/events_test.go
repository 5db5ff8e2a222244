package httpapi_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
)

func TestEvents(t *testing.T) {
	_, c := start(t, string(examples.Tallowmere))

	c.run("an event updates each entity whose key it carries", func(c caller) {
		card, device, account, merchant := fresh(), fresh(), fresh(), fresh()
		c.record(
			payment(card, "id", "e1", "amount", 1299, "device_id", device, "account_id", account, "merchant_id", merchant),
			payment(card, "id", "e2", "amount", 500, "outcome", "declined", "merchant_id", merchant),
			payment(card, "id", "e3", "amount", -299, "merchant_id", nil, "device_id", ""),
			event("id", "e4", "type", "card_added", "card_id", fresh(), "device_id", device),
		).is(200, "results.*.id", "e1 e2 e3 e4", "results.*.status", "saved saved saved saved", "error", "-")
		c.ask(
			attempts(card),
			question("card", card, "spend", "window", "6h"),
			question("card", card, "declines", "window", "24h"),
			question("card", card, "merchants", "window", "24h"),
			question("device", device, "cards", "window", "1h"),
			question("device", device, "activity", "window", "1m"),
			question("merchant", merchant, "declines", "window", "10m"),
		).values("3 1000 1 1 2 2 1")
	})

	c.run("a retry is a duplicate, whatever its time", func(c caller) {
		card := fresh()
		e := payment(card, "amount", 12)
		c.record(e, e).is(200, "results.*.status", "saved duplicate")
		c.record(set(e, "time", ago(time.Minute), "amount", "12", "undeclared", 1)).is(200, "results.0.status", "duplicate")
		c.record(set(e, "time", ago(time.Hour))).is(200, "results.0.status", "duplicate")
		c.ask(attempts(card)).values("1")
	})

	c.run("the same ID with other values is a conflict", func(c caller) {
		card, device := fresh(), fresh()
		e := payment(card)
		c.record(e).is(200)
		c.record(set(e, "outcome", "declined")).is(422, "results.0.status", "rejected", "results.0.error.code", "id_conflict",
			"results.0.error.retryable", "false", "results.0.saved_for", "-")
		c.record(set(e, "device_id", device)).is(422, "results.0.error.code", "id_conflict", "results.0.saved_for", "[device]")
		c.ask(attempts(card), question("device", device, "activity", "window", "1m")).values("1 1")
	})

	c.run("racing copies count once", func(c caller) {
		card := fresh()
		body, statuses := object{"events": []object{payment(card, "device_id", fresh())}}, make([]string, 16)
		var racers sync.WaitGroup
		for i := range statuses {
			racers.Go(func() { statuses[i] = c.post("/v1/events", body).is(200).at("results.0.status") })
		}
		racers.Wait()
		if !slices.Contains(statuses, "saved") {
			c.t.Errorf("no copy was saved: %v", statuses)
		}
		c.ask(attempts(card)).values("1")
	})

	c.run("late and early events are rejected, and the others saved", func(c caller) {
		card := fresh()
		c.record(
			payment(card, "time", ago(290*time.Second)), payment(card, "time", ago(301*time.Second)),
			payment(card, "time", ago(-50*time.Second)), payment(card, "time", ago(-70*time.Second)), payment(card),
		).is(422, "results.*.status", "saved rejected saved rejected saved", "results.*.error.code", "- too_late - too_early -")
		c.ask(attempts(card), question("card", card, "attempts", "window", "1m")).values("3 2")
	})

	c.run("an invalid event names the field and the cause", func(c caller) {
		card, long := fresh(), strings.Repeat("x", 1025)
		for _, bad := range []struct {
			field string
			value any
			cause string
		}{
			{"time", time.Now().Unix(), "seconds"}, {"time", time.Now().UnixMicro(), "microseconds"},
			{"time", 0, "zero"}, {"time", -1, "negative"}, {"time", "2027-01-05T10:00:00", "offset"},
			{"time", nil, "missing"}, {"time", true, "neither"},
			{"id", nil, "missing"}, {"id", "", "missing"}, {"id", long, "1024"}, {"id", object{}, "object"},
			{"amount", 12.5, "loss"}, {"amount", "twelve", "int"}, {"amount", true, "int"}, {"amount", uint64(1 << 63), "64-bit"},
			{"card_id", long, "1024"}, {"outcome", long, "1024"}, {"card_id", []int{1}, "array"}, {"card_id", nil, "key"},
			{"card_id", json.RawMessage(`"\ud800"`), "UTF-8"},
		} {
			c.record(payment(card, bad.field, bad.value), payment(fresh())).
				is(422, "results.*.status", "rejected saved", "results.0.error.code", "invalid").says("results.0.error.message", bad.field, bad.cause)
		}
		c.post("/v1/events", object{"events": []any{nil, 7, payment(card)}}).is(422, "results.*.status", "rejected rejected saved")
		c.ask(attempts(card)).values("1")
	})

	c.run("values convert without loss, and keys compare byte for byte", func(c caller) {
		longest := strings.Repeat("é", 512)
		keys := []any{7, "07", json.Number("9007199254740992"), json.Number("9007199254740993"), "a", "A", "a ", "\x00\"<\n", longest}
		for i, key := range keys {
			c.record(payment(key, "amount", fmt.Sprint(i)), payment(key, "amount", json.Number("10.0"))).is(200)
		}
		for i, key := range keys {
			c.ask(question("card", key, "spend", "window", "1h"), question("card", fmt.Sprint(key), "spend", "window", "1h")).values(fmt.Sprint(10+i, 10+i))
		}
		c.record(payment(fresh(), "id", 123), payment(fresh(), "id", longest)).is(200, "results.*.id", "123 "+longest)
	})

	c.run("undeclared fields are ignored, and counted", func(c caller) {
		count := func() (n int) {
			_, rest, _ := strings.Cut(string(c.get("/metrics").is(200).text), "\nlately_undeclared_fields_total ")
			if _, err := fmt.Sscan(rest, &n); err != nil {
				c.t.Fatalf("the metric is missing: %v", err)
			}
			return n
		}
		c.record(payment(fresh())).is(200)
		before := count()
		c.record(payment(fresh(), "cart", object{"items": []int{1}}, "note", strings.Repeat("x", 5000))).is(200)
		if added := count() - before; added != 2 {
			c.t.Errorf("the metric rose by %d", added)
		}
	})

	c.run("a sum never wraps", func(c caller) {
		card := fresh()
		spend := question("card", card, "spend", "window", "1h")
		c.record(payment(card, "amount", math.MaxInt64)).is(200)
		c.ask(spend).values("9223372036854775807")
		c.record(payment(card, "amount", 1)).is(200)
		c.ask(attempts(card), spend).is(422, "error.code", "overflow", "error.retryable", "false", "answers", "-")
		c.record(payment(card, "amount", -2)).is(200)
		c.ask(spend).values("9223372036854775806")
	})

	c.run("a bad request saves nothing", func(c caller) {
		card := fresh()
		good, _ := json.Marshal(payment(card))
		for body, cause := range map[string]string{
			``:                                  "empty",
			`[%s]`:                              "object",
			`{}`:                                "events: is missing",
			`{"events":%s}`:                     "events: must be a list",
			`{"events":[%s`:                     "not valid JSON",
			`{"events":[%s]} {}`:                "goes on",
			`{"events":[%s],"timeout":5}`:       `"timeout" is not an option`,
			`{"events":[%s],"timeout_ms":-1}`:   "timeout_ms",
			`{"events":[%s],"timeout_ms":"2s"}`: "timeout_ms",
			`{"events":[%s],"events":[]}`:       "twice",
		} {
			c.post("/v1/events", strings.ReplaceAll(body, "%s", string(good))).invalid(cause)
		}
		c.with("Content-Encoding", "gzip").record(payment(card)).invalid("Content-Encoding")
		c.with("Origin", "https://shop.example").record(payment(card)).is(403, "error.code", "forbidden")
		if allow := c.get("/v1/events").is(405, "error.code", "invalid").header.Get("Allow"); allow != http.MethodPost {
			c.t.Errorf("Allow: %s", allow)
		}
		c.ask(attempts(card)).values("0")
		c.post("/v1/events", `{"events":[]}`).is(200, "results", "[]")
	})

	c.run("limits", func(c caller) {
		card := fresh()
		events := make([]object, 10_001)
		for i := range events {
			events[i] = payment(card)
		}
		c.record(events...).is(413, "error.code", "too_large", "error.retryable", "false")
		c.ask(attempts(card)).values("0")
		c.post("/v1/events", object{"events": events[1:], "timeout_ms": 20_000}).is(200, "results.9999.id", events[10_000]["id"].(string))
		c.ask(attempts(card)).values("10000")

		const empty = `{"events":[]}`
		c.post("/v1/events", empty+strings.Repeat(" ", 16<<20-len(empty))).is(200)
		c.post("/v1/events", empty+strings.Repeat(" ", 16<<20-len(empty)+1)).is(413, "error.code", "too_large")
	})

	c.run("import", func(c caller) {
		card, job := fresh(), fresh()
		spend := question("card", card, "spend", "window", "24h")
		chunk := object{"job": job, "chunk": 0, "events": []object{payment(card, "amount", 5, "time", ago(3*time.Hour))}}
		c.post("/v1/import", chunk).is(200, "results.0.status", "saved")
		c.post("/v1/import", chunk).is(200, "results.0.status", "duplicate")
		c.post("/v1/import", object{"job": job, "chunk": 1, "events": []object{
			payment(card, "amount", 7, "time", ago(10*time.Hour)), payment(card, "amount", 100, "time", ago(-time.Second)), payment(card, "time", 5),
		}}).is(422, "results.*.error.code", "- too_early invalid")
		c.post("/v1/import", object{"job": fresh(), "chunk": 0, "before": ago(2 * time.Hour), "events": []object{
			payment(card, "amount", 100, "time", ago(time.Hour)), payment(card, "amount", 1, "time", ago(4*time.Hour)),
		}}).is(422, "results.*.status", "rejected saved")
		c.ask(spend, attempts(card)).values("13 0")

		c.post("/v1/import", object{"chunk": 0, "events": []object{}}).invalid("job")
		c.post("/v1/import", object{"job": job, "events": []object{}}).invalid("chunk")
		c.post("/v1/import", set(chunk, "chunk", -1)).invalid("chunk")
	})
}
