package client

import (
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

// firstNaming is the longest that the manual gives a client to name a key.
const firstNaming = 330 * time.Millisecond

func (l *limited) hashOf(field, value string) wire.KeyHash {
	event := api.Event{ID: "e", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String(field, value)}}
	updates, _, _, _ := l.client.view.Codec.NewEncoder().Append(nil, nil, &event)
	key, _, _ := codec.SplitUpdate(updates[0].Data)
	return wire.HashKey(key)
}

// holdDeviceUpdate has a client keep one update of a device, behind a hot card. It returns the device's key.
func (l *limited) holdDeviceUpdate() wire.KeyHash {
	l.device = "d1"
	l.pay("bot", 1)
	if l.device = ""; l.client.Unsaved() != 1 {
		l.t.Fatal("the client keeps no update of the device")
	}
	return l.hashOf("device_id", "d1")
}

// newHolding returns a client whose primary has no time for the updates of hot checks.
func newHolding(t *testing.T, rules codec.Rules) *limited {
	l := &limited{harness: newHarnessOf(t, 0, 1, 2), cuts: wire.Cuts{1, wire.CutOf(1)}}
	l.client.view.Rules = rules
	l.pay("bot", 1)
	l.payFor(flow.MaxHold + flow.Gather) // the updates of a check with one hot key yield only to a cut that lasts
	return l
}

// idle lets time pass without a check.
func (l *limited) idle(d time.Duration) {
	for range d / flow.Gather {
		l.pass(flow.Gather)
		l.serveAll()
	}
}

// isFlaggedAt acts as a node that has lost the names of a connection which has ended.
func (l *limited) isFlaggedAt(id shardmap.NodeID, key wire.KeyHash) bool {
	standing := map[uint32]bool{}
	for _, n := range l.named {
		switch {
		case n.conn.Node != id || n.conn.dropped || n.Hash != key && !n.AllKeys:
		case n.Withdrawn:
			delete(standing, n.Serial)
		case l.client.now < n.at+flow.NameLasts:
			standing[n.Serial] = true
		}
	}
	return len(standing) > 0
}

func TestAHeldKeyStaysNamedUntilItsUpdateIsSaved(t *testing.T) {
	l := newHolding(t, codec.RulesV7)
	key := l.holdDeviceUpdate()
	for l.idle(firstNaming); l.client.Unsaved() > 0; l.idle(flow.Gather) {
		if !l.isFlaggedAt(1, key) {
			t.Fatalf("at %v the update waits, and its key is not flagged", l.client.now)
		}
	}
	if l.client.now < flow.MaxYield || len(l.named) > 2*2*2 {
		t.Errorf("in %v, two keys were named to two copies %d times", l.client.now, len(l.named))
	}
	if l.idle(firstNaming); l.isFlaggedAt(1, key) {
		t.Error("the flag goes on")
	}
}

// answerOnlyPings lets time pass in which the node is alive, and acknowledges no update.
func (l *limited) answerOnlyPings(d time.Duration) (unanswered []sentOp) {
	for range d / flow.Gather {
		l.pass(flow.Gather)
		for _, op := range l.takeSent() {
			if op.Asks || op.Writes() {
				unanswered = append(unanswered, op)
			} else {
				l.serve(op)
			}
		}
	}
	return unanswered
}

func TestAHeldKeyStaysNamedUntilItsUpdateIsAcknowledged(t *testing.T) {
	for name, hasten := range map[string]func(*Client){"at its pace": func(*Client) {}, "at a close": (*Client).BeginClose} {
		l := newHolding(t, codec.RulesV7)
		key := l.holdDeviceUpdate()
		hasten(l.client)
		l.flush()
		unanswered := l.answerOnlyPings(firstNaming)
		for l.client.now < flow.MaxYield {
			if !l.isFlaggedAt(1, key) {
				t.Fatalf("%s: at %v the update is unsaved, and its key is not flagged", name, l.client.now)
			}
			unanswered = append(unanswered, l.answerOnlyPings(flow.Gather)...)
		}
		for _, op := range unanswered {
			l.serve(op)
		}
		if l.idle(firstNaming); l.client.Unsaved() > 0 || l.isFlaggedAt(1, key) {
			t.Errorf("%s: the update has never left, or the flag goes on", name)
		}
	}
}

