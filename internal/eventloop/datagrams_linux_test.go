package eventloop

import (
	"bytes"
	"net/netip"
	"testing"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/requests"
	"github.com/latelydb/lately/internal/wire/datagram"
	"github.com/latelydb/lately/internal/wire/socket"
)

type lastDatagram []byte

func (d *lastDatagram) Emit(packet []byte) { *d = bytes.Clone(packet) }

func TestASocketWithChannelsGetsTurnsWithoutDatagrams(t *testing.T) {
	l := newIdleLoop()
	addr := netip.MustParseAddrPort("127.0.0.1:0")
	udp, stream, err := socket.ListenDatagrams(addr)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()

	var toNode, toClient lastDatagram
	issuer := datagram.NewIssuer(nil, [16]byte{1}, shardmap.Lineage{})
	s := &datagramSocket{readState: readState{stream: stream}, node: l.node, socket: udp}
	s.listener = datagram.NewListener(datagram.Config[*requests.Session]{
		Self: 1, Issuer: func() datagram.Issuer { return issuer },
		Accept: func(datagram.Holder, *datagram.Channel) (*requests.Session, bool) { return nil, true },
		Emit:   func(_ netip.AddrPort, packet []byte) { toClient.Emit(packet) },
	})
	l.node.shards.Store(new(shardmap.Map))
	expectTurns := func(want int) {
		t.Helper()
		if s.giveTurn(); l.node.loops.askers.len() != want {
			t.Fatalf("%d turns are queued, want %d", l.node.loops.askers.len(), want)
		}
		l.answerChecks(now().Mono)
	}
	s.receive(l.worker, 1)
	s.leavesLoop()
	expectTurns(0)

	wallMs := now().WallMs
	caller := datagram.NewCaller(issuer.Issue(datagram.Holder{}, wallMs).Adopt(), 1, 1, &toNode)
	caller.Resend(wallMs)
	for range 2 {
		s.listener.Receive(addr, toNode, nil)
		caller.Receive(toClient, wallMs, nil)
	}
	s.receive(l.worker, 1)
	s.leavesLoop()
	expectTurns(1)
	expectTurns(1)
}
