package client

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const overAccounts = `
fields: {card: string, account: int}
entities:
  card: {key: card, objects: {accounts: {sequence: {fields: [account], limit: 9}, keep: 1h}}}
  account: {key: account, objects: {tries: {counter: {}, keep: 1h, bucket: 1m}}}
checks:
  pay:
    accounts: {ask: card.accounts}
    tries: {ask: account.tries, window: 1h, over: accounts, reduce: sum}
`

// listOfAccountSeven is a shard's answer to the card's query.
func listOfAccountSeven() []byte {
	now := time.Now().UnixMilli()
	answer := codec.BeginItems(codec.AppendTime(nil, now), codec.GapNone, now)
	block, start := codec.Block{Newest: now, Items: []byte{byte((codec.Zigzag(7)+1)<<codec.CellFormBits | codec.CellNumber)}, Bare: true}, len(answer)
	answer = block.AppendTo(answer)
	codec.EndItems(answer, start, 1)
	return answer
}

func TestAPartialCheckNeverReducesMembersThatHaveNotAnswered(t *testing.T) {
	s, err := schema.Parse([]byte(overAccounts))
	if err != nil {
		t.Fatal(err)
	}
	// The event's own account keeps the check in its first round, since nobody answers for it.
	for round, fields := range [][]api.Field{{api.String("card", "c"), api.Int("account", 1)}, {api.String("card", "c")}} {
		h, got := newHarness(t, 0), new(checkOutcome)
		h.client.view.Schema, h.client.view.Codec = s, codec.New(s, [16]byte{1}, 1)
		check := api.Check{Name: "pay", Event: &api.Event{Fields: fields}, Save: api.SaveNo, Partial: true}
		h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: 10 * time.Millisecond, Expires: true}, check, nil, got))
		list := h.takeSent()[0]
		h.reply(list.conn, wire.Reply{Tag: list.AnswerTag, Role: wire.RolePrimary, Body: listOfAccountSeven()})
		if asked := len(h.takeSent()); asked != round {
			t.Errorf("in round %d it asked %d members", round+1, asked)
		}
		h.pass(time.Second)
		if !got.ended || got.err != nil || got.Answers[0].Items.Len() != 1 || got.Answers[1].Err == nil || len(got.Answers) != 2 {
			t.Errorf("a timeout in round %d gave %+v", round+1, got)
		}
	}
}

// Replies are handled under the client's lock, or on a goroutine that all calls share. Deriving a field there from a long string
// would delay every other call, and it would show here as a copy of that string.
func TestNoFieldIsDerivedOnceACheckHasStarted(t *testing.T) {
	s, err := schema.Parse([]byte(strings.Replace(overAccounts, "account: int", `account: int, email: string, address: {derive: "lower(email)"}`, 1)))
	if err != nil {
		t.Fatal(err)
	}
	email := strings.Repeat("A", 4<<20)
	for _, check := range []api.Check{{Save: api.SaveNo}, {Save: api.SaveFirst}, {Save: api.SaveAfter}} {
		h, got := newHarness(t, 0), new(checkOutcome)
		h.client.view.Schema, h.client.view.Codec = s, codec.New(s, [16]byte{1}, 1)
		check.Name, check.Partial, check.Event = "pay", true, &api.Event{Fields: []api.Field{api.String("card", "c"), api.String("email", email)}}
		if check.Saves() {
			check.Event.ID, check.Event.Time = "e", time.Now()
		}
		call := NewCheck(h.client.view, Options{Began: h.client.now, Timeout: 10 * time.Millisecond, Expires: true}, check, nil, got)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		h.start(call)
		h.pass(time.Second)
		h.pass(time.Minute)
		runtime.ReadMemStats(&after)
		if allocated := int(after.TotalAlloc - before.TotalAlloc); !got.ended || allocated >= len(email) {
			t.Errorf("with save %v it allocated %d bytes, and gave %v", check.Save, allocated, got.err)
		}
	}
}

// The list may have a member whose event is only pending, also if the check's own event names no member.
func TestMembersCountPendingEventsInEveryCheckThatSaves(t *testing.T) {
	for _, save := range []api.SaveMode{api.SaveFirst, api.SaveAfter} {
		h := newHarness(t, 0)
		h.useSchema(overAccounts)
		check := api.Check{Name: "pay", Event: &api.Event{ID: "e", Time: time.Now(), Fields: []api.Field{api.String("card", "c")}}, Save: save}
		h.start(NewCheck(h.client.view, Options{Began: h.client.now}, check, nil, new(checkOutcome)))
		list := h.takeSent()[0]
		reply, _ := trouble{}.answer(list)
		h.reply(list.conn, reply)
		if use := codec.ParseQuery(h.takeSent()[0].Query).Event.Use; !use.CountsPending() {
			t.Errorf("with save %v, the member's query has the use %v", save, use)
		}
	}
}

func TestAHopFailsWithTheEventsOwnEntityOnlyIfItIsListed(t *testing.T) {
	for account, fails := range map[int64]bool{7: true, 8: false} {
		h, got := newHarness(t, 0), new(checkOutcome)
		h.useSchema(overAccounts)
		check := api.Check{Name: "pay", Event: &api.Event{Fields: []api.Field{api.String("card", "c"), api.Int("account", account)}}, Save: api.SaveNo}
		h.start(NewCheck(h.client.view, Options{Began: h.client.now}, check, nil, got))
		for asked := 0; !got.ended; {
			for _, op := range h.takeSent() {
				reply, _ := trouble{}.answer(op)
				if asked++; asked == 2 { // the event's own account
					reply.Body = codec.AppendAnswer(reply.Body[:codec.TimeBytes], codec.FormOverflow, codec.GapNone, 1, 0)
				}
				h.reply(op.conn, reply)
			}
		}
		if fails != (got.err != nil) || fails && got.err.Code != api.CodeOverflow || !fails && got.Answers[1].Value != 3 {
			t.Errorf("with the account %d, the check gave %+v", account, got)
		}
	}
}
