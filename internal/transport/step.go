package transport

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/flow"
)

var clockOrigin = time.Now().Add(-time.Second) // so that no reading is zero

// now reads the monotonic clock.
func now() flow.Instant { return time.Since(clockOrigin) }

// lock begins a step of the client's state machine, and returns that.
func (c *Client) lock(at flow.Instant) *client.Client {
	c.mu.Lock()
	c.core.Advance(at)
	c.core.SetView(c.directory.view())
	return c.core
}

// sender says which goroutine writes a step's requests to the sockets.
type sender bool

const (
	// thisGoroutine spares a wake-up. It suits a goroutine that is about to wait anyway.
	thisGoroutine sender = true
	// flusher lets a caller that starts many calls in a row go on, and their requests share packets.
	flusher sender = false
)

// unlock ends a step and carries out its output. System calls and callbacks happen outside the lock.
func (c *Client) unlock(by sender) {
	out := c.core.Flush()
	for _, conn := range out.Dial {
		conn.Shell = &connection{core: conn}
		go c.runConnection(conn.Shell.(*connection))
	}
	for _, conn := range out.Close {
		conn.Shell.(*connection).drop()
	}
	if out.Refresh != (client.Refresh{}) {
		c.directory.request(out.Refresh)
	}
	c.setTimer(out.TickAt)

	var space [8]*connection
	writing := space[:0]
	for _, conn := range out.Send {
		if shell := conn.Shell.(*connection); by == thisGoroutine && shell.beginWrite(c.core) {
			writing = append(writing, shell)
		} else {
			c.unflushed = append(c.unflushed, shell)
		}
	}
	wakeFlusher := len(c.unflushed) > 0 && !c.flusherAwake
	c.flusherAwake = c.flusherAwake || wakeFlusher
	finished := out.Finished
	c.mu.Unlock()

	if wakeFlusher {
		signal(c.flushDue)
	}
	for _, conn := range writing {
		conn.write()
	}
	finished.Finish()
}

// setTimer moves the timer forward whenever it must. It moves it back only if that spares a wake-up in the near future.
func (c *Client) setTimer(due flow.Instant) {
	const nearFuture = 20 * time.Millisecond
	if due == c.tickAt {
		return
	}
	if at := c.core.Now(); due < c.tickAt || c.tickAt-at < nearFuture {
		c.tickAt = due
		c.timer.Reset(due - at)
	}
}

func (c *Client) onTimer() {
	core := c.lock(now())
	c.tickAt = flow.Never
	core.Tick()
	c.unlock(thisGoroutine)
}

// runFlusher writes the requests that their own goroutines have left to it, until the client is closed.
func (c *Client) runFlusher() {
	var waiting []*connection
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-c.flushDue:
		}
		for {
			c.mu.Lock()
			waiting, c.unflushed = c.unflushed, waiting
			c.flusherAwake = len(waiting) > 0
			c.mu.Unlock()
			if len(waiting) == 0 {
				break
			}
			for _, conn := range waiting {
				conn.writing.Lock() // another goroutine may be in the middle of a write
				c.mu.Lock()
				conn.frames = c.core.TakeFrames(conn.core, conn.frames)
				c.mu.Unlock()
				conn.write()
			}
			waiting = slices.Delete(waiting, 0, len(waiting))
		}
	}
}

// signal wakes the goroutine that receives from a channel of capacity 1.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
