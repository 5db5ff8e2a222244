package load

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleeper sleeps on a timerfd. An idle Go process rounds its own timers up to a
// millisecond, which would be most of a check's wait; a descriptor wakes it on time.
type sleeper struct {
	*os.File
	raw syscall.RawConn
}

func newSleeper() (*sleeper, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("creating a timer: %w", err)
	}
	s := &sleeper{File: os.NewFile(uintptr(fd), "timer")}
	s.raw, err = s.SyscallConn()
	return s, err
}

// Sleep needs a positive duration. Setting the timer clears its last expiry, so
// nothing is read. The call is raw, as an ordinary one would wake Go's monitor thread each time.
func (s *sleeper) Sleep(d time.Duration) error {
	var set bool
	var errno syscall.Errno
	err := s.raw.Read(func(fd uintptr) (over bool) {
		if set {
			return true
		}
		due := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
		_, _, errno = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&due)), 0, 0, 0)
		set = true
		return errno != 0
	})
	if errno != 0 {
		return fmt.Errorf("setting a timer: %w", errno)
	}
	return err
}
