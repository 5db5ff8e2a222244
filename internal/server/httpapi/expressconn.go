package httpapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// headBytes holds a check with its head. A longer head is left to net/http.
const headBytes = 4096

const (
	connBusy int32 = iota
	connIdle
	connClosed
)

// expressConn is a connection that an Express has taken over. To the Handler it is also each request's body and
// ResponseWriter.
type expressConn struct {
	server *Express
	conn   net.Conn
	state  atomic.Int32
	remote string
	tls    *tls.ConnectionState

	buffer, unread  []byte // unread is a part of buffer
	heads           headReader
	readBy, writeBy time.Time // the connection's deadlines

	request  *http.Request
	bodyLeft int64
	bodyBy   time.Time

	header           http.Header
	status           int
	started, chunked bool
	broken           bool
}

func newExpressConn(e *Express, conn net.Conn, unread []byte, first *http.Request) *expressConn {
	c := &expressConn{
		server: e, conn: conn, remote: first.RemoteAddr, tls: first.TLS,
		buffer: make([]byte, max(headBytes, len(unread))), request: first.WithContext(context.Background()), header: http.Header{},
	}
	c.unread = c.buffer[:copy(c.buffer, unread)]
	return c
}

// serve runs until the connection is of no more use, or its next request is one for net/http.
func (c *expressConn) serve(h *Handler) (handBack bool) {
	defer func() {
		if cause := recover(); cause != nil { // as net/http does, so that one request can't end a node
			slog.Error("a request caused a panic", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	for c.request != nil {
		r := c.request
		r.Body, r.RemoteAddr, r.TLS = c, c.remote, c.tls
		c.bodyLeft, c.started, c.chunked = r.ContentLength, false, false
		clear(c.header)
		h.serve(c, r)
		if c.chunked {
			c.send([]byte("0\r\n\r\n"))
		}
		if c.broken || c.bodyLeft > 0 || c.header["Connection"] != nil || !c.readHead() {
			return false
		}
	}
	return c.conn.SetDeadline(time.Time{}) == nil
}

// readHead waits for the next request, and sets it to nil unless it is plain.
func (c *expressConn) readHead() bool {
	c.state.Store(connIdle)
	for deadline := deadlineAfter(c.server.IdleTimeout); ; {
		// Some callers end a body with a line break that its length leaves out.
		if c.unread = bytes.TrimLeft(c.unread, "\r\n"); c.server.stopping.Load() {
			return false
		} else if len(c.unread) > 0 {
			break
		} else if !c.fill(deadline) {
			return false
		}
	}
	if !c.state.CompareAndSwap(connIdle, connBusy) {
		return false
	}
	var deadline time.Time
	for {
		r, size, needsMore := c.heads.read(c.unread)
		if !needsMore || len(c.unread) == len(c.buffer) {
			c.request, c.unread = r, c.unread[size:]
			return true
		}
		if deadline.IsZero() {
			deadline = deadlineAfter(c.server.ReadHeaderTimeout)
		}
		if !c.fill(deadline) {
			return false
		}
	}
}

func deadlineAfter(timeout time.Duration) time.Time {
	if timeout <= 0 {
		return time.Time{}
	}
	return time.Now().Add(timeout)
}

func (c *expressConn) fill(deadline time.Time) bool {
	have := copy(c.buffer, c.unread)
	n, err := c.read(c.buffer[have:], deadline)
	c.unread = c.buffer[:have+n]
	return n > 0 || err == nil
}

func (c *expressConn) read(p []byte, deadline time.Time) (int, error) {
	if renew(&c.readBy, deadline) {
		_ = c.conn.SetReadDeadline(c.readBy) // a closed connection fails the read too
	}
	return c.conn.Read(p)
}

// renew reports whether a deadline has to be moved. It allows a little more than is wanted, so that a busy
// connection rarely touches its timer.
func renew(set *time.Time, wanted time.Time) bool {
	const slack = 100 * time.Millisecond
	if !wanted.IsZero() {
		if late := set.Sub(wanted); late >= 0 && late <= slack {
			return false
		}
		wanted = wanted.Add(slack)
	}
	*set = wanted
	return true
}

// Read reads the request's body.
func (c *expressConn) Read(p []byte) (n int, err error) {
	switch p = p[:min(int64(len(p)), c.bodyLeft)]; {
	case len(c.unread) > 0:
		n = copy(p, c.unread)
		c.unread = c.unread[n:]
	case len(p) > 0:
		n, err = c.read(p, c.bodyBy)
	}
	if c.bodyLeft -= int64(n); c.bodyLeft == 0 {
		return n, io.EOF
	} else if err == io.EOF { //nolint:errorlint // a reader returns it bare
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// Close belongs to the request's body.
func (c *expressConn) Close() error { return nil }

func (c *expressConn) SetReadDeadline(deadline time.Time) error {
	c.bodyBy = deadline
	return nil
}

func (c *expressConn) SetWriteDeadline(deadline time.Time) error {
	if renew(&c.writeBy, deadline) {
		return c.conn.SetWriteDeadline(c.writeBy)
	}
	return nil
}

func (c *expressConn) Header() http.Header { return c.header }

func (c *expressConn) WriteHeader(status int) { c.status = status }

// Flush has nothing to do, since Write keeps nothing back.
func (c *expressConn) Flush() {}

var replyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Write sends a part of the reply with one system call. Without a Content-Length, each part is a chunk.
func (c *expressConn) Write(part []byte) (int, error) {
	buffer := replyBuffers.Get().(*[]byte)
	defer replyBuffers.Put(buffer)
	out := (*buffer)[:0]
	if !c.started {
		c.started, c.chunked = true, c.header["Content-Length"] == nil
		out = c.appendHead(out)
	}
	if c.chunked && len(part) > 0 {
		out = append(strconv.AppendInt(out, int64(len(part)), 16), "\r\n"...)
		out = append(append(out, part...), "\r\n"...)
	} else {
		out = append(out, part...)
	}
	if *buffer = out; !c.send(out) {
		return 0, net.ErrClosed
	}
	return len(part), nil
}

func (c *expressConn) send(data []byte) bool {
	if !c.broken {
		_, err := c.conn.Write(data)
		c.broken = err != nil
	}
	return !c.broken
}

// appendHead escapes nothing: a Handler puts no caller's text in a header.
func (c *expressConn) appendHead(out []byte) []byte {
	out = append(strconv.AppendInt(append(out, "HTTP/1.1 "...), int64(c.status), 10), ' ')
	out = append(append(out, http.StatusText(c.status)...), "\r\nDate: "...)
	out = append(append(out, httpDate()...), "\r\n"...)
	for name, values := range c.header {
		out = append(append(append(append(out, name...), ": "...), values[0]...), "\r\n"...)
	}
	if c.chunked {
		out = append(out, "Transfer-Encoding: chunked\r\n"...)
	}
	return append(out, "\r\n"...)
}

type dateText struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[dateText]

func httpDate() string {
	now, date := time.Now(), lastDate.Load()
	if date == nil || date.second != now.Unix() {
		date = &dateText{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(date)
	}
	return date.text
}
