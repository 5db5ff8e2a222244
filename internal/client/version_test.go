package client

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const ruleOfTheEvent = `
fields: {card: string, device: string, amount: int}
entities:
  card: {key: card, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
  device: {key: device, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
checks:
  pay:
    decline: {expr: "event.amount > 100"}
    tries: {ask: card.tries, window: 1h}
`

func (h *harness) useSchema(text string) {
	s, err := schema.Parse([]byte(text))
	h.must(err)
	h.client.view.Schema, h.client.view.Codec = s, codec.New(s, [16]byte{1}, 1)
}

func TestNoValueComesFromAVersionThatNoShardHasConfirmed(t *testing.T) {
	shapes := []api.Check{{Save: api.SaveNo}, {Save: api.SaveAfter}, {Save: api.SaveNo, Partial: true}, {Save: api.SaveAfter, Partial: true}}
	for _, shadow := range []string{"", "    theirs: {ask: device.tries, window: 1h, shadow: true}"} {
		for _, key := range []string{"card", "device"} {
			for _, check := range shapes {
				for _, refusesToken := range []bool{false, true} {
					h, got := newHarness(t, 0), new(checkOutcome)
					h.useSchema(ruleOfTheEvent + shadow)
					check.Name, check.Event = "pay", &api.Event{ID: "e", Time: time.Now(), Fields: []api.Field{api.String(key, "k"), api.Int("amount", 5)}}
					h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: 10 * time.Millisecond, Expires: true}, check, nil, got))
					for _, op := range h.takeSent() {
						if refusesToken {
							h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Forbidden})
						}
					}
					if h.pass(time.Second); !got.ended || got.err == nil && got.Answers[0].Err == nil {
						t.Errorf("with %q, the key of a %s, save %v and partial %t, it gave %+v", shadow, key, check.Save, check.Partial, got)
					}
				}
			}
		}
	}
}

func TestAPartialNamedCheckTellsFailuresFromMissingKeys(t *testing.T) {
	h, got := newHarness(t, 0), new(checkOutcome)
	h.useSchema(strings.Replace(ruleOfTheEvent, "amount: int", "amount: int, earlier: string", 1) +
		"    device: {ask: device.tries, window: 1h}\n    keyless: {ask: card.tries, window: 1h, key: earlier}")
	event := &api.Event{Fields: []api.Field{api.String("card", "c"), api.String("device", "d"), api.Int("amount", 500)}}
	h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: time.Second, Expires: true}, api.Check{Name: "pay", Event: event, Save: api.SaveNo, Partial: true}, nil, got))
	card := h.takeSent()[0]
	reply, _ := trouble{}.answer(card)
	h.reply(card.conn, reply)
	h.pass(time.Minute)
	if a := got.Answers; got.err != nil || a[0].Value != 1 || a[1].Value != 3 || a[2].Err == nil || a[3].Err != nil || a[3].Kind != api.AnswerNone {
		t.Errorf("it gave %+v", got)
	}
}

func TestAPanicFailsOnlyItsCheck(t *testing.T) {
	h := newHarness(t, 0)
	h.useSchema(overAccounts)
	named, _ := h.client.view.Codec.Check("pay")
	whole := *named.CompiledCheck
	ask := func(holdAnswer func(int) *api.Error) *checkOutcome {
		got, check := new(checkOutcome), api.Check{Name: "pay", Event: &api.Event{Fields: []api.Field{api.String("card", "c"), api.Int("account", 7)}}, Save: api.SaveNo}
		h.start(NewCheck(h.client.view, Options{Began: h.client.now}, check, holdAnswer, got))
		bodies := [][]byte{listOfAccountSeven(), codec.AppendAnswer(codec.AppendTime(nil, 1), codec.FormInt, codec.GapNone, 1, 3)}
		for i, op := range h.takeSent() {
			h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Role: wire.RolePrimary, Body: bodies[i]})
		}
		return got
	}
	for step, spoil := range map[string]func(){
		"planning":  func() { named.Expressions = []schema.Expression{{Value: 9}} },
		"decoding":  nil,
		"members":   func() { named.Hops[0].List = 9 },
		"computing": func() { named.Answers = []schema.AnswerInput{{Value: 9}} },
	} {
		holdAnswer := func(int) *api.Error { panic("a bug") }
		if spoil != nil {
			spoil()
			holdAnswer = nil
		}
		if got := ask(holdAnswer); got.err != errPanicked {
			t.Errorf("a panic in %s gave %+v", step, got)
		}
		*named.CompiledCheck, named.Hops[0].List = whole, 0
		if got := ask(nil); got.err != nil || got.Answers[1].Value != 3 {
			t.Errorf("after a panic in %s, the next check gave %+v", step, got)
		}
	}
}
