package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// sinceBoot runs through sleep, which Go's own monotonic clock doesn't.
func sinceBoot() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &t); err != nil {
		panic(err) // no lease is safe without it
	}
	return time.Duration(t.Nano())
}

func napUntil(at time.Duration) { time.Sleep(at - sinceBoot()) }
