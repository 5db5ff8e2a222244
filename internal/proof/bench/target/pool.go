package target

import (
	"bufio"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/wire/socket"
)

// With more than maxConnections in each process, the kernel would spend the load's time searching for free ports.
const maxConnections = 512

// A dial costs the load as much as five requests. With more than maxDials under way, it would read replies too late, hang up, and dial again.
const maxDials = 16

// pool sends what http.Transport would: HTTP/1.1 on kept connections, one request at a time on each, the last used
// first. But a request leaves from its caller's goroutine and needs no other, so that waits are the server's and
// not the load's. Through package jsonhttp, as all other calls go, the load would add to the p99 that it measures:
// journal/json-front.md has the figures.
type pool struct {
	addr string

	mu      sync.Mutex
	open    int // with those that are being dialed
	dials   int
	idle    []*connection
	waiting []*request
}

const noReply, neverSent = 0, -1

type request struct {
	text []byte
	// It waits for a connection until sendBy. Its caller hangs up once timeout has passed since it was sent.
	sendBy  time.Time
	timeout time.Duration
	// done gets an HTTP status, noReply or neverSent. body is valid until it returns.
	done func(status int, body []byte)
}

type connection struct {
	net.Conn
	current *request // guarded by the pool's lock
}

// post doesn't wait for the reply.
func (p *pool) post(path string, body []byte, timeout time.Duration, done func(status int, body []byte)) {
	text := make([]byte, 0, 160+len(body))
	for _, part := range [...]string{"POST ", path, " HTTP/1.1\r\nHost: ", p.addr, "\r\nUser-Agent: lately-bench\r\nContent-Length: "} {
		text = append(text, part...)
	}
	text = append(strconv.AppendInt(text, int64(len(body)), 10), "\r\nContent-Type: application/json\r\n\r\n"...)
	p.dispatch(&request{append(text, body...), time.Now().Add(timeout), timeout, done})
}

func (p *pool) dispatch(r *request) {
	var c *connection
	p.mu.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		c, p.idle = p.idle[last], p.idle[:last]
		c.current = r
	} else {
		p.waiting = append(p.waiting, r)
		p.dialIfNeeded()
	}
	p.mu.Unlock()
	if c != nil {
		c.send(r)
	}
}

func (c *connection) send(r *request) {
	_ = c.SetDeadline(time.Now().Add(r.timeout)) // a closed connection fails the write too
	if _, err := c.Write(r.text); err != nil {
		_ = c.Close() // its reader reports the failure
	}
}

// dialIfNeeded runs under the pool's lock.
func (p *pool) dialIfNeeded() {
	for p.open < maxConnections && p.dials < min(len(p.waiting), maxDials) {
		p.open++
		p.dials++
		go p.run(p.waiting[len(p.waiting)-1].timeout)
	}
}

// run is the life of one connection. A dial that fails takes one request with it.
func (p *pool) run(dialTimeout time.Duration) {
	dialed, err := (&net.Dialer{Timeout: dialTimeout, KeepAlive: -1}).Dial("tcp", p.addr)
	c := &connection{Conn: socket.Direct(dialed)}
	p.mu.Lock()
	if p.dials--; err == nil {
		p.free(c)
	} else {
		c.current = p.next()
	}
	first := c.current
	p.dialIfNeeded()
	p.mu.Unlock()
	if err == nil {
		if first != nil {
			c.send(first)
		}
		p.readReplies(c)
		_ = c.Close() // it has failed, or been asked to
	}
	p.mu.Lock()
	p.open--
	p.idle = slices.DeleteFunc(p.idle, func(other *connection) bool { return other == c })
	unanswered := c.current
	p.dialIfNeeded()
	p.mu.Unlock()
	if unanswered != nil {
		unanswered.done(noReply, nil)
	}
}

// free gives a connection its next request, or leaves it idle. It runs under the pool's lock.
func (p *pool) free(c *connection) {
	if c.current = p.next(); c.current == nil {
		p.idle = append(p.idle, c)
	}
}

// next fails the waiting requests whose time is up, and returns the newest. Separate callers share no queue. If the pool sent the
// oldest, then once it was behind every request would leave too late to count as answered.
func (p *pool) next() (r *request) {
	for len(p.waiting) > 0 && time.Until(p.waiting[0].sendBy) <= 0 {
		go p.waiting[0].done(neverSent, nil)
		p.waiting = p.waiting[1:]
	}
	if last := len(p.waiting) - 1; last >= 0 {
		r, p.waiting = p.waiting[last], p.waiting[:last]
	}
	return r
}

var replyReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 16<<10) }}

func (p *pool) readReplies(c *connection) {
	in := replyReaders.Get().(*bufio.Reader)
	defer replyReaders.Put(in)
	in.Reset(c.Conn)
	for {
		response, err := readReply(in)
		if err != nil {
			return
		}
		_ = c.SetDeadline(time.Time{}) // as in send
		p.mu.Lock()
		answered := c.current
		c.current = nil
		if answered != nil && !response.closes {
			p.free(c)
		}
		next := c.current
		p.mu.Unlock()
		if answered == nil {
			return
		}
		if next != nil {
			c.send(next)
		}
		answered.done(response.status, response.body)
		if response.closes {
			return
		}
	}
}

func (p *pool) closeIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		_ = c.Close() // nothing is in flight
	}
}
