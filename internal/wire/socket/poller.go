//go:build linux || darwin

package socket

import (
	"os"
	"sync"
	"time"
)

// Poller tells a node's event loops which streams have new bytes. Each stream has an owner of type T.
//
// It is edge-triggered: it reports a stream once for each arrival, to one of the goroutines that call Wait. Whoever
// then reads the stream must go on until Stream.Drained reports true.
type Poller[T any] struct {
	kernel kernelPoller

	mu      sync.RWMutex
	streams map[int32]polled[T] // by descriptor; nil once closed
}

type polled[T any] struct {
	stream *Stream
	owner  T
}

// Events is one goroutine's buffer for Wait, which reports at most as many streams as its length.
type Events []kernelEvent

// NewPoller returns a poller without streams.
func NewPoller[T any]() (*Poller[T], error) {
	p := &Poller[T]{streams: map[int32]polled[T]{}}
	return p, p.kernel.open()
}

// Add starts to watch a stream. If the stream has bytes already, Wait reports it.
func (p *Poller[T]) Add(s *Stream, owner T) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.streams == nil {
		return os.ErrClosed
	}
	err := p.kernel.add(s.raw.fd)
	if err == nil {
		p.streams[int32(s.raw.fd)] = polled[T]{s, owner}
	}
	return err
}

// Remove stops watching a stream. Call it before closing the stream.
func (p *Poller[T]) Remove(s *Stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.streams != nil {
		delete(p.streams, int32(s.raw.fd))
		p.kernel.remove(s.raw.fd)
	}
}

// Wait appends the owners of the streams that have new bytes. If there are none, it blocks its thread for up to the
// limit, rounded up to a millisecond. It returns early after Wake, or when the thread gets a signal.
func (p *Poller[T]) Wait(ready []T, events Events, limit time.Duration) []T {
	found := p.kernel.wait(events, limit)
	if len(found) == 0 {
		return ready
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	for i := range found {
		fd, hungUp := found[i].describe()
		if entry, ok := p.streams[fd]; ok {
			if hungUp {
				entry.stream.raw.hungUp.Store(true)
			}
			ready = append(ready, entry.owner)
		}
	}
	return ready
}

// Wake ends one call of Wait: one that is blocked, or else the next.
func (p *Poller[T]) Wake() {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.streams != nil {
		p.kernel.wake()
	}
}

// WakeFD returns the eventfd by which the kernel can do as Wake does, or -1 if the system has none.
func (p *Poller[T]) WakeFD() int { return p.kernel.eventFD() }

// Close frees the poller, once no goroutine calls Wait. The streams stay open.
func (p *Poller[T]) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.streams = nil
	p.kernel.close()
}
