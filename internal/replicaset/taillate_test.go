package replicaset

import (
	"testing"
	"time"
)

func TestAPeerThatHasJustCaughtUpIsAskedAfterOneThatLostAPacket(t *testing.T) {
	h := &Host{now: Time{Mono: time.Hour}}
	late, returned := h.peer(2), h.peer(3)
	late.heardAt, returned.heardAt, returned.behindAt = h.now.Mono, h.now.Mono, h.now.Mono-settleTime/2
	late.noteLate(h.now.Mono)
	if h.costOfAsking(3, false) <= h.costOfAsking(2, false) {
		t.Error("the peer that has returned is asked first")
	}
	returned.noteLate(h.now.Mono)
	if h.costOfAsking(3, false) <= h.costOfAsking(2, false) {
		t.Error("it is asked first once it has been late itself")
	}
	h.now.Mono += confirmMargin
	returned.heardAt, returned.behindAt = h.now.Mono, h.now.Mono-settleTime
	if h.costOfAsking(3, false) >= h.costOfAsking(2, false) {
		t.Error("it is still asked last once it has settled")
	}
}

func TestALatePeerIsAskedFirstAgainOnceItIsHeard(t *testing.T) {
	h := &Host{now: Time{Mono: time.Hour}}
	p := h.peer(2)
	for range 10 {
		p.heardAt = h.now.Mono
		p.noteLate(h.now.Mono)
		if h.now.Mono += 2 * confirmMargin; h.costOfAsking(2, false) == 0 {
			t.Fatal("it is asked first while it is silent")
		}
		if p.heardAt = h.now.Mono; h.costOfAsking(2, false) != 0 {
			t.Fatal("it is still asked last")
		}
	}
}
