package client

import (
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

func TestAnEventThatItsCheckCalledRejectedIsNotMarkedByItsSender(t *testing.T) {
	verdict := func(outcome codec.Outcome) wire.Reply {
		return wire.Reply{Role: wire.RolePrimary, Body: []byte{byte(outcome)}}
	}
	type entity struct {
		answer  wire.Reply
		outcome codec.Outcome
	}
	late := entity{verdict(codec.TooLate), codec.TooLate}
	for name, c := range map[string]struct {
		first, others entity
	}{
		"no copy counted it":             {late, late},
		"it is saved where it counted":   {entity{verdict(codec.Saved), codec.Saved}, late},
		"an answer was refused":          {entity{wire.Reply{Status: wire.Unavailable}, codec.TooLate}, late},
		"it counted, and found no space": {entity{verdict(codec.Saved), codec.Overloaded}, entity{verdict(codec.IDConflict), codec.IDConflict}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Millisecond)
			var given []GivenUp
			h.client.config.OnGiveUp = func(g GivenUp) { given = append(given, g) }
			var result api.Result
			event := api.Event{ID: "e1", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c"), api.String("device_id", "d")}}
			check := api.Check{Event: &event, Save: api.SaveAfter, Read: api.ReadPrimaryOnly, OnResult: func(r api.Result) { result = r }}
			h.start(NewCheck(h.client.view, Options{Began: h.client.now}, check, nil, ignored[api.CheckResult]{}))
			sent := h.takeSent()
			entities := []entity{c.first, c.others, c.others, c.others}
			for i, op := range sent {
				entities[i].answer.Tag = op.AnswerTag
				h.reply(op.conn, entities[i].answer)
			}
			for i, op := range sent {
				h.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: []byte{byte(entities[i].outcome)}})
			}
			for range 100 {
				h.pass(time.Millisecond)
			}
			// A copy will mark an event that it has counted and refused, so the sender must log that one.
			isLogged := len(given) == 1 && given[0].LogOnly
			if result.Status != api.Rejected || isLogged != (c.first.outcome == codec.Overloaded) || !isLogged && len(given) != 0 {
				t.Errorf("the event ended as %+v, and was reported as %+v; want it rejected and not marked", result, given)
			}
		})
	}
}

func TestTheCopyOfALargeEventIsWholeAndCharged(t *testing.T) {
	event := api.Event{ID: "e1", Fields: []api.Field{api.String("device_id", strings.Repeat("d", 5000))}}
	if kept, bytes := copyEvent(&event, nil); kept.Fields[0] != event.Fields[0] || bytes < 5000 {
		t.Errorf("the copy has %d of 5000 bytes, and is charged %d", len(kept.Fields[0].Value.Text()), bytes)
	}
}

func TestAnEventThatIsErasedForOneEntityIsSentAgainForTheOthers(t *testing.T) {
	h := newHarness(t, time.Millisecond)
	event := api.Event{ID: "e1", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c"), api.String("device_id", "d")}}
	check := api.Check{Event: &event, Save: api.SaveAfter, Read: api.ReadPrimaryOnly}
	h.start(NewCheck(h.client.view, Options{Began: h.client.now}, check, nil, ignored[api.CheckResult]{}))
	sent := h.takeSent()
	for i, verdict := range []codec.Outcome{codec.Erased, codec.Saved} {
		h.reply(sent[i].conn, wire.Reply{Tag: sent[i].AnswerTag, Role: wire.RolePrimary, Body: []byte{byte(verdict)}})
	}
	for i, outcome := range []codec.Outcome{codec.Erased, codec.Overloaded} {
		h.reply(sent[i].conn, wire.Reply{Tag: sent[i].AckTag, Body: []byte{byte(outcome)}})
	}
	for range 2000 {
		if h.pass(time.Millisecond); len(h.takeSent()) > 0 {
			return
		}
	}
	t.Error("the device's update was not sent again")
}

func TestACheckFailsIfItsEventsRejectionOvertakesItsAnswers(t *testing.T) {
	h := newHarness(t, time.Millisecond)
	var got api.CheckResult
	event := api.Event{ID: "e1", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c"), api.String("device_id", "d")}}
	check := api.Check{Event: &event, Save: api.SaveAfter, Read: api.ReadPrimaryOnly}
	h.start(NewCheck(h.client.view, Options{Began: h.client.now}, check, nil, resultInto{&got}))
	sent := h.takeSent()
	for _, op := range sent {
		h.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: []byte{byte(codec.TooLate)}})
	}
	for _, op := range sent {
		h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Role: wire.RolePrimary, Body: []byte{byte(codec.Saved)}})
	}
	h.pass(time.Millisecond)
	if r := got.Result; r == nil || r.Status != api.Rejected || r.Err.Code != api.CodeTooLate || r.MayCount {
		t.Errorf("the check's event is %+v, want it rejected as too late", r)
	}
}

type resultInto struct{ result *api.CheckResult }

func (r resultInto) Receive(result api.CheckResult, _ *api.Error) { *r.result = result }
