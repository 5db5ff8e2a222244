package tail

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"

	"github.com/latelydb/lately/internal/wire/datagram"
)

func TestEachClientGetsItsPassesInOrderAndInFewDatagrams(t *testing.T) {
	clients := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.1:2"), netip.MustParseAddrPort("[2001:db8::1]:1")}
	for seed := range uint64(200) {
		r, largest := rand.New(rand.NewPCG(seed, 0)), []int{100, datagram.MaxBytes}[seed%2]
		want, got, datagrams := map[netip.AddrPort][][]byte{}, map[netip.AddrPort][][]byte{}, 0
		var run []byte
		for range 10 {
			pass := Pass{To: clients[r.IntN(len(clients))], Packet: bytes.Repeat([]byte{4}, 1+r.IntN(largest))}
			run, want[pass.To] = pass.AppendTo(run), append(want[pass.To], pass.Packet)
		}
		passer := Passer{Send: func(to netip.AddrPort, packet []byte) {
			if datagrams++; len(packet) > datagram.MaxBytes {
				t.Fatalf("seed %d: a datagram has %d bytes", seed, len(packet))
			}
			datagram.Unbundle(bytes.Clone(packet), func(one []byte) { got[to] = append(got[to], one) })
		}}
		if passer.Pass(run); !reflect.DeepEqual(got, want) || largest == 100 && datagrams != len(want) {
			t.Fatalf("seed %d: %d datagrams brought %v", seed, datagrams, got)
		}
	}
}
