package socket

import (
	"net"
	"runtime"
)

// LiveListener drops the connections whose callers have already hung up. A node that was frozen finds thousands of those, and each
// would cost it a TLS handshake. It is only for TLS, since a caller without it may close its half and still await the reply.
type LiveListener struct{ net.Listener }

// Accept waits for the next connection that is still open.
func (l LiveListener) Accept() (net.Conn, error) {
	for {
		// Each connection gets a goroutine. A backlog's hundreds would all be in the scheduler's queue, ahead of an event loop.
		runtime.Gosched()
		conn, err := l.Listener.Accept()
		if err != nil || !hasHungUp(conn) {
			return conn, err
		}
		_ = conn.Close() // nothing was sent
	}
}
