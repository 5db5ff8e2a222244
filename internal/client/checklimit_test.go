package client

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// limited is a harness whose node refuses every read, with these cuts, and calls the key "bot" hot.
// While it cuts ordinary checks, it pushes back the writes that yield.
type limited struct {
	*harness
	cuts    wire.Cuts
	partial bool
	// isBehind has its acknowledgements say that it has no time to spare.
	isBehind bool
	// age is that of each new event.
	age time.Duration
	// device, unless it is empty, is a second entity of each event and check.
	device string
	// alsoHot is another card that the node calls hot.
	alsoHot string

	// asked lists the reads that the node has got. apart counts the updates that it has saved from commands, and pushedBack the commands that it has refused.
	asked                               []wire.Op
	checks, apart, commands, pushedBack int
	lastErr                             *api.Error
	errs                                []*api.Error
}

func newLimited(t *testing.T, cuts wire.Cuts) *limited {
	l := &limited{harness: newHarness(t, 0), cuts: cuts}
	l.client.view.Rules = codec.RulesV7
	l.pay("bot", 1)
	l.asked = nil
	return l
}

func (l *limited) Receive(result api.CheckResult, err *api.Error) {
	if l.lastErr = err; err == nil {
		l.lastErr = result.Answers[0].Err
	}
	l.errs = append(l.errs, l.lastErr)
}

func (l *limited) pay(card string, times int) {
	for range times {
		l.checks++
		wall := time.Now()
		event := api.Event{ID: fmt.Sprint(l.checks), Time: wall.Add(-l.age), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card)}}
		questions := []api.Question{{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}}
		if l.device != "" {
			event.Fields = append(event.Fields, api.String("device_id", l.device))
			questions = append(questions, api.Question{Entity: "device", Key: l.device, Object: "activity", Window: time.Minute})
		}
		check := api.Check{Event: &event, Save: api.SaveAfter, Questions: questions, Partial: l.partial}
		l.start(NewCheck(l.client.view, Options{Began: l.client.now, Wall: wall}, check, nil, l))
		l.serveAll()
	}
}

func (l *limited) serveAll() {
	for ops := l.takeSent(); len(ops) > 0; ops = l.takeSent() {
		for _, op := range ops {
			if op.Yields && l.cuts[0] > 0 {
				l.pushedBack++
				l.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.Overloaded, Congested: true})
				continue
			}
			if len(op.Command) > 0 {
				count := codec.Count(op.Command)
				l.apart, l.commands = l.apart+count, l.commands+1
				l.reply(op.conn, wire.Reply{Tag: op.AckTag, Congested: l.isBehind, Body: bytes.Repeat([]byte{byte(codec.Saved)}, count)})
				continue
			}
			if !op.SavesEvent {
				l.serve(op)
				continue
			}
			l.asked = append(l.asked, op.Op)
			_, key := codec.DescribeKey(l.client.view.Schema, codec.ParseQuery(op.Query).Key)
			l.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Overloaded, Cuts: l.cuts, HotKey: key[0] == "bot" || key[0] == l.alsoHot})
			l.reply(op.conn, wire.Reply{Tag: op.AckTag, Body: []byte{byte(codec.Saved)}})
		}
	}
}

// payFor makes an ordinary check every 10 ms.
func (l *limited) payFor(d time.Duration) {
	for range d / (10 * time.Millisecond) {
		l.pass(10 * time.Millisecond)
		l.pay("c1", 1)
	}
}

