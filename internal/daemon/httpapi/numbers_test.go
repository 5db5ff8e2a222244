package httpapi_test

import (
	"encoding/json"
	"testing"
	"time"
)

const pricesSchema = `
fields: {card_id: string, price: decimal(2), shop: string}
entities:
  card:
    key: card_id
    objects:
      total: {counter: {sum: price}, keep: 1h, bucket: 1s}
      least: {counter: {min: price}, where: {price: {gt: 5.01}}, keep: 1h, bucket: 1s}
      mean: {counter: {mean: price}, keep: 1h, bucket: 1s}
      spread: {counter: {stddev: price}, keep: 1h, bucket: 1s}
      shops: {distinct: {of: shop, list: 5}, keep: 1h, bucket: 1s}
      recent: {sequence: {fields: [price], limit: 3}, keep: 1h}
  tier:
    key: price
    objects:
      uses: {counter: {}, keep: 1h, bucket: 1s}
checks:
  pay:
    earlier: {ask: card.total, window: 10m, ago: 90s}
    shops: {ask: card.shops, last: 1}
`

func TestDecimalsStatisticsAndBoundedWindows(t *testing.T) {
	_, c := start(t, pricesSchema)
	now := time.Now().Truncate(time.Second)
	pay := func(card, price, shop string, age time.Duration) object {
		return object{"id": fresh(), "time": now.Add(-age).UnixMilli(), "card_id": card, "price": json.Number(price), "shop": shop}
	}

	c.run("money sums exactly", func(c caller) {
		card := fresh()
		c.record(pay(card, "19.99", "a", 3*time.Minute), pay(card, "5.01", "b", 2*time.Minute), pay(card, "-25.00", "a", time.Minute)).is(200)
		ask := func(object string, options ...any) map[string]any { return question("card", card, object, options...) }
		c.ask(ask("total", "window", "1h"), ask("least", "window", "1h"), ask("mean", "window", "1h"), question("tier", "19.990", "uses", "window", "1h")).
			values("0 19.99 0 1")
		edge := now.Add(-time.Minute)
		c.ask(ask("total", "window", "10m", "until", edge.UnixMilli()), ask("mean", "window", "10m", "ago", "90s"), ask("spread", "window", "90s")).
			is(200, "answers.*.value", "25 12.5 <nil>", "answers.0.until", edge.UTC().Format(time.RFC3339))
		c.ask(ask("recent", "skip", 1), ask("shops", "last", 5)).
			is(200, "answers.0.items.*.price", "5.01 19.99", "answers.1.items.*.shop", "a b", "answers.*.complete", "true true")
		c.post("/v1/checks/pay", object{"event": object{"card_id": card}, "save": "no"}).is(200, "values.earlier", "25", "values.shops.0.shop", "a")

		c.record(pay(card, "1", "c", 0)).is(200)
		c.ask(ask("recent", "window", "1h"), ask("recent", "last", 3)).is(200, "answers.*.complete", "false true")
	})

	c.run("no digit passes through a float", func(c caller) {
		card := fresh()
		c.record(pay(card, "92233720368547758.06", "a", 0), pay(card, "0.01", "a", 0)).is(200)
		c.ask(question("card", card, "total", "window", "1h")).values("92233720368547758.07")
		c.record(pay(card, "0.01", "a", 0)).is(200)
		c.ask(question("card", card, "total", "window", "1h")).is(422, "error.code", "overflow")
		c.record(pay(card, "0.001", "a", 0)).is(422, "results.0.error.code", "invalid")
	})

	c.run("an end that can't be honoured is refused", func(c caller) {
		for _, q := range []object{
			question("card", "c", "shops", "window", "1m", "ago", "1m"),
			question("card", "c", "total", "window", "1h", "ago", "1m"),
			question("card", "c", "total", "window", "1m", "ago", "1m", "until", now.UnixMilli()),
			question("card", "c", "total", "since", now.UnixMilli(), "until", now.UnixMilli()+999),
			question("card", "c", "total", "window", "1m", "until", now.Add(-2*time.Hour).UnixMilli()),
			question("card", "c", "total", "window", "1m", "skip", 1),
			question("card", "c", "recent", "skip", -1),
			question("card", "c", "shops", "last", 6),
		} {
			c.ask(q).is(400, "error.code", "invalid")
		}
	})
}
