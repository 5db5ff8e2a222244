package httpapi_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
)

const day = 24 * time.Hour

const rulesSchema = `
fields: {type: string, amount: int, score: float, test: bool, card: string, shop: string, branch: int}
require:
  - {where: {type: payment}, fields: [card]}
entities:
  card:
    key: card
    seen: {keep: 400d}
    objects:
      small:   {counter: {}, where: {amount: {gte: 1, lt: 100}}, keep: 1h, bucket: 1s}
      real:    {counter: {}, where: {type: {not: [refund, void]}, test: {exists: false}}, keep: 1h, bucket: 1s}
      least:   {counter: {min: amount}, keep: 1h, bucket: 1s}
      most:    {counter: {max: score}, keep: 1h, bucket: 1s}
      risk:    {counter: {sum: score}, where: {score: {gt: 0}}, keep: 1h, bucket: 1s}
      yearly:  {counter: {sum: amount}, keep: 800d, bucket: 1d}
      shops:   {distinct: {of: shop, first_seen: true}, keep: 30d, bucket: 1h}
      few:     {distinct: {of: branch, max_members: 3}, keep: 1h, bucket: 1s}
      latest:  {sequence: {fields: [id, score, test], limit: 2}, keep: 1h}
  pair:
    key: [card, shop]
    objects:
      visits: {counter: {}, keep: 1h, bucket: 1s}
  branch:
    key: branch
    objects:
      visits: {counter: {}, keep: 1h, bucket: 1s}
`

func inHour(entity string, key any, name string) object {
	return question(entity, key, name, "window", "1h")
}

func history(events ...object) object { return object{"job": fresh(), "chunk": 0, "events": events} }

