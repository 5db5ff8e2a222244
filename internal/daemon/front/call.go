package front

import (
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// Call is a request that the front serves itself, and the http.ResponseWriter for its reply. It is valid until its handler returns.
//
// The request's context never ends, even if the caller leaves. Each Write is one write to the connection, so a handler sets
// Content-Length and writes once. Without that header, the reply is chunked. Header values must hold no line break.
type Call struct {
	// Request has no Body, and only its ContentLength gives the size. The handler must not change it.
	Request *http.Request
	Body    []byte
	Conn    net.Conn
	// ReadAt is when the front had read the request.
	ReadAt time.Time

	conn             *conn
	header           http.Header
	status           int
	started, chunked bool
	err              error
}

func (c *Call) run(on *conn, request *http.Request, body []byte) error {
	if clear(c.header); c.header == nil {
		c.header = http.Header{}
	}
	*c = Call{Request: request, Body: body, Conn: on.Conn, ReadAt: time.Now(), conn: on, header: c.header, status: http.StatusOK}
	if on.server.Handle(c); !c.started {
		_, _ = c.Write(nil) // c.err has its error
	}
	if c.chunked && c.err == nil {
		_, c.err = on.Write([]byte("0\r\n\r\n"))
	}
	return c.err
}

// Header implements http.ResponseWriter.
func (c *Call) Header() http.Header { return c.header }

// WriteHeader implements http.ResponseWriter.
func (c *Call) WriteHeader(status int) { c.status = status }

// replyBuffer is where a reply's head is joined to its body. It keeps the Date header of one second.
type replyBuffer struct {
	text, date []byte
	second     int64
}

var replyBuffers = sync.Pool{New: func() any { return new(replyBuffer) }}

// Write implements http.ResponseWriter.
func (c *Call) Write(part []byte) (int, error) {
	if c.err != nil {
		return 0, c.err
	}
	b, now := replyBuffers.Get().(*replyBuffer), time.Now()
	defer replyBuffers.Put(b)
	if b.text = b.text[:0]; !c.started {
		c.started, c.chunked = true, c.header[lengthHeader] == nil
		b.addHead(c, now)
	}
	if c.chunked && len(part) > 0 {
		b.add(strconv.FormatInt(int64(len(part)), 16), "\r\n")
		b.text = append(append(b.text, part...), "\r\n"...)
	} else {
		b.text = append(b.text, part...)
	}
	c.conn.renewDeadlines(now)
	if _, c.err = c.conn.Write(b.text); c.err != nil {
		return 0, c.err
	}
	return len(part), nil
}

func (b *replyBuffer) add(texts ...string) {
	for _, text := range texts {
		b.text = append(b.text, text...)
	}
}

func (b *replyBuffer) addHead(c *Call, now time.Time) {
	if b.second != now.Unix() {
		b.second, b.date = now.Unix(), now.UTC().AppendFormat(b.date[:0], http.TimeFormat)
	}
	b.text = strconv.AppendInt(append(b.text, "HTTP/1.1 "...), int64(c.status), 10)
	b.add(" ", http.StatusText(c.status), "\r\nDate: ")
	b.text = append(b.text, b.date...)
	for name, values := range c.header {
		for _, value := range values {
			b.add("\r\n", name, ": ", value)
		}
	}
	if c.chunked {
		b.add("\r\nTransfer-Encoding: chunked")
	}
	if c.conn.server.closing.Load() {
		b.add("\r\nConnection: close")
	}
	b.add("\r\n\r\n")
}
