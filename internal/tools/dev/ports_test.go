package dev

import (
	"net"
	"testing"
)

func TestAPickedPortIsClaimedButFreeToListenOn(t *testing.T) {
	port, err := FreePort()
	if err != nil {
		t.Fatal(err)
	}
	// The kernel refuses another process just as it refuses this one.
	if twin, err := net.ListenPacket("udp", loopback(port)); err == nil {
		_ = twin.Close()
		t.Errorf("port %d can be picked again", port)
	}
	if err := checkFree(port); err != nil {
		t.Error(err)
	}
}
