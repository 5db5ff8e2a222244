package socket

import "net"

// LimitUnconfirmedBytes keeps a TCP connection from having much more than so many bytes on their way.
func LimitUnconfirmedBytes(conn net.Conn, bytes int) error {
	if tcp, ok := innermost(conn).(interface{ SetWriteBuffer(int) error }); ok {
		return tcp.SetWriteBuffer(bytes / 2) // Linux doubles it
	}
	return nil
}
