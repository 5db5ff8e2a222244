package socket

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller tells one goroutine which of many streams are ready to read. Each stream has an owner of type T.
type Poller[T any] struct {
	epoll, interrupt int
	events           [128]unix.EpollEvent

	mu      sync.Mutex
	streams map[int32]polled[T] // by descriptor; nil once closed
}

type polled[T any] struct {
	stream *Stream
	owner  T
}

// NewPoller returns errors.ErrUnsupported on systems other than Linux.
func NewPoller[T any]() (*Poller[T], error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	interrupt, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(epoll))
	}
	p := &Poller[T]{epoll: epoll, interrupt: interrupt, streams: map[int32]polled[T]{}}
	if err := p.watch(interrupt); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *Poller[T]) watch(fd int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

// Add hands a stream to the poller's goroutine.
func (p *Poller[T]) Add(s *Stream, owner T) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.streams == nil {
		return os.ErrClosed
	}
	err := p.watch(s.raw.fd)
	if err == nil {
		p.streams[int32(s.raw.fd)] = polled[T]{s, owner}
	}
	return err
}

// Remove is for the poller's goroutine.
func (p *Poller[T]) Remove(s *Stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.streams, int32(s.raw.fd))
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, s.raw.fd, nil) // it can't fail for a stream that was added
}

// Wait appends the owners of the streams that are ready, once there are any. It may also return none, as it does after Interrupt.
func (p *Poller[T]) Wait(ready []T) []T {
	n, _ := unix.EpollWait(p.epoll, p.events[:], -1) // only a signal can make it fail
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range p.events[:max(n, 0)] {
		if found, ok := p.streams[event.Fd]; ok {
			found.stream.raw.allowance = TurnBytes
			ready = append(ready, found.owner)
		}
	}
	return ready
}

// Interrupt makes Wait return at once, from now on.
func (p *Poller[T]) Interrupt() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.streams != nil {
		_, _ = unix.Write(p.interrupt, []byte{7: 1}) // any eight bytes but zeros will do
	}
}

// Close is for the poller's goroutine. It returns the owners of the streams that were left, which stay open.
func (p *Poller[T]) Close() (left []T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, found := range p.streams {
		left = append(left, found.owner)
	}
	p.streams = nil
	_, _ = unix.Close(p.epoll), unix.Close(p.interrupt) // neither holds data
	return left
}

func read(fd int, p []byte) (int, error)  { return transfer(unix.SYS_READ, fd, p) }
func write(fd int, p []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, p) }

// transfer makes a call that can't block, without telling Go's scheduler. See Direct.
func transfer(trap uintptr, fd int, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(trap, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(min(len(p), maxCallBytes)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
