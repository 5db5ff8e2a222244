package client

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const besideShadows = `
fields: {card: string, account: int, payee: int, device: string, earlier_card: string}
entities:
  card: {key: card, objects: {accounts: {sequence: {fields: [account], limit: 9}, keep: 1h}, tries: {counter: {}, keep: 1h, bucket: 1m}}}
  account: {key: account, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
  device: {key: device, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
checks:
  pay:
    accounts: {ask: card.accounts, last: 5, exclude_event: true}
    tries: {ask: account.tries, window: 1h, over: accounts, reduce: sum}
    decline: {expr: "tries > 2"}
`

// The last value of each is 3 if all goes well.
var shadowValues = []string{
	"own: {ask: card.tries, window: 1h",
	"past: {ask: card.accounts, reduce: count, before_event: true",
	"updated: {ask: device.tries, window: 1h, exclude_event: true",
	"other: {ask: account.tries, window: 1h, key: payee",
	"hop: {ask: account.tries, window: 5m, over: accounts, reduce: max",
	"list: {ask: card.accounts, key: earlier_card, shadow: true}\n    hop: {ask: account.tries, window: 1h, over: list, reduce: sum",
}

// trouble is what a node does with the questions of shadow values.
type trouble struct {
	declines bool
	// spoil changes the reply to a spare read. With isSilent there is none.
	spoil    func(*wire.Reply)
	isSilent bool
}

// answer gives 3 for every number, and account 7 for every list. It also describes what the served values have asked.
func (tr trouble) answer(op sentOp) (reply wire.Reply, served string) {
	query, now := codec.ParseQuery(op.Query), time.Now().UnixMilli()
	reply = wire.Reply{Tag: op.AnswerTag, Role: wire.RolePrimary}
	if op.Writes() && !op.SavesEvent {
		reply.Tag, reply.Body = op.AckTag, []byte{byte(codec.Saved)}
	}
	if query.Event.Use != codec.NoEvent {
		reply.Body = append(reply.Body, byte(codec.VerdictTaken)|byte(codec.Saved))
	}
	if query.Questions.Pinned() {
		reply.Body = codec.AppendTime(reply.Body, now)
	}
	for r := &query.Questions; r.More(); {
		var ask codec.Ask
		r.IncludesEvent()
		switch r.Ask(&ask); {
		case ask.IsRider && tr.declines:
			reply.Body = codec.AppendAnswer(reply.Body, codec.FormDeclined, codec.GapNone, 0, 0)
		case ask.Op == codec.OpItems:
			reply.Body = append(reply.Body, listOfAccountSeven()[codec.TimeBytes:]...)
		default:
			reply.Body = codec.AppendAnswer(reply.Body, codec.FormInt, codec.GapNone, 1, 3)
		}
		if !ask.IsRider && !query.IsSpare {
			served += fmt.Sprintf("%q %+v; ", query.Key, ask)
		}
	}
	for kind, value := range query.Notes.All() {
		if kind != codec.NoteKeepAnswer && kind != codec.NoteSpare && kind&codec.NoteOfShadow == 0 {
			served += fmt.Sprint(kind, value, "; ")
		}
	}
	if query.IsSpare && tr.spoil != nil {
		tr.spoil(&reply)
	}
	return reply, served
}

// checkBeside runs a check to its end, and returns what its served values have asked, and how long it took.
func checkBeside(t *testing.T, shadow string, check api.Check, tr trouble) (got *checkOutcome, served []string, took time.Duration) {
	h, got := newHarness(t, 0), new(checkOutcome)
	h.useSchema(besideShadows + shadow)
	check.Name, check.Event = "pay", &api.Event{ID: "e", Time: time.Now().Add(time.Second), Fields: []api.Field{
		api.String("card", "c"), api.Int("account", 1), api.Int("payee", 2), api.String("device", "d"), api.String("earlier_card", "e"),
	}}
	began := h.client.now
	h.start(NewCheck(h.client.view, Options{Began: began, Wall: time.Now(), Timeout: 80 * time.Millisecond, Expires: true}, check, nil, got))
	for !got.ended {
		sent := h.takeSent()
		if len(sent) == 0 {
			h.pass(time.Millisecond)
		}
		for _, op := range sent {
			if !op.Asks {
				h.serve(op)
			} else if reply, asked := tr.answer(op); !tr.isSilent || !codec.ParseQuery(op.Query).IsSpare {
				served = append(served, asked)
				h.reply(op.conn, reply)
			}
		}
	}
	if h.client.calls.heldUp.reads != 0 {
		t.Errorf("%d reads of shadow values still count", h.client.calls.heldUp.reads)
	}
	return got, slices.Sorted(slices.Values(slices.DeleteFunc(served, func(asked string) bool { return asked == "" }))), h.client.now - began
}

