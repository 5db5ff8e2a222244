package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestANewPrimaryGetsEveryRefusedEventAtOnce(t *testing.T) {
	const events = 1000 // far more than the retry budget allows
	h := newHarness(t, time.Millisecond)
	for i := range events {
		event := api.Event{ID: fmt.Sprint("e", i), Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c1")}}
		check := api.Check{Event: &event, Save: api.SaveAfter, Questions: []api.Question{{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}}}
		h.start(NewCheck(h.client.view, Options{Began: h.client.now}, check, nil, ignored[api.CheckResult]{}))
	}
	var conn *Conn
	for _, op := range h.takeSent() {
		conn = op.conn
		h.reply(conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Invalid})
		h.reply(conn, wire.Reply{Tag: op.AckTag, Body: []byte{byte(codec.Overloaded)}})
	}
	if early := h.takeSent(); len(early) > 0 {
		t.Fatalf("%d operations were sent again without a pause", len(early))
	}

	h.reply(conn, wire.Reply{Tag: wire.TagPrimaries, Body: wire.Leadership{Primary: 1, Epoch: 2}.Append(nil)})
	if resent := len(h.takeSent()); resent != events {
		t.Errorf("the new primary got %d of the %d events", resent, events)
	}
}

type lastResults struct{ results []api.Result }

func (r *lastResults) Receive(results []api.Result, _ *api.Error) { r.results = results }

func TestAResendThatANodeTookInPartIsNoDuplicate(t *testing.T) {
	h := newHarness(t, time.Millisecond)
	var (
		events []api.Event
		got    lastResults
	)
	for _, id := range []string{"e1", "e2"} {
		events = append(events, api.Event{ID: id, Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", id)}})
	}
	h.start(NewRecord(h.client.view, Options{Began: h.client.now}, events, &got))
	// The first try is applied and its outcome lost. The second is taken in part, so the shard doesn't recognise it.
	for _, reply := range []wire.Reply{
		{Status: wire.Unknown},
		{Body: []byte{byte(codec.Duplicate), byte(codec.Overloaded)}},
		{Body: []byte{byte(codec.Duplicate)}},
	} {
		h.pass(50 * time.Millisecond)
		op := h.takeSent()[0]
		reply.Tag = op.AckTag
		h.reply(op.conn, reply)
	}
	if len(got.results) != 2 || got.results[0].Status != api.Unknown || got.results[1].Status != api.Unknown {
		t.Errorf("got %+v, and want both unknown", got.results)
	}
}
