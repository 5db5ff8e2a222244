package client

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire"
)

func TestCallsThatWaitForRoomTakeHalfOfTheMemory(t *testing.T) {
	const memory = 1 << 20
	h := newHarness(t, 0)
	h.client.config.MaxPendingBytes = memory
	h.record(1)
	first := h.takeSent()[0]
	h.reply(first.conn, wire.Reply{Tag: first.AckTag, Status: wire.Overloaded, Congested: true})
	for range memory / bytesPerUpdate {
		h.record(1)
	}
	if got := h.client.gatherer.waitingBytes; got > memory/2 || got < memory/2-2*bytesPerUpdate {
		t.Errorf("the waiting calls hold %d bytes", got)
	}
	for range 200 {
		h.pass(20 * time.Millisecond)
		for _, op := range h.takeSent() {
			h.serve(op)
		}
	}
	if g := &h.client.gatherer; g.waitingBytes != 0 || len(g.throttled) > 0 {
		t.Errorf("%d bytes still wait for a node that has room", g.waitingBytes)
	}
}

// The node has stalled, and so refuses all that is in flight. A fleet's round trip is long, so a window that started again from
// nothing would take over a second to open.
func TestOneRoundOfRefusalsHoldsCallsBackOnlyBriefly(t *testing.T) {
	const roundTrip, callsPerRoundTrip = 100 * time.Millisecond, 100
	h := newHarness(t, 0)
	roundTrips := 0
	for ; roundTrips < 2 || h.client.gatherer.waitingBytes > 0; roundTrips++ {
		for range callsPerRoundTrip {
			h.record(1)
			h.pass(roundTrip / callsPerRoundTrip)
		}
		for _, op := range h.takeSent() {
			if roundTrips == 0 && op.Writes() {
				h.reply(op.conn, wire.Reply{Tag: op.AckTag, Status: wire.Overloaded, Congested: true})
			} else {
				h.serve(op)
			}
		}
	}
	if roundTrips > 6 {
		t.Errorf("calls waited for room for %d round trips", roundTrips)
	}
}