func TestRules(t *testing.T) {
	_, c := start(t, rulesSchema)

	c.run("keys of several fields can't collide", func(c caller) {
		keys := [][]string{{"ab", "c"}, {"a", "bc"}, {"c", "ab"}, {"a,b", "c"}, {"a", "b,c"}, {"a\x00b", "c"}, {"a", "b\x00c"}, {"a\x01", "c"}, {"a", "\x01c"}}
		for _, key := range keys {
			c.record(event("card", key[0], "shop", key[1]), event("card", key[0])).is(200)
		}
		for _, key := range keys {
			c.ask(inHour("pair", key, "visits")).values("1")
		}
		shard := c.get("/v1/locate?entity=pair&key=ab&key=c").is(200).at("shard")
		c.ask(inHour("pair", keys[0], "visits")).is(200, "answers.0.served.shard", shard)
		c.ask(inHour("pair", "ab", "visits")).invalid("key")
	})

	c.run("an int key is one key however it is spelled", func(c caller) {
		c.record(event("branch", 42), event("branch", "42")).is(200)
		c.ask(inHour("branch", 42, "visits"), inHour("branch", "42.0", "visits")).values("2 2")
		c.ask(inHour("branch", "north", "visits")).invalid("key")
	})

	c.run("where, min, max and floats", func(c caller) {
		card := fresh()
		least, most := inHour("card", card, "least"), inHour("card", card, "most")
		c.ask(least, most).values("<nil> <nil>")
		c.record(
			event("card", card, "amount", 0, "score", -3, "type", "refund"),
			event("card", card, "amount", 1, "score", 0.25, "type", "payment"),
			event("card", card, "amount", 99, "score", 1.5, "test", false, "id", "third"),
			event("card", card, "amount", 100, "id", "fourth"),
			event("card", card, "amount", -5, "score", 9, "type", "void", "time", ago(3*time.Minute)),
		).is(200)
		c.ask(inHour("card", card, "small"), inHour("card", card, "real"), inHour("card", card, "risk"), least, most).values("2 2 10.75 -5 9")
		c.ask(set(least, "window", "1m"), set(most, "window", "1m")).values("0 1.5")
		c.ask(inHour("card", card, "latest")).is(200,
			"answers.0.items.*.id", "fourth third", "answers.0.items.*.score", "- 1.5", "answers.0.items.*.test", "- false")
	})

	c.run("first and last seen, in a check that saves its own event", func(c caller) {
		card := fresh()
		earlier, now := time.Now().Add(-20*day).Truncate(time.Millisecond), time.Now().Truncate(time.Millisecond)
		questions := []object{
			{"entity": "card", "key": card, "seen": "first"}, {"entity": "card", "key": card, "seen": "last"},
			question("card", card, "shops", "member", "old", "seen", "first"), question("card", card, "shops", "member", "old", "seen", "last"),
			question("card", card, "shops", "member", "new", "seen", "first"),
		}
		c.ask(questions...).is(200, "answers.*.time", "<nil> <nil> <nil> <nil> <nil>")
		c.record(event("card", card, "shop", "old", "time", now.UnixMilli()-1000)).is(200)
		c.post("/v1/import", history(event("card", card, "shop", "old", "time", earlier.UnixMilli()))).is(200)
		r := c.post("/v1/check", object{"questions": questions, "event": event("card", card, "shop", "new", "time", now.UnixMilli())}).is(200)
		for i, want := range []time.Time{earlier, now, earlier, now.Add(-time.Second), now} {
			if got := r.time(fmt.Sprintf("answers.%d.time", i)); !got.Equal(want) {
				c.t.Errorf("%v: got %v, want %v", questions[i], got, want)
			}
		}
		c.ask(question("card", card, "few", "member", 1, "seen", "first")).invalid("first_seen")
		c.ask(object{"entity": "branch", "key": 1, "seen": "first"}).invalid("seen")
	})

	c.run("since, and windows of years", func(c caller) {
		card, midnight := fresh(), time.Now().UTC().Truncate(day).Add(-day)
		c.post("/v1/import", history(
			event("card", card, "amount", 1, "time", midnight.UnixMilli()), event("card", card, "amount", 10, "time", midnight.UnixMilli()-1),
			event("card", card, "amount", 100, "time", ago(360*day)), event("card", card, "amount", 1000, "time", ago(700*day)),
		)).is(200)
		yearly := func(options ...any) object { return question("card", card, "yearly", options...) }
		c.ask(yearly("since", midnight.Format(time.RFC3339)), yearly("since", midnight.UnixMilli()-1), yearly("window", "365d"), yearly("window", "800d")).
			values("1 11 111 1111").is(200, "answers.0.from", midnight.Format(time.RFC3339))
		c.ask(yearly("since", ago(day), "window", "1h")).invalid("since", "window")
		c.post("/v1/check", object{"event": event("card", card), "questions": []object{yearly("since", ago(900*day))}}).invalid("since", "keep")
		c.ask(inHour("card", card, "real")).values("0")
	})

	c.run("require catches a misspelt field", func(c caller) {
		c.record(event("type", "payment", "crad", fresh(), "branch", 1), event("type", "view", "branch", 1)).
			is(422, "results.*.error.code", "invalid -").says("results.0.error.message", "card", "requires")
		c.ask(inHour("branch", 1, "visits")).values("1")
	})

	c.run("a set past max_members says so", func(c caller) {
		card := fresh()
		c.record(event("card", card, "branch", 11), event("card", card, "branch", 12), event("card", card, "branch", 13)).is(200)
		c.ask(inHour("card", card, "few")).values("3").is(200, "answers.0.complete", "true")
		c.record(event("card", card, "branch", 14), event("card", card, "branch", 15)).is(200)
		c.ask(inHour("card", card, "few")).is(200, "answers.0.complete", "false").says("answers.0.reason", "max_members")
	})
}

func TestErase(t *testing.T) {
	cluster, c := start(t, rulesSchema)
	card, other := fresh(), fresh()
	live, old := event("card", card, "shop", "s1", "amount", 5), history(event("card", card, "amount", 7, "time", ago(day)))
	c.record(live, event("card", other, "amount", 3)).is(200)
	c.post("/v1/import", old).is(200)
	expect := func(want string) {
		t.Helper()
		c.post("/v1/check", object{"timeout_ms": 15_000, "questions": []object{
			question("card", card, "yearly", "window", "30d"), inHour("card", card, "shops"),
			inHour("pair", []string{card, "s1"}, "visits"), question("card", other, "yearly", "window", "30d"),
		}}).values(want)
	}
	expect("12 1 1 3")

	c.post("/v1/erase", object{"entity": "card", "key": card}).is(200, "status", "erased", "found", "true")
	expect("0 0 0 3") // a longer key that holds it goes too
	c.ask(object{"entity": "card", "key": card, "seen": "first"}, inHour("card", card, "latest")).is(200, "answers.0.time", "<nil>", "answers.1.items", "[]")
	c.post("/v1/erase", object{"entity": "pair", "key": []string{card, "s1"}}).is(200)

	bringBack := func() {
		t.Helper()
		c.record(live).is(422, "results.0.status", "rejected", "results.0.error.code", "erased")
		c.post("/v1/import", set(old, "timeout_ms", 15_000)).is(422, "results.0.error.code", "erased")
		c.post("/v1/import", history(event("card", card, "amount", 9, "time", ago(2*day)))).is(422, "results.0.error.code", "erased")
		expect("0 0 0 3")
	}
	bringBack()
	for i := range 3 {
		if err := cluster.Restart(i); err != nil {
			t.Fatal(err)
		}
	}
	if err := cluster.WaitReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	bringBack()

	c.record(event("card", card, "amount", 2)).is(200, "results.0.status", "saved")
	expect("2 0 0 3") // a new event starts it afresh
	c.post("/v1/erase", object{"entity": "card", "key": fresh()}).is(200, "status", "not_found", "found", "false")
	c.post("/v1/erase", object{"entity": "crad", "key": card}).invalid("entity")
	c.post("/v1/erase", object{"entity": "card"}).invalid("key")
}

