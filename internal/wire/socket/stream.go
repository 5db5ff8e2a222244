//go:build unix

package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Listener accepts TCP connections that have been through Direct, and that Detach can take.
type Listener struct{ net.Listener }

// Accept waits for the next connection.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &accepted{TCPConn: tcp, io: Direct(tcp)}, nil
	}
	return conn, err
}

// accepted lets Detach change how a connection reads and writes, underneath TLS.
type accepted struct {
	*net.TCPConn
	io io.ReadWriter
}

func (c *accepted) Read(p []byte) (int, error)  { return c.io.Read(p) }
func (c *accepted) Write(p []byte) (int, error) { return c.io.Write(p) }

// ErrNotReady says that a Stream has nothing more to give until it is ready again. It is temporary, so TLS carries on after it.
var ErrNotReady net.Error = notReady{}

type notReady struct{}

func (notReady) Error() string   { return "nothing to read yet" }
func (notReady) Timeout() bool   { return true }
func (notReady) Temporary() bool { return true }

const (
	// TurnBytes is the most that a Stream reads each time that it is ready, so that a flood on one starves no other.
	TurnBytes = 64 << 10
	// sendTimeout ends a stream whose peer takes no bytes.
	sendTimeout = 10 * time.Second
)

// Stream is a connection, plain or TLS, whose reads and writes never block. Go's scheduler doesn't watch it, so a packet
// wakes only whoever waits in a Poller or in Await. One goroutine at a time may read, and another write.
type Stream struct {
	io.ReadWriter
	raw rawStream
}

// rawStream is the socket under a Stream.
type rawStream struct {
	fd int
	// allowance is how much may be read before the stream must be ready again.
	allowance int

	mu     sync.Mutex
	closed bool
	// unsent is what the socket had no room for. While there is any, a goroutine waits for room.
	unsent []byte
	sent   sync.Cond
}

// Detach makes a Stream of a connection that came from a Listener. Only the stream is then to be used or closed.
func Detach(conn net.Conn) (*Stream, error) {
	inner, ok := innermost(conn).(*accepted)
	if !ok {
		return nil, errors.New("the connection did not come from a socket.Listener")
	}
	raw, err := inner.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &Stream{ReadWriter: conn}
	s.raw.sent.L = &s.raw.mu
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.raw.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, dupErr); err != nil {
		return nil, err
	}
	inner.io = &s.raw
	_ = inner.Close() // the socket stays open, under its other descriptor
	return s, nil
}

// Read makes no second call after a short one, since that would nearly always find nothing.
func (r *rawStream) Read(p []byte) (int, error) {
	if r.allowance <= 0 {
		return 0, ErrNotReady
	}
	p = p[:min(len(p), r.allowance)]
	n, err := read(r.fd, p)
	r.allowance -= n
	if n < len(p) {
		r.allowance = 0
	}
	switch {
	case isTransient(err):
		return 0, ErrNotReady
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func isTransient(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }

// Write takes all of p. A failure ends the stream, which its reader then finds.
func (r *rawStream) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.closed:
		return 0, net.ErrClosed
	case len(r.unsent) > 0:
		r.unsent = append(r.unsent, p...)
	default:
		if rest := r.send(p); len(rest) > 0 {
			r.unsent = append(r.unsent, rest...)
			go r.sendRest()
		}
	}
	return len(p), nil
}

// send writes once, and returns what is left.
func (r *rawStream) send(p []byte) []byte {
	n, err := write(r.fd, p)
	switch {
	case isTransient(err):
		return p
	case err != nil:
		r.shutdown()
		return nil
	}
	return p[n:]
}

func (r *rawStream) sendRest() {
	for more := true; more; {
		err := r.await(unix.POLLOUT, time.Now().Add(sendTimeout))
		r.mu.Lock()
		if err != nil || r.closed {
			r.shutdown()
			r.unsent = nil
		} else {
			r.unsent = r.send(r.unsent)
		}
		more = len(r.unsent) > 0
		if !more {
			r.unsent = nil
			r.sent.Broadcast()
		}
		r.mu.Unlock()
	}
}

// await has Go's scheduler watch a second descriptor of the socket, for as long as the wait lasts.
func (r *rawStream) await(event int16, deadline time.Time) error {
	r.mu.Lock()
	fd, err := -1, net.ErrClosed
	if !r.closed {
		fd, err = unix.FcntlInt(uintptr(r.fd), unix.F_DUPFD_CLOEXEC, 0)
	}
	r.mu.Unlock()
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	raw, err := file.SyscallConn()
	if err := errors.Join(err, file.SetDeadline(deadline)); err != nil {
		return err
	}
	ready := func(fd uintptr) bool {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: event}}, 0)
		return n > 0 || err != nil
	}
	if event == unix.POLLOUT {
		return raw.Write(ready)
	}
	return raw.Read(ready)
}

// Await waits until the stream is ready to read, or else returns os.ErrDeadlineExceeded. It costs more than a Poller does.
func (s *Stream) Await(deadline time.Time) error {
	s.raw.allowance = TurnBytes
	return s.raw.await(unix.POLLIN, deadline)
}

// Limit lowers what may be read until the stream is ready again.
func (s *Stream) Limit(bytes int) { s.raw.allowance = min(s.raw.allowance, bytes) }

// Unsent returns how many written bytes the socket has yet to take.
func (s *Stream) Unsent() int {
	s.raw.mu.Lock()
	defer s.raw.mu.Unlock()
	return len(s.raw.unsent)
}

// AwaitSent waits until the socket has taken all that was written, or has failed.
func (s *Stream) AwaitSent() {
	s.raw.mu.Lock()
	defer s.raw.mu.Unlock()
	for len(s.raw.unsent) > 0 {
		s.raw.sent.Wait()
	}
}

// Shutdown ends the stream from any goroutine. Its reader finds the end, and then closes it.
func (s *Stream) Shutdown() {
	s.raw.mu.Lock()
	defer s.raw.mu.Unlock()
	s.raw.shutdown()
}

func (r *rawStream) shutdown() {
	if !r.closed {
		_ = unix.Shutdown(r.fd, unix.SHUT_RDWR) // it fails only if the peer has ended the stream already
	}
}

// Close is for the reader, once the stream is in no Poller.
func (s *Stream) Close() error {
	s.raw.mu.Lock()
	defer s.raw.mu.Unlock()
	s.raw.shutdown()
	s.raw.closed = true
	return unix.Close(s.raw.fd)
}
