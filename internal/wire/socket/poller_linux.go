package socket

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller tells one goroutine which of many streams are ready to read. Each stream has an owner of type T.
//
// Its goroutine sleeps in Go's scheduler rather than in a system call, which would keep Go's monitor thread busy.
// So Go watches an epoll instance of ours. That one only watches the instance that has the streams, and only for one
// event each time that the goroutine goes to sleep. Otherwise every packet would wake a thread while it was at work.
type Poller[T any] struct {
	epoll, alarmFD int
	alarm          *os.File
	sleep          syscall.RawConn
	poll           func(uintptr) bool
	events         [128]unix.EpollEvent
	found          int
	alarmSet       bool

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
	alarm, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(epoll))
	}
	p := &Poller[T]{epoll: epoll, alarmFD: alarm, streams: map[int32]polled[T]{}}
	p.poll = p.pollOrSetAlarm
	err = errors.Join(unix.SetNonblock(alarm, true), control(alarm, unix.EPOLL_CTL_ADD, epoll, unix.EPOLLONESHOT))
	p.alarm = os.NewFile(uintptr(alarm), "epoll")
	if err == nil {
		p.sleep, err = p.alarm.SyscallConn()
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func control(epoll, operation, fd int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(fd)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(epoll), uintptr(operation), uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

// collect returns how many events it has put into p.events, without waiting.
func (p *Poller[T]) collect(epoll int) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func (p *Poller[T]) pollOrSetAlarm(uintptr) bool {
	if p.alarmSet {
		p.collect(p.alarmFD) // which turns it off
	}
	p.found = p.collect(p.epoll)
	p.alarmSet = p.found == 0
	if p.alarmSet {
		_ = control(p.alarmFD, unix.EPOLL_CTL_MOD, p.epoll, unix.EPOLLIN|unix.EPOLLONESHOT) // it can't fail for what was added
	}
	return p.found > 0
}

// Add hands a stream to the poller's goroutine.
func (p *Poller[T]) Add(s *Stream, owner T) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.streams == nil {
		return os.ErrClosed
	}
	err := control(p.epoll, unix.EPOLL_CTL_ADD, s.raw.fd, unix.EPOLLIN)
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
	_ = control(p.epoll, unix.EPOLL_CTL_DEL, s.raw.fd, 0) // it can't fail for a stream that was added
}

// Wait appends the owners of the streams that are ready, once there are any. After Interrupt it returns none.
func (p *Poller[T]) Wait(ready []T) []T {
	if p.sleep.Read(p.poll) != nil {
		return ready
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range p.events[:p.found] {
		if found, ok := p.streams[event.Fd]; ok {
			found.stream.raw.allowance = TurnBytes
			ready = append(ready, found.owner)
		}
	}
	return ready
}

// Interrupt makes Wait return at once, from now on.
func (p *Poller[T]) Interrupt() {
	_ = p.alarm.SetReadDeadline(time.Unix(1, 0)) // it fails only once the poller is closed
}

// Close is for the poller's goroutine. It returns the owners of the streams that were left, which stay open.
func (p *Poller[T]) Close() (left []T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, found := range p.streams {
		left = append(left, found.owner)
	}
	p.streams = nil
	_, _ = unix.Close(p.epoll), p.alarm.Close() // neither holds data
	return left
}
