// Echo times bare UDP round trips between machines, to run beside a benchmark. Each process answers the others, and
// asks four of them at once, as a check does. Rounds don't wait for each other, so a stall delays all that are sent during it.
//
// It prints a line for each round: the Unix second, the microseconds until the first and the last of the four answers, and
// the position among the arguments of the peer that was last. A round that takes over a second counts as a million.
//
// With -route, each of the four packets visits more peers before it returns: "ab" is a triangle through a second peer, and
// "aba" goes there and back, as an answer does that a secondary confirms. Peers need IPv4 addresses.
//
//	echo -listen :7100 -rate 100 -for 3m HOST:PORT...
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	packetBytes = 256
	fanOut      = 4
	patience    = time.Second
)

// header begins each packet. Route holds the stops that remain. The first peer fills in the last, which is the asker.
type header struct {
	Round      uint64
	Peer       uint32
	Next, Last uint8
	Route      [3]stop
}

type stop struct {
	IP   [4]byte
	Port uint16
}

func stopAt(addr netip.AddrPort) stop { return stop{addr.Addr().Unmap().As4(), addr.Port()} }

// send overwrites the start of packet with h.
func send(socket *net.UDPConn, packet []byte, h header, to stop) {
	must(binary.Encode(packet, binary.LittleEndian, h))
	must(socket.WriteToUDPAddrPort(packet, netip.AddrPortFrom(netip.AddrFrom4(to.IP), to.Port)))
}

func receive(socket *net.UDPConn, packet []byte) (h header, from stop) {
	_, addr, err := socket.ReadFromUDPAddrPort(packet)
	must(0, err)
	must(binary.Decode(packet, binary.LittleEndian, &h))
	return h, stopAt(addr)
}

// asker holds the rounds that still await an answer, by the number that their packets carry.
type asker struct {
	socket *net.UDPConn
	peers  []stop
	route  string

	mu   sync.Mutex
	open map[uint64]*round
}

type round struct {
	sent    time.Time
	first   time.Duration
	awaited []int // positions in peers
}

func main() {
	listen := flag.String("listen", ":7100", "the address at which to answer")
	rate := flag.Float64("rate", 2, "rounds a second; 0 only answers")
	length := flag.Duration("for", time.Minute, "how long to run")
	route := flag.String("route", "a", "the peers that each packet visits: a, ab or aba")
	flag.Parse()
	if !slices.Contains([]string{"a", "ab", "aba"}, *route) {
		log.Fatal("-route must be a, ab or aba")
	}

	go answer(must(net.ListenUDP("udp4", must(net.ResolveUDPAddr("udp4", *listen)))))
	if *rate == 0 {
		time.Sleep(*length)
		return
	}
	a := &asker{socket: must(net.ListenUDP("udp4", nil)), route: *route, open: map[uint64]*round{}}
	for _, addr := range flag.Args() {
		a.peers = append(a.peers, stopAt(must(net.ResolveUDPAddr("udp4", addr)).AddrPort()))
	}
	go a.readAnswers()
	for start := time.Now(); time.Since(start) < *length; {
		time.Sleep(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
		a.ask()
	}
}

func answer(socket *net.UDPConn) {
	for packet := make([]byte, packetBytes); ; {
		h, from := receive(socket, packet)
		if h.Next == 0 {
			h.Route[h.Last] = from
		}
		h.Next++
		send(socket, packet, h, h.Route[h.Next-1])
	}
}

func (a *asker) ask() {
	number, asked := rand.Uint64(), rand.Perm(len(a.peers))[:min(fanOut, len(a.peers))]
	a.mu.Lock()
	a.open[number] = &round{sent: time.Now(), first: patience, awaited: slices.Clone(asked)}
	a.mu.Unlock()
	packet := make([]byte, packetBytes)
	for _, peer := range asked {
		second := a.peers[(peer+1+rand.IntN(max(len(a.peers)-1, 1)))%len(a.peers)]
		h := header{Round: number, Peer: uint32(peer), Last: uint8(len(a.route) - 1), Route: [3]stop{second, a.peers[peer]}}
		send(a.socket, packet, h, a.peers[peer])
	}
	time.AfterFunc(patience, func() {
		for _, peer := range asked {
			a.stopAwaiting(number, peer)
		}
	})
}

func (a *asker) readAnswers() {
	for packet := make([]byte, packetBytes); ; {
		h, _ := receive(a.socket, packet)
		a.stopAwaiting(h.Round, int(h.Peer))
	}
}

// stopAwaiting prints the round if that peer was the last.
func (a *asker) stopAwaiting(number uint64, peer int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.open[number]
	if r == nil {
		return
	}
	wait := min(time.Since(r.sent), patience)
	r.first = min(r.first, wait)
	if r.awaited = slices.DeleteFunc(r.awaited, func(p int) bool { return p == peer }); len(r.awaited) == 0 {
		delete(a.open, number)
		fmt.Println(r.sent.Unix(), r.first.Microseconds(), wait.Microseconds(), peer)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
