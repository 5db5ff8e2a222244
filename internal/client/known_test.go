package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/proof/knownbug"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// checkNewCards starts checks that save after, each for a card of its own.
func (h *harness) checkNewCards(from, to int) {
	for i := from; i < to; i++ {
		card := fmt.Sprint("new", i)
		event := api.Event{ID: card, Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card)}}
		check := api.Check{Event: &event, Save: api.SaveAfter, Questions: []api.Question{{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}}}
		h.start(NewCheck(h.client.view, Options{Began: h.client.now}, check, nil, ignored[api.CheckResult]{}))
	}
}

// refuseEvents ends the checks that were sent, and refuses their events as a node that is short of memory does.
func (h *harness) refuseEvents() {
	for _, op := range h.takeSent() {
		h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Invalid})
		h.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: []byte{byte(codec.Overloaded)}})
	}
}

func TestKnownRefusedEventsLeaveRoomForOthers(t *testing.T) {
	bug := knownbug.Open(t, "refused-events-fill-a-client")
	h := newHarness(t, time.Millisecond)
	h.client.config.MaxPendingBytes = 256 << 10
	for i := range 1000 {
		h.checkNewCards(i, i+1)
		if len(h.sent) > 0 && h.sent[0].Writes() {
			h.refuseEvents()
		}
		for _, op := range h.takeSent() {
			h.serve(op)
		}
	}
	failed := 0
	for i := range 10 {
		var got lastResults
		event := api.Event{ID: fmt.Sprint(i), Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "known")}}
		h.start(NewRecord(h.client.view, Options{Began: h.client.now}, []api.Event{event}, &got))
		if got.results != nil {
			failed++
		}
	}
	if failed > 0 {
		bug.Errorf("%d of 10 events of a known card failed without being sent", failed)
	}
}
