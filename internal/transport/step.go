package transport

import (
	"context"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/client"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
)

var clockOrigin = time.Now().Add(-time.Second) // so that no reading is zero

// now reads the monotonic clock.
func now() flow.Instant { return time.Since(clockOrigin) }

// lock begins a step of the client's state machine, and returns that. A function that calls it on a caller's goroutine
// defers fatal.OnPanic, or the caller could recover a panic and leave the lock held.
func (c *Client) lock(at flow.Instant) *client.Client {
	c.mu.Lock()
	c.beginStep(at)
	return c.core
}

// beginStep runs under the client's lock.
func (c *Client) beginStep(at flow.Instant) {
	c.core.Advance(at)
	c.core.SetView(c.directory.view())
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
	c.core.EndStep(now())
	out := c.core.Flush()
	for _, conn := range out.Dial {
		ctx, cancel := context.WithCancel(c.lifetime)
		shell := &connection{core: conn, cancel: cancel, relay: make(chan shardmap.NodeID, 1), relayAfter: conn.RelayAfter}
		if conn.Shell = shell; conn.Relay != 0 {
			shell.relay <- conn.Relay
		}
		go c.runConnection(ctx, shell)
	}
	for _, conn := range out.Relay {
		conn.Shell.(*connection).relay <- conn.Relay
	}
	for _, conn := range out.Close {
		conn.Shell.(*connection).drop()
	}
	for _, conn := range out.Suspect {
		shell := conn.Shell.(*connection)
		go c.endIfForgotten(shell, shell.reads.Load())
	}
	if out.Refresh != (client.Refresh{}) {
		c.directory.request(out.Refresh)
	}
	if out.MapChanges != nil {
		c.directory.takeChanges(out.MapChanges)
	}
	c.setTimer(out.TickAt)
	if c.onConnected != nil && !c.core.Connecting() {
		c.onConnected()
		c.onConnected = nil
	}

	for _, conn := range out.Send {
		c.unflushed = append(c.unflushed, conn.Shell.(*connection))
	}
	var space [8]*connection
	writing := space[:0]
	sendsDatagrams := by == thisGoroutine && c.datagrams.queued
	if by == thisGoroutine {
		writing, c.datagrams.queued = c.beginWrites(writing), false
	}
	wakeFlusher := len(c.unflushed) > 0 || c.datagrams.queued
	finished := out.Finished
	c.mu.Unlock()

	if wakeFlusher {
		signal(c.flushDue)
	}
	if sendsDatagrams {
		c.datagrams.socket.Flush()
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

// onTimer first reads the datagrams that have come. In a process that is short of CPU, Go runs timers long before it looks
// at sockets, and the nodes would seem silent.
func (c *Client) onTimer() {
	growStack(0)
	c.mu.Lock()
	udp := c.datagrams.socket
	c.mu.Unlock()
	if udp != nil {
		c.receiveDatagrams(udp)
	}
	core := c.lock(now())
	c.tickAt = flow.Never
	core.Tick()
	c.unlock(thisGoroutine)
}

// growStack makes a new goroutine's stack large enough for a step. Go would otherwise copy it several times, deep within the step.
//
//go:noinline
func growStack(at int) byte {
	var room [6 << 10]byte
	return room[at]
}

// runFlusher starts the calls and writes the requests that other goroutines have left to it, until the client is closed.
func (c *Client) runFlusher() {
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-c.flushDue:
			c.lock(now())
			c.startIntake()
			c.unlock(thisGoroutine)
		}
	}
}

// beginWrites takes the frames of the unflushed connections, and appends those on which the caller is to call write.
// It runs under the client's lock.
func (c *Client) beginWrites(writing []*connection) []*connection {
	for _, conn := range c.unflushed {
		if conn.writing.TryLock() {
			conn.frames = c.core.TakeFrames(conn.core, conn.frames)
			writing = append(writing, conn)
		} else {
			go c.writeWhenFree(conn)
		}
	}
	c.unflushed = slices.Delete(c.unflushed, 0, len(c.unflushed))
	return writing
}

// writeWhenFree waits for the goroutine that is writing to a connection, and then sends all that has gathered meanwhile.
func (c *Client) writeWhenFree(conn *connection) {
	conn.writing.Lock()
	c.mu.Lock()
	conn.frames = c.core.TakeFrames(conn.core, conn.frames)
	c.mu.Unlock()
	conn.write()
}

// signal wakes the goroutine that receives from a channel of capacity 1.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
