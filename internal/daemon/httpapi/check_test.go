package httpapi_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
)

func TestCheck(t *testing.T) {
	cluster, c := start(t, string(examples.Tallowmere))

	c.run("an entity never seen has nothing, completely", func(c caller) {
		c.ask(attempts(fresh()), question("card", fresh(), "merchants", "window", "24h"), question("account", fresh(), "actions")).
			is(200, "answers.*.value", "0 0 -", "answers.2.items", "[]", "answers.*.complete", "true true true", "answers.*.reason", "- - -",
				"answers.0.served.role", "primary", "answers.0.served.staleness_ms", "0", "result", "-")
	})

	c.run("from is rounded down to the bucket, and the answer is exact from there", func(c caller) {
		card := fresh()
		edge := time.Now().Add(-2 * time.Minute).Truncate(time.Minute)
		times := []time.Time{edge.Add(-time.Millisecond), edge, edge.Add(time.Minute - time.Millisecond), edge.Add(time.Minute)}
		for _, at := range times {
			c.record(payment(card, "amount", 1, "time", at.UnixMilli())).is(200)
		}
		before := time.Now().Truncate(time.Millisecond)
		r := c.ask(question("card", card, "spend", "window", "2m"), question("account", card, "actions", "window", "1m30s500ms"))
		after := time.Now()

		from := r.time("answers.0.from")
		if !from.Equal(before.Add(-2*time.Minute).Truncate(time.Minute)) && !from.Equal(after.Add(-2*time.Minute).Truncate(time.Minute)) {
			c.t.Errorf("asked at %v, the window starts at %v", before, from)
		}
		r.is(200, "answers.0.from", from.UTC().Format(time.RFC3339), "answers.0.value", fmt.Sprint(len(slices.DeleteFunc(times, from.After))))
		if end := r.time("answers.1.from").Add(90500 * time.Millisecond); end.Before(before) || end.After(after) {
			c.t.Errorf("asked at %v, the sequence's window ends at %v", before, end)
		}
	})

	c.run("a set goes by when each member was last seen", func(c caller) {
		card := fresh()
		c.record(
			payment(card, "merchant_id", "m1"), payment(card, "merchant_id", "m1", "time", ago(4*time.Minute)),
			payment(card, "merchant_id", 2, "time", ago(3*time.Minute)),
		).is(200)
		merchants := func(options ...any) object { return question("card", card, "merchants", options...) }
		c.ask(merchants("window", "1m"), merchants("window", "1h"),
			merchants("window", "1m", "member", "m1"), merchants("window", "1m", "member", 2),
			merchants("window", "1h", "member", 2), merchants("window", "1h", "member", "2"), merchants("window", "1h", "member", "m3"),
		).values("1 2 1 0 1 1 0")
	})

	c.run("a sequence is newest first, and of equal times the later saved", func(c caller) {
		account, at := fresh(), time.Now().Truncate(time.Second)
		local := at.Add(250999 * time.Microsecond).In(time.FixedZone("", 19800)).Format(time.RFC3339Nano)
		c.record(
			event("account_id", account, "time", at.UnixMilli(), "amount", 1),
			event("account_id", account, "time", local, "amount", 2, "type", "a \"<b>\"\n", "outcome", "", "card_id", "c"),
			event("account_id", account, "time", at.UnixMilli(), "amount", 3),
			event("account_id", account, "time", ago(time.Minute), "amount", 0),
		).is(200)
		actions := func(options ...any) object { return question("account", account, "actions", options...) }
		second := at.UTC().Format("2006-01-02T15:04:05")
		c.ask(actions(), actions("last", 2), actions("window", "30s")).is(200,
			"answers.0.items.*.amount", "2 3 1 0", "answers.1.items.*.amount", "2 3", "answers.2.items.*.amount", "2 3 1",
			"answers.0.items.0", "map[amount:2 time:"+second+".250Z type:a \"<b>\"\n]", "answers.0.items.1", "map[amount:3 time:"+second+"Z]")
	})

	c.run("a sequence keeps its limit, in the batch's order", func(c caller) {
		account, at := fresh(), ago(0)
		var events []object
		var want []string
		for i := range 60 {
			events, want = append(events, event("account_id", account, "time", at, "amount", i)), append(want, fmt.Sprint(59-i))
		}
		c.record(events...).is(200)
		c.ask(question("account", account, "actions", "last", 50)).is(200, "answers.0.items.*.amount", strings.Join(want[:50], " "))
	})

	c.run("an invalid question names the field, and saves nothing", func(c caller) {
		card := fresh()
		for _, bad := range []struct {
			question object
			words    []string
		}{
			{set(attempts(card), "entity", "crad"), []string{"entity", "crad"}},
			{set(attempts(card), "object", "tries"), []string{"object", "tries"}},
			{set(attempts(card), "object", nil), []string{"object", "missing"}},
			{set(attempts(card), "window", "1h1ms"), []string{"window", "keep"}},
			{set(attempts(card), "window", "36500d"), []string{"window", "keep"}},
			{set(attempts(card), "window", "100y"), []string{"window", "duration"}},
			{set(attempts(card), "window", 60), []string{"window", "duration"}},
			{set(attempts(card), "window", "0s"), []string{"window", "zero"}},
			{set(attempts(card), "window", nil), []string{"window", "missing"}},
			{set(attempts(card), "windw", "1m"), []string{"windw", "not an option"}},
			{set(attempts(card), "last", 1), []string{"last"}},
			{set(attempts(card), "member", "m1"), []string{"member"}},
			{attempts(""), []string{"key"}},
			{attempts(nil), []string{"key"}},
			{attempts(strings.Repeat("x", 1025)), []string{"key", "1024"}},
			{attempts([]string{"a", "b"}), []string{"key"}},
			{question("card", card, "merchants", "window", "1h", "member", ""), []string{"member"}},
			{question("card", card, "merchants", "window", "1h", "member", nil), []string{"member"}},
			{question("account", card, "actions", "last", 51), []string{"last", "50"}},
			{question("account", card, "actions", "last", 0), []string{"last"}},
			{question("account", card, "actions", "window", "31d"), []string{"window", "keep"}},
		} {
			questions := []object{attempts(card), bad.question}
			c.ask(questions...).invalid(append(bad.words, "questions[1]")...)
			c.post("/v1/check", object{"questions": questions, "event": payment(card)}).invalid(bad.words...)
			c.post("/v1/check", object{"questions": questions, "event": payment(card), "partial": true}).invalid(bad.words...)
		}
		questions := []object{attempts(card)}
		c.post("/v1/check", object{"questions": questions, "event": payment(card), "read": "secondary"}).invalid("secondary", "event")
		c.post("/v1/check", object{"questions": questions, "read": "any"}).invalid("read")
		c.post("/v1/check", object{"questions": questions, "partial": "yes"}).invalid("partial")
		c.post("/v1/check", object{"questions": questions, "events": []object{payment(card)}}).invalid("events")
		c.post("/v1/check", `{}`).invalid("questions")
		c.ask(slices.Repeat(questions, 257)...).is(413, "error.code", "too_large")
		c.ask(slices.Repeat(questions, 256)...).is(200, "answers.255.value", "0")
	})

	c.run("a partial check answers what it can", func(c caller) {
		card := fresh()
		c.post("/v1/check", object{"partial": true, "questions": []object{set(attempts(card), "window", "2h"), attempts(card)}}).
			is(200, "answers.*.value", "- 0", "answers.*.error.code", "invalid -")

		c.record(payment(card)).is(200)
		for _, bad := range []object{
			attempts(""), attempts(nil), attempts([]string{}), attempts([]string{card, ""}), attempts(object{}),
			attempts(strings.Repeat("k", 1025)), set(attempts(card), "window", "60"), set(attempts(card), "entity", nil),
			question("device", "d", "accounts", "window", "1h", "member", nil), question("account", "a", "actions", "last", 0),
		} {
			questions := []object{bad, attempts(card), bad, {"entity": "card", "key": card, "object": "spend", "window": "1h"}, bad}
			c.post("/v1/check", object{"questions": questions, "partial": true}).
				is(200, "answers.*.value", "- 1 - 0 -", "answers.*.error.code", "invalid - invalid - invalid")
			c.post("/v1/check", object{"questions": questions}).invalid("questions[0]")
		}
		c.post("/v1/check", object{"partial": true, "questions": []object{attempts("")}}).is(200).says("answers.0.error.message", "key: is empty")
		c.post("/v1/check", object{"partial": true, "questions": []object{set(attempts(card), "windw", "1h")}}).invalid("windw")
	})

	c.run("a check saves its event first", func(c caller) {
		card := fresh()
		check := func(e object) reply {
			return c.post("/v1/check", object{"event": e, "questions": []object{attempts(card)}})
		}
		e := payment(card, "id", "first")
		check(e).values("1").is(200, "result", "map[id:first status:saved]")
		check(e).values("1").is(200, "result.status", "duplicate")
		for code, e := range map[string]object{
			"id_conflict": set(e, "amount", 1), "too_late": payment(card, "time", ago(time.Hour)), "invalid": payment(card, "amount", 0.5),
		} {
			check(e).is(422, "result.id", e["id"].(string), "result.status", "rejected", "result.error.code", code, "error.code", code, "answers", "-")
		}
		check(payment(card, "id", "timeless", "time", nil)).is(422, "result.id", "timeless", "result.error.code", "invalid", "answers", "-")
	})

	c.run("of racing checks on every node, the k-th saved sees at least k", func(c caller) {
		card, seen := fresh(), make([]int, 40)
		var racers sync.WaitGroup
		for i := range seen {
			racers.Go(func() {
				r := callerAt(c.t, cluster.Addrs()[i%3]).post("/v1/check", object{"event": payment(card), "questions": []object{attempts(card)}})
				seen[i], _ = strconv.Atoi(r.is(200).at("answers.0.value"))
			})
		}
		racers.Wait()
		slices.Sort(seen)
		for i, count := range seen {
			if count <= i || count > 40 {
				c.t.Fatalf("the checks saw %v", seen)
			}
		}
	})

	c.run("locate, secondary reads and Lately-Forward agree on who holds an entity", func(c caller) {
		card := fresh()
		c.record(payment(card)).is(200)
		saved := time.Now()
		where := c.get("/v1/locate?entity=card&key=" + card).is(200)
		primary, secondaries := where.at("primary"), strings.Fields(where.at("secondaries.*"))
		if len(secondaries) != 2 || slices.Contains(secondaries, primary) {
			c.t.Fatalf("located at %s", where.text)
		}
		only := func(node string) caller {
			return callerAt(c.t, cluster.Addrs()[cluster.Index(node)]).with("Lately-Forward", "no")
		}
		only(primary).ask(attempts(card)).values("1").is(200,
			"answers.0.served.node", primary, "answers.0.served.shard", where.at("shard"), "answers.0.served.epoch", where.at("epoch"))

		behind := object{"read": "secondary", "questions": []object{attempts(card)}}
		for _, node := range secondaries {
			only(node).ask(attempts(card)).is(503, "error.code", "not_primary", "error.retryable", "true")
			only(node).record(payment(card)).is(503, "results.0.status", "unknown", "results.0.error.code", "not_primary")
			age := time.Since(saved)
			r := only(node).post("/v1/check", behind).is(200, "answers.0.served.role", "secondary", "answers.0.served.node", node)
			if staleness, _ := time.ParseDuration(r.at("answers.0.served.staleness_ms") + "ms"); staleness < age {
				r.values("1")
			}
		}
		c.post("/v1/check", behind).is(200, "answers.0.served.role", "secondary")
		only(primary).record(payment(card)).is(200)
		c.ask(attempts(card)).values("2")

		c.get("/v1/locate?entity=crad&key=c1").invalid("entity")
		c.get("/v1/locate?entity=card").invalid("key")
		c.get("/v1/locate?entity=card&key=c1&shard=1").invalid("shard")
		c.with("Lately-Forward", "never").ask(attempts(card)).invalid("Lately-Forward")
	})

	c.run("probes", func(c caller) {
		c.get("/healthz").is(200)
		c.get("/readyz").is(200)
	})
}

