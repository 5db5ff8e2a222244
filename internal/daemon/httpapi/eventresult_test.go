package httpapi_test

import (
	"testing"
	"time"
)

const cardsSchema = `
fields: {card: string, shop: string, amount: int}
entities:
  card: {key: card, objects: {tries: {counter: {}, keep: 1h, bucket: 1s}}}
`

func TestACheckThatHasSavedItsEventDoesNotFailForItsWindow(t *testing.T) {
	_, node := start(t, cardsSchema)
	for _, save := range []string{"first", "after"} {
		card := fresh()
		justPastKeep := object{"entity": "card", "key": card, "object": "tries", "since": time.Now().Add(-time.Hour - 5*time.Second).UnixMilli()}
		node.post("/v1/check", object{"save": save, "event": event("card", card), "questions": []object{justPastKeep}}).
			is(200, "answers.0.complete", "false", "trusted", "false").says("answers.0.reason", "keep")
		node.ask(justPastKeep).is(400, "error.code", "invalid")
	}
}

func TestAnAnswerFromAheadOfTheLogNamesNoPosition(t *testing.T) {
	_, node := start(t, cardsSchema)
	card := fresh()
	node.post("/v1/check", object{"event": event("card", card), "questions": []object{set(inHour("card", card, "tries"), "exclude_event", true)}}).
		is(200, "answers.0.value", "0", "answers.0.served.position", "0")
}
