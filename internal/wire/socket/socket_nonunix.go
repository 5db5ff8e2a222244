//go:build !unix

package socket

import "net"

// Wrap changes nothing here.
func Wrap(conn net.Conn) net.Conn { return conn }

func detachForClient(net.Conn) (Duplex, bool) { return nil, false }
