package socket

import (
	"errors"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A run of full datagrams to one address can cross the kernel as one: the sender's kernel or network card cuts it up (UDP_SEGMENT), and the
// receiver's joins it again (UDP_GRO). The wire carries the same datagrams, so either end can do without (journal/cheaper-turns.md).

const (
	// maxSegments is well within the kernel's limits, of 64 segments and 64 KiB.
	maxSegments = 16
	// maxCoalescedBytes is the most that the kernel joins.
	maxCoalescedBytes = 64 << 10
)

// ListenToSend is ListenDatagrams for a socket that sends many datagrams of one full size in a row.
func ListenToSend(addr netip.AddrPort, fullBytes int) (Datagrams, *Stream, error) {
	s, err := listenUDP(addr)
	if err != nil {
		return nil, nil, err
	}
	if unix.SetsockoptInt(s.stream.raw.fd, unix.SOL_UDP, unix.UDP_SEGMENT, fullBytes) == nil {
		s.segmentBytes.Store(int64(fullBytes))
	}
	return s, &s.stream, nil
}

// runLength returns how many of the first packets can leave as one.
func runLength(packets []queuedPacket, segmentBytes int) int {
	n := 1
	for n < min(len(packets), maxSegments) && packets[n].to == packets[0].to && packets[n-1].end-packets[n-1].start == segmentBytes {
		n++
	}
	return n
}

// stopsSegmenting reports whether the error of a send has made the socket give that up. The kernel refuses it for a route through IPsec,
// or through a device that can't compute checksums.
func (s *udpSocket) stopsSegmenting(err error) bool {
	if !errors.Is(err, unix.EIO) && !errors.Is(err, unix.EINVAL) || s.segmentBytes.Swap(0) == 0 {
		return false
	}
	s.prefer(unix.SOL_UDP, unix.UDP_SEGMENT, 0)
	return true
}

// coalescingSocket has the kernel join the datagrams that it receives.
type coalescingSocket struct{ *udpSocket }

// coalescedBuffer is the part of a PacketBuffer that only a coalescingSocket needs.
type coalescedBuffer struct {
	received []Packet
	// The kernel sets a size only for a message that it has joined.
	controls [datagramsPerCall]struct {
		unix.Cmsghdr
		segmentBytes int32
	}
	// The spare bytes keep the messages out of each other's sets in the processor's cache.
	bytes [datagramsPerCall][maxCoalescedBytes + maxDatagramBytes]byte
}

func coalescing(s *udpSocket) coalescingSocket {
	s.prefer(unix.SOL_UDP, unix.UDP_GRO, 1)
	return coalescingSocket{s}
}

func (s coalescingSocket) Receive(b *PacketBuffer) (packets []Packet, more bool) {
	if b.coalesced == nil {
		b.coalesced = new(coalescedBuffer)
	}
	c := b.coalesced
	for i := range datagramsPerCall - b.ready {
		b.set(i, c.bytes[i][:])
		c.controls[i].segmentBytes, b.headers[i].Control = maxCoalescedBytes, (*byte)(unsafe.Pointer(&c.controls[i]))
		b.headers[i].SetControllen(int(unsafe.Sizeof(c.controls[i])))
	}
	count, more := s.receive(b)
	c.received = c.received[:0]
	for i := range count {
		from := b.names[i].addr()
		for packet := range slices.Chunk(c.bytes[i][:b.headers[i].moved], int(c.controls[i].segmentBytes)) {
			c.received = append(c.received, Packet{Peer: from, Bytes: packet})
		}
	}
	return c.received, more
}
