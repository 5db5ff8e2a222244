package socket

import (
	"io"
	"net"
	"sync"
)

// Duplex is a client's connection. Write never blocks and takes all of its bytes. A failed write ends the connection,
// which Watch then reports.
type Duplex interface {
	io.ReadWriter
	// AwaitSent waits until the network has taken all that was written, or the connection has failed.
	AwaitSent()
	// Watch calls receive until it returns an error. receive reads until Read fails, and returns nil for ErrNotReady.
	Watch(receive func() error) error
	// Shutdown ends Watch from any goroutine.
	Shutdown()
	// Close is for the goroutine that called Watch, once that has returned.
	Close() error
}

// NewDuplex takes over a connection. One from Config.DialContext need not be a socket, and then gets a goroutine
// for its writes.
func NewDuplex(conn net.Conn) Duplex {
	if stream, ok := detachForClient(conn); ok {
		return stream
	}
	d := &blockingDuplex{Conn: conn}
	d.sent.L = &d.mu
	return d
}

type blockingDuplex struct {
	net.Conn

	mu      sync.Mutex
	unsent  []byte
	writing bool
	sent    sync.Cond
}

func (d *blockingDuplex) Write(p []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unsent = append(d.unsent, p...)
	if !d.writing {
		d.writing = true
		go d.writeUnsent()
	}
	return len(p), nil
}

func (d *blockingDuplex) writeUnsent() {
	for {
		d.mu.Lock()
		bytes := d.unsent
		d.unsent = nil
		d.writing = len(bytes) > 0
		d.mu.Unlock()
		if len(bytes) == 0 {
			d.sent.Broadcast()
			return
		}
		if _, err := d.Conn.Write(bytes); err != nil {
			d.Shutdown()
		}
	}
}

func (d *blockingDuplex) AwaitSent() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.writing {
		d.sent.Wait()
	}
}

func (d *blockingDuplex) Watch(receive func() error) error { return receive() }

// Shutdown closes the connection underneath TLS, whose own Close would first wait to send an alert.
func (d *blockingDuplex) Shutdown() { _ = innermost(d.Conn).Close() } // it fails only if it was closed before

func (d *blockingDuplex) Close() error {
	d.Shutdown()
	return nil
}