func TestAClientHoldsBackTheShareOfEachKindThatANodeCuts(t *testing.T) {
	for _, partial := range []bool{false, true} {
		l := newLimited(t, wire.Cuts{wire.CutOf(0.25), wire.CutOf(0.9)})
		l.partial = partial
		for hotKeys, c := range []struct {
			card     string
			sent     int
			code     api.Code
			entities []string
		}{{"c1", 750, api.CodeOverloaded, nil}, {"bot", 100, api.CodeHotKey, []string{"card"}}} {
			l.asked, l.errs = nil, nil
			l.pay(c.card, 1000)
			if l.pass(flow.HeldCheckWait); len(l.errs) != 1000 {
				t.Fatalf("%d checks of %s have ended", len(l.errs), c.card)
			}
			for _, err := range l.errs {
				if err.Code != c.code || !slices.Equal(err.Entities, c.entities) || err.Retryable != (hotKeys == 0) {
					t.Fatalf("%s got %+v", c.card, err)
				}
			}
			if op := l.asked[0]; len(l.asked) < c.sent-5 || len(l.asked) > c.sent+5 || int(op.HotKeys) != hotKeys || op.Cut != l.cuts[hotKeys] {
				t.Errorf("partial %t: %d checks of %s were sent, with %d hot keys and the cut %d", partial, len(l.asked), c.card, op.HotKeys, op.Cut)
			}
		}
	}
}

func TestARedirectsCutsHoldNoCheckBack(t *testing.T) {
	h := newHarness(t, 0)
	h.client.view.Rules = codec.RulesV7
	h.check(time.Second)
	op := h.takeSent()[0]
	h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.NotPrimary, Cuts: wire.Cuts{wire.CutOf(1)}})
	if h.check(time.Second); h.client.Stats().HeldBackChecks > 0 {
		t.Error("the check was held back")
	}
}

func TestCutsLapseWhenTheNodeIsNotHeard(t *testing.T) {
	l := newLimited(t, wire.Cuts{wire.CutOf(1)})
	l.pass(flow.DecayTime)
	if l.pay("c1", 1); len(l.asked) != 1 {
		t.Error("the check was held back")
	}
}

func TestAHotKeysRefusalIsHotKeyThoughNothingIsCut(t *testing.T) {
	l := newLimited(t, wire.Cuts{})
	for card, want := range map[string]api.Code{"bot": api.CodeHotKey, "c1": api.CodeOverloaded} {
		if l.pay(card, 1); l.lastErr.Code != want {
			t.Errorf("%s got %v", card, l.lastErr)
		}
	}
}

func (l *limited) ask(card string) {
	check := api.Check{Questions: []api.Question{{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}}}
	l.start(NewCheck(l.client.view, Options{Began: l.client.now, Wall: time.Now(), Timeout: 50 * time.Millisecond, Expires: true}, check, nil, l))
}

// askWhileBackedUp asks about a card for twice as long as a key stays hot.
func (l *limited) askWhileBackedUp(card string) {
	l.ask(card)
	conn := l.takeSent()[0].conn
	for range 2 * hotKeyLasts / flow.Gather {
		l.client.Heard(conn) // with replies to older requests
		l.ask(card)
		l.pass(flow.Gather)
	}
	if !conn.node.isBackedUp(l.client.now) {
		l.t.Fatal("the node is not backed up")
	}
}

func TestABotGetsHotKeyWhileItsNodeIsBackedUp(t *testing.T) {
	l := newLimited(t, wire.Cuts{})
	if l.askWhileBackedUp("bot"); l.lastErr.Code != api.CodeHotKey {
		t.Errorf("the bot got %v", l.lastErr)
	}
}

func TestABackedUpNodeKeepsNoOtherKeyHot(t *testing.T) {
	l := newLimited(t, wire.Cuts{})
	if l.askWhileBackedUp("c1"); len(l.client.HotKeys()) > 0 {
		t.Errorf("%v is still hot, though nobody has asked about it", l.client.HotKeys())
	}
}

// A busy merchant is hot for a few reads now and then, by chance.
func TestAKeyThatHasCooledIsNotKeptHotByItsBackedUpNode(t *testing.T) {
	l := newLimited(t, wire.Cuts{})
	l.ask("bot")
	l.serve(l.takeSent()[0])
	if l.askWhileBackedUp("bot"); l.lastErr.Code != api.CodeOverloaded {
		t.Errorf("its check got %v", l.lastErr)
	}
}

