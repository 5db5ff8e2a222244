package testnet

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A router looks at its ring once in each tick. It sends a packet from its own zone at the next tick, and any other at the tick
// that is nearest to its due time.
const tick = 200 * time.Microsecond

// These are offsets in a frame whose IP header has no options. Those of the addresses are of their last bytes.
const (
	ipAt          = offloadBytes + 14
	protocolAt    = ipAt + 9
	sourceAt      = ipAt + 15
	destinationAt = ipAt + 19
	portsAt       = ipAt + 20
)

// forwarder is the state of a router's process.
type forwarder struct {
	assignment
	ring  *ring
	batch *batch
	due   []int64 // of the batch's packets, in Unix nanoseconds
	// Packets before seen have left if they come from this zone, and those before released have all left.
	seen, released uint64

	mu     sync.Mutex // forward holds it
	loss   []Loss     // by host
	counts *Counts
}

// Route is a router's process. It reads its assignment and then requests, until their end. Reading them must not block a thread.
func Route(in io.Reader, out io.Writer) (err error) {
	requests, replies := json.NewDecoder(in), json.NewEncoder(out)
	f := &forwarder{counts: new(Counts)}
	if err := requests.Decode(&f.assignment); err != nil {
		return err
	}
	debug.SetGCPercent(-1) // forwarding allocates nothing, and a collection would hold it up
	f.loss = make([]Loss, len(f.Zones))
	if f.ring, err = openRing(); err != nil {
		return err
	}
	if f.batch, err = openBatch(f.Host); err != nil {
		return err
	}
	go f.run()
	for counts := new(Counts); ; {
		var r request
		if err := errors.Join(replies.Encode(counts), requests.Decode(&r)); err != nil {
			return err
		}
		if counts, err = f.serve(r); err != nil {
			return err
		}
	}
}

func (f *forwarder) serve(r request) (*Counts, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	taken := new(Counts)
	if r.Loss != nil {
		f.loss[r.Host] = *r.Loss
		return taken, nil
	}
	taken, f.counts = f.counts, taken
	overflows, err := f.ring.takeOverflows()
	taken.Overflowed += overflows
	return taken, err
}

// run sleeps in a raw system call, so that Go's scheduler takes no part in the wake-up. A request is served when Go preempts
// this goroutine, as it does every 10 to 20 ms.
func (f *forwarder) run() {
	for {
		began := time.Now()
		f.forward()
		if left := tick - time.Since(began); left > 0 {
			sleep := unix.NsecToTimespec(int64(left))
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&sleep)), 0, 0) // an early tick does no harm
		}
	}
}

// forward sends the new packets from this zone, and those from other zones that are due.
func (f *forwarder) forward() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ; f.seen-f.released < ringFrames && f.ring.hasArrived(f.seen); f.seen++ {
		if !f.crossesZones(f.seen) {
			f.send(f.seen, 0)
		}
	}
	delay := f.RoundTrip / 2
	sentBy, end := time.Now().Add(tick/2-delay).UnixNano(), f.released
	for ; end < f.seen && f.ring.sentAt(end) <= sentBy; end++ {
		if f.crossesZones(end) {
			f.send(end, delay)
		}
	}
	f.flush()
	for ; f.released < end; f.released++ {
		f.ring.release(f.released)
	}
}

// source returns the host that has sent a frame. Each has only its one address.
func source(frame []byte) int { return int(frame[sourceAt]) - 1 }

func (f *forwarder) crossesZones(packet uint64) bool {
	return f.Zones[source(f.ring.frame(packet))] != f.Zones[f.Host]
}

func (f *forwarder) send(packet uint64, delay time.Duration) {
	frame := f.ring.frame(packet)
	if !isLossless(frame) && rand.Float64() >= (1-f.loss[source(frame)].Sent)*(1-f.loss[f.Host].Received) {
		f.counts.Dropped++
		return
	}
	f.batch.add(frame)
	if f.due = append(f.due, f.ring.sentAt(packet)+int64(delay)); len(f.due) == batchPackets {
		f.flush()
	}
}

func isLossless(frame []byte) bool {
	return frame[protocolAt] == unix.IPPROTO_UDP && len(frame) >= portsAt+4 &&
		(binary.BigEndian.Uint16(frame[portsAt:]) == LosslessPort || binary.BigEndian.Uint16(frame[portsAt+2:]) == LosslessPort)
}

func (f *forwarder) flush() {
	f.counts.Overflowed += f.batch.send()
	now := time.Now().UnixNano()
	for _, due := range f.due {
		f.counts.Late.Record(time.Duration(now - due))
	}
	f.due = f.due[:0]
}
