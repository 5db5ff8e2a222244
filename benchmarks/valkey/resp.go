package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync"
	"time"
)

// commands is a pipeline in Valkey's protocol.
type commands struct {
	bytes []byte
	count int
}

// start begins a command that is to get the given number of arguments.
func (c *commands) start(name string, arguments int) *commands {
	c.count++
	c.bytes = append(strconv.AppendInt(append(c.bytes, '*'), int64(arguments+1), 10), "\r\n"...)
	return c.text(name)
}

func (c *commands) text(s string) *commands { return c.raw([]byte(s)) }

func (c *commands) raw(b []byte) *commands {
	c.bytes = append(strconv.AppendInt(append(c.bytes, '$'), int64(len(b)), 10), "\r\n"...)
	c.bytes = append(append(c.bytes, b...), "\r\n"...)
	return c
}

func (c *commands) number(n int64) *commands {
	var digits [20]byte
	return c.raw(strconv.AppendInt(digits[:0], n, 10))
}

// replies reads from a server. After the first error, every read gives zero.
type replies struct {
	in  *bufio.Reader
	err error
}

const maxReplyBytes = 64 << 10

// header reads one line: an integer, or the length of a string or an array.
func (r *replies) header() (kind byte, n int64) {
	if r.err != nil {
		return 0, 0
	}
	line, err := r.in.ReadSlice('\n')
	switch {
	case err != nil:
		r.err = err
	case len(line) < 3:
		r.err = errors.New("an empty reply")
	case line[0] == '-':
		r.err = errors.New(string(line[1 : len(line)-2]))
	case line[0] != '+':
		n, r.err = strconv.ParseInt(string(line[1:len(line)-2]), 10, 64)
		if r.err == nil {
			return line[0], n
		}
	}
	return 0, 0
}

// integer reads an integer, or the length of an array.
func (r *replies) integer() int64 {
	_, n := r.header()
	return n
}

// bulk reads a string, which is valid until the next read. A null gives nil.
func (r *replies) bulk() []byte { return r.body(r.integer()) }

func (r *replies) body(size int64) []byte {
	if r.err != nil || size < 0 {
		return nil
	}
	var b []byte
	b, r.err = r.in.Peek(int(min(size, maxReplyBytes)) + 2)
	if r.err != nil {
		return nil
	}
	_, r.err = r.in.Discard(len(b))
	return b[:len(b)-2]
}

// skip reads a reply of any kind.
func (r *replies) skip() {
	for left := int64(1); left > 0 && r.err == nil; left-- {
		if kind, n := r.header(); kind == '$' {
			r.body(n)
		} else if kind == '*' {
			left += min(max(n, 0), maxReplyBytes)
		}
	}
}

func newReplies(in io.Reader) *replies { return &replies{in: bufio.NewReaderSize(in, maxReplyBytes)} }

// conn pipelines the requests of many callers. What is sent while a write is
// under way leaves together in the next.
type conn struct {
	socket net.Conn
	wake   chan struct{}

	mu      sync.Mutex
	out     []byte
	waiting []func(*replies)
}

func dial(ctx context.Context, addr string) (*conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	c := &conn{socket: socket, wake: make(chan struct{}, 1)}
	sent := make(chan []func(*replies), 1<<10) // when it is full, requests gather into larger writes
	go c.write(sent)
	go func() {
		r := newReplies(socket)
		for readers := range sent {
			for _, read := range readers {
				read(r)
			}
		}
	}()
	return c, nil
}

// send queues a pipeline. read must consume its replies, and then look at their error.
func (c *conn) send(pipeline []byte, read func(*replies)) {
	c.mu.Lock()
	c.out, c.waiting = append(c.out, pipeline...), append(c.waiting, read)
	c.mu.Unlock()
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *conn) write(sent chan<- []func(*replies)) {
	defer close(sent)
	var out []byte
	for range c.wake {
		c.mu.Lock()
		readers := c.waiting
		out, c.out, c.waiting = c.out, out[:0], nil
		c.mu.Unlock()
		sent <- readers
		_ = c.socket.SetDeadline(time.Now().Add(2 * time.Minute)) // a failure of either shows in the next read
		_, _ = c.socket.Write(out)
	}
}

// ask runs one command whose reply is a string.
func (c *conn) ask(name string, arguments ...string) (reply string, err error) {
	var pipeline commands
	pipeline.start(name, len(arguments))
	for _, argument := range arguments {
		pipeline.text(argument)
	}
	err = c.call(&pipeline, func(r *replies) {
		if kind, n := r.header(); kind == '$' {
			reply = string(r.body(n))
		}
	})
	if err != nil {
		return "", fmt.Errorf("%s: %w", name, err)
	}
	return reply, nil
}

// call sends a pipeline, and returns once read has consumed its replies.
func (c *conn) call(pipeline *commands, read func(*replies)) error {
	done := make(chan error, 1)
	c.send(pipeline.bytes, func(r *replies) {
		read(r)
		done <- r.err
	})
	return <-done
}

// close may be called once nothing more is sent.
func (c *conn) close() {
	close(c.wake)
	_ = c.socket.Close() // nothing is left to lose
}
