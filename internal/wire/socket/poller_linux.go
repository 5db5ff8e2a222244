package socket

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelPoller is an epoll instance, with an eventfd that interrupts it.
type kernelPoller struct{ epoll, wakeFD int }

type kernelEvent unix.EpollEvent

func (e *kernelEvent) describe() (fd int32, hungUp bool) {
	return e.Fd, e.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
}

func (k *kernelPoller) open() (err error) {
	k.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	k.wakeFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return errors.Join(os.NewSyscallError("eventfd", err), unix.Close(k.epoll))
	}
	// Each write to an eventfd is a new edge, so nothing needs to read it.
	if err = k.add(k.wakeFD); err != nil {
		k.close()
	}
	return err
}

func (k *kernelPoller) add(fd int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(k.epoll, unix.EPOLL_CTL_ADD, fd, &event))
}

func (k *kernelPoller) remove(fd int) {
	_ = unix.EpollCtl(k.epoll, unix.EPOLL_CTL_DEL, fd, nil) // it fails only for a descriptor that was never added
}

// wait blocks without telling Go's scheduler, so the goroutine keeps its thread and a wake-up costs one system call.
// The garbage collector can still stop it: the runtime's preemption signal ends the call with EINTR.
func (k *kernelPoller) wait(events []kernelEvent, limit time.Duration) []kernelEvent {
	milliseconds := (max(limit, 0) + time.Millisecond - 1) / time.Millisecond
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(k.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(milliseconds), 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:n]
}

func (k *kernelPoller) wake() {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(k.wakeFD), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one)) // the counter can't overflow
}

func (k *kernelPoller) close() { _, _ = unix.Close(k.epoll), unix.Close(k.wakeFD) } // neither holds data

func (k *kernelPoller) eventFD() int { return k.wakeFD }
