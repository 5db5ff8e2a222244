package transport

import (
	"sync"
	"time"

	"github.com/latelydb/lately/internal/fatal"
	"github.com/latelydb/lately/internal/flow"
)

// A check's packets to and from its nodes cost a gateway more than all else. So while it is busy, its checks leave in convoys, which
// share those packets: the first waits convoyWait for others, and then sends them all.
const (
	convoyWait = 500 * time.Microsecond
	// It is busy if minConvoyChecks came in the last convoyWindow, and minConvoyCallers of them were under way at once. Fewer callers may be
	// asking in turn, and would only be slowed.
	convoyWindow, minConvoyChecks, minConvoyCallers = 20 * time.Millisecond, 60, 4
	// A check with less time than minConvoyTimeout leaves at once.
	minConvoyTimeout = 5 * time.Millisecond
)

type convoys struct {
	mu            sync.Mutex
	busy, forming bool
	// underWay counts the checks that have not ended. The rest describes the window that ends at windowEnd.
	underWay, mostUnderWay, checks int
	windowEnd                      flow.Instant
}

// begin counts a check, and reports whether it is to join a convoy.
func (v *convoys) begin(at flow.Instant) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if at >= v.windowEnd {
		v.busy = at < v.windowEnd+convoyWindow && v.checks >= minConvoyChecks && v.mostUnderWay >= minConvoyCallers
		v.windowEnd, v.checks, v.mostUnderWay = at+convoyWindow, 0, 0
	}
	v.checks++
	v.underWay++
	v.mostUnderWay = max(v.mostUnderWay, v.underWay)
	return v.busy
}

func (v *convoys) end() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.underWay--
}

// setForming returns whether a convoy was forming.
func (v *convoys) setForming(forming bool) (was bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	was, v.forming = v.forming, forming
	return was
}

// startBlocking starts a call whose caller waits for it. One that joins a convoy stays in the intake, and the convoy's first
// caller starts all that are there.
func (c *Client) startBlocking(call newCall, inConvoy bool) {
	if !inConvoy || !c.intake.add(call) {
		c.start(call, thisGoroutine)
		return
	}
	if c.convoys.setForming(true) {
		return
	}
	defer fatal.OnPanic()
	time.Sleep(convoyWait)
	c.convoys.setForming(false)
	c.lock(now())
	c.startIntake()
	c.unlock(thisGoroutine)
}
