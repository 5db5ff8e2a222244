package eventloop

import (
	"errors"
	"net"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/socket"
)

// maxPeerFrameBytes holds the largest entry, and what shares its frame.
const maxPeerFrameBytes = wire.MaxMessageBytes + 8<<20

// ServePeer serves a connection from another node until it ends, and closes it.
func (n *Node) ServePeer(conn net.Conn, from shardmap.NodeID, lineage shardmap.Lineage, purpose wire.Purpose) {
	if purpose == wire.Pages {
		defer n.closeWithNode(conn)()
		n.servePages(conn, from, lineage)
		return
	}
	if socket.LimitUnacknowledged(conn, linkTimeout) != nil {
		_ = conn.Close()
		return
	}
	channel := n.newPeerChannel(conn, purpose, false)
	stream, err := detachPeer(conn)
	if err != nil {
		return
	}
	var l *link
	n.mu.Lock()
	if !n.closed {
		l = n.link(linkKey{from, purpose})
		l.offer(stream, channel, false)
	}
	n.mu.Unlock()
	if l == nil {
		_ = stream.Close()
		return
	}
	l.receive(stream, channel, lineage)
}

// admits reports whether a connection may still be used. A recovery may have removed its peer, or ended the lineage of its handshake.
func (n *Node) admits(peer shardmap.NodeID, lineage shardmap.Lineage) bool {
	m := n.shards.Load()
	listed, _ := m.Node(peer)
	return m.Lineage() == lineage && !listed.IsGivenUp()
}

// detachPeer closes the connection if it fails.
func detachPeer(conn net.Conn) (*socket.Stream, error) {
	stream, err := socket.Detach(conn)
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	stream.DelayAcks()
	return stream, nil
}

// peerSource is a peerConn or the peerSocket.
type peerSource interface {
	receive()
	leavesLoop() bool
}

// peerConn is the receiving half of a connection to another node.
type peerConn struct {
	readState
	link    *link
	lineage shardmap.Lineage // of its handshake
	in      *wire.Reader
	channel *peerChannel // or nil
}

// receive has the loops read a connection until it ends, and then closes it.
func (l *link) receive(stream *socket.Stream, channel *peerChannel, lineage shardmap.Lineage) {
	loops := &l.node.loops
	defer stream.Close()
	defer l.forget(stream)
	p := &peerConn{readState: readState{stream: stream, returned: newSignal()}, link: l, lineage: lineage, in: wire.NewReader(stream, maxPeerFrameBytes)}
	if p.channel = channel; channel != nil {
		l.node.peerConns.Store(channel.peer.ID(), p)
		defer l.node.peerConns.CompareAndDelete(channel.peer.ID(), p)
	}
	if loops.poller.Add(stream, p) == nil {
		loops.awaitReturn(&p.readState)
		loops.poller.Remove(stream)
	}
}

func (p *peerConn) joinQueue(l *loop) { l.peers = append(l.peers, p) }

// receive puts the frames that have arrived into the host's inbox.
func (p *peerConn) receive() {
	n := p.link.node
	if !n.admits(p.link.to, p.lineage) {
		p.ended = true
		return
	}
	p.allow(linkWriteBytes)
	for {
		data, err := p.in.Next()
		if err != nil {
			p.ended = !errors.Is(err, socket.ErrNotReady)
			return
		}
		if p.ended = !p.take(data); p.ended {
			return
		}
	}
}

// take reports false for a malformed frame.
func (p *peerConn) take(data []byte) bool {
	n, f := p.link.node, replicaset.NewFrame()
	f.From, f.To = p.link.to, n.config.Self
	if err := f.Decode(data); err != nil {
		n.log.Warn("a peer sent a malformed frame", "peer", n.shards.Load().Name(p.link.to))
		return false
	}
	n.inbox.addFrame(f)
	return true
}

// leavesLoop reports false if the loop is to read the connection again.
func (p *peerConn) leavesLoop() bool {
	if p.ended {
		p.returned.raise()
		return true
	}
	return p.release()
}

// DoubtPort reports that a client has needed a relay to another node. If that node is a peer that takes no new connections, it hands its shards over.
func (n *Node) DoubtPort(id shardmap.NodeID) { n.step(func(h *replicaset.Host) { h.DoubtPort(id) }) }

// testDial opens a connection as for a transfer, which replaces no link, and asks for nothing.
func (n *Node) testDial(id shardmap.NodeID) {
	conn, err := n.dialWithin(wire.ConnectTimeout+flow.MaxHold, id, n.shards.Load().Lineage(), wire.Pages)
	if err == nil {
		_ = conn.Close() // nothing was sent
	}
	n.step(func(h *replicaset.Host) { h.Dialed(id, err == nil) })
}
