package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
)

const (
	// A buffer that grew past this is left to the garbage collector.
	maxKeptBuffer = 1 << 20
	// maxSharedBytes bounds the writes that a read can find ahead of it.
	maxSharedBytes = flow.FullBytes / 8
)

// pipe is the sending half of a connection. Requests collect in out while the
// sender is waking or writing, and leave together.
//
// A small client has only a few updates for each node at a time, and a packet costs
// more than they do. So a pipe of reads also carries a link of the writer's, piggybacked,
// and takes the writer's small batches along when it sends a read.
//
// Its lock is taken under either dispatcher's.
type pipe struct {
	wake chan struct{}
	// piggybackFrom, if not zero, is the instant from which the writer has batches to take along.
	piggybackFrom atomic.Int64

	mu        sync.Mutex
	conn      net.Conn // nil while dialing
	closed    bool
	out       []byte
	sending   bool // the sender is awake, and will look at out again
	corked    bool // out must wait
	usedAt    instant
	piggyback *link
}

func newPipe() *pipe { return &pipe{wake: make(chan struct{}, 1), sending: true} }

// framer is a request or a ping.
type framer interface {
	appendFrame(dst []byte, tag uint64) []byte
}

func (p *pipe) add(r framer, tag uint64, at instant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.out, p.usedAt = r.appendFrame(p.out, tag), max(p.usedAt, at)
	p.wakeSender()
}

func (p *pipe) setCorked(corked bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.corked = corked
	p.wakeSender()
}

func (p *pipe) wakeSender() {
	if !p.sending && !p.corked {
		p.sending = true
		signal(p.wake)
	}
}

// share returns the pipe's piggybacked link, if reads have lately used the pipe and it has room.
func (p *pipe) share(node *peer, at instant) *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || at-p.usedAt > flow.DecayTime || len(p.out) >= maxSharedBytes {
		return nil
	}
	if p.piggyback == nil {
		p.piggyback = &link{peer: node, pipe: p, piggybacked: true, connected: true}
	}
	return p.piggyback
}

func (p *pipe) currentPiggyback() *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.piggyback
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
	p.closed = true
	if p.conn != nil {
		_ = p.conn.SetDeadline(time.Unix(1, 0)) // frees them from a blocked call
	}
	signal(p.wake)
}

// send writes to a node until the pipe is closed or the connection fails.
func (p *pipe) send(conn net.Conn, c *Client, node shardmap.NodeID) error {
	var buffer []byte
	for {
		p.mu.Lock()
		buffer = buffer[:0]
		if !p.corked {
			buffer, p.out = p.out, buffer
		}
		p.sending = len(buffer) > 0
		closed := p.closed
		p.mu.Unlock()
		switch {
		case closed:
			return net.ErrClosed
		case len(buffer) == 0:
			<-p.wake
			from := p.piggybackFrom.Load()
			if from != 0 && now() >= instant(from) && p.piggybackFrom.CompareAndSwap(from, 0) {
				c.writes.piggyback(node)
			}
			continue
		}
		c.counters.flushes.Add(1)
		if _, err := conn.Write(buffer); err != nil {
			return err
		}
		if cap(buffer) > maxKeptBuffer {
			buffer = nil
		}
	}
}