func TestCallsThroughFailures(t *testing.T) {
	cluster, c := start(t, string(examples.Tallowmere))
	card := fresh()
	c.record(payment(card)).is(200)
	where := c.get("/v1/locate?entity=card&key=" + card).is(200)
	first, second, last := cluster.Index(where.at("primary")), cluster.Index(where.at("secondaries.0")), cluster.Index(where.at("secondaries.1"))
	c = callerAt(t, cluster.Addrs()[last])
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}

	must(cluster.Kill(first))
	c.ask(attempts(card)).values("1")
	c.post("/v1/events", object{"events": []object{payment(card)}, "timeout_ms": 10_000}).is(200)
	c.ask(attempts(card)).values("2")

	// One copy alone may neither save nor answer. Its lease, if it has one, ends during the first call.
	must(cluster.Kill(second))
	doubtful := payment(card)
	// Every call must end soon after the default timeout. A busy machine can only make one end later, so the quickest
	// of them has a tighter limit.
	quickest := time.Hour
	for try := 0; try < 10 && quickest > 3*time.Second; try++ {
		began := time.Now()
		// Nor can it confirm its schema, so it rejects only what no schema would accept.
		c.record(doubtful, payment(card, "amount", 0.5), payment(card, "id", "")).is(503, "results.*.status", "unknown unknown rejected", "results.0.error.retryable", "true")
		took := time.Since(began)
		if took < 2*time.Second || took > 5*time.Second {
			t.Errorf("the default timeout took %v", took)
		}
		quickest = min(quickest, took)
	}
	if quickest > 3*time.Second {
		t.Errorf("the default timeout took at least %v in every call", quickest)
	}
	check := func(options ...any) reply {
		return c.post("/v1/check", set(object{"questions": []object{attempts(card)}, "timeout_ms": 200}, options...))
	}
	check().is(503, "error.retryable", "true", "answers", "-")
	check("partial", true).is(200, "answers.0.error.retryable", "true", "answers.0.value", "-")
	check("event", doubtful).is(503, "result.status", "unknown", "answers", "-")
	check("event", doubtful, "partial", true).is(503, "result.status", "unknown", "answers", "-")
	c.eventually(func() reply { return check("read", "secondary") }, "error.code", "too_stale").is(503)
	c.get("/healthz").is(200)
	c.get("/readyz").is(503)

	must(cluster.Restart(first))
	check("event", doubtful, "timeout_ms", 15_000).values("3")
}
