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