// The client may be cut off from the moment at which it has named the key.
func TestAKeysNameOutlastsTheTriesAndTheMarkOfEachUpdate(t *testing.T) {
	l := newHolding(t, codec.RulesV7)
	key, givenUp := l.hashOf("card_id", "bot"), 0
	l.client.config.OnGiveUp = func(GivenUp) { givenUp++ }
	for range 20 {
		l.pay("bot", 2) // the first may be sent, and renew the cuts
		began := l.client.now
		l.idle(firstNaming)
		if last := l.named[len(l.named)-1]; last.Hash != key || last.at+flow.NameLasts < began+flow.SaveAfterTimeout+flow.MarkingTime {
			t.Fatalf("the name for the update of %v is from %v", began, last.at)
		}
	}
	if l.idle(flow.SaveAfterTimeout + flow.MarkingTime - time.Second); givenUp == 0 || !l.isFlaggedAt(1, key) {
		t.Errorf("%d events were given up, and their key is no longer flagged", givenUp)
	}
}

func TestTheKeyOfAnUpdateThatHasNoRoomIsNamed(t *testing.T) {
	l := newHolding(t, codec.RulesV7)
	l.client.config.MaxPendingBytes = 1
	l.pay("bot", 1)
	if l.idle(firstNaming); l.client.Stats().AbandonedEvents != 1 || !l.isFlaggedAt(1, l.hashOf("card_id", "bot")) {
		t.Errorf("the client has named %v", l.named)
	}
}

func TestTheKeyOfAnyFailedCheckIsNamedWhileItsPrimaryLacksTheUpdate(t *testing.T) {
	for name, c := range map[string]struct {
		answer, ack *wire.Reply
		isNamed     bool
	}{
		"no reply": {isNamed: true},
		"refused":  {&wire.Reply{Status: wire.Overloaded}, &wire.Reply{Status: wire.Overloaded}, true},
		"admitted": {answer: &wire.Reply{Status: wire.Overloaded}},
	} {
		l := &limited{harness: newHarnessOf(t, 0, 1, 2)}
		l.client.view.Rules = codec.RulesV7
		op := l.startPayment("c2", 10*time.Millisecond)
		for _, reply := range [...]struct {
			*wire.Reply
			tag uint64
		}{{c.answer, op.AnswerTag}, {c.ack, op.AckTag}} {
			if reply.Reply != nil {
				reply.Tag = reply.tag
				l.reply(op.conn, *reply.Reply)
			}
		}
		if l.answerOnlyPings(firstNaming); l.isFlaggedAt(1, l.hashOf("card_id", "c2")) != c.isNamed {
			t.Errorf("%s: the client has named %v", name, l.named)
		}
	}
}

func TestNamesDoNotWaitBehindADeepQueueOfReads(t *testing.T) {
	l := &limited{harness: newHarness(t, 0)}
	l.client.view.Rules = codec.RulesV7
	var op sentOp
	for range 2 * flow.DeepQueue {
		op = l.startPayment("c1", 10*time.Millisecond)
	}
	if l.answerOnlyPings(firstNaming); len(l.named) != 1 || l.named[0].conn == op.conn {
		t.Errorf("the client has named %v", l.named)
	}
}

func TestOfUpdatesThatLeaveInTimeOnlyAHotKeysAreNamed(t *testing.T) {
	l := newLimited(t, wire.Cuts{0, wire.CutOf(1)})
	bot := l.hashOf("card_id", "bot")
	if l.botPays(time.Second); l.apart == 0 || len(l.named) != 1 || !l.isFlaggedAt(1, bot) {
		t.Errorf("%d updates were sent, and the client has named %v", l.apart, l.named)
	}
	if l.idle(flow.DecayTime); l.isFlaggedAt(1, bot) {
		t.Error("the name outlasts the bot")
	}
}

