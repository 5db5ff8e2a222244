// Package socket makes the TCP connections of clients and nodes cheap to use.
package socket

import "net"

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
