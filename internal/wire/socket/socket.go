// Package socket makes the TCP connections of clients and nodes cheap to use.
package socket

import "net"

// maxCallBytes keeps a call short, since the garbage collector can't interrupt it.
const maxCallBytes = 256 << 10

// innermost returns the connection under TLS and any other wrappers.
func innermost(conn net.Conn) net.Conn {
	for {
		wrapper, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			return conn
		}
		conn = wrapper.NetConn()
	}
}

// ErrNotReady says that a Stream has nothing more to give until it is ready again. It is temporary, so TLS carries on after it.
var ErrNotReady net.Error = notReady{}

type notReady struct{}

func (notReady) Error() string   { return "nothing to read yet" }
func (notReady) Timeout() bool   { return true }
func (notReady) Temporary() bool { return true }
