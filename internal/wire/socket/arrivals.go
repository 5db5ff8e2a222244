package socket

import (
	"net"
	"time"
)

// timed is a connection of a TimedListener.
type timed interface {
	arrivedAt() time.Time
	hasHungUp() bool
	setBacklog(connections int)
}

// Waited returns how long ago the kernel got the bytes that were last read from a connection. It is zero if that isn't known.
// Only the connection's reader may call it.
func Waited(conn net.Conn, now time.Time) time.Duration {
	if c, ok := innermost(conn).(timed); ok && !c.arrivedAt().IsZero() {
		return max(now.Sub(c.arrivedAt()), 0)
	}
	return 0
}

// SetBacklog bounds the connections that wait at the listener which accepted conn. The system's own limit still holds.
func SetBacklog(conn net.Conn, connections int) {
	if c, ok := innermost(conn).(timed); ok {
		c.setBacklog(connections)
	}
}

// HasHungUp reports whether the other end is known to have closed a connection.
func HasHungUp(conn net.Conn) bool {
	c, ok := innermost(conn).(timed)
	return ok && c.hasHungUp()
}
