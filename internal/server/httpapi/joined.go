package httpapi

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
)

// net/http writes through a buffer of 4 KiB, so a reply with a list of items would take two system calls, and wake its
// caller twice. A gateway's plain connections join those writes.

// maxJoinedBytes is the largest reply that is worth copying for that.
const maxJoinedBytes = 32 << 10

type joiningListener struct{ net.Listener }

// plainConn is a TCP connection. net/http must see one with TLS as it is.
type plainConn interface {
	net.Conn
	SetNoDelay(bool) error
	CloseWrite() error
}

func (l joiningListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if plain, ok := conn.(plainConn); ok {
		return &joiningConn{plainConn: plain}, err
	}
	return conn, err
}

// joiningConn is written to by one goroutine, that of its requests.
type joiningConn struct {
	plainConn
	joined *[]byte // nil unless writes are being joined
}

type joiningConnKey struct{}

// withJoiningConn is for an http.Server's ConnContext.
func withJoiningConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, joiningConnKey{}, conn)
}

func (c *joiningConn) Write(data []byte) (int, error) {
	if c.joined == nil {
		return c.plainConn.Write(data)
	}
	*c.joined = append(*c.joined, data...)
	return len(data), nil
}

var joinedBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeLast sends the end of a reply, in one write if its connection can join them.
func (x *exchange) writeLast(rest []byte) error {
	conn, canJoin := x.r.Context().Value(joiningConnKey{}).(*joiningConn)
	if !canJoin || len(rest) > maxJoinedBytes {
		_, err := x.Write(rest)
		return err
	}
	buffer := joinedBuffers.Get().(*[]byte)
	defer joinedBuffers.Put(buffer)
	*buffer, conn.joined = (*buffer)[:0], buffer
	_, err := x.Write(rest)
	err = errors.Join(err, http.NewResponseController(x.w).Flush())
	conn.joined = nil
	if _, writeErr := conn.Write(*buffer); writeErr != nil {
		return errors.Join(writeErr, conn.Close()) // net/http believes that the reply has gone
	}
	return err
}
