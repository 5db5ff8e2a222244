package eventloop

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/store/disk"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/retry"
	"github.com/latelydb/lately/internal/wire/socket"
)

const (
	// The protocol bounds the entries that each group has in flight. It repeats reports and debts, so those need a bound of their own.
	maxQueuedFrames, maxQueuedHeadBytes = 4096, 8 << 20

	linkWriteBytes = 256 << 10
	// maxKeptLinkBytes keeps each link from holding the room of the largest entry that it ever sent.
	maxKeptLinkBytes = 4 * linkWriteBytes
	linkIdle         = 5 * time.Second
	dialTimeout      = time.Second
	redialWait       = 50 * time.Millisecond
	// linkTimeout ends a connection that takes no bytes, as a cut one would for minutes.
	linkTimeout = 2 * time.Second
)

type linkKey struct {
	to      shardmap.NodeID
	purpose wire.Purpose
}

// link trades frames with one peer. Heartbeats have a link of their own, so
// that they needn't wait behind entries. When in trouble it drops frames, which
// the protocol survives.
//
// Whoever steps the host also sends its frames. The link's own goroutine takes over when that would mean waiting:
// for a connection, for room in the socket, or for entries that must be read back from the log.
//
// Either end may dial, and both send on that connection. TCP's acknowledgements
// are then piggybacked on frames, where a one-way connection needs a packet for each.
type link struct {
	node *Node
	linkKey
	due signal

	mu    sync.Mutex
	queue []*replicaset.Frame
	// flushing says that some goroutine is to empty the queue, and used that one has since the last look for idle links.
	flushing, used bool
	// conn is the connection to send on, if any, and dialedAt is zero if the peer made it.
	conn     *socket.Stream
	dialedAt time.Time
	// channel is that of conn, or nil.
	channel atomic.Pointer[peerChannel]

	// The rest belongs to the goroutine that is flushing.
	frames        []*replicaset.Frame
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

// enqueue is called under the node's lock. It reports whether the caller is to flush the link once all of the step's
// frames are queued, so that a peer's share a packet.
func (n *Node) enqueue(f *replicaset.Frame) (_ *link, mustFlush bool) {
	key := linkKey{f.To, wire.Log}
	if f.ShowsLife() && !f.SharesPacket {
		key.purpose = wire.Heartbeat
	}
	l := n.link(key)
	l.mu.Lock()
	defer l.mu.Unlock()
	if f.Heartbeat != nil && !f.SharesPacket {
		l.queue = slices.DeleteFunc(l.queue, func(f *replicaset.Frame) bool { return f.Heartbeat != nil }) // only the newest matters
	}
	if l.hasRoomFor(f) {
		l.queue = append(l.queue, f)
	}
	mustFlush = !l.flushing
	l.flushing, l.used = true, true
	return l, mustFlush
}

// hasRoomFor is called under the link's lock. A frame with few reports and debts, such as a vote's, is not lost for the sake of large ones.
func (l *link) hasRoomFor(f *replicaset.Frame) bool {
	queued := 0
	if headBytes(f) > linkWriteBytes/4 {
		for _, earlier := range l.queue {
			queued += headBytes(earlier)
		}
	}
	return len(l.queue) < maxQueuedFrames && queued < maxQueuedHeadBytes
}

func headBytes(f *replicaset.Frame) (bytes int) {
	for i := range f.Tails.Reports {
		bytes += f.Tails.Reports[i].Bytes()
	}
	for i := range f.Owed {
		bytes += f.Owed[i].Bytes()
	}
	return bytes
}

// flushLinks begins with the links that checks wait for.
func flushLinks(links []*link) {
	for _, purpose := range [...]wire.Purpose{wire.Heartbeat, wire.Log} {
		for _, l := range links {
			if l.purpose == purpose {
				l.flush(false)
			}
		}
	}
}

// flush sends frames until the queue is empty. Unless mayWait is set, it leaves what needs waiting to the link's goroutine.
func (l *link) flush(mayWait bool) {
	for {
		l.mu.Lock()
		conn := l.conn
		switch {
		case len(l.queue) == 0:
			l.flushing = false
			l.mu.Unlock()
			return
		case !mayWait && (conn == nil || conn.Unsent() > 0 || areSlowToSend(l.queue)):
			l.mu.Unlock()
			l.due.raise()
			return
		case conn == nil:
			l.mu.Unlock()
			conn = l.connect()
			l.mu.Lock()
		}
		l.frames, l.queue = l.queue, l.frames
		l.mu.Unlock()
		var rest []byte
		if conn != nil {
			rest = l.send(conn, mayWait)
		}
		if l.frames = recycled(l.frames); len(rest) > 0 {
			l.node.loops.links.add(unwritten{l, conn, rest, now().Mono})
			return
		}
	}
}

// recycled recycles the frames, and returns their list emptied.
func recycled(frames []*replicaset.Frame) []*replicaset.Frame {
	for _, f := range frames {
		f.Recycle()
	}
	return slices.Delete(frames, 0, len(frames))
}

// areSlowToSend reports whether the frames are large, or have entries that must be read back from the log.
func areSlowToSend(frames []*replicaset.Frame) bool {
	bytes := 0
	for _, f := range frames {
		for i := range f.Owed {
			if bytes += len(f.Owed[i].Debts); bytes > 2*linkWriteBytes {
				return true
			}
		}
		for i := range f.Messages {
			for j := range f.Messages[i].Entries {
				entry := &f.Messages[i].Entries[j]
				bytes += len(entry.Data)
				if entry.Evicted || bytes > 2*linkWriteBytes {
					return true
				}
			}
		}
	}
	return false
}

func (l *link) run() {
	defer func() { l.forget(l.current()) }()
	idle := time.NewTicker(linkIdle)
	defer idle.Stop()
	for {
		select {
		case <-l.node.ctx.Done():
			return
		case <-idle.C:
			if l.retire() {
				return
			}
		case <-l.due:
			l.flush(true)
		}
	}
}

// retire removes a link that has been unused since the last call. A log link stays for as long as its peer gets
// heartbeats, so that an election needn't dial.
func (l *link) retire() bool {
	n := l.node
	n.mu.Lock()
	defer n.mu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	used := l.used || l.flushing
	l.used = false
	if used || l.purpose == wire.Log && n.links[linkKey{l.to, wire.Heartbeat}] != nil {
		return false
	}
	delete(n.links, l.linkKey)
	return true
}

func (n *Node) dial(to shardmap.NodeID, lineage shardmap.Lineage, purpose wire.Purpose) (net.Conn, error) {
	return n.dialWithin(dialTimeout, to, lineage, purpose)
}

func (n *Node) dialWithin(timeout time.Duration, to shardmap.NodeID, lineage shardmap.Lineage, purpose wire.Purpose) (net.Conn, error) {
	peer, known := n.shards.Load().Node(to)
	if !known || peer.IsGivenUp() {
		return nil, errors.New("the node is no member, by this node's map")
	}
	ctx, cancel := context.WithTimeout(n.ctx, timeout)
	defer cancel()
	conn, err := n.config.Dial(ctx, peer, lineage, purpose)
	if err != nil {
		return nil, err
	}
	if err := socket.LimitUnacknowledged(conn, linkTimeout); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// connect dials the peer. It returns the connection to send on, or nil if there is none to be had.
func (l *link) connect() *socket.Stream {
	if !retry.Sleep(l.node.ctx, time.Until(l.redialAt)) {
		return nil
	}
	if conn := l.current(); conn != nil {
		return conn
	}
	l.redialAt = time.Now().Add(redialWait)
	lineage := l.node.shards.Load().Lineage()
	conn, err := l.node.dial(l.to, lineage, l.purpose)
	var stream *socket.Stream
	var channel *peerChannel
	if err == nil {
		channel = l.node.newPeerChannel(conn, l.purpose, true)
		stream, err = detachPeer(conn)
	}
	if err == nil {
		l.offer(stream, channel, true)
		go l.receive(stream, channel, lineage)
	} else if !l.reportedError && l.purpose == wire.Heartbeat && l.node.ctx.Err() == nil {
		l.node.log.Warn("can't reach a peer", "peer", l.node.shards.Load().Name(l.to), "error", err)
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		l.node.step(func(h *replicaset.Host) { h.NoteGone(l.to) })
	}
	l.reportedError = err != nil
	return l.current()
}

func (l *link) current() *socket.Stream {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn
}

// offer takes a new connection. A peer only dials when it has none, so the new
// one wins, unless both ends dialed at once: then that of the lower ID does. The
// loser stays open for a while, for the frames that are on their way.
func (l *link) offer(conn *socket.Stream, channel *peerChannel, dialed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	crossed := l.conn != nil && (dialed || time.Since(l.dialedAt) < 2*dialTimeout)
	loser := conn
	if !crossed || dialed == (l.node.config.Self < l.to) {
		loser, l.conn, l.dialedAt = l.conn, conn, (time.Time{})
		if l.channel.Store(channel); dialed {
			l.dialedAt = time.Now()
		}
	}
	if loser != nil {
		time.AfterFunc(linkTimeout, loser.Shutdown)
	}
}

// forget shuts down a connection, if there is one, and sends no more on it.
func (l *link) forget(conn *socket.Stream) {
	if conn == nil {
		return
	}
	l.mu.Lock()
	if l.conn == conn {
		l.conn = nil
		l.channel.Store(nil)
	}
	l.mu.Unlock()
	conn.Shutdown()
}

// send returns the bytes that it leaves to the loops, as a chore.
func (l *link) send(conn *socket.Stream, mayWait bool) (rest []byte) {
	write := func() {
		if mayWait {
			conn.AwaitSent()
		}
		if _, err := conn.Write(l.out); err != nil {
			l.forget(conn)
		}
		// The next write may wait until the socket has sent its own copy of this one.
		if l.out = l.out[:0]; max(cap(l.out), cap(l.scratch)) > maxKeptLinkBytes {
			l.out, l.scratch = nil, nil
		}
	}
	for _, f := range l.frames {
		for left, first := f.Messages, true; first || len(left) > 0 || hasBulkyHead(f); first = false {
			left = l.encode(f, left)
			if len(l.out) >= linkWriteBytes {
				write()
			}
		}
	}
	if len(l.out) > linkPieceBytes && !mayWait && l.purpose == wire.Log && l.node.loops.choresGiveWay.Load() {
		rest, l.out = l.out, l.out[:0]
	} else if len(l.out) > 0 {
		write()
	}
	return rest
}

// encode appends one wire frame with as many of the messages as fit, and returns the rest.
func (l *link) encode(f *replicaset.Frame, messages []replica.Message) []replica.Message {
	out, start := wire.BeginFrame(l.out)
	out = appendHead(out, f)
	for ; len(messages) > 0 && !hasBulkyHead(f) && len(out)-start < linkWriteBytes; messages = messages[1:] {
		m := &messages[0]
		var err error
		l.scratch, err = l.node.store.Fill(m.Group, m.Entries, l.scratch[:0])
		if err == nil {
			out = m.Append(out)
		} else if errors.Is(err, disk.ErrDamaged) || errors.Is(err, syscall.EIO) {
			l.node.unreadable(m.Group, err)
		}
	}
	l.out = wire.EndFrame(out, start)
	return messages
}

// appendHead takes as many of a frame's reports and debts as fit into a wire frame, and leaves it the others. A node may have megabytes of those.
func appendHead(out []byte, f *replicaset.Frame) []byte {
	reports, debts := f.Tails.Reports, f.Owed
	bytes, r, d := 0, 0, 0
	for ; r < len(reports) && bytes < linkWriteBytes; r++ {
		bytes += reports[r].Bytes()
	}
	for ; d < len(debts) && bytes < linkWriteBytes; d++ {
		bytes += debts[d].Bytes()
	}
	f.Tails.Reports, f.Owed = reports[:r], debts[:d]
	out = f.AppendHead(out)
	f.Tails.Reports, f.Owed = reports[r:], debts[d:]
	return out
}

// hasBulkyHead reports whether a frame has reports or debts left. Those go ahead of its messages, since a vote's report must precede it.
func hasBulkyHead(f *replicaset.Frame) bool { return len(f.Tails.Reports)+len(f.Owed) > 0 }

func (n *Node) unreadable(group shardmap.ShardID, err error) {
	n.log.Error("a file is damaged; a fresh checkpoint will replace it", "group", group.String(), "error", err)
	n.step(func(h *replicaset.Host) { h.Unreadable(group) })
}
