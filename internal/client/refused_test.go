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
