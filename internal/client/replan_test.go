package client

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const twoEntityCheck = `
fields: {card: string, shop: string}
entities:
  card: {key: card, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}
  shop: {key: shop, objects: {n: {counter: {}, keep: 1h, bucket: 1m}}}
checks:
  pay: {of_card: {ask: card.n, window: 1h}, of_shop: {ask: shop.n, window: 1h}}
`

// refreshTo ends a refresh of the map with the next version of the schema.
func (h *harness) refreshTo(schemaText string) {
	next, err := schema.Parse([]byte(schemaText))
	h.must(err)
	m := h.client.view.Clone()
	next.Version = m.Schema.Version + 1
	m.Version, m.Schema = m.Version+1, next
	h.client.BeginRefresh()
	h.client.SetView(&View{Map: m, Codec: codec.New(next, [16]byte{1}, 1)})
	h.client.EndRefresh(true)
	h.flush()
}

func TestANodesHalfAnsweredCheckFailsIfTheNextSchemaRefusesIt(t *testing.T) {
	for code, next := range map[api.Code]string{
		api.CodeNotFound: strings.Replace(twoEntityCheck, "pay:", "renamed:", 1),
		api.CodeInvalid:  strings.Replace(twoEntityCheck, "shop: string", "shop: string, note: int", 1),
	} {
		h, got := newHarnessOf(t, 0, 1, 2, 3), new(checkOutcome)
		h.refreshTo(twoEntityCheck)
		event := api.Event{ID: "e1", Time: time.Now(), Fields: []api.Field{api.String("card", "c"), api.String("shop", "s"), api.String("note", "text")}}
		options := Options{Began: h.client.now, Wall: event.Time, Timeout: time.Second, Expires: true}
		h.start(NewCheck(h.client.view, options, api.Check{Name: "pay", Event: &event, Save: api.SaveAfter}, nil, got))
		sent := slices.DeleteFunc(h.takeSent(), func(op sentOp) bool { return !op.Asks })
		answer := answerBody(codec.Verdict(codec.Saved)|codec.VerdictTaken, 1)
		answer = slices.Insert(answer, 1, codec.AppendTime(nil, 1)...) // a named check also gets the shard's time
		h.reply(sent[0].conn, wire.Reply{Tag: sent[0].AnswerTag, Role: wire.RolePrimary, Epoch: 1, Body: answer})
		h.reply(sent[0].conn, wire.Reply{Tag: sent[0].AckTag, Epoch: 1, Body: []byte{byte(codec.Saved)}})
		h.reply(sent[1].conn, wire.Reply{Tag: sent[1].AnswerTag, Status: wire.WrongSchema})
		if got.ended {
			t.Fatalf("the check ended with %v before it had the new schema", got.err)
		}
		h.refreshTo(next)
		if got.err == nil || got.err.Code != code || got.Result.Status != api.Unknown {
			t.Errorf("the check ended with %v and %+v, want %s and an unknown event", got.err, got.Result, code)
		}
	}
}
