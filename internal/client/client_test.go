package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

// largeCall is a number of payments that don't count as a small queue.
const largeCall = 200

func TestAThrottledClientResumesWithoutFurtherInput(t *testing.T) {
	h := newHarness(t, 0)
	h.record(1)
	refused := h.takeSent()[0]
	h.record(1) // it gathers behind the first
	h.reply(refused.conn, wire.Reply{Tag: refused.AckTag, Status: wire.Overloaded, Congested: true})
	h.pass(2 * flow.RoundInterval)
	if len(h.takeSent()) == 0 {
		t.Errorf("nothing was sent after the pause, and the next tick is in %v", h.tickAt-h.client.now)
	}
}

func TestADeadConnectionIsReplacedWhileTheNodesOtherOneIsBusy(t *testing.T) {
	read, write := func(h *harness) { h.check(0) }, func(h *harness) { h.record(largeCall) }
	for name, c := range map[string]struct{ lost, other func(*harness) }{"of reads": {read, write}, "of writes": {write, read}} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, -1)
			c.lost(h)
			lost := h.takeSent()[0]
			for range 2000 {
				h.pass(time.Millisecond)
				c.other(h)
				for _, op := range h.takeSent() {
					if op.conn == lost.conn {
						continue
					}
					if op.Asks == lost.Asks && !op.isPing() {
						return
					}
					h.serve(op)
				}
			}
			t.Error("the operation was not sent again within 2 s")
		})
	}
}

func TestACallWithNoTimeLeftDrawsFewPings(t *testing.T) {
	h := newHarness(t, 0)
	h.check(time.Nanosecond) // as for a context whose deadline has passed, and whose timer has yet to fire
	pings := 0
	for range 1000 {
		h.pass(100 * time.Microsecond)
		for _, op := range h.takeSent() {
			if op.isPing() {
				pings++
				h.serve(op)
			}
		}
	}
	if pings > 20 {
		t.Errorf("a node that held one read for 100 ms got %d pings", pings)
	}
}

func TestSmallWritesLeaveAtMostTheirBoundAheadOfARead(t *testing.T) {
	h := newHarness(t, -1)
	h.check(0)
	reads := h.takeSent()[0].conn
	for range 5000 {
		h.record(1)
	}
	shared := slices.DeleteFunc(h.takeSent(), func(op sentOp) bool { return op.conn != reads })
	each := len(shared[0].Command)
	if bytes := len(shared) * each; bytes < flow.FullBytes || bytes >= flow.FullBytes+each {
		t.Errorf("%d bytes of unacknowledged writes share the connection of reads, want as many as fit in %d", bytes, flow.FullBytes)
	}
}

func TestASmallQueuePassesOnWhatIsLeftOfItsDeadline(t *testing.T) {
	for payments, want := range map[int]time.Duration{1: flow.NodeDeadline, largeCall: 0} {
		h := newHarness(t, 0)
		h.record(1) // while this is in flight, later calls gather
		h.takeSent()
		h.record(payments)
		h.pass(3 * time.Millisecond)
		h.record(1)
		h.pass(flow.Gather - 3*time.Millisecond)
		if sent := h.takeSent(); len(sent) != 1 || sent[0].AckWithin != want {
			t.Errorf("a gather after the older of two calls, with %d payments, the client had sent %+v; want an AckWithin of %v", payments, sent, want)
		}
	}
}

func TestAClientWhoseCallsHaveEndedHoldsNothing(t *testing.T) {
	h := newHarness(t, 0)
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 5000 {
		if step < 1000 {
			h.record(1 + random.IntN(largeCall)*random.IntN(2))
			h.check(0)
		}
		for _, op := range h.takeSent() {
			switch fault := random.IntN(20); {
			case op.conn.dropped:
			case op.isPing() || fault > 3:
				h.serve(op)
			case fault == 0:
				h.client.Disconnected(op.conn, errNoCopy, false)
				h.flush()
			case op.Asks:
				h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Unavailable})
			default:
				h.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.Overloaded, Congested: fault == 1})
			}
		}
		h.pass(time.Millisecond)
	}
	c := h.client
	held := map[string]int{
		"bytes": c.Pending(), "answers": c.detector.owed, "writes in flight": c.gatherer.inFlight,
		"operations that back off": len(c.retries.backingOff), "throttled nodes": len(c.gatherer.throttled),
	}
	for _, conn := range c.nodes[0].conns {
		if conn != nil {
			held["slots"] += len(conn.slots) - len(conn.free)
		}
	}
	for what, count := range held {
		if count != 0 {
			t.Errorf("it holds %d %s", count, what)
		}
	}
}

func TestAnOutageThatOutlastedItsCallsDoesNotSlowTheNextOnesProbes(t *testing.T) {
	h := newHarness(t, 0)
	probesIn := func(outage time.Duration) (probes int) {
		h.check(0)
		for range outage / time.Millisecond {
			for _, op := range h.takeSent() {
				probes++
				h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Unavailable})
			}
			h.pass(time.Millisecond)
		}
		h.client.Cancel(h.client.calls.untimed.head.self, errTimedOut)
		h.flush()
		for _, op := range h.takeSent() {
			h.reply(op.conn, wire.Reply{Tag: op.AnswerTag, Status: wire.Unavailable})
		}
		return probes
	}
	first := probesIn(20 * time.Millisecond)
	h.pass(10 * time.Second)
	if second := probesIn(20 * time.Millisecond); second != first {
		t.Errorf("the first outage got %d probes, and an equal one %d", first, second)
	}
}