func TestServedValuesAreTheSameWithShadowValuesAsWithout(t *testing.T) {
	status := func(s wire.Status) func(*wire.Reply) { return func(r *wire.Reply) { r.Status, r.Body = s, nil } }
	troubles := map[string]trouble{
		"none": {}, "silence": {declines: true, isSilent: true}, "declining": {declines: true},
		"an overload":  {declines: true, spoil: status(wire.Overloaded)},
		"a refusal":    {declines: true, spoil: status(wire.Invalid)},
		"a new schema": {declines: true, spoil: status(wire.WrongSchema)},
		"a flag":       {declines: true, spoil: func(r *wire.Reply) { r.MayMissConcurrent = true }},
		"a long reply": {declines: true, spoil: func(r *wire.Reply) { r.Body = make([]byte, codec.MaxSpareBytes+1) }},
	}
	summary := func(o *checkOutcome) (all []any) {
		for _, a := range o.Answers {
			all = append(all, a.Scalar(), a.Items.Len(), a.Complete, a.Err, a.Served.MayMissConcurrent)
		}
		return append(all, o.err, o.Result, o.Trusted())
	}
	for _, check := range []api.Check{{Save: api.SaveNo}, {Save: api.SaveFirst}, {Save: api.SaveAfter}, {Save: api.SaveNo, Partial: true}} {
		want, wantAsked, _ := checkBeside(t, "", check, trouble{})
		if want.err != nil || want.Answers[1].Value != 3 {
			t.Fatalf("without shadow values, save %v gives %+v", check.Save, want)
		}
		for _, shadow := range shadowValues {
			for name, tr := range troubles {
				got, asked, took := checkBeside(t, "    "+shadow+", shadow: true}", check, tr)
				if !reflect.DeepEqual(summary(got), summary(want)) || !slices.Equal(asked, wantAsked) || took > 11*time.Millisecond {
					t.Fatalf("with save %v, %s and %s, it asked\n%s\nfor\n%s\nand gave %v for %v after %v", check.Save, shadow, name, asked, wantAsked, summary(got), summary(want), took)
				}
				last := got.Shadow.Answers[len(got.Shadow.Answers)-1]
				cannotLeaveOut := tr.declines && check.Save != api.SaveNo && strings.Contains(shadow, "exclude_event")
				if isAnswered := !tr.isSilent && (tr.spoil == nil || name == "a flag") && !cannotLeaveOut; isAnswered != (last.Err == nil) || isAnswered && last.Value != 3 {
					t.Errorf("with save %v and %s, %s gives %+v", check.Save, name, shadow, last)
				}
			}
		}
	}
}

const ofAnotherAccount = `
fields: {card: string, account: int}
entities:
  card: {key: card, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
  account: {key: account, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
checks:
  pay:
    tries: {ask: card.tries, window: 1h}
    theirs: {ask: account.tries, window: 1h, shadow: true}`

// askServedValue starts a check of ofAnotherAccount, and answers its first round.
func (h *harness) askServedValue(options Options) *checkOutcome {
	got, check := new(checkOutcome), api.Check{Name: "pay", Event: &api.Event{Fields: []api.Field{api.String("card", "c"), api.Int("account", 2)}}, Save: api.SaveNo}
	options.Began = h.client.now
	h.start(NewCheck(h.client.view, options, check, nil, got))
	served := h.takeSent()[0]
	reply, _ := trouble{}.answer(served)
	h.reply(served.conn, reply)
	return got
}

func TestNoShadowValueIsAskedInAnOverload(t *testing.T) {
	h := newHarness(t, 0)
	h.useSchema(ofAnotherAccount)
	h.client.limits.until = h.client.now + time.Second
	if got := h.askServedValue(Options{Timeout: time.Second}); !got.ended || got.err != nil || got.Shadow.Answers[0].Err != errShadowsDropped || len(h.takeSent()) > 0 {
		t.Errorf("the check gave %+v", got)
	}
}

func TestSilentShadowValuesLeaveABatchMostOfItsTime(t *testing.T) {
	h := newHarness(t, 0)
	h.useSchema(ofAnotherAccount)
	const timeout = 800 * time.Millisecond
	began := h.client.now
	budget := NewShadowBudget(Options{Began: began, Timeout: timeout})
	for range 100 {
		got := h.askServedValue(Options{Timeout: began + timeout - h.client.now, ShadowBudget: budget})
		for !got.ended {
			h.pass(time.Millisecond)
			for _, op := range h.takeSent() {
				if op.isPing() {
					h.serve(op)
				}
			}
		}
		if got.err != nil || got.Answers[0].Value != 3 || h.client.now-began > timeout/4+time.Millisecond {
			t.Fatalf("after %v, a check gave %+v", h.client.now-began, got)
		}
	}
}

func TestAShadowValuesOpenReadFollowsADoubling(t *testing.T) {
	h := newHarness(t, 0)
	h.useSchema(ofAnotherAccount)
	h.askServedValue(Options{Timeout: time.Minute, Expires: true})
	account := string(codec.ParseQuery(h.takeSent()[0].Query).Key)
	doubled, isAsked := h.double(), false
	for range 100 {
		h.client.BeginRefresh()
		h.client.EndRefresh(true)
		h.pass(10 * time.Millisecond)
		for _, op := range h.takeSent() {
			if op.isPing() {
				h.serve(op)
			} else if key := codec.ParseQuery(op.Query).Key; doubled.ShardOfKey(key) != int(op.Shard) {
				t.Fatalf("%v was sent a read for shard %d", op.Shard, doubled.ShardOfKey(key))
			} else if string(key) == account {
				isAsked = true
			}
		}
	}
	if !isAsked {
		t.Error("the shadow value was not asked again")
	}
}

// A job's context may give every check a deadline that is hours away.
func TestAnsweredChecksAreNotKeptUntilTheirShadowsDeadline(t *testing.T) {
	h := newHarness(t, 0)
	h.useSchema(ofAnotherAccount)
	for range 1000 {
		got := h.askServedValue(Options{Timeout: time.Hour})
		spare := h.takeSent()[0]
		reply, _ := trouble{}.answer(spare)
		if h.reply(spare.conn, reply); !got.ended || got.err != nil || got.Shadow.Answers[0].Value != 3 {
			t.Fatalf("the check gave %+v", got)
		}
	}
	if kept := len(h.client.calls.heldUp.checks); kept > 10 {
		t.Errorf("the client keeps %d checks that have ended", kept)
	}
}
