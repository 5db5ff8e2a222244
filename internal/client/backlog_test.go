package client

import (
	"testing"
	"time"
)

func TestALongStepIsNoSilence(t *testing.T) {
	h := newHarness(t, 0)
	h.check(0)
	h.pass(10 * time.Millisecond)
	h.client.EndStep(h.client.now + 2*reconnectAfter)
	h.flush()
	h.pass(10 * time.Millisecond)
	if stats := h.client.Stats(); stats.Silences != 0 || stats.Retries != 0 {
		t.Errorf("after the client's own pause: %+v", stats)
	}
	h.pass(2 * maxSilence)
	if stats := h.client.Stats(); stats.Silences != 1 {
		t.Errorf("after the node's silence: %+v", stats)
	}
}

func TestAShortSilenceSearchesOnlyReads(t *testing.T) {
	h := newHarness(t, 0)
	h.check(0)
	conn := h.takeSent()[0].conn
	h.record(1)
	if conn.unacknowledged != 1 {
		t.Fatal("the write took another connection")
	}
	if ops, passedOver := conn.outOfPatience(maxSilence - 1); len(ops) != 1 || ops[0].kind != readOp || passedOver != 0 {
		t.Errorf("the search found %d operations, and passed over %d", len(ops), passedOver)
	}
}
