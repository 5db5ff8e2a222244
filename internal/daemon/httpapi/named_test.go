package httpapi_test

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
)

const namedSchema = `
fields: {card: string, payee: string, shop: string, price: decimal(2), amount: int}
require: [shop]
entities:
  card:
    key: card
    seen: {keep: 1d}
    objects:
      tries:  {counter: {}, keep: 1h, bucket: 1s}
      spend:  {counter: {sum: price}, keep: 1h, bucket: 1s}
      total:  {counter: {sum: amount}, keep: 1h, bucket: 1s}
      shops:  {distinct: {of: shop, max_members: 1}, keep: 1h, bucket: 1s}
      latest: {sequence: {fields: [shop], limit: 5}, keep: 1h}
checks:
  pay:
    tries:  {ask: card.tries, window: 1m}
    spend:  {ask: card.spend, window: 1h}
    total:  {ask: card.total, window: 1h}
    shops:  {ask: card.shops, window: 1h}
    latest: {ask: card.latest, last: 2}
    first:  {ask: card, seen: first}
    payee:  {ask: card.tries, key: payee, window: 1h}
  überweisung:
    tries: {ask: card.tries, window: 1m}
`

func TestNamedChecks(t *testing.T) {
	cluster, c := start(t, namedSchema)
	pay := func(c caller, e any, options ...any) reply {
		c.t.Helper()
		return c.post("/v1/checks/pay", set(object{"event": e}, options...))
	}

	c.run("it saves its event, and gives each value by name", func(c caller) {
		e := event("card", fresh(), "shop", "s1", "price", 19.99)
		r := pay(c, e).is(200, "values.tries", "1", "values.spend", "19.99", "values.latest.*.shop", "s1", "values.payee", "<nil>",
			"incomplete", "map[]", "errors", "-", "schema_version", "1", "result.status", "saved")
		if r.time("values.first").UnixMilli() != e["time"] || time.Since(r.time("at")).Abs() > time.Minute {
			c.t.Errorf("the times are wrong: %s", r.text)
		}
		pay(c, e).is(200, "values.tries", "1", "result.status", "duplicate")
		pay(c, event("card", e["card"], "shop", "s2", "payee", e["card"])).is(200, "values.payee", "2").says("incomplete.shops", "max_members")
		c.post("/v1/checks/überweisung", object{"event": e}).is(200, "values", "map[tries:2]")
	})

	c.run("with save no, the event only supplies keys", func(c caller) {
		card := fresh()
		c.record(event("card", card, "shop", "s1")).is(200)
		pay(c, object{"card": card}, "save", "no").is(200, "values.tries", "1", "result", "-")
		pay(c, event("card", card, "shop", "s1"), "save", "no").is(200, "values.tries", "1")
		pay(c, object{}, "save", "no").is(200, "values.tries", "<nil>", "values.latest", "<nil>")
		c.eventually(func() reply { return pay(c, object{"card": card}, "save", "no", "read", "secondary") }, "values.tries", "1")
		c.post("/v1/check", object{"questions": []object{inHour("card", card, "tries")}, "event": event("card", card), "save": "no"}).values("1")
	})

	c.run("a refusal names its cause, and saves nothing", func(c caller) {
		card := fresh()
		e := func(fields ...any) object { return set(event("card", card, "shop", "s1"), fields...) }
		c.post("/v1/checks/pey", object{"event": e()}).is(404, "error.code", "not_found", "result.status", "rejected").says("error.message", "pay, überweisung")
		c.post("/v1/checks/pay", object{}).invalid("event")
		c.get("/v1/checks/pay").is(405)
		pay(c, e(), "questions", []object{}).invalid("questions")
		pay(c, e(), "save", "later").invalid("save")
		pay(c, e(), "read", "secondary").invalid("secondary")
		pay(c, "c1", "save", "no").invalid("event")
		pay(c, e("amount", "much"), "save", "no").invalid("amount")
		for _, bad := range []object{e("amount", "much"), e("shop", nil), e("id", nil), e("time", ago(time.Hour))} {
			pay(c, bad).is(422, "result.status", "rejected", "values", "-")
		}
		pay(c, e(), "save", "no").is(200, "values.tries", "0")
	})

	c.run("a value that fails is never null", func(c caller) {
		e := func(card string) object { return event("card", card, "shop", "s1", "amount", int64(1)<<62) }
		card := fresh()
		c.record(e(card), e(card)).is(200)
		pay(c, e(card)).is(422, "error.code", "overflow", "result.status", "saved").says("error.message", "values.total")
		pay(c, e(card), "partial", true).is(200, "values.tries", "4", "values.total", "-", "errors.total.code", "overflow")
	})

	c.run("a changed check is in force on every node once it is applied", func(c caller) {
		card := fresh()
		c.record(event("card", card, "shop", "s1", "time", ago(3*time.Minute))).is(200)
		for _, addr := range cluster.Addrs() {
			pay(callerAt(c.t, addr), object{"card": card}, "save", "no").is(200, "values.tries", "0")
		}
		if _, err := cluster.Admin().ApplySchema(c.t.Context(), admin.SchemaRequest{YAML: strings.Replace(namedSchema, "window: 1m", "window: 5m", 1)}); err != nil {
			c.t.Fatal(err)
		}
		for _, addr := range cluster.Addrs()[:2] {
			pay(callerAt(c.t, addr), object{"card": card}, "save", "no").is(200, "values.tries", "1", "schema_version", "2")
		}
		pay(callerAt(c.t, cluster.Addrs()[2]), event("card", card, "shop", "s1")).is(200, "values.tries", "2", "schema_version", "2", "result.status", "saved")
	})
}
