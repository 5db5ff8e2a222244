package httpapi_test

import (
	"strings"
	"testing"
)

const longStringSchema = `
fields: {card: string, device: string, agent: string, amount: int}
require: [agent]
entities:
  card:
    key: card
    objects:
      tries:  {counter: {}, keep: 1h, bucket: 1s}
      people: {counter: {}, where: {agent: {not: robot}}, keep: 1h, bucket: 1s}
      large:  {counter: {}, where: {amount: {lt: 100}}, keep: 1h, bucket: 1s}
      agents: {distinct: {of: agent}, keep: 1h, bucket: 1s}
      latest: {sequence: {fields: [agent], limit: 5}, keep: 1h}
  device:
    key: device
    objects:
      tries: {counter: {}, keep: 1h, bucket: 1s}
checks:
  pay:
    tries:  {ask: card.tries, window: 1m}
    people: {ask: card.people, window: 1m}
    large:  {ask: card.large, window: 1m}
    agents: {ask: card.agents, window: 1m}
    known:  {ask: card.agents, window: 1m, member: agent, exclude_event: true}
    device: {ask: device.tries, window: 1m}
`

func TestALongStringDoesNotSwitchACheckOff(t *testing.T) {
	_, node := start(t, longStringSchema)
	long := strings.Repeat("1", 1025)
	for save, status := range map[string]string{"first": "saved", "after": "pending"} {
		node.run("save "+save, func(c caller) {
			card := fresh()
			pay := func(fields ...any) reply {
				c.t.Helper()
				return c.post("/v1/checks/pay", object{"save": save, "event": set(event("card", card, "device", card, "agent", "a", "amount", 1), fields...)})
			}
			pay("agent", long).is(200, "values.tries", "1", "values.people", "1", "values.agents", "1", "values.known", "<nil>", "values.device", "1",
				"result.status", status, "result.too_long", "[agent]", "result.not_saved_for", "-").says("incomplete.known", "too long")
			pay("device", long).is(200, "values.tries", "2", "values.agents", "2", "values.device", "<nil>", "result.not_saved_for", "[device]")
			pay("amount", long).is(200, "values.tries", "3", "values.large", "2", "result.not_saved_for", "[card.large]")
			pay().is(200, "values.tries", "4", "result.too_long", "-", "result.not_saved_for", "-", "incomplete.agents", "-").
				says("incomplete.large", "could not be computed")
			c.post("/v1/check", object{"save": save, "event": event("card", card, "agent", long), "questions": []object{inHour("card", card, "tries")}}).
				is(200, "answers.0.value", "5", "result.too_long", "[agent]")
			c.eventually(func() reply { return c.ask(inHour("card", card, "tries")) }, "answers.0.value", "5")

			pay("id", long).is(422, "result.error.code", "invalid")
			pay("card", long, "device", long).is(422, "result.error.code", "invalid").says("result.error.message", "1025 bytes")
			c.record(event("card", card, "agent", long)).is(422, "results.0.error.code", "invalid")
		})
	}
}

const unstorableSchema = `
fields:
  card: string
  quantity: int
  score: float
  total: {derive: "quantity * 100"}
  share: {derive: "total / 3"}
entities:
  card:
    key: card
    objects:
      tries: {counter: {}, keep: 1h, bucket: 1s}
      spend: {counter: {sum: total}, keep: 1h, bucket: 1s}
      large: {counter: {}, where: {share: {gt: 10}}, keep: 1h, bucket: 1s}
      risky: {counter: {}, where: {score: {gt: 0.5}}, keep: 1h, bucket: 1s}
checks:
  pay:
    tries:  {ask: card.tries, window: 1m}
    spend:  {ask: card.spend, window: 1m}
    before: {ask: card.spend, window: 1m, exclude_event: true}
    risky:  {ask: card.risky, window: 1m}
    block:  {expr: "spend > 1000"}
`

func TestAValueThatGoesWithoutItsChecksEventIsNotTrusted(t *testing.T) {
	_, node := start(t, unstorableSchema)
	for _, save := range []string{"first", "after"} {
		node.run("save "+save, func(c caller) {
			card := fresh()
			c.post("/v1/checks/pay", object{"save": save, "event": event("card", card, "quantity", 1<<62)}).
				is(200, "values.tries", "1", "result.not_saved_for", "[card.spend card.large]", "trusted", "false", "incomplete.tries", "-", "incomplete.before", "-").
				says("incomplete.block", "lacks the check's event")
			c.post("/v1/check", object{
				"save": save, "event": event("card", card, "score", strings.Repeat("1", 1025)),
				"questions": []object{inHour("card", card, "tries"), inHour("card", card, "risky")},
			}).is(200, "answers.0.value", "2", "answers.0.complete", "true", "answers.1.complete", "false", "trusted", "false")
		})
	}
}

const abbreviatingSchema = `
fields: {card: string, device: string}
entities:
  card: {key: card, objects: {latest: {sequence: {fields: [device], limit: 5}, keep: 1h}}}
  device: {key: device, objects: {tries: {counter: {}, keep: 1h, bucket: 1s}}}
checks:
  pay:
    middle:  {ask: card.latest, reduce: count, if: "device contains 'Robot'"}
    lowered: {ask: card.latest, reduce: count, if: "lower(device) contains 'robot'"}
    part:    {ask: card.latest, reduce: count, if: "substring_index(device, '/', 2) endsWith 'Robot'"}
    ends:    {ask: card.latest, reduce: count, if: "device startsWith 'a/' && device contains '/z' && substring_index(device, '/', -1) == 'z'"}
    others:  {ask: card.latest, reduce: count, if: "device endsWith '/y' || device == 'a' || left(device, 1) == 'b'"}
    kinds:   {ask: card.latest, reduce: distinct, of: device}
    rows:    {ask: card.latest, last: 5}
    last:    {ask: card.latest, reduce: latest}
    in_last: {expr: "last.device contains 'Robot'"}
    chosen:  {expr: "lower(kinds > 0 ? coalesce(last.device, 'none') : 'none') contains 'robot'"}
    cut:     {expr: "substring_index(last.device, '/', 2)"}
    later:   {expr: "cut endsWith 'Robot'"}
    begins:  {expr: "last.device startsWith 'a/' && right(last.device, 2) == '/z'"}
    same:    {expr: "event.device == last.device"}
    within:  {expr: "event.device contains last.device"}
    tries:   {ask: device.tries, window: 1h, over: rows, reduce: sum}
`

func TestOnlyWhatNeedsTheMiddleOfAnAbbreviationIsIncomplete(t *testing.T) {
	_, node := start(t, abbreviatingSchema)
	pay := func(padding string) reply {
		return node.post("/v1/checks/pay", object{"save": "first", "event": event("card", fresh(), "device", "a/"+padding+"Robot/"+padding+"/z")}).
			is(200, "values.ends", "1", "values.others", "0", "values.kinds", "1", "incomplete.ends", "-", "incomplete.others", "-", "incomplete.kinds", "-",
				"values.begins", "true", "incomplete.begins", "-")
	}
	pay(fresh()).is(200, "values.middle", "1", "values.lowered", "1", "values.part", "1", "values.tries", "1", "incomplete.tries", "-",
		"values.in_last", "true", "values.chosen", "true", "values.later", "true", "values.same", "true", "values.within", "true")
	long := pay(strings.Repeat("€", 200))
	for _, value := range []string{"middle", "lowered", "part", "tries", "in_last", "chosen", "cut", "later", "same", "within"} {
		long.says("incomplete."+value, "too long")
	}
}
