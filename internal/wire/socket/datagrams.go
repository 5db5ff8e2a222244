package socket

import "net/netip"

// Datagrams is a UDP socket that moves many datagrams in one system call, and never blocks. Only Linux has one.
type Datagrams interface {
	// Queue copies a datagram for the next Flush. Any goroutine may call either.
	Queue(to netip.AddrPort, packet []byte)
	// Flush sends what is queued, and drops what the socket has no room for. If another goroutine is flushing, it leaves the
	// datagrams to that one, and doesn't wait for its system call. If that one has stalled, they overtake its datagrams.
	Flush()
	// Receive returns some of the datagrams that have come, and whether more may wait. They are views of the buffer.
	// One goroutine at a time may call it.
	Receive(buffer *PacketBuffer) (packets []Packet, more bool)
}

// ClientDatagrams is a client's UDP socket.
type ClientDatagrams interface {
	Datagrams
	// Watch has receive called whenever datagrams come. It must take them all, and must not block, since other sockets wait for it.
	Watch(receive func()) error
	// Close must not run at the same time as Receive.
	Close() error
}

// Packet is a datagram, with the address of its other end.
type Packet struct {
	Peer  netip.AddrPort
	Bytes []byte
	// Refused says that Bytes is the start of a client's own datagram, which found nothing listening on its port.
	Refused bool
}
