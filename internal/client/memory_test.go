package client

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// refuseOneEntity sends a check whose event has four entities. The shard saves it for three, and has no memory for the fourth.
func (h *harness) refuseOneEntity(id string) {
	event := api.Event{ID: id, Time: time.Now(), Fields: []api.Field{
		api.String("type", "payment"), api.String("card_id", id), api.String("device_id", "d"), api.String("merchant_id", "m"), api.String("account_id", "a"),
	}}
	h.start(NewCheck(h.client.view, Options{Began: h.client.now}, api.Check{Event: &event, Save: api.SaveAfter}, nil, ignored[api.CheckResult]{}))
	sent := h.takeSent()
	for i, op := range sent {
		outcome := codec.Saved
		if i == 0 {
			outcome = codec.Overloaded
		}
		h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Invalid})
		if op.Writes() {
			h.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: []byte{byte(outcome)}})
		}
	}
}

func TestARefusedEventIsChargedWhatItKeepsAlive(t *testing.T) {
	liveBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	const events = 10_000
	h := newHarness(t, time.Millisecond)
	before := liveBytes()
	for i := range events {
		h.refuseOneEntity(fmt.Sprint("new", i))
	}
	held := liveBytes() - before
	if charged := h.client.Pending(); h.client.Unsaved() != events || charged < held*4/5 {
		t.Errorf("%d unsaved events hold %d bytes, and are charged %d", h.client.Unsaved(), held, charged)
	}
}

func TestRefusedEventsLeaveRoomForOthers(t *testing.T) {
	const events = 1000
	h := newHarness(t, time.Millisecond)
	givenUp := 0
	h.client.config.MaxPendingBytes, h.client.config.OnGiveUp = 256<<10, func(GivenUp) { givenUp++ }
	for i := range events {
		h.refuseOneEntity(fmt.Sprint("new", i))
	}
	if waiting := h.client.Unsaved(); waiting == 0 || waiting+givenUp != events {
		t.Errorf("of %d events, %d wait and %d were given up", events, waiting, givenUp)
	}
	h.expectRoomForKnownCards()
}

func TestEventsThatAreRefusedWholeLeaveRoomForOthers(t *testing.T) {
	h := newHarness(t, time.Millisecond)
	h.client.config.MaxPendingBytes = 256 << 10
	for i := range 1000 {
		h.checkNewCards(i, i+1)
		for _, op := range h.takeSent() {
			if !op.Writes() {
				h.serve(op)
				continue
			}
			h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Invalid})
			h.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: []byte{byte(codec.Overloaded)}})
		}
	}
	h.expectRoomForKnownCards()
}

func (h *harness) expectRoomForKnownCards() {
	h.t.Helper()
	for i := range 10 {
		var got lastResults
		event := api.Event{ID: fmt.Sprint(i), Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "known")}}
		h.start(NewRecord(h.client.view, Options{Began: h.client.now}, []api.Event{event}, &got))
		if got.results != nil {
			h.t.Fatalf("an event of a known card ended without being sent: %+v", got.results)
		}
	}
}

type lastCheck struct{ result api.CheckResult }

func (r *lastCheck) Receive(result api.CheckResult, _ *api.Error) { r.result = result }

// startPendingEvent has a check call its event pending, and returns the operation whose write is still to be acknowledged.
func (h *harness) startPendingEvent() sentOp {
	var got lastCheck
	event := api.Event{ID: "pending", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c1")}}
	h.start(NewCheck(h.client.view, Options{Began: h.client.now}, api.Check{Event: &event, Save: api.SaveAfter}, nil, &got))
	op := h.takeSent()[0]
	h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Role: wire.RolePrimary, Body: []byte{byte(codec.Verdict(codec.Saved) | codec.VerdictTaken)}})
	if result := got.result.Result; result == nil || result.Status != api.Pending {
		h.t.Fatalf("the check's event is %+v", result)
	}
	return op
}

func TestAPendingEventOutlastsAFloodOfRefusedOnes(t *testing.T) {
	h := newHarness(t, time.Millisecond)
	h.client.config.MaxPendingBytes = 256 << 10
	for i := range 1000 {
		h.refuseOneEntity(fmt.Sprint("new", i))
	}
	h.client.config.OnGiveUp = func(g GivenUp) { t.Errorf("%s was given up: %v", g.Event.ID, g.Reason) }

	op := h.startPendingEvent()
	h.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: []byte{byte(codec.Overloaded)}})
}

// An event is charged nothing while it waits for the map, so newer calls can take its room.
func TestAPendingEventIsEncodedAgainThoughItsClientIsFull(t *testing.T) {
	h := newHarness(t, time.Millisecond)
	h.client.config.MaxPendingBytes = 256 << 10
	op := h.startPendingEvent()
	h.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.WrongSchema})
	for i := 0; h.client.hasRoom(writeOp, 0); i++ {
		h.checkNewCards(i, i+1)
	}
	h.takeSent()

	h.client.config.OnGiveUp = func(g GivenUp) { t.Errorf("%s was given up: %v", g.Event.ID, g.Reason) }
	h.client.BeginRefresh()
	h.client.EndRefresh(true)
	h.flush()
	if sent := h.takeSent(); len(sent) != 1 || !sent[0].Writes() {
		t.Errorf("the client sent %d operations, want the event again", len(sent))
	}
}
