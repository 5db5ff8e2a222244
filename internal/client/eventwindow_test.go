package client

import (
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// serveFlights serves all that is sent, while no time passes. It returns the number of reads and writes in each round trip.
func (h *harness) serveFlights() (sizes []int) {
	for flight := h.takeSent(); len(flight) > 0; flight = h.takeSent() {
		for _, op := range flight {
			h.serve(op)
		}
		sizes = append(sizes, len(slices.DeleteFunc(flight, func(op sentOp) bool { return op.isPing() })))
	}
	return sizes
}

func sum(numbers []int) (total int) {
	for _, n := range numbers {
		total += n
	}
	return total
}

func TestABacklogIsNotSentToASilentPrimarysSecondaries(t *testing.T) {
	const events = 1000
	h := newHarnessOf(t, time.Millisecond, 1, 2, 3)
	h.checkNewCards(0, events)
	for _, op := range h.takeSent() {
		h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Invalid})
	}
	redirected := 0
	for range 100 {
		h.pass(10 * time.Millisecond)
		for _, op := range h.takeSent() {
			switch {
			case op.conn.Node == 1: // it is too busy to reply
			case op.Writes():
				redirected++
				h.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.NotPrimary, Primary: 1, Epoch: 1})
			default:
				h.serve(op)
			}
		}
	}
	if redirected > events/4 {
		t.Errorf("in one second, %d waiting events caused %d writes to secondaries", events, redirected)
	}
}

func TestABacklogLeavesThroughAWindow(t *testing.T) {
	const events, mostAtFirst = 5000, 100
	for name, strand := range map[string]func(*harness, []sentOp){
		"a broken connection": func(h *harness, sent []sentOp) {
			h.client.Disconnected(sent[0].conn, api.Errorf(api.CodeUnavailable, "reset"), false)
			h.flush()
		},
		"a silence that ends the connection": func(h *harness, sent []sentOp) {
			for !sent[0].conn.dropped {
				h.pass(time.Millisecond)
			}
			for !slices.ContainsFunc(h.sent, func(op sentOp) bool { return op.Writes() }) {
				for _, ping := range h.takeSent() {
					h.serve(ping)
				}
				h.pass(time.Millisecond)
			}
			h.sent = slices.DeleteFunc(h.sent, func(op sentOp) bool { return op.isPing() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Millisecond)
			h.checkNewCards(0, events)
			sent := h.takeSent()
			for _, op := range sent {
				h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Invalid})
			}
			strand(h, sent)
			flights := h.serveFlights()
			if sum(flights) != events || flights[0] > mostAtFirst || len(flights) > events/50 || h.client.Unsaved() > 0 {
				t.Errorf("%d events left in flights of %v, and %d are unsaved", events, flights, h.client.Unsaved())
			}
		})
	}
}

func TestNewCallsDoNotWaitBehindABacklog(t *testing.T) {
	const events = 5000
	h := newHarness(t, time.Millisecond)
	h.checkNewCards(0, events)
	for _, op := range h.takeSent() {
		h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Invalid})
		h.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.Overloaded, Congested: true})
	}
	h.record(1)
	plain, resent := 0, 0
	for range 100 {
		h.pass(10 * time.Millisecond)
		for _, op := range h.takeSent() {
			if op.FromCheck {
				resent++
				h.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.Overloaded, Congested: true})
			} else {
				plain++
				h.serve(op)
			}
		}
	}
	if plain != 1 || resent == 0 || resent > events/10 {
		t.Errorf("in a second of refusals, the new call was sent %d times, and %d of %d events again", plain, resent, events)
	}
}

func TestAStandInIsNotHandedABacklogThatNoCheckHasCounted(t *testing.T) {
	const events = 1000
	h := newHarnessOf(t, time.Millisecond, 1, 2, 3)
	h.checkNewCards(0, events)
	for _, op := range h.takeSent() {
		h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Invalid})
	}
	event := api.Event{ID: "e1", Time: time.Now(), Fields: []api.Field{api.String("type", "payment"), api.String("card_id", "c1")}}
	check := api.Check{Event: &event, Save: api.SaveAfter, Questions: []api.Question{{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}}}
	h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: time.Second}, check, nil, ignored[api.CheckResult]{}))
	asked := 0
	for range 200 {
		h.pass(10 * time.Millisecond)
		for _, op := range h.takeSent() {
			if op.conn.Node != 1 && op.Mode == wire.Quorum {
				asked++
			}
		}
	}
	if asked == 0 || asked > 10 {
		t.Errorf("one check sent %d queries to stand-ins", asked)
	}
}

// The node replies all the time, but to half as many requests as are offered.
func TestANodeThatIsFarBehindIsSentNothingUntilItHasCaughtUp(t *testing.T) {
	h := newHarnessOf(t, time.Millisecond, 1, 2, 3)
	check := api.Check{Read: api.ReadPrimaryOnly, Questions: []api.Question{{Entity: "card", Key: "c1", Object: "attempts", Window: time.Hour}}}
	var socket []sentOp
	longest, elsewhere := 0, 0
	for range 1000 {
		for range 2 {
			h.start(NewCheck(h.client.view, Options{Began: h.client.now, Timeout: time.Second, Expires: true}, check, nil, ignored[api.CheckResult]{}))
		}
		h.pass(10 * time.Millisecond)
		for _, op := range h.takeSent() {
			if op.conn.Node == 1 {
				socket = append(socket, op)
			} else {
				elsewhere++
				h.serve(op)
			}
		}
		longest = max(longest, len(socket))
		if len(socket) > 0 {
			h.serve(socket[0])
			socket = socket[1:]
		}
	}
	if longest > 500 || elsewhere > 100 {
		t.Errorf("of 2000 checks, up to %d waited in the primary's socket, and %d went to other copies", longest, elsewhere)
	}
}

func TestABacklogOfAnOldSchemaWidensItsWindow(t *testing.T) {
	const events = 1000
	h := newHarness(t, time.Millisecond)
	h.checkNewCards(0, events)
	sent := h.takeSent()
	for _, op := range sent {
		h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Invalid})
	}
	h.client.Disconnected(sent[0].conn, api.Errorf(api.CodeUnavailable, "reset"), false)
	h.flush()
	flights := 0
	for flight := h.takeSent(); len(flight) > 0; flight = h.takeSent() {
		flights++
		for _, op := range flight {
			if op.Writes() {
				h.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.WrongSchema})
			}
		}
	}
	if flights > 5 || h.client.Pending() > 0 {
		t.Errorf("the backlog took %d round trips, and %d bytes of it are left", flights, h.client.Pending())
	}
}
