package datagram

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func peerPair() (dialer, dialed *Peer) {
	return NewPeer([]byte("secret"), true), NewPeer([]byte("secret"), false)
}

func TestAPeersFrameArrivesWholeAndOnceOrNotAtAll(t *testing.T) {
	for seed := range uint64(100) {
		r, isKind := rand.New(rand.NewPCG(seed, 0)), seed%4 == 0
		from, to := peerPair()
		var sent, packets [][]byte
		for i := range 40 {
			sent = append(sent, bytes.Repeat([]byte{byte(i)}, []int{1, room, room + 1, 3 * room, MaxPeerFrameBytes}[r.IntN(5)]))
			from.Send(sent[i], emitFunc(func(packet []byte) {
				for copies := 1; copies > 0 && len(packet) <= MaxBytes && (isKind || r.IntN(10) > 0); copies = r.IntN(2) {
					packets = append(packets, bytes.Clone(packet))
				}
			}))
		}
		for i := 1; i < len(packets) && !isKind; i += 1 + r.IntN(10) {
			packets[i-1], packets[i] = packets[i], packets[i-1]
		}
		for _, packet := range packets {
			to.Receive(0, packet, func(frame []byte) {
				if !bytes.Equal(frame, sent[frame[0]]) {
					t.Fatalf("seed %d: frame %d came twice, or with %d bytes", seed, frame[0], len(frame))
				}
				sent[frame[0]] = nil
			})
		}
		if isKind && slices.ContainsFunc(sent, func(frame []byte) bool { return frame != nil }) {
			t.Fatalf("seed %d: a frame is missing, though no datagram was lost", seed)
		}
	}
}

func TestOnlyTheOtherEndOfTheConnectionOpensAPeersDatagram(t *testing.T) {
	from, to := peerPair()
	from.Send([]byte("frame"), emitFunc(func(packet []byte) {
		changed := bytes.Clone(packet)
		changed[len(changed)-1]++
		take := func([]byte) {}
		if from.Receive(0, packet, take) || NewPeer([]byte("another"), false).Receive(0, packet, take) || to.Receive(0, changed, take) || !to.Receive(0, packet, take) {
			t.Error("the wrong ones were opened")
		}
	}))
}

func TestAPeersPathWorksOnlyWhileLargeDatagramsPassBothWays(t *testing.T) {
	a, b := peerPair()
	var now time.Duration
	beatFor := func(span time.Duration, largestToB int) {
		for until := now + span; now < until; now += 100 * time.Millisecond {
			a.Probe(now, emitFunc(func(packet []byte) {
				if len(packet) <= largestToB {
					b.Receive(now, packet, nil)
				}
			}))
			b.Probe(now, emitFunc(func(packet []byte) { a.Receive(now, packet, nil) }))
		}
	}
	for _, largest := range []int{0, MaxBytes, MaxBytes - 1, MaxBytes} {
		if beatFor(time.Second, largest); a.Works(now) != (largest == MaxBytes) || largest == MaxBytes && !b.Works(now) {
			t.Errorf("with datagrams of up to %d bytes, the ends say %t and %t", largest, a.Works(now), b.Works(now))
		}
	}
}

func TestAPeersPathIsInDoubtUntilSomeLaterFrameIsConfirmed(t *testing.T) {
	a, b := peerPair()
	to := func(p *Peer) Emitter { return emitFunc(func(packet []byte) { p.Receive(0, packet, func([]byte) {}) }) }
	const late = time.Second + 2*doubtAfter
	a.AwaitReply(time.Second)
	a.Send([]byte("lost"), emitFunc(func([]byte) {}))
	if b.Send([]byte("unrelated"), to(a)); a.IsInDoubt(time.Second+doubtAfter) || !a.IsInDoubt(late) {
		t.Error("the doubt doesn't begin in time")
	}
	a.Send([]byte("again"), to(b))
	if b.Send([]byte("reply"), to(a)); a.IsInDoubt(late) {
		t.Error("the doubt doesn't end")
	}
}

// The race detector is this test's main judge.
func TestAPeerSendsWhileItReceives(t *testing.T) {
	const frames = 1000
	a, b := peerPair()
	var all sync.WaitGroup
	var taken atomic.Int64
	for _, way := range [][2]*Peer{{a, b}, {b, a}} {
		from, to, path := way[0], way[1], make(chan []byte, frames)
		out := emitFunc(func(packet []byte) { path <- bytes.Clone(packet) })
		all.Go(func() {
			defer close(path)
			for at := range time.Duration(frames) {
				from.AwaitReply(at)
				from.Probe(at, out)
				from.Send([]byte("frame"), out)
				_, _ = from.Works(at), from.IsInDoubt(at)
			}
		})
		all.Go(func() {
			for packet := range path {
				to.Receive(0, packet, func([]byte) { taken.Add(1) })
			}
		})
	}
	if all.Wait(); taken.Load() != 2*frames {
		t.Errorf("%d of %d frames came", taken.Load(), 2*frames)
	}
}
