package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	dialTimeout  = 3 * time.Second
	minRedialGap = 10 * time.Millisecond
	maxRedialGap = 250 * time.Millisecond
)

func (d *dispatcher) connect(p *peer) {
	p.link = &link{peer: p, pipe: newPipe(), used: true}
	d.links = append(d.links, p.link)
	go d.dialAndSend(p.link)
}

func (d *dispatcher) dialAndSend(l *link) {
	conn := d.dial(l)
	if conn == nil {
		return
	}
	defer conn.Close()
	if c := d.client; d == c.reads {
		c.readPipes.Store(l.peer.id, l.pipe)
		defer c.readPipes.CompareAndDelete(l.peer.id, l.pipe)
	}
	go func() { d.connectionLost(l, d.receive(l, conn)) }()
	d.connectionLost(l, l.pipe.send(conn, d.client, l.peer.id))
}

// dial returns nil if the link has ended instead.
func (d *dispatcher) dial(l *link) net.Conn {
	c, p := d.client, l.peer
	var conn net.Conn
	err := errors.New("it has left the cluster")
	if node, ok := c.directory.view().Node(p.id); ok {
		ctx, cancel := context.WithTimeout(c.lifetime, dialTimeout)
		conn, err = c.dialer.Dial(ctx, node.Addr, p.id, wire.Client)
		cancel()
	}

	d.mu.Lock()
	defer d.unlock()
	switch {
	case l.dropped:
		if conn != nil {
			go conn.Close() //nolint:errcheck // nothing was sent on it
		}
		return nil
	case err == nil:
		l.pipe.open(conn)
		l.connected, l.silence, p.down, p.redialGap, p.refusedDial = true, 0, nil, 0, false
		p.predial = false
		c.counters.connections.Add(1)
		return conn
	}
	failure := connectionError(p.name, err)
	if !isAuthError(failure) {
		failure.Retryable = true
		p.down, p.refusedDial = failure, errors.Is(err, syscall.ECONNREFUSED)
		p.redialGap = min(max(2*p.redialGap, minRedialGap), maxRedialGap)
		p.redialAt = now() + p.redialGap
		p.predial = true
		if l.serial > 0 { // a request needed it
			c.directory.suggestRefresh()
		}
	} else {
		p.down, p.predial = nil, false
	}
	d.drop(l, failure)
	return nil
}

func isAuthError(err *api.Error) bool {
	return err.Code == api.CodeUnauthenticated || err.Code == api.CodeForbidden
}

// connectionLost drops a link whose connection has ended, and the one piggybacked on it.
func (d *dispatcher) connectionLost(l *link, err error) {
	reason := connectionError(l.peer.name, err)
	d.mu.Lock()
	if !l.dropped {
		l.peer.predial = true
	}
	d.drop(l, reason)
	d.unlock()
	if piggyback := l.pipe.currentPiggyback(); piggyback != nil {
		w := d.client.writes
		w.mu.Lock()
		w.drop(piggyback, reason)
		w.unlock()
	}
}

// drop closes a link's connection and sends its requests elsewhere.
func (d *dispatcher) drop(l *link, reason *api.Error) {
	if l.dropped {
		return
	}
	l.dropped = true
	l.pipe.close()
	d.links = slices.DeleteFunc(d.links, func(other *link) bool { return other == l })
	if l.piggybacked {
		l.peer.piggyback = nil
	} else {
		l.peer.link = nil
	}
	if l.connected && !l.piggybacked {
		d.client.counters.connections.Add(-1)
	}
	d.sent -= l.live
	for _, tag := range l.liveTags() {
		r := l.slots[tag].request
		rt := r.routing()
		rt.inDoubt = rt.inDoubt || l.connected
		switch {
		case rt.retired:
		case isAuthError(reason):
			d.fail(r, reason)
		default:
			d.retry(r, reason)
		}
	}
}