func TestAHotKeysLateAnswersStillShowThatItIsHot(t *testing.T) {
	l := &limited{harness: newHarness(t, 0)}
	op := l.startPayment("bot", 10*time.Millisecond)
	l.pass(20 * time.Millisecond)
	if l.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Overloaded, HotKey: true}); len(l.client.HotKeys()) != 1 {
		t.Error("the client has not learnt of the hot key")
	}
}

// The node cuts nothing, since it doesn't see the queue.
func TestOnlyHotChecksAreHeldBackFromAQueueInTheClient(t *testing.T) {
	const timeout = 40 * time.Millisecond
	l := newLimited(t, wire.Cuts{})
	first := l.startPayment("bot", timeout)
	for range 2 * flow.DeepQueue {
		l.startPayment("bot", timeout)
	}
	l.pass(timeout * 3 / 4)
	l.reply(first.conn, wire.Reply{Tag: first.AnswerTag, Status: wire.Invalid, HotKey: true})
	if op := l.startPayment("bot", timeout); op.Asks || l.lastErr.Code != api.CodeHotKey {
		t.Errorf("the bot's check was sent, or got %v", l.lastErr)
	}
	if !l.startPayment("c1", timeout).Asks {
		t.Error("an ordinary check was held back")
	}
}

// startPayment returns the operation that carries the check's event, or none.
func (l *limited) startPayment(card string, timeout time.Duration) (carrier sentOp) {
	l.checks++
	event := api.Event{ID: fmt.Sprint(l.checks), Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card)}}
	check := api.Check{Event: &event, Save: api.SaveAfter, Questions: []api.Question{{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}}}
	l.start(NewCheck(l.client.view, Options{Began: l.client.now, Wall: event.Time, Timeout: timeout, Expires: timeout > 0}, check, nil, l))
	for _, op := range l.takeSent() {
		if op.SavesEvent {
			carrier = op
		}
	}
	return carrier
}

// Among a fleet's nodes some are nearly always cutting, and a big merchant is always hot.
func TestALateCheckFailsAsHotOnlyIfItsOwnNodeIsOverloaded(t *testing.T) {
	for overloaded, want := range map[shardmap.NodeID]api.Code{1: api.CodeHotKey, 2: api.CodeUnavailable} {
		l := &limited{harness: newHarnessOf(t, 0, 1, 2, 3)}
		c := l.client
		l.check(0)
		first := l.takeSent()[0]
		l.reply(first.conn, wire.Reply{Tag: first.AnswerTag, Status: wire.Invalid, HotKey: true})
		c.noteCuts(c.node(overloaded), &read{call: new(call)}, &wire.Reply{Cuts: wire.Cuts{0, 0, 1}})
		check := api.Check{Questions: []api.Question{{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}}}
		l.start(NewCheck(c.view, Options{Began: c.now, Timeout: 10 * time.Millisecond, Expires: true}, check, nil, l))
		if l.pass(11 * time.Millisecond); l.lastErr == nil || l.lastErr.Code != want {
			t.Errorf("while n%d cuts checks, the check ended with %v", overloaded, l.lastErr)
		}
	}
}

// A big merchant is hot all the time, and no answer about it lacks the bot's updates.
func TestABotsBacklogHoldsBackNoCheckOfAnotherHotKey(t *testing.T) {
	l := newHolding(t, codec.RulesV7)
	l.botPays(time.Second)
	if !l.client.node(1).outbox.hasBacklog {
		t.Fatal("the bot has no backlog")
	}
	l.cuts, l.alsoHot = wire.Cuts{1, 1}, "merchant"
	l.pay("c1", 1)
	for card, want := range map[string]int{"merchant": 128, "bot": 2} {
		l.asked = nil
		if l.pay(card, 128); len(l.asked) < want-1 || len(l.asked) > want+1 {
			t.Errorf("%d of 128 checks of the %s were sent", len(l.asked), card)
		}
	}
}
