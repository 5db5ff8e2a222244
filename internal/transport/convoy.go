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
	// A gateway that refuses checks answers too few to seem busy, and spends the time between them on refusals. So for a convoyWindow
	// after each refusal, all checks join convoys, which wait overloadedConvoyWait.
	overloadedConvoyWait = 2 * time.Millisecond
)

type convoys struct {
	mu            sync.Mutex
	busy, forming bool
	// underWay counts the checks that have not ended. The rest describes the window that ends at windowEnd.
	underWay, mostUnderWay, checks int
	windowEnd                      flow.Instant
	overloadedUntil                flow.Instant
}

// NoteOverload says that the caller of CheckWithin has refused a check for want of CPU.
func (c *Client) NoteOverload() { c.convoys.noteOverload(now()) }

func (v *convoys) noteOverload(at flow.Instant) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.overloadedUntil = at + convoyWindow
}

func (v *convoys) wait(at flow.Instant) time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	if at < v.overloadedUntil {
		return overloadedConvoyWait
	}
	return convoyWait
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
	return v.busy || at < v.overloadedUntil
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
	time.Sleep(c.convoys.wait(now()))
	c.convoys.setForming(false)
	c.lock(now())
	c.startIntake()
	c.unlock(thisGoroutine)
}
