package replicaset

import (
	"testing"
	"time"
)

func TestAPeerThatHasJustCaughtUpIsAskedAfterOneThatLostAPacket(t *testing.T) {
	h := &Host{now: Time{Mono: time.Hour}}
	late, returned := h.peer(2), h.peer(3)
	late.heardAt, returned.heardAt, returned.behindAt = h.now.Mono, h.now.Mono, h.now.Mono-settleTime/2
	late.noteLate(h.now.Mono, 5*time.Millisecond)
	if h.costOfAsking(3, false) <= h.costOfAsking(2, false) {
		t.Error("the peer that has returned is asked first")
	}
	returned.noteLate(h.now.Mono, time.Millisecond)
	if h.costOfAsking(3, false) <= h.costOfAsking(2, false) {
		t.Error("it is asked first once it has been late itself")
	}
	returned.behindAt = h.now.Mono - settleTime
	if h.costOfAsking(3, false) >= h.costOfAsking(2, false) {
		t.Error("it is still asked last once it has settled")
	}
}
