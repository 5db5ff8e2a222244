package socket

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const testSegmentBytes = 1200

// receiveAll returns the next so many datagrams, and the largest of the kernel's messages that brought them.
func receiveAll(t *testing.T, from Datagrams, stream *Stream, buffer *PacketBuffer, count int) (all [][]byte, largest int) {
	t.Helper()
	for len(all) < count {
		if err := stream.Await(time.Now().Add(time.Minute)); err != nil {
			t.Fatalf("%d of %d datagrams came: %v", len(all), count, err)
		}
		packets, _ := from.Receive(buffer)
		for _, p := range packets {
			all = append(all, bytes.Clone(p.Bytes))
		}
		for i := range datagramsPerCall - buffer.ready {
			largest = max(largest, int(buffer.headers[i].moved))
		}
	}
	return all, largest
}

func TestDatagramsArriveAsTheyWereQueuedWhetherOrNotTheKernelJoinsThem(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		sender, senderStream, err := ListenToSend(netip.MustParseAddrPort("127.0.0.1:0"), testSegmentBytes)
		if err != nil {
			t.Fatal(err)
		}
		defer senderStream.Close()
		segments := sender.(*udpSocket).segmentBytes.Load() != 0 && !isRefused
		if isRefused { // the kernel segments nothing that has no checksum
			sender.(*udpSocket).prefer(unix.SOL_SOCKET, unix.SO_NO_CHECK, 1)
		}
		var receivers [2]struct {
			socket  Datagrams
			stream  *Stream
			addr    netip.AddrPort
			buffer  PacketBuffer
			largest int
		}
		for i := range receivers {
			r := &receivers[i]
			r.socket, r.stream, r.addr = listenOnLoopback(t)
			defer r.stream.Close()
		}
		receivers[1].socket = coalescing(receivers[1].socket.(*udpSocket))

		random := rand.New(rand.NewPCG(1, 2))
		for range 100 {
			var want [len(receivers)][][]byte
			for to, n := 0, 0; n < 40; n++ {
				size := testSegmentBytes
				if random.IntN(8) == 0 {
					size = 1 + random.IntN(size)
				}
				if random.IntN(12) == 0 {
					to = 1 - to
				}
				want[to] = append(want[to], bytes.Repeat([]byte{byte(n)}, size))
				sender.Queue(receivers[to].addr, want[to][len(want[to])-1])
			}
			sender.Flush()
			for i := range receivers {
				r := &receivers[i]
				got, largest := receiveAll(t, r.socket, r.stream, &r.buffer, len(want[i]))
				if r.largest = max(r.largest, largest); !slices.EqualFunc(got, want[i], bytes.Equal) {
					t.Fatalf("refused: %t; receiver %d got other datagrams than were sent", isRefused, i)
				}
			}
		}
		if joined := receivers[1].largest > testSegmentBytes; joined != segments {
			t.Errorf("refused: %t; datagrams came joined: %t", isRefused, joined)
		}
	}
}
