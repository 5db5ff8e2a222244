//go:build unix

package socket

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Listener accepts TCP connections that have been through Wrap.
type Listener struct{ net.Listener }

// Accept waits for the next connection.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return Wrap(conn), err
}

// Wrap returns a TCP connection that has been through Direct, and that Detach can take, also from underneath TLS.
// Any other kind of connection comes back as it is.
func Wrap(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &detachable{TCPConn: tcp, direct: Direct(tcp)}
	}
	return conn
}

// detachable reads and writes through a Stream's socket, once it has one.
type detachable struct {
	*net.TCPConn
	direct   net.Conn
	detached atomic.Pointer[rawStream]
}

func (c *detachable) Read(p []byte) (int, error) {
	if raw := c.detached.Load(); raw != nil {
		return raw.Read(p)
	}
	return c.direct.Read(p)
}

func (c *detachable) Write(p []byte) (int, error) {
	if raw := c.detached.Load(); raw != nil {
		return raw.Write(p)
	}
	return c.direct.Write(p)
}

// Close also shuts down the Stream that was made of the connection.
func (c *detachable) Close() error {
	err := c.TCPConn.Close()
	if raw := c.detached.Load(); raw != nil {
		raw.Shutdown()
		return nil
	}
	return err
}

const (
	// sendTimeout ends a stream whose peer takes no bytes.
	sendTimeout = 10 * time.Second
	// ackDelay is how long Linux holds a TCP acknowledgement back, for a packet that might carry it.
	ackDelay = 40 * time.Millisecond
)

// Stream is a connection, plain or TLS, whose reads and writes never block. Go's scheduler doesn't watch it, so a packet
// wakes only whoever waits in a Poller, in Await or in Watch. One goroutine at a time may read, and another write.
type Stream struct {
	io.ReadWriter
	raw rawStream
}

// rawStream is the socket under a Stream.
type rawStream struct {
	fd int
	// file owns fd once Watch has run.
	file *os.File
	// allowance is how much may be read before the next Allow, and drained says that a read has emptied the socket since the last.
	allowance int
	drained   bool
	// hungUp says that the end of the stream waits behind its bytes, so a short read hasn't emptied the socket.
	hungUp atomic.Bool

	mu     sync.RWMutex
	closed bool
	// unsent is what the socket had no room for. While there is any, a goroutine waits for room.
	unsent      []byte
	unsentBytes atomic.Int64
	sent        sync.Cond
	delaysAcks  bool
	wroteAt     time.Time
}

// Detach makes a Stream of a connection that has been through Wrap. The caller then uses and closes only the stream.
func Detach(conn net.Conn) (*Stream, error) {
	inner, ok := innermost(conn).(*detachable)
	if !ok {
		return nil, errors.New("the connection is not a TCP socket from socket.Wrap")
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
	inner.detached.Store(&s.raw)
	// The socket stays open under its other descriptor. An error means that somebody has just closed the connection.
	if err := inner.TCPConn.Close(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func detachForClient(conn net.Conn) (Duplex, bool) {
	stream, err := Detach(conn)
	if err != nil {
		return nil, false
	}
	stream.DelayAcks()
	return stream, true
}

// Read makes no second call after a short one, since that would nearly always find nothing.
func (r *rawStream) Read(p []byte) (int, error) {
	if r.allowance <= 0 || r.drained {
		return 0, ErrNotReady
	}
	p = p[:min(len(p), r.allowance, maxCallBytes)]
	n, err := read(r.fd, p)
	switch {
	case errors.Is(err, unix.EINTR):
		return r.Read(p)
	case errors.Is(err, unix.EAGAIN):
		r.drained = true
		return 0, ErrNotReady
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case n == 0:
		return 0, io.EOF
	}
	r.allowance -= n
	r.drained = n < len(p) && !r.hungUp.Load()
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
		r.delayAck()
		if rest := r.send(p); len(rest) > 0 {
			r.unsent = append(r.unsent, rest...)
			go r.sendRest()
		}
	}
	r.unsentBytes.Store(int64(len(r.unsent)))
	return len(p), nil
}

// DelayAcks lets each write carry the TCP acknowledgement of the reply to the last one. Once Linux has held an
// acknowledgement back in vain it sends them at once, which on a seldom used connection is a third packet for each request.
func (s *Stream) DelayAcks() { s.raw.delaysAcks = true }

func (r *rawStream) delayAck() {
	if !r.delaysAcks {
		return
	}
	now := time.Now()
	if now.Sub(r.wroteAt) >= ackDelay {
		turnOffQuickAck(r.fd)
	}
	r.wroteAt = now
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
		r.unsentBytes.Store(int64(len(r.unsent)))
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
func (s *Stream) Await(deadline time.Time) error { return s.raw.await(unix.POLLIN, deadline) }

// Watch calls receive at once, and then whenever bytes arrive, until it returns an error. receive must read until
// ErrNotReady. The goroutine waits in Go's scheduler, without the read that would only find the socket empty.
//
// So Watch can miss the end of a stream that arrives together with its last bytes, until the next write or Shutdown.
func (s *Stream) Watch(receive func() error) (err error) {
	s.raw.mu.Lock()
	s.raw.file = os.NewFile(uintptr(s.raw.fd), "socket")
	s.raw.mu.Unlock()
	raw, err := s.raw.file.SyscallConn()
	if err != nil {
		return err
	}
	waitErr := raw.Read(func(uintptr) bool {
		s.Allow(math.MaxInt)
		err = receive()
		return err != nil
	})
	return cmp.Or(err, waitErr)
}

// Allow lets the reader take up to so many bytes from the socket, after which reads return ErrNotReady.
func (s *Stream) Allow(bytes int) { s.raw.allowance, s.raw.drained = bytes, false }

// Drained reports whether the reader has emptied the socket since it called Allow.
func (s *Stream) Drained() bool { return s.raw.drained }

// Unsent returns how many written bytes the socket has yet to take.
func (s *Stream) Unsent() int { return int(s.raw.unsentBytes.Load()) }

// AwaitSent waits until the socket has taken all that was written, or has failed.
func (s *Stream) AwaitSent() {
	s.raw.mu.Lock()
	defer s.raw.mu.Unlock()
	for len(s.raw.unsent) > 0 {
		s.raw.sent.Wait()
	}
}

// Shutdown ends the stream from any goroutine. Its reader finds the end, and then closes it.
func (s *Stream) Shutdown() { s.raw.Shutdown() }

func (r *rawStream) Shutdown() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shutdown()
}

func (r *rawStream) shutdown() {
	if !r.closed {
		r.hungUp.Store(true)
		_ = unix.Shutdown(r.fd, unix.SHUT_RDWR) // it fails only if the peer has ended the stream already
	}
	if r.file != nil {
		_ = r.file.SetReadDeadline(time.Unix(1, 0)) // it ends Watch, and fails only once the file is closed
	}
}

// Close is for the reader, once the stream is in no Poller.
func (s *Stream) Close() error {
	s.raw.mu.Lock()
	defer s.raw.mu.Unlock()
	s.raw.shutdown()
	s.raw.closed = true
	if s.raw.file != nil {
		return s.raw.file.Close()
	}
	return unix.Close(s.raw.fd)
}
