package client

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/latelydb/lately/examples"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

type checkOutcome struct {
	api.CheckResult
	err   *api.Error
	ended bool
}

func (o *checkOutcome) Receive(result api.CheckResult, err *api.Error) {
	*o = checkOutcome{result, err, true}
}

func answerBody(verdict codec.Verdict, counts int) []byte {
	body := []byte{byte(verdict)}
	for range counts {
		body = binary.AppendVarint(codec.AppendTime(append(body, byte(codec.FormInt)), 1), 7)
	}
	return body
}

// answer replies to the one query that has been sent with a verdict on its event, and with so many counts.
func (h *harness) answer(verdict codec.Verdict, counts int) {
	h.t.Helper()
	for _, op := range h.takeSent() {
		if op.Asks {
			h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Role: wire.RolePrimary, Body: answerBody(verdict, counts)})
			return
		}
	}
	h.t.Fatal("no query was sent")
}

func TestACheckGivesNoAnswerThatLacksItsEvent(t *testing.T) {
	const timeout = 100 * time.Millisecond
	saved := codec.Verdict(codec.Saved)
	for name, c := range map[string]struct {
		verdict           codec.Verdict
		partial, answered bool
		status            api.Status
	}{
		"counted and taken": {verdict: saved | codec.VerdictTaken, answered: true, status: api.Pending},
		"only counted":      {verdict: saved, answered: true, status: api.Unknown},
		"too late":          {verdict: codec.Verdict(codec.TooLate), status: api.Rejected},
		"too early":         {verdict: codec.Verdict(codec.TooEarly), status: api.Rejected},
		"in conflict":       {verdict: codec.Verdict(codec.IDConflict), status: api.Rejected},
		"too late, partial": {verdict: codec.Verdict(codec.TooLate), partial: true, status: api.Rejected},
	} {
		t.Run(name, func(t *testing.T) {
			h, got := newHarness(t, 0), new(checkOutcome)
			with := api.Question{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}
			without := with
			without.ExcludeEvent = true
			event := api.Event{ID: "e1", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c1")}}
			check := api.Check{Event: &event, Save: api.SaveAfter, Partial: c.partial, Questions: []api.Question{with, without}}
			h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: timeout, Expires: true}, check, nil, got))
			h.answer(c.verdict, 2)
			if !got.ended {
				t.Fatal("the check has not ended after one round trip")
			}
			if answered := got.err == nil && got.Answers[0].Err == nil; answered != c.answered || got.Result.Status != c.status {
				t.Errorf("answered is %t and the event %v, want %t and %v", answered, got.Result.Status, c.answered, c.status)
			}
		})
	}
}

// requireAMerchant ends a refresh with a schema that requires merchant_id.
func (h *harness) requireAMerchant(confirmed bool) {
	stricter, err := schema.Parse(append([]byte("require: [merchant_id]\n"), examples.Tallowmere...))
	h.must(err)
	stricter.Version++
	next := *h.client.view.Map
	next.Version, next.Schema = next.Version+1, stricter
	h.client.BeginRefresh()
	h.client.SetView(&View{Map: &next, Codec: codec.New(stricter, [16]byte{1}, 1)})
	h.client.EndRefresh(confirmed)
	h.flush()
}

// checkAcrossANewRequire starts a check that saves after. The shard refuses its schema, and the next one refuses its event.
func checkAcrossANewRequire(t *testing.T, confirmed bool, onResult func(api.Result)) *checkOutcome {
	const timeout = 20 * time.Millisecond
	h, got := newHarness(t, 0), new(checkOutcome)
	event := api.Event{ID: "e1", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c1")}}
	question := api.Question{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}
	check := api.Check{Event: &event, Save: api.SaveAfter, Partial: true, Questions: []api.Question{question}, OnResult: onResult}
	h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: timeout, Expires: true}, check, nil, got))
	for range 2 { // the check's try, and then the event's own
		for _, op := range h.takeSent() {
			if op.Asks {
				h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.WrongSchema})
			}
			if op.Writes() {
				h.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: []byte{byte(codec.WrongSchema)}})
			}
		}
		h.requireAMerchant(confirmed)
	}
	h.pass(2 * timeout)
	return got
}

// The check's last plan is of a schema that is not confirmed, so none of its queries has a verdict.
func TestAPartialCheckThatTimesOutBetweenSchemasPromisesNothing(t *testing.T) {
	if got := checkAcrossANewRequire(t, false, nil); !got.ended || got.Result.Status != api.Unknown {
		t.Errorf("the check has ended: %t, and its event is %+v", got.ended, got.Result)
	}
}

// The shard refused the event for its schema, without looking for its ID.
func TestAChecksEventThatANewSchemaRejectsMayHaveBeenSavedBefore(t *testing.T) {
	var final api.Result
	checkAcrossANewRequire(t, true, func(result api.Result) { final = result })
	if final.Status != api.Rejected || !final.MayCount {
		t.Errorf("the event is %+v", final)
	}
}

type recordOutcome struct{ results []api.Result }

func (o *recordOutcome) Receive(results []api.Result, _ *api.Error) { o.results = results }

// One entity holds the event from an earlier call, and the other refused it for its schema.
func TestAResendThatANewSchemaRejectsMayCountBeyondItsDuplicates(t *testing.T) {
	for first, want := range map[codec.Outcome]bool{codec.Duplicate: true, codec.Saved: false} {
		h, got := newHarness(t, 0), new(recordOutcome)
		fields := []api.Field{api.String("type", "payment"), api.String("card_id", "c1"), api.String("device_id", "d1")}
		h.start(NewRecord(h.client.view, Options{Began: h.client.now}, []api.Event{{ID: "e1", Time: time.Now(), Fields: fields}}, got))
		for _, op := range h.takeSent() {
			if op.Writes() {
				h.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: []byte{byte(first), byte(codec.WrongSchema)}})
			}
		}
		h.requireAMerchant(true)
		if len(got.results) != 1 || got.results[0].Status != api.Rejected || got.results[0].MayCount != want {
			t.Errorf("beside %v, the results are %+v", first, got.results)
		}
	}
}
