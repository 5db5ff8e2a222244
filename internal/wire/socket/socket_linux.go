package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Direct returns a TCP connection whose reads and writes don't tell Go's
// scheduler that they are system calls. They can't block, and telling it wakes
// its monitor thread, which in a mostly idle process costs more than the call.
// Any other kind of connection comes back as it is.
func Direct(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	d := &direct{TCPConn: tcp, raw: raw}
	d.reads.trap, d.reads.try = unix.SYS_RECVFROM, d.reads.call
	d.writes.trap, d.writes.try = unix.SYS_SENDTO, d.writes.call
	return d
}

type direct struct {
	*net.TCPConn
	raw           syscall.RawConn
	reads, writes direction
}

// direction holds the arguments and results of one call, so that none allocates.
type direction struct {
	sync.Mutex
	trap  uintptr
	try   func(fd uintptr) bool
	data  []byte
	moved int
	errno syscall.Errno
}

// transfer sends or receives without blocking, and without telling Go's scheduler. Unlike write and read, these calls
// skip the kernel's checks for files.
func transfer(trap, fd uintptr, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(min(len(p), maxCallBytes)), 0, 0, 0)
	return int(n), errno
}

func read(fd int, p []byte) (int, error)  { return result(transfer(unix.SYS_RECVFROM, uintptr(fd), p)) }
func write(fd int, p []byte) (int, error) { return result(transfer(unix.SYS_SENDTO, uintptr(fd), p)) }

func result(n int, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return n, nil
}

// call reports false if the socket isn't ready.
func (d *direction) call(fd uintptr) bool {
	for {
		d.moved, d.errno = transfer(d.trap, fd, d.data)
		if d.errno != unix.EINTR {
			return d.errno != unix.EAGAIN
		}
	}
}

func (c *direct) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	d := &c.reads
	d.Lock()
	defer d.Unlock()
	d.data = p
	err := c.raw.Read(d.try)
	d.data = nil
	switch {
	case err != nil || d.errno != 0:
		return 0, c.failure("read", err, d.errno)
	case d.moved == 0:
		return 0, io.EOF
	}
	return d.moved, nil
}

func (c *direct) Write(p []byte) (written int, _ error) {
	d := &c.writes
	d.Lock()
	defer d.Unlock()
	for ; written < len(p); written += d.moved {
		d.data = p[written:]
		err := c.raw.Write(d.try)
		d.data = nil
		if err != nil || d.errno != 0 {
			return written, c.failure("write", err, d.errno)
		}
	}
	return written, nil
}

func turnOffQuickAck(fd int) {
	var off int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
}

// failure words an error as package net would. net/http looks at its Op.
func (c *direct) failure(op string, waiting error, errno syscall.Errno) error {
	cause := errors.Unwrap(waiting)
	if cause == nil {
		cause = os.NewSyscallError(op, errno)
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

// LimitUnacknowledged ends the connection once sent bytes have gone unacknowledged
// for so long. Otherwise TCP's back-off would keep a healed link silent for
// about as long as it was cut.
func LimitUnacknowledged(conn net.Conn, limit time.Duration) error {
	tcp, ok := innermost(conn).(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
