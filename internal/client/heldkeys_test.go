package client

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// holdDeviceUpdate has a client keep one update of a device, behind a hot card. It returns the device's key.
func (l *limited) holdDeviceUpdate() wire.KeyHash {
	l.device = "d1"
	l.pay("bot", 1)
	for _, w := range l.client.nodeFor(0).deferred[ofHotChecks].writes {
		key := codec.ParseQuery(w.eventQuery).Key
		if _, parts := codec.DescribeKey(l.client.view.Schema, key); parts[0] == l.device {
			l.device = ""
			return wire.HashKey(key)
		}
	}
	l.t.Fatal("the client keeps no update of the device")
	return 0
}

// newHolding returns a client whose primary has no time for held updates, as long as it is asked in each flow.DecayTime.
func newHolding(t *testing.T, rules codec.Rules) *limited {
	l := &limited{harness: newHarnessOf(t, 0, 1, 2), cuts: wire.Cuts{1, wire.CutOf(1)}}
	l.client.view.Rules = codec.RulesV5
	l.pay("bot", 1)
	l.client.view.Rules = rules
	return l
}

// idle lets time pass without a check, and keeps the cuts from lapsing.
func (l *limited) idle(d time.Duration) {
	for range d / flow.Gather {
		for _, n := range l.client.nodes {
			for class := range n.cuts {
				n.cuts[class].cuts, n.cuts[class].until = l.cuts, flow.Never
			}
		}
		l.pass(flow.Gather)
		l.serveAll()
	}
}

func (l *limited) isFlaggedAt(id shardmap.NodeID, key wire.KeyHash) bool {
	return slices.ContainsFunc(l.named, func(n namedKey) bool {
		return n.conn.Node == id && !n.conn.dropped && n.key == key && l.client.now < n.until
	})
}

// firstNaming is the longest that an idle client takes to name a hot check's key.
const firstNaming = 330 * time.Millisecond

func TestAHeldKeyStaysNamedUntilItsUpdateIsSent(t *testing.T) {
	l := newHolding(t, codec.RulesV6)
	key := l.holdDeviceUpdate()
	for l.idle(firstNaming); l.apart == 0; l.idle(flow.Gather) {
		if !l.isFlaggedAt(1, key) {
			t.Fatalf("at %v the update waits, and its key is not flagged", l.client.now)
		}
	}
	if l.client.now < flow.MaxDeferred || len(l.named) > 2*7 {
		t.Errorf("in %v, two keys were named %d times", l.client.now, len(l.named))
	}
	if l.idle(10 * time.Second); l.isFlaggedAt(1, key) {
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
		l := newHolding(t, codec.RulesV6)
		key := l.holdDeviceUpdate()
		hasten(l.client)
		unanswered := l.answerOnlyPings(firstNaming)
		for l.client.now < flow.MaxDeferred {
			if !l.isFlaggedAt(1, key) {
				t.Fatalf("%s: at %v the update is unsaved, and its key is not flagged", name, l.client.now)
			}
			unanswered = append(unanswered, l.answerOnlyPings(flow.Gather)...)
		}
		if l.client.nodeFor(0).hasDeferred() {
			t.Fatalf("%s: the update has never left", name)
		}
		for _, op := range unanswered {
			l.serve(op)
		}
		if l.idle(10 * time.Second); l.isFlaggedAt(1, key) {
			t.Errorf("%s: the flag goes on", name)
		}
	}
}

func TestTheKeyOfACheckThatFailsInAnOverloadIsNamedWhileItsUpdateWaits(t *testing.T) {
	for _, cuts := range []wire.Cuts{{}, {1}} {
		l := &limited{harness: newHarnessOf(t, 0, 1, 2)}
		l.client.view.Rules = codec.RulesV6
		event := api.Event{ID: "e", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c2")}}
		check := api.Check{Event: &event, Save: api.SaveAfter, Questions: []api.Question{{Entity: "card", Key: "c2", Object: "attempts", Window: time.Hour}}}
		l.start(NewCheck(l.client.view, Options{Began: l.client.now, Wall: event.Time}, check, nil, l))
		sent := l.takeSent()
		op := sent[slices.IndexFunc(sent, func(op sentOp) bool { return op.SavesEvent })]
		key := wire.HashKey(codec.ParseQuery(op.Query).Key)
		l.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Overloaded, Cuts: cuts})
		l.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.Overloaded})
		if l.answerOnlyPings(firstNaming); l.isFlaggedAt(1, key) != (cuts != wire.Cuts{}) {
			t.Errorf("with the cuts %v, the client has named %v", cuts, l.named)
		}
	}
}

func TestAHeldKeyIsNamedWithTheNextRead(t *testing.T) {
	l := newHolding(t, codec.RulesV6)
	key := l.holdDeviceUpdate()
	if l.ask("c1"); !l.isFlaggedAt(1, key) {
		t.Error("the read has left without the key")
	}
}

func TestAHotKeyIsNamedOnceForManyUpdates(t *testing.T) {
	l := newHolding(t, codec.RulesV6)
	l.pay("bot", 200)
	if l.idle(firstNaming); len(l.named) == 0 || len(l.named) > 3 {
		t.Errorf("it was named %d times", len(l.named))
	}
}

func TestAHeldKeyIsNamedAgainToWhoeverMayNotKnowIt(t *testing.T) {
	for primary, change := range map[shardmap.NodeID]func(*Client){
		1: func(c *Client) { c.Disconnected(c.node(1).conns[readOp], errNoCopy, false) },
		2: func(c *Client) { c.learn(wire.Leadership{Primary: 2, Epoch: 9}) },
	} {
		l := newHolding(t, codec.RulesV6)
		key := l.holdDeviceUpdate()
		l.idle(9 * time.Second)
		change(l.client)
		if l.idle(firstNaming); !l.isFlaggedAt(primary, key) {
			t.Errorf("n%d has not been told", primary)
		}
	}
}

func TestNodesOfVersion5AreSentNoHeldKeys(t *testing.T) {
	l := newHolding(t, codec.RulesV5)
	l.holdDeviceUpdate()
	if l.idle(time.Second); len(l.named) > 0 {
		t.Error("such a node would end the connection")
	}
}
