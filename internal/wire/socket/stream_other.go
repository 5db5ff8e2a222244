//go:build unix && !linux

package socket

import (
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"
)

func read(fd int, p []byte) (int, error)  { return unix.Read(fd, p) }
func write(fd int, p []byte) (int, error) { return unix.Write(fd, p) }
func turnOffQuickAck(int)                 {}

// ListenDatagrams fails here, so clients use TCP.
func ListenDatagrams(netip.AddrPort) (Datagrams, *Stream, error) {
	return nil, nil, errors.ErrUnsupported
}

// ListenToSend fails likewise.
func ListenToSend(addr netip.AddrPort, _ int) (Datagrams, *Stream, error) {
	return ListenDatagrams(addr)
}

// ListenDatagramsOfKind fails here, so nodes use TCP.
func ListenDatagramsOfKind(netip.AddrPort, byte, int) (Datagrams, *Stream, error) {
	return nil, nil, errors.ErrUnsupported
}
