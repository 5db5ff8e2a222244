package socket

import (
	"bytes"
	"net/netip"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func listenOnLoopback(t *testing.T) (Datagrams, *Stream, netip.AddrPort) {
	t.Helper()
	ip := netip.MustParseAddr("127.0.0.1")
	node, stream, err := ListenDatagrams(netip.AddrPortFrom(ip, 0))
	if err != nil {
		t.Fatal(err)
	}
	name, err := unix.Getsockname(stream.raw.fd)
	if err != nil {
		t.Fatal(err)
	}
	return node, stream, netip.AddrPortFrom(ip, uint16(name.(*unix.SockaddrInet4).Port))
}

func TestADeadNodesRefusalCostsNoDatagramToAnother(t *testing.T) {
	node, stream, addr := listenOnLoopback(t)
	defer stream.Close()
	_, deadStream, deadAddr := listenOnLoopback(t)
	client, err := DialDatagrams()
	if err != nil || deadStream.Close() != nil {
		t.Fatal(err)
	}
	var receiving sync.Mutex
	defer func() {
		receiving.Lock()
		defer receiving.Unlock()
		_ = client.Close()
	}()
	const count = 2*datagramsPerCall + 1
	came := make(chan Packet, count+1)
	err = client.Watch(func() {
		receiving.Lock()
		defer receiving.Unlock()
		for more := true; more; {
			var packets []Packet
			packets, more = client.Receive(new(PacketBuffer))
			for _, p := range packets {
				came <- Packet{p.Peer, bytes.Clone(p.Bytes), p.Refused}
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}

	client.Queue(deadAddr, []byte{count})
	for i := range byte(count) {
		client.Queue(addr, []byte{i})
	}
	client.Flush()
	seen := map[byte]bool{}
	for deadline := time.Now().Add(time.Minute); len(seen) <= count; time.Sleep(time.Millisecond) {
		packets, _ := node.Receive(new(PacketBuffer))
		for _, p := range packets {
			node.Queue(p.Peer, p.Bytes)
		}
		for node.Flush(); len(came) > 0; {
			p := <-came
			if seen[p.Bytes[0]] = true; p.Refused != (p.Bytes[0] == count) || !p.Refused && p.Peer != addr {
				t.Errorf("the client got %+v", p)
			}
		}
		if time.Now().After(deadline) {
			t.Fatalf("only %v came back", seen)
		}
	}
}

func TestDatagramsWaitForAnEarlierFlushUnlessThatHasStalled(t *testing.T) {
	udp, stream, addr := listenOnLoopback(t)
	defer stream.Close()
	s := udp.(*udpSocket)
	s.sending = new(packetQueue)
	s.calledAt.Store(int64(time.Since(clockOrigin) + time.Hour))
	s.Queue(addr, []byte("first"))
	if s.Flush(); s.queued == nil {
		t.Fatal("a datagram has overtaken those of a flush that is making progress")
	}
	s.calledAt.Store(int64(time.Since(clockOrigin) - stalledAfter))
	s.Queue(addr, []byte("second"))
	stream.raw.mu.RLock() // as the stalled flush has it
	s.Flush()
	stream.raw.mu.RUnlock()
	if got, _ := receiveAll(t, s, stream, new(PacketBuffer), 2); string(got[0]) != "first" || s.sending != nil {
		t.Errorf("got %q; a flush is still under way: %t", got, s.sending != nil)
	}
}
