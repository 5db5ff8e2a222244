// Echo times bare UDP round trips between machines, to run beside a benchmark. Each process answers the others, and
// asks four of them at once, as a check does. It prints a line for each such round: the Unix second, and the
// microseconds until each of the four answers. An answer that takes over a second counts as a million.
//
//	echo -listen :7100 -rate 2 -for 3m HOST:PORT...
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"time"
)

const (
	packetBytes = 256
	fanOut      = 4
	patience    = time.Second
)

func main() {
	listen := flag.String("listen", ":7100", "the address at which to answer")
	rate := flag.Float64("rate", 2, "rounds a second; 0 only answers")
	length := flag.Duration("for", time.Minute, "how long to run")
	flag.Parse()

	go answer(must(net.ListenPacket("udp", *listen)))
	if *rate == 0 {
		time.Sleep(*length)
		return
	}
	var peers []net.Addr
	for _, addr := range flag.Args() {
		peers = append(peers, must(net.ResolveUDPAddr("udp", addr)))
	}
	socket := must(net.ListenPacket("udp", ":0"))
	for start := time.Now(); time.Since(start) < *length; {
		time.Sleep(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
		waits := ask(socket, peers)
		fmt.Println(time.Now().Unix(), waits[0], waits[1], waits[2], waits[3])
	}
}

func answer(socket net.PacketConn) {
	packet := make([]byte, packetBytes)
	for {
		n, from, err := socket.ReadFrom(packet)
		must(socket.WriteTo(packet[:n], must(from, err)))
	}
}

// ask returns the waits in microseconds, the shortest first.
func ask(socket net.PacketConn, peers []net.Addr) (waits []int64) {
	packet, round, sent := make([]byte, packetBytes), rand.Uint64(), time.Now()
	binary.LittleEndian.PutUint64(packet, round)
	for range fanOut {
		must(socket.WriteTo(packet, peers[rand.IntN(len(peers))]))
	}
	must(0, socket.SetReadDeadline(sent.Add(patience)))
	for len(waits) < fanOut {
		if _, _, err := socket.ReadFrom(packet); err != nil {
			waits = append(waits, patience.Microseconds())
		} else if binary.LittleEndian.Uint64(packet) == round {
			waits = append(waits, time.Since(sent).Microseconds())
		}
	}
	return waits
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
