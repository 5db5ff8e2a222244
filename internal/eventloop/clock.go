package eventloop

import (
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/replicaset"
)

// Leases need a clock that runs through suspend, which Go's monotonic clock
// doesn't, and asking the kernel for one is a system call on every read. But a
// suspend also moves the wall clock away from Go's monotonic one. So Go's clock
// is used for as long as those two keep step, and set anew when they don't.
type anchor struct {
	at         time.Time
	wall, boot time.Duration
}

const anchorSlack = time.Millisecond

var clockAnchor atomic.Pointer[anchor]

// systemClock is the machine's clock, for readers.
type systemClock struct{}

func (systemClock) Now() replicaset.Time { return now() }
func (systemClock) Mono() time.Duration  { return now().Mono }

func now() replicaset.Time { return anchoredTime(&clockAnchor, sinceBoot) }

// loopTime is now().Mono for half the cost, since it reads one clock. After a suspend it lags until the next call of now, which each
// poll and each step makes. So it may divide up a loop's time, and must not judge a lease.
func loopTime() time.Duration {
	if a := clockAnchor.Load(); a != nil {
		return a.boot + time.Since(a.at)
	}
	return now().Mono
}

func anchoredTime(current *atomic.Pointer[anchor], readBoot func() time.Duration) replicaset.Time {
	t := time.Now()
	if a := current.Load(); a != nil {
		elapsed := t.Sub(a.at)
		step := time.Duration(t.UnixNano()) - a.wall - elapsed
		if step.Abs() < anchorSlack {
			return replicaset.Time{Mono: a.boot + elapsed, WallMs: t.UnixMilli()}
		}
		current.CompareAndSwap(a, nil) // or loopTime would lag for as long as no new one is good
	}
	// An anchor is only good if nothing came between its two readings. The kernel's own reading is right however long
	// it took, so where the system call is always slow, every caller pays for one.
	boot := readBoot()
	after := time.Now()
	if after.Sub(t) < anchorSlack/10 {
		current.Store(&anchor{t, time.Duration(t.UnixNano()), boot})
	}
	return replicaset.Time{Mono: boot, WallMs: after.UnixMilli()}
}
