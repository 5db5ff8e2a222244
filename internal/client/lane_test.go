package client

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// payRefused makes checks until one is sent, and has the node refuse both its query and its event.
func (l *limited) payRefused(card string) {
	for refused := false; !refused; {
		l.checks++
		wall := time.Now()
		event := api.Event{ID: card + time.Duration(l.checks).String(), Time: wall, Fields: []api.Field{api.String("type", "payment"), api.String("card_id", card)}}
		check := api.Check{Event: &event, Save: api.SaveAfter, Questions: []api.Question{{Entity: "card", Key: card, Object: "attempts", Window: time.Hour}}}
		l.start(NewCheck(l.client.view, Options{Began: l.client.now, Wall: wall}, check, nil, l))
		sent := l.takeSent()
		for _, op := range sent {
			if op.SavesEvent {
				refused = true
				l.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Overloaded, Cuts: l.cuts})
				l.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.Overloaded, Congested: true})
			}
		}
		l.sent = append(l.sent, slices.DeleteFunc(sent, func(op sentOp) bool { return op.SavesEvent })...)
		l.serveAll()
	}
}

// The node takes every update that doesn't yield.
func TestAYoungRefusedUpdateHoldsUpNoOverdueOne(t *testing.T) {
	l := newLimited(t, wire.Cuts{wire.CutOf(0.8)})
	for range 2 * flow.SaveAfterTimeout / time.Second {
		l.payFor(time.Second)
		l.payRefused("c2")
	}
	const perSecond = 100
	if givenUp, waiting := l.client.Stats().AbandonedEvents, l.client.Unsaved(); givenUp > 0 || waiting > perSecond*int(flow.MaxYield/time.Second) {
		t.Errorf("%d events were given up, and %d wait", givenUp, waiting)
	}
}

func TestAnEventThatIsNearlyTooLateGoesAheadOfAnOverdueBacklog(t *testing.T) {
	l := newLimited(t, wire.Cuts{wire.CutOf(1)})
	l.pay("c1", 1)
	l.payFor(time.Second / 2)
	l.pay("c1", 2000)
	l.client.config.MaxPendingBytes = 3 * l.client.retries.refusedEvents // so they are all overdue
	l.age = api.MaxLateness - time.Second
	l.client.outboxes.nodes[0].outbox.prompt.Refused(l.client.now)
	l.pay("late", 1)
	l.pass(l.client.longestGather())
	for _, op := range l.takeSent() {
		for key := range codec.Keys(op.Command) {
			if wire.HashKey(key) == l.hashOf("card_id", "late") {
				return
			}
		}
	}
	t.Error("the first flight lacks the event that has one second left")
}

func TestALaneSendsPendingEventsFirstAndThenTheOldest(t *testing.T) {
	var l lane
	wall := time.Now()
	for i, c := range []struct {
		began     time.Duration
		isPending bool
	}{{3, false}, {9, true}, {1, false}, {3, false}, {5, true}} {
		call := &Write{events: []api.Event{{Time: wall}}, calledPending: c.isPending}
		call.Began, call.Wall = c.began, wall
		l.push(&write{members: []member{{call: call}}}, uint64(i))
	}
	var order []uint64
	for ; !l.isEmpty(); l.pop() {
		order = append(order, l.front().number)
	}
	if want := []uint64{4, 1, 2, 0, 3}; !slices.Equal(order, want) {
		t.Errorf("the updates left in the order %v, want %v", order, want)
	}
}
