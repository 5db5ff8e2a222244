package testnet

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A thread of the router looks at its rings once in each tick. It sends a delayed packet at the tick nearest to its due time.
const tick = 100 * time.Microsecond

// These are offsets in a frame whose IP header has no options.
const (
	ipAt       = offloadBytes + 14
	protocolAt = ipAt + 9
	lastByteAt = ipAt + 19 // of the destination's address
	portsAt    = ipAt + 20
)

// lane is one thread of the router. It forwards all that some of the hosts send, so each sender's packets stay in order.
type lane struct {
	zones   []int
	rings   []*ring // of all hosts
	delay   int64   // nanoseconds, one way
	senders []sender
	random  *rand.Rand
	batch   batch
	due     []int64 // of the batch's packets

	mu     sync.Mutex // the lane holds it except while it sleeps
	loss   []Loss
	counts *Counts
}

// sender is a lane's place in one host's ring. Packets before seen have left if they stay in their zone, and those before
// released have all left.
type sender struct {
	*ring
	host           int
	seen, released uint64
}

// Route is the router's process. It reads a Layout and then requests, until their end.
func Route(in io.Reader, out io.Writer) error {
	requests, replies := json.NewDecoder(in), json.NewEncoder(out)
	var layout Layout
	if err := requests.Decode(&layout); err != nil {
		return err
	}
	debug.SetGCPercent(-1) // the lanes allocate nothing, and a collection would stop them all
	runtime.GOMAXPROCS(layout.Threads + 1)
	lanes, err := newLanes(layout)
	if err != nil {
		return err
	}
	for _, l := range lanes {
		go l.run()
	}
	for counts := new(Counts); ; {
		var r request
		if err := errors.Join(replies.Encode(counts), requests.Decode(&r)); err != nil {
			return err
		}
		counts = new(Counts)
		for _, l := range lanes {
			if err := l.serve(r, counts); err != nil {
				return err
			}
		}
	}
}

func newLanes(layout Layout) ([]*lane, error) {
	rings, lanes := make([]*ring, len(layout.Zones)), make([]*lane, layout.Threads)
	for i := range lanes {
		socket, err := openSocket()
		if err != nil {
			return nil, err
		}
		lanes[i] = &lane{
			zones: layout.Zones, rings: rings, delay: int64(layout.RoundTrip / 2), random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
			batch: batch{socket: socket}, loss: make([]Loss, len(rings)), counts: new(Counts),
		}
	}
	for host := range rings {
		var err error
		if rings[host], err = openRing(host); err != nil {
			return nil, err
		}
		l := lanes[host%len(lanes)]
		l.senders = append(l.senders, sender{ring: rings[host], host: host})
	}
	return lanes, nil
}

// serve carries out this lane's part of a request.
func (l *lane) serve(r request, total *Counts) error {
	taken := new(Counts)
	l.mu.Lock()
	if r.Loss != nil {
		l.loss[r.Host] = *r.Loss
		l.mu.Unlock()
		return nil
	}
	taken, l.counts = l.counts, taken
	l.mu.Unlock()
	total.Add(taken)
	for i := range l.senders {
		overflows, err := l.senders[i].takeOverflows()
		if err != nil {
			return err
		}
		total.Overflowed += overflows
	}
	return nil
}

func (l *lane) run() {
	for {
		began := time.Now()
		l.mu.Lock()
		for i := range l.senders {
			l.forward(&l.senders[i])
		}
		l.mu.Unlock()
		// The call is raw, so that Go's scheduler takes no part in the wake-up.
		if left := unix.NsecToTimespec(int64(tick - time.Since(began))); left.Sec == 0 && left.Nsec > 0 {
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&left)), 0, 0) // an early tick does no harm
		}
	}
}

// forward sends a host's new packets that stay in its zone, and those to other zones that are due.
func (l *lane) forward(s *sender) {
	for ; s.seen-s.released < ringFrames && s.hasArrived(s.seen); s.seen++ {
		if to, crosses := l.destination(s, s.seen); !crosses {
			l.send(s, s.seen, to, 0)
		}
	}
	sentBy, end := time.Now().Add(tick/2).UnixNano()-l.delay, s.released
	for ; end < s.seen && s.sentAt(end) <= sentBy; end++ {
		if to, crosses := l.destination(s, end); crosses {
			l.send(s, end, to, l.delay)
		}
	}
	l.flush()
	for ; s.released < end; s.released++ {
		s.release(s.released)
	}
}

// destination returns a packet's host, or -1 if there is none, and whether that is in another zone.
func (l *lane) destination(s *sender, packet uint64) (host int, crosses bool) {
	host = int(s.frame(packet)[lastByteAt]) - 1
	if host < 0 || host >= len(l.zones) {
		return -1, false
	}
	return host, l.zones[host] != l.zones[s.host]
}

func (l *lane) send(s *sender, packet uint64, to int, delay int64) {
	frame := s.frame(packet)
	if to < 0 || !isLossless(frame) && l.random.Float64() >= (1-l.loss[s.host].Sent)*(1-l.loss[to].Received) {
		l.counts.Dropped++
		return
	}
	l.batch.add(frame, l.rings[to].link)
	if l.due = append(l.due, s.sentAt(packet)+delay); len(l.due) == batchPackets {
		l.flush()
	}
}

func isLossless(frame []byte) bool {
	return frame[protocolAt] == unix.IPPROTO_UDP && len(frame) >= portsAt+4 &&
		(binary.BigEndian.Uint16(frame[portsAt:]) == LosslessPort || binary.BigEndian.Uint16(frame[portsAt+2:]) == LosslessPort)
}

func (l *lane) flush() {
	if len(l.due) == 0 {
		return
	}
	l.counts.Overflowed += l.batch.send()
	now := time.Now().UnixNano()
	for _, due := range l.due {
		l.counts.Late.Record(time.Duration(now - due))
	}
	l.due = l.due[:0]
}