func TestAHotKeyIsNamedOnceForManyUpdates(t *testing.T) {
	l := newHolding(t, codec.RulesV7)
	l.pay("bot", 200)
	if l.idle(firstNaming); len(l.named) != 2 {
		t.Errorf("it was named to two copies %d times", len(l.named))
	}
}

func TestAHeldKeyIsNamedToEveryCopyAndAgainOnANewConnection(t *testing.T) {
	l := newHolding(t, codec.RulesV7)
	key := l.holdDeviceUpdate()
	l.idle(9 * time.Second)
	l.client.Disconnected(l.client.node(1).conns[readOp], errNoCopy, false)
	l.flush()
	if l.idle(firstNaming); !l.isFlaggedAt(1, key) || !l.isFlaggedAt(2, key) {
		t.Errorf("the client has named %v", l.named)
	}
}

func TestAFloodTakesOneNameForAllKeysOfAShardAtEachCopy(t *testing.T) {
	l := newHolding(t, codec.RulesV7)
	l.cuts = wire.Cuts{wire.CutOf(0.8)}
	l.payFor(time.Second)
	for i := range 1000 {
		l.pay(fmt.Sprint("card", i), 1)
	}
	if l.idle(firstNaming); len(l.named) > 3*2 || !l.isFlaggedAt(1, 7) || !l.isFlaggedAt(2, 7) {
		t.Errorf("the client has named %v", l.named)
	}
	l.cuts = wire.Cuts{}
	if l.idle(5 * time.Second); l.client.Unsaved() > 0 || l.isFlaggedAt(1, 7) || l.isFlaggedAt(2, 7) {
		t.Errorf("%d events wait, or the flag goes on", l.client.Unsaved())
	}
}

// A node keeps the names of a connection that has ended.
func TestANameIsWithdrawnOnANewConnection(t *testing.T) {
	l := newHolding(t, codec.RulesV7)
	key := l.holdDeviceUpdate()
	l.idle(firstNaming)
	l.cuts = wire.Cuts{}
	unanswered := l.answerOnlyPings(2 * time.Second)
	for _, op := range unanswered {
		l.client.Heard(op.conn)
		l.must(l.client.Receive(op.conn, &wire.Reply{Tag: op.AckTag, Body: slices.Repeat([]byte{byte(codec.Saved)}, codec.Count(op.Command))}))
	}
	l.client.Disconnected(l.client.node(2).conns[readOp], errNoCopy, false)
	l.flush()
	l.idle(2 * time.Second)
	if !slices.ContainsFunc(l.named, func(n namedKey) bool { return n.conn.Node == 2 && n.Hash == key && n.Withdrawn }) || l.client.Unsaved() > 0 {
		t.Errorf("%d events wait, and the client has named %v", l.client.Unsaved(), l.named)
	}
}

func TestTheNameOfAnUpdateThatWasGivenUpEndsOnceItsShardHasTheMark(t *testing.T) {
	l := newHolding(t, codec.RulesV7)
	key, givenUp, marked := l.hashOf("card_id", "bot"), 0, 0
	l.client.config.OnGiveUp = func(GivenUp) { givenUp++ }
	l.client.config.HasMarkedAll = func() bool { return marked == givenUp }
	l.pay("bot", 2)
	if l.idle(flow.SaveAfterTimeout + 3*time.Second); givenUp == 0 || !l.isFlaggedAt(1, key) {
		t.Fatalf("%d events were given up, and their key is not flagged before their marks", givenUp)
	}
	marked = givenUp
	if l.idle(2 * time.Second); l.isFlaggedAt(1, key) {
		t.Error("the key is still flagged after its marks")
	}
}
