//go:build !linux

package socket

import (
	"errors"
	"net"
	"time"
)

// Direct changes nothing here.
func Direct(conn net.Conn) net.Conn { return conn }

// LimitUnacknowledged does nothing here, so a healed link may take longer to resume.
func LimitUnacknowledged(net.Conn, time.Duration) error { return nil }

func hasHungUp(net.Conn) bool { return false }

// DialDatagrams fails here, so clients use TCP.
func DialDatagrams() (ClientDatagrams, error) { return nil, errors.ErrUnsupported }

// PacketBuffer holds nothing here.
type PacketBuffer struct{}

// TimedListener changes nothing here, so no wait is known.
func TimedListener(tcp *net.TCPListener) net.Listener { return tcp }
