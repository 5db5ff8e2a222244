package eventloop

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// maxBufferedBytes bounds the unfinished requests and untaken replies of all connections together,
// apart from the requests that reserve their memory.
const maxBufferedBytes = 32 << 20

// bufferedConn is a connection that may hold memory while it waits for its client.
type bufferedConn interface {
	Unsent() int
	Shutdown()
}

// connBuffers is one connection's entry in a bufferTracker.
type connBuffers struct {
	conn bufferedConn
	// requestBytes is the size of a buffer that holds part of a request.
	requestBytes atomic.Int64
	listed       atomic.Bool

	// The rest belongs to the tracker's lock.
	counted int
	element *list.Element
}

func (c *connBuffers) bytes() int { return int(c.requestBytes.Load()) + c.conn.Unsent() }

// bufferTracker keeps connections within maxBufferedBytes by closing those that have been silent longest.
// A client that is at work finishes its request, or takes its replies, long before its turn comes.
type bufferTracker struct {
	mu      sync.Mutex
	holders list.List // of *connBuffers, the least recently active first
	total   int
}

// update counts what a connection holds now, and returns how many others it closed to make room.
func (l *bufferTracker) update(c *connBuffers) (closed int) {
	bytes := c.bytes()
	if bytes == 0 && !c.listed.Load() {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(c)
	if bytes == 0 {
		return 0
	}
	c.counted, c.element = bytes, l.holders.PushBack(c)
	c.listed.Store(true)
	l.total += bytes
	for l.total > maxBufferedBytes {
		oldest := l.holders.Front().Value.(*connBuffers)
		l.remove(oldest)
		// A socket takes replies without a word to the tracker, so it may hold nothing by now.
		if oldest.bytes() > 0 {
			oldest.conn.Shutdown()
			closed++
		}
	}
	return closed
}

func (l *bufferTracker) remove(c *connBuffers) {
	if c.element != nil {
		l.holders.Remove(c.element)
		l.total -= c.counted
		c.element = nil
		c.listed.Store(false)
	}
}

func (l *bufferTracker) forget(c *connBuffers) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(c)
}

func (n *Node) countBuffers(c *connBuffers) {
	if closed := n.buffers.update(c); closed > 0 {
		n.metrics.Refused("stalled_connection", closed)
	}
}
