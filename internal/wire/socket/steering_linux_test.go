package socket

import (
	"net"
	"slices"
	"testing"
	"time"
)

func TestOneKindOfDatagramHasASocketOfItsOwn(t *testing.T) {
	const kind = 6
	first, firstStream, addr := listenOnLoopback(t)
	defer firstStream.Close()
	second, secondStream, err := ListenDatagrams(addr)
	if err != nil {
		t.Fatal(err)
	}
	defer secondStream.Close()
	last, lastStream, err := ListenDatagramsOfKind(addr, kind, 2)
	if err != nil {
		t.Fatal(err)
	}
	defer lastStream.Close()
	_, laterStream, err := ListenDatagrams(addr)
	if err != nil {
		t.Fatal(err)
	}
	defer laterStream.Close()
	sender, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	for _, c := range []struct {
		packet []byte
		socket Datagrams
		stream *Stream
	}{{[]byte{4, 0, 8}, first, firstStream}, {[]byte{4, 0, 9}, second, secondStream}, {[]byte{kind, 0, 8}, last, lastStream}, {[]byte{kind, 0, 9}, last, lastStream}} {
		if _, err := sender.Write(c.packet); err != nil || c.stream.Await(time.Now().Add(time.Minute)) != nil {
			t.Fatalf("%v has not reached its socket: %v", c.packet, err)
		}
		if got, _ := c.socket.Receive(new(PacketBuffer)); len(got) != 1 || !slices.Equal(got[0].Bytes, c.packet) {
			t.Errorf("the socket for %v got %v", c.packet, got)
		}
	}
}
