//go:build !race

package socket

import "testing"

// With the race detector, a sync.Pool drops some of what it is given.
func TestSendingAndReceivingAllocateNothing(t *testing.T) {
	node, stream, addr := listenOnLoopback(t)
	defer stream.Close()
	packet, buffer, received := make([]byte, 300), new(PacketBuffer), 0
	allocations := testing.AllocsPerRun(200, func() {
		node.Queue(addr, packet)
		node.Flush()
		packets, _ := node.Receive(buffer)
		received += len(packets)
	})
	if allocations != 0 || received == 0 {
		t.Errorf("%v allocations for each of %d datagrams", allocations, received)
	}
}
