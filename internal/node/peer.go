package node

import (
	"bytes"
	"net"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/host"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	// maxPeerFrameBytes holds the largest entry, and what shares its frame.
	maxPeerFrameBytes = wire.MaxMessageBytes + 8<<20
	framesPerStep     = 16
)

// ServePeer serves a connection from another node until it ends, and closes it.
func (n *Node) ServePeer(conn net.Conn, from shardmap.NodeID, purpose wire.Purpose) {
	if purpose == wire.Pages {
		defer n.closeWithNode(conn)()
		n.servePages(conn)
		return
	}
	var l *link
	n.mu.Lock()
	if !n.closed && socket.LimitUnacknowledged(conn, linkTimeout) == nil {
		l = n.link(linkKey{from, purpose})
		l.offer(conn, false)
	}
	n.mu.Unlock()
	if l == nil {
		_ = conn.Close()
		return
	}
	l.receive(conn)
}

// receive steps the host with each frame until the connection ends, and closes it.
func (l *link) receive(conn net.Conn) {
	n := l.node
	defer n.closeWithNode(conn)()
	defer l.forget(conn)
	in := wire.NewReader(conn, maxPeerFrameBytes)
	frames := make([]host.Frame, framesPerStep)
	for {
		count := 0
		for count == 0 || count < len(frames) && in.Buffered() {
			data, err := in.Next()
			if err != nil {
				return
			}
			f := &frames[count]
			f.From, f.To = l.to, n.config.Self
			// The host keeps the entries, so they can't stay in the reader's buffer.
			if err := f.Decode(bytes.Clone(data)); err != nil {
				n.log.Warn("a peer sent a malformed frame", "peer", n.shards.Load().Name(l.to))
				return
			}
			count++
		}
		n.step(func(h *host.Host) {
			for i := range count {
				h.Receive(&frames[i])
			}
		})
	}
}