func TestLiveSchemaChange(t *testing.T) {
	const first = `
fields: {card: string, amount: int}
entities:
  card:
    key: card
    objects:
      count: {counter: {}, keep: 1h, bucket: 1s}
`
	second := strings.Replace(first, "amount: int", "amount: int, ip: string", 1) + `      spend: {counter: {sum: amount}, keep: 24h, bucket: 1s}
  ip:
    key: ip
    objects:
      cards: {distinct: {of: card}, keep: 1h, bucket: 1s}
`
	cluster, c := start(t, first)
	apply := func(request admin.SchemaRequest, wantVersion uint32, wantError string) {
		t.Helper()
		result, err := cluster.Admin().ApplySchema(t.Context(), request)
		if (err != nil) != (wantError != "") || (err != nil && !strings.Contains(err.Error(), wantError)) || (err == nil && result.Version != wantVersion) {
			t.Fatalf("got %+v, %v", result, err)
		}
	}
	card := fresh()
	count, spend := inHour("card", card, "count"), inHour("card", card, "spend")
	before := event("card", card, "amount", 5, "ip", "10.0.0.1", "time", ago(time.Minute))
	c.record(before).is(200)
	c.ask(spend).invalid("spend")

	// This node misses the change, and must lose nothing by it.
	if err := cluster.Kill(2); err != nil {
		t.Fatal(err)
	}
	apply(admin.SchemaRequest{YAML: second}, 2, "")
	after := event("card", card, "amount", 20, "ip", "10.0.0.1")
	callerAt(t, cluster.Addrs()[1]).post("/v1/events", object{"events": []object{after}, "timeout_ms": 10_000}).is(200)
	c.record(before).is(200) // a schema change between two tries is no conflict
	c.ask(count, spend, inHour("ip", "10.0.0.1", "cards")).values("2 20 1").
		is(200, "answers.*.complete", "true false false").says("answers.1.reason", "added")

	c.post("/v1/import", set(history(before, after), "only", []string{"card.spend"})).is(200)
	c.post("/v1/filled", object{"objects": []string{"card.spend"}, "since": ago(2 * time.Hour)}).is(200)
	c.ask(count, spend, question("card", card, "spend", "window", "24h")).values("2 25 25").is(200, "answers.*.complete", "true true false")
	// Time fills an object too.
	c.eventually(func() reply { return c.ask(question("card", card, "spend", "window", "1s")) }, "answers.0.complete", "true")

	if err := cluster.Restart(2); err != nil {
		t.Fatal(err)
	}
	if err := cluster.WaitReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	returned := callerAt(t, cluster.Addrs()[2]).with("Lately-Forward", "no")
	c.eventually(func() reply { // as primary or secondary, whichever it is by now
		if r := returned.ask(count, spend); r.status == 200 {
			return r
		}
		return returned.post("/v1/check", object{"read": "secondary", "questions": []object{count, spend}})
	}, "answers.*.value", "2 25")

	apply(admin.SchemaRequest{YAML: strings.Replace(second, "sum: amount", "max: amount", 1), AllowDrop: true}, 0, "meaning")
	apply(admin.SchemaRequest{YAML: first}, 0, "drops")
	c.ask(spend).values("25")
	apply(admin.SchemaRequest{YAML: first, AllowDrop: true}, 3, "")
	c.eventually(func() reply { return c.ask(spend) }, "error.code", "invalid")

	// An object that comes back is a new one, and a raised keep can't vouch for what had expired.
	apply(admin.SchemaRequest{YAML: strings.Replace(second, "count: {counter: {}, keep: 1h", "count: {counter: {}, keep: 3h", 1)}, 4, "")
	c.ask(spend, count, question("card", card, "count", "window", "3h")).values("0 2 2").is(200, "answers.*.complete", "false true false")
}
