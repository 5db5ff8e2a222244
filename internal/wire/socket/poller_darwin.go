package socket

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelPoller is a kqueue, with a user event that interrupts it.
type kernelPoller struct{ kqueue int }

type kernelEvent unix.Kevent_t

func (e *kernelEvent) describe() (fd int32, hungUp bool) {
	if e.Filter == unix.EVFILT_USER {
		return -1, false
	}
	return int32(e.Ident), e.Flags&unix.EV_EOF != 0
}

func (k *kernelPoller) change(event unix.Kevent_t) error {
	_, err := unix.Kevent(k.kqueue, []unix.Kevent_t{event}, nil, nil)
	return os.NewSyscallError("kevent", err)
}

func (k *kernelPoller) open() (err error) {
	k.kqueue, err = unix.Kqueue()
	if err != nil {
		return os.NewSyscallError("kqueue", err)
	}
	if err = k.change(unix.Kevent_t{Filter: unix.EVFILT_USER, Flags: unix.EV_ADD | unix.EV_CLEAR}); err != nil {
		k.close()
	}
	return err
}

func (k *kernelPoller) add(fd int) error {
	return k.change(unix.Kevent_t{Ident: uint64(fd), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD | unix.EV_CLEAR})
}

func (k *kernelPoller) remove(fd int) {
	_ = k.change(unix.Kevent_t{Ident: uint64(fd), Filter: unix.EVFILT_READ, Flags: unix.EV_DELETE}) // it fails only for a descriptor that was never added
}

func (k *kernelPoller) wait(events []kernelEvent, limit time.Duration) []kernelEvent {
	timeout := unix.NsecToTimespec(int64(max(limit, 0)))
	n, err := unix.Kevent(k.kqueue, nil, unsafe.Slice((*unix.Kevent_t)(&events[0]), len(events)), &timeout)
	if err != nil {
		return nil
	}
	return events[:n]
}

func (k *kernelPoller) wake() {
	_ = k.change(unix.Kevent_t{Filter: unix.EVFILT_USER, Fflags: unix.NOTE_TRIGGER}) // it can't fail for the event that open added
}

func (k *kernelPoller) close() { _ = unix.Close(k.kqueue) } // it holds no data

func (*kernelPoller) eventFD() int { return -1 }
