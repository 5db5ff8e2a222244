package eventloop

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/wire/socket"
)

func TestNoDatagramIsOverlookedAsPacingBeginsAndEnds(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l := newIdleLoop()
	n := l.node
	must(n.loops.open())
	defer n.loops.poller.Close()
	client, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(err)
	defer client.Close()
	addr := netip.AddrPortFrom(netip.MustParseAddr("127.0.77.1"), client.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	udp, stream, err := socket.ListenDatagrams(addr)
	must(err)
	defer stream.Close()
	s := &datagramSocket{readState: readState{stream: stream}, node: n, socket: udp}
	must(s.setWatched(true))
	n.datagrams.Store(&datagramSockets{s})

	for step, paced := range []bool{false, true, true, false, false} {
		_, err := client.WriteToUDPAddrPort([]byte{1}, addr)
		must(err)
		must(stream.Await(time.Now().Add(time.Minute)))
		must(n.setPaced(paced))
		if l.poll(0); len(l.askers) != 1 || l.mayNap() {
			t.Fatalf("step %d: the loop has claimed %d sockets, and may nap is %v", step, len(l.askers), l.mayNap())
		}
		s.allow(1)
		if packets, _ := udp.Receive(&s.buffer); len(packets) != 1 || !s.leavesLoop() {
			t.Fatalf("step %d: read %d datagrams", step, len(packets))
		}
		if l.askers = nil; l.mayNap() != paced {
			t.Errorf("step %d: may nap is %v", step, !paced)
		}
	}
}
