package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sinceBoot runs through suspend, which Go's own monotonic clock doesn't.
func sinceBoot() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &t); err != nil {
		panic(err) // no lease is safe without it
	}
	return time.Duration(t.Nano())
}

// napUntil blocks the thread until sinceBoot has reached a time, or a signal comes. As in the poller, Go's scheduler isn't told.
func napUntil(at time.Duration) {
	until := unix.NsecToTimespec(int64(at))
	_, _, _ = unix.RawSyscall6(unix.SYS_CLOCK_NANOSLEEP, unix.CLOCK_BOOTTIME, unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&until)), 0, 0, 0)
}
