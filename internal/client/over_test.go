package client

import (
	"runtime"
	"slices"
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

// askBesideAShadow starts a check whose shadow value reads an entity of its own, and answers its list. It returns the shadow's read.
func (h *harness) askBesideAShadow(timeout time.Duration, got *checkOutcome) sentOp {
	text := strings.Replace(overAccounts, "account: int", "account: int, payee: int", 1) + "    theirs: {ask: account.tries, window: 1h, key: payee, shadow: true}"
	s, err := schema.Parse([]byte(text))
	h.must(err)
	h.client.view.Schema, h.client.view.Codec = s, codec.New(s, [16]byte{1}, 1)
	check := api.Check{Name: "pay", Event: &api.Event{Fields: []api.Field{api.String("card", "c"), api.Int("payee", 2)}}, Save: api.SaveNo}
	h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: timeout, Expires: true}, check, nil, got))
	first := h.takeSent()
	h.reply(first[0].conn, wire.Reply{Tag: first[0].AnswerTag, Role: wire.RolePrimary, Body: listOfAccountSeven()})
	return first[1]
}

func TestAShadowValuesOpenReadFollowsADoubling(t *testing.T) {
	h := newHarness(t, 0)
	payee := string(codec.ParseQuery(h.askBesideAShadow(time.Minute, new(checkOutcome)).Query).Key)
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
			} else if string(key) == payee {
				isAsked = true
			}
		}
	}
	if !isAsked {
		t.Error("the shadow value was not asked again")
	}
}

func TestMembersAreAskedWhileAShadowValuesShardIsSilent(t *testing.T) {
	now := time.Now().UnixMilli()
	three := codec.AppendAnswer(codec.AppendTime(nil, now), codec.FormInt, codec.GapNone, now, 3)
	for _, answersLate := range []bool{false, true} {
		h, got := newHarness(t, 0), new(checkOutcome)
		answer := func(op sentOp, body []byte) {
			h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Role: wire.RolePrimary, Body: body})
		}
		shadow := h.askBesideAShadow(10*time.Millisecond, got)
		for _, member := range h.takeSent() {
			answer(member, three)
		}
		if answersLate {
			answer(shadow, three)
		} else {
			h.pass(time.Second)
		}
		if !got.ended || got.err != nil || got.Answers[1].Value != 3 || (got.Shadow.Answers[0].Value == 3) != answersLate {
			t.Errorf("with a late answer %t, it gave %+v", answersLate, got)
		}
	}
}

var withShadowHop = strings.Replace(overAccounts, "account: int", "account: int, earlier_card: string", 1) + `    earlier: {ask: card.accounts, key: earlier_card, shadow: true}
    theirs: {ask: account.tries, window: 1h, over: earlier, reduce: sum, shadow: true}`

func TestASilentShardOfAShadowHopFailsNoOtherHop(t *testing.T) {
	now := time.Now().UnixMilli()
	three := codec.AppendAnswer(codec.AppendTime(nil, now), codec.FormInt, codec.GapNone, now, 3)
	for _, isSilent := range []bool{false, true} {
		s, err := schema.Parse([]byte(withShadowHop))
		h, got := newHarness(t, 0), new(checkOutcome)
		h.must(err)
		h.client.view.Schema, h.client.view.Codec = s, codec.New(s, [16]byte{1}, 1)
		check := api.Check{Name: "pay", Event: &api.Event{Fields: []api.Field{api.String("card", "c"), api.String("earlier_card", "d")}}, Save: api.SaveNo}
		h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: 2 * time.Millisecond, Expires: true}, check, nil, got))
		answer := func(op sentOp, body []byte) {
			h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Role: wire.RolePrimary, Body: body})
		}
		lists := h.takeSent()
		answer(lists[0], listOfAccountSeven())
		if h.pass(900 * time.Microsecond); isSilent {
			h.pass(200 * time.Microsecond)
		} else {
			answer(lists[1], listOfAccountSeven())
		}
		for _, op := range h.takeSent() {
			if op.isPing() || codec.EntityOf(codec.ParseQuery(op.Query).Key) != s.Entity("account").ID {
				continue
			}
			if isSilent {
				answer(op, three)
			} else {
				answer(op, codec.AppendAnswer(slices.Clip(three), codec.FormInt, codec.GapNone, now, 3))
			}
		}
		h.pass(time.Second)
		if !got.ended || got.err != nil || got.Answers[1].Value != 3 || (got.Shadow.Answers[1].Err != nil) != isSilent || !isSilent && got.Shadow.Answers[1].Value != 3 {
			t.Errorf("with a silent shard %t, it gave %+v", isSilent, got)
		}
	}
}

// A job's context may give every check a deadline that is hours away.
func TestAnsweredChecksAreNotKeptUntilTheirShadowsDeadline(t *testing.T) {
	s, err := schema.Parse([]byte(withShadowHop))
	h := newHarness(t, 0)
	h.must(err)
	h.client.view.Schema, h.client.view.Codec = s, codec.New(s, [16]byte{1}, 1)
	now := time.Now().UnixMilli()
	empty := codec.BeginItems(codec.AppendTime(nil, now), codec.GapNone, now)
	codec.EndItems(empty, len(empty), 0)
	for range 1000 {
		got := new(checkOutcome)
		check := api.Check{Name: "pay", Event: &api.Event{Fields: []api.Field{api.String("card", "c"), api.String("earlier_card", "d")}}, Save: api.SaveNo}
		h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: time.Hour}, check, nil, got))
		for _, op := range h.takeSent() {
			h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Role: wire.RolePrimary, Body: empty})
		}
		if !got.ended || got.err != nil {
			t.Fatalf("the check gave %+v", got)
		}
	}
	if kept := len(h.client.calls.heldUp.checks); kept > 10 {
		t.Errorf("the client keeps %d checks that have ended", kept)
	}
}
