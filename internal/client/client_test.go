package client

import (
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
