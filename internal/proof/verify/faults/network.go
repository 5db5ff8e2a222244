package faults

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/wire"
)

// client is the end of a link that is not a node.
const client = -1

// link is one direction between two nodes, by their indexes.
type link struct{ from, to int }

// Network puts a TCP proxy in front of each node, and cuts links between them.
//
// A cut link holds its bytes, as TCP does while packets are lost. So when it
// heals, old messages arrive late, unless the connections are reset first.
type Network struct {
	mu        sync.Mutex
	changed   *sync.Cond
	listeners []net.Listener
	nodeAt    map[string]int // by a proxy's address, which its node advertises
	cut       map[link]bool
	delays    map[int]time.Duration // by the node that sends
	conns     map[*proxied]bool
	closed    bool
	err       error
	running   sync.WaitGroup
}

// proxied is one connection through a proxy.
type proxied struct {
	link         // from its dialer to its target
	near, far    net.Conn
	disconnected bool
}

// NewNetwork returns a network without nodes.
func NewNetwork() *Network {
	n := &Network{nodeAt: map[string]int{}, cut: map[link]bool{}, delays: map[int]time.Duration{}, conns: map[*proxied]bool{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// Add starts a proxy for the next node, and returns the address for it to
// advertise. If it can't, it returns the node's own, and Err says why.
func (n *Network) Add(listen string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	n.mu.Lock()
	defer n.mu.Unlock()
	if err != nil {
		n.err = err
		return listen
	}
	node := len(n.listeners)
	n.listeners = append(n.listeners, listener)
	n.nodeAt[listener.Addr().String()] = node
	n.running.Go(func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil {
				n.running.Go(func() { n.serve(conn, node, listen) })
			}
		}
	})
	return listener.Addr().String()
}

// Err reports a node that has no proxy, and so can't be cut off.
func (n *Network) Err() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.err
}

// Cut stops what one node sends to another, but not the other way.
func (n *Network) Cut(from, to int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut[link{from, to}] = true
}

// Heal restores every link. With reset, the connections that crossed a cut are
// broken, and what they held is lost.
func (n *Network) Heal(reset bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c := range n.conns {
		if reset && (n.cut[c.link] || n.cut[link{c.to, c.from}]) {
			n.disconnect(c)
		}
	}
	clear(n.cut)
	n.changed.Broadcast()
}

// Reset breaks every connection, those of clients too.
func (n *Network) Reset() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c := range n.conns {
		n.disconnect(c)
	}
}

// Close stops the proxies.
func (n *Network) Close() {
	n.mu.Lock()
	n.closed = true
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
	n.mu.Unlock()
	n.Reset()
	n.running.Wait()
}

// disconnect needs n.mu.
func (n *Network) disconnect(c *proxied) {
	c.disconnected = true
	_, _ = c.near.Close(), c.far.Close()
	delete(n.conns, c)
	n.changed.Broadcast()
}

func (n *Network) serve(near net.Conn, node int, listen string) {
	far, err := net.Dial("tcp", listen)
	if err != nil {
		_ = near.Close()
		return
	}
	c := &proxied{link: link{client, node}, near: near, far: far}
	n.mu.Lock()
	n.conns[c] = true
	if n.closed {
		n.disconnect(c)
	}
	n.mu.Unlock()

	// All dialers are on loopback, so only the first request says who is calling.
	var head bytes.Buffer
	request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(near, &head)))
	n.mu.Lock()
	if err == nil {
		if from, isNode := n.nodeAt[request.Header.Get(wire.HeaderFromAddr)]; isNode {
			c.from = from
		}
	}
	n.mu.Unlock()

	n.running.Go(func() { n.pump(c, link{c.to, c.from}, near, far) })
	n.pump(c, c.link, far, io.MultiReader(&head, near))
}

// pump copies one direction of a connection. The end of the stream crosses the
// link like any other news: not while it is cut.
func (n *Network) pump(c *proxied, l link, dst io.Writer, src io.Reader) {
	buffer := make([]byte, 64<<10)
	var line *delayLine // once a delay has begun, all later bytes take it, to keep their order
	for err := error(nil); err == nil; {
		var size int
		size, err = src.Read(buffer)
		n.mu.Lock()
		for n.cut[l] && !c.disconnected {
			n.changed.Wait()
		}
		delay := n.delays[l.from]
		n.mu.Unlock()
		if delay > 0 && line == nil {
			line = newDelayLine(dst, func() { _, _ = c.near.Close(), c.far.Close() })
		}
		if line != nil {
			line.send(buffer[:size], delay)
		} else if _, writeErr := dst.Write(buffer[:size]); writeErr != nil {
			break
		}
	}
	if line != nil {
		line.close()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.disconnect(c)
}
