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

// countedRead counts how often the client looks at it.
type countedRead struct {
	read
	looks *int
}

func (r *countedRead) wanted() bool {
	*r.looks++
	return true
}

func TestTheRepliesOfABackedUpNodeDoNotEachSearchItsQueue(t *testing.T) {
	const replies, waiting = 200, 1000
	h := newHarness(t, 0)
	for range replies {
		h.checkWith(Options{Only: 1})
	}
	sent := h.takeSent()
	conn := sent[0].conn
	for !conn.node.isBackedUp(h.client.now) {
		h.client.Heard(conn)
		h.pass(10 * time.Millisecond)
		if conn.pingedAt == 0 {
			h.client.ping(conn)
		}
	}
	looks := 0
	for range waiting {
		r := &countedRead{looks: &looks}
		r.call, r.policy, r.self = new(call), primaryOnly, r
		h.client.route(&r.op)
	}
	looks = 0
	for _, op := range sent {
		r := conn.slots[op.AnswerTag>>1].read
		r.only, r.rerouted = 0, true
		h.serve(op)
	}
	if looks == 0 || looks > 2*replies {
		t.Errorf("%d replies made the client look %d times at %d waiting reads", replies, looks, waiting)
	}
}
