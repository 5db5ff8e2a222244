package transport

import (
	"net"
	"sync"
	"time"
)

const (
	// A send buffer that grew past this is left to the garbage collector.
	maxKeptBuffer = 1 << 20
	// maxRidingBytes bounds the writes that a read can find ahead of it.
	maxRidingBytes = 8 << 10
	// A pipe takes riders for this long after its last read.
	ridersWelcomeFor = 100 * time.Millisecond
)

// pipe is the sending half of a connection. Requests collect in out while the
// sender is waking or writing, and leave together.
//
// A client of a large cluster has only a few updates for each node at a time, and
// a packet costs more than they do. So a pipe of reads also carries one link of
// the writer's, its rider, whose small batches wait for a read to leave with. The
// node's replies to them wait likewise.
//
// Its lock is taken under either lane's.
type pipe struct {
	wake chan struct{}

	mu      sync.Mutex
	conn    net.Conn // nil while dialing
	closed  bool
	out     []byte
	due     bool // out holds something that can't wait
	sending bool // the sender is awake, and will look at out again
	usedAt  instant

	rider       *link
	ridingBytes int // of out
	ridingSince instant
}

func newPipe() *pipe { return &pipe{wake: make(chan struct{}, 1), sending: true} }

// framer is a request or a ping.
type framer interface {
	appendFrame(dst []byte, tag uint64) []byte
}

// add queues a request, which leaves at once if push is set.
func (p *pipe) add(r framer, tag uint64, t instant, push bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.out, p.usedAt = r.appendFrame(p.out, tag), max(p.usedAt, t)
	if push {
		p.push()
	}
}

func (p *pipe) flush() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.out) > 0 {
		p.push()
	}
}

// addRiding leaves a request for the next to take along.
func (p *pipe) addRiding(r framer, tag uint64, t instant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ridingBytes == 0 {
		p.ridingSince = t
	}
	before := len(p.out)
	p.out = r.appendFrame(p.out, tag)
	p.ridingBytes += len(p.out) - before
}

// pushRiders sends the riding requests if they came before the given moment.
func (p *pipe) pushRiders(before instant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ridingBytes > 0 && p.ridingSince < before {
		p.push()
	}
}

func (p *pipe) push() {
	if p.due = true; !p.sending {
		p.sending = true
		signal(p.wake)
	}
}

// board returns the pipe's rider, if there is room for so many more bytes and a read is likely to come soon.
func (p *pipe) board(node *peer, bytes int, t instant) *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || t-p.usedAt > ridersWelcomeFor || p.ridingBytes+bytes > maxRidingBytes {
		return nil
	}
	if p.rider == nil {
		p.rider = &link{peer: node, pipe: p, rides: true, connected: true}
	}
	return p.rider
}

func (p *pipe) currentRider() *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rider
}

func (p *pipe) open(conn net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conn = conn
}

// close ends the sender and the receiver. The sender closes the connection, outside all locks.
func (p *pipe) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed = true; p.conn != nil {
		_ = p.conn.SetDeadline(time.Unix(1, 0)) // frees them from a blocked call
	}
	signal(p.wake)
}

// send writes until the pipe is closed or the connection fails.
func (p *pipe) send(conn net.Conn, counts *counters) error {
	var buffer []byte
	for {
		p.mu.Lock()
		if p.sending = p.due; p.sending {
			buffer, p.out, p.ridingBytes, p.due = p.out, buffer[:0], 0, false
		}
		sending, closed := p.sending, p.closed
		p.mu.Unlock()
		switch {
		case closed:
			return net.ErrClosed
		case !sending:
			<-p.wake
			continue
		}
		counts.flushes.Add(1)
		if _, err := conn.Write(buffer); err != nil {
			return err
		}
		if cap(buffer) > maxKeptBuffer {
			buffer = nil
		}
	}
}
