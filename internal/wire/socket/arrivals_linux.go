package socket

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// TimedListener accepts connections that have been through Direct, and of which Waited and HasHungUp can tell.
func TimedListener(tcp *net.TCPListener) net.Listener {
	if raw, err := tcp.SyscallConn(); err == nil {
		// Its connections inherit the option. Without it they work, and no wait is known.
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
	}
	return timedListener{tcp}
}

type timedListener struct{ *net.TCPListener }

func (l timedListener) Accept() (net.Conn, error) {
	conn, err := l.TCPListener.Accept()
	d, ok := Direct(conn).(*direct)
	if !ok {
		return conn, err
	}
	c := &timedConn{direct: d, listener: l.TCPListener}
	d.reads.try = c.receive
	return c, nil
}

type timedConn struct {
	*direct
	listener *net.TCPListener
	// control is where the kernel puts the time.
	control struct {
		unix.Cmsghdr
		at unix.Timespec
	}
}

// receive takes the place of direction.call.
func (c *timedConn) receive(fd uintptr) bool {
	d := &c.reads
	vector := unix.Iovec{Base: unsafe.SliceData(d.data)}
	vector.SetLen(min(len(d.data), maxCallBytes))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&c.control))}
	message.SetControllen(int(unsafe.Sizeof(c.control)))
	c.control.at = unix.Timespec{}
	for {
		n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), 0)
		if d.moved, d.errno = int(n), errno; errno != unix.EINTR {
			return errno != unix.EAGAIN
		}
	}
}

func (c *timedConn) arrivedAt() time.Time {
	if c.control.at == (unix.Timespec{}) {
		return time.Time{}
	}
	return time.Unix(c.control.at.Unix())
}

func (c *timedConn) setBacklog(connections int) {
	if raw, err := c.listener.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Listen(int(fd), connections) }) // it fails only if the listener has closed
	}
}

func (c *timedConn) hasHungUp() (hungUp bool) {
	_ = c.raw.Control(func(fd uintptr) { // it fails if this end has closed
		polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		n, _ := unix.Poll(polled, 0)
		hungUp = n > 0
	})
	return hungUp
}
