package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	// A link's queue needs no bound in bytes: the protocol bounds what each group has in flight.
	maxQueuedFrames = 4096
	linkWriteBytes  = 256 << 10
	linkIdle        = 5 * time.Second
	dialTimeout     = time.Second
	redialWait      = 50 * time.Millisecond
	// linkTimeout ends a connection that takes no bytes, as a cut one would for minutes.
	linkTimeout = 2 * time.Second
)

type linkKey struct {
	to      shardmap.NodeID
	purpose wire.Purpose
}

// link trades frames with one peer. Heartbeats have a link of their own, so
// that they never wait behind entries. When in trouble it drops frames, which
// the protocol survives.
//
// Either end may dial, and both send on that connection. TCP's acknowledgements
// are then piggybacked on frames, where a one-way connection needs a packet for each.
type link struct {
	node *Node
	linkKey
	due signal

	mu    sync.Mutex
	queue []*host.Frame
	// conn is the connection to send on, if any, and dialedAt is zero if the peer made it.
	conn     net.Conn
	dialedAt time.Time

	out, scratch  []byte
	redialAt      time.Time
	reportedError bool
}

// link is called under the node's lock.
func (n *Node) link(key linkKey) *link {
	l := n.links[key]
	if l == nil {
		l = &link{node: n, linkKey: key, due: newSignal()}
		n.links[key] = l
		n.goroutines.Go(l.run)
	}
	return l
}

// send is called under the node's lock. It wakes no link before all frames are queued, so that a peer's share a packet.
func (n *Node) send(frames []*host.Frame) {
	links := make([]*link, 0, 32)
	for _, f := range frames {
		links = append(links, n.enqueue(f))
	}
	for _, l := range links {
		l.due.raise()
	}
}

func (n *Node) enqueue(f *host.Frame) *link {
	key := linkKey{f.To, wire.Log}
	if f.Heartbeat != nil {
		key.purpose = wire.Heartbeat
	}
	l := n.link(key)
	l.mu.Lock()
	defer l.mu.Unlock()
	if f.Heartbeat != nil {
		l.queue = l.queue[:0] // only the newest matters
	}
	if len(l.queue) < maxQueuedFrames {
		l.queue = append(l.queue, f)
	}
	return l
}

func (l *link) run() {
	defer func() { l.forget(l.current()) }()
	idle := time.NewTicker(linkIdle)
	defer idle.Stop()
	var frames []*host.Frame
	for used := false; ; {
		select {
		case <-l.node.ctx.Done():
			return
		case <-idle.C:
			// A log link stays for as long as its peer gets heartbeats, so that an election needn't dial.
			if !used && l.retire() {
				return
			}
			used = false
			continue
		case <-l.due:
		}
		conn := l.connect()
		l.mu.Lock()
		frames, l.queue = l.queue, frames
		l.mu.Unlock()
		used = true
		if conn != nil {
			l.send(frames)
		}
		frames = slices.Delete(frames, 0, len(frames))
	}
}

func (l *link) retire() bool {
	n := l.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(l.due) > 0 || l.purpose == wire.Log && n.links[linkKey{l.to, wire.Heartbeat}] != nil {
		return false
	}
	delete(n.links, l.linkKey)
	return true
}

func (n *Node) dial(to shardmap.NodeID, purpose wire.Purpose) (net.Conn, error) {
	peer, known := n.shards.Load().Node(to)
	if !known {
		return nil, errors.New("the node is not in this node's map")
	}
	ctx, cancel := context.WithTimeout(n.ctx, dialTimeout)
	defer cancel()
	conn, err := n.config.Dial(ctx, peer, purpose)
	if err != nil {
		return nil, err
	}
	if err := socket.LimitUnacknowledged(conn, linkTimeout); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// connect returns the connection to send on, or nil if there is none to be had.
func (l *link) connect() net.Conn {
	if conn := l.current(); conn != nil {
		return conn
	}
	if !l.node.sleep(time.Until(l.redialAt)) {
		return nil
	}
	if conn := l.current(); conn != nil {
		return conn
	}
	l.redialAt = time.Now().Add(redialWait)
	conn, err := l.node.dial(l.to, l.purpose)
	if err == nil {
		l.offer(conn, true)
		go l.receive(conn)
	} else if !l.reportedError && l.purpose == wire.Heartbeat && l.node.ctx.Err() == nil {
		l.node.log.Warn("can't reach a peer", "peer", l.node.shards.Load().Name(l.to), "error", err)
	}
	l.reportedError = err != nil
	return l.current()
}

func (l *link) current() net.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn
}

// offer takes a new connection. A peer only dials when it has none, so the new
// one wins, unless both ends dialed at once: then that of the lower ID does. The
// loser stays open for a while, for the frames that are on their way.
func (l *link) offer(conn net.Conn, dialed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	crossed := l.conn != nil && (dialed || time.Since(l.dialedAt) < 2*dialTimeout)
	loser := conn
	if !crossed || dialed == (l.node.config.Self < l.to) {
		loser, l.conn, l.dialedAt = l.conn, conn, (time.Time{})
		if dialed {
			l.dialedAt = time.Now()
		}
	}
	if loser != nil {
		time.AfterFunc(linkTimeout, func() { _ = loser.Close() })
	}
}

// forget closes a connection, if there is one, and sends no more on it.
func (l *link) forget(conn net.Conn) {
	if conn == nil {
		return
	}
	l.mu.Lock()
	if l.conn == conn {
		l.conn = nil
	}
	l.mu.Unlock()
	_ = conn.Close()
}

func (l *link) send(frames []*host.Frame) {
	for _, f := range frames {
		for rest, first := f.Messages, true; first || len(rest) > 0; first = false {
			rest = l.encode(f, rest)
			if len(l.out) >= linkWriteBytes && !l.write() {
				return
			}
		}
	}
	if len(l.out) > 0 {
		l.write()
	}
}

// encode appends one wire frame with as many of the messages as fit, and returns the rest.
func (l *link) encode(f *host.Frame, messages []replica.Message) []replica.Message {
	out, start := wire.BeginFrame(l.out)
	out = f.AppendHead(out)
	for ; len(messages) > 0 && len(out)-start < linkWriteBytes; messages = messages[1:] {
		m := &messages[0]
		var err error
		l.scratch, err = l.node.store.Fill(m.Group, m.Entries, l.scratch[:0])
		if err == nil {
			out = m.Append(out)
		} else if errors.Is(err, disk.ErrDamaged) {
			l.node.unreadable(m.Group, err)
		}
	}
	l.out = wire.EndFrame(out, start)
	return messages
}

// write sends what has been encoded, and reports whether it could.
func (l *link) write() bool {
	out := l.out
	l.out = l.out[:0]
	conn := l.connect()
	if conn == nil {
		return false
	}
	err := writeWithin(conn, out, linkTimeout)
	if err != nil {
		l.forget(conn)
	}
	return err == nil
}

func writeWithin(conn net.Conn, data []byte, limit time.Duration) error {
	if err := conn.SetWriteDeadline(time.Now().Add(limit)); err != nil {
		return err
	}
	_, err := conn.Write(data)
	return err
}

func (n *Node) unreadable(group shardmap.ShardID, err error) {
	n.log.Error("a file is damaged; a fresh checkpoint will replace it", "group", group.String(), "error", err)
	n.step(func(h *host.Host) { h.Unreadable(group) })
}
