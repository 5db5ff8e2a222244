package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasHungUp reports whether the other end has closed a connection, though its bytes may still be unread.
func hasHungUp(conn net.Conn) (closed bool) {
	tcp, ok := innermost(conn).(*detachable)
	if !ok {
		return false
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // after an error, the first read tells
			n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			closed = n > 0
		})
	}
	return closed
}
