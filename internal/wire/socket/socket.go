// Package socket tunes the TCP connections of clients and nodes.
package socket

import "net"

// Listener accepts connections that have been through Direct.
type Listener struct{ net.Listener }

// Accept waits for the next connection.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Direct(conn), nil
}
