package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	dialTimeout  = 3 * time.Second
	minRedialGap = 10 * time.Millisecond
	maxRedialGap = 250 * time.Millisecond
	// pingTag is no slot's index.
	pingTag = 1 << 31
	// The reader lets go of the lane after this many replies, to run callbacks.
	repliesPerLock = 32
)

// link is a lane's requests on one connection, which has a goroutine for each
// direction. The connection is its own, unless it is piggybacked (see pipe).
type link struct {
	peer        *peer
	pipe        *pipe
	piggybacked bool
	connected   bool
	dropped     bool

	slots []slot // by tag
	free  []uint32
	// live counts the slots whose request wasn't abandoned, and commits those among them that wait for a commit.
	live, commits int
	// Requests are numbered as they are sent. If fewer have a reply than the
	// latest number that has one, the node has set some aside.
	serial, replies, latestReplied uint64

	heard           atomic.Bool // bytes arrived since the last tick
	silence         time.Duration
	pinged          bool
	pingSerial      uint64
	bytesBeforePing int
	timedTag        uint32 // the one request whose round trip is being measured
	timedSince      instant
	used            bool // since the last tidy
	lastUsed        instant
}

// slot holds a request until its reply comes. Only then is the tag used again.
type slot struct {
	request   request
	serial    uint64
	sentAt    instant // by the lane's clock
	abandoned bool    // the request has gone elsewhere too
}

func (l *lane) connect(p *peer) {
	p.link = &link{peer: p, pipe: newPipe(), used: true}
	l.links = append(l.links, p.link)
	go l.dialAndSend(p.link)
}

// linkFor returns the link that should carry a request to the node.
func (l *lane) linkFor(p *peer, t *trip, at instant) *link {
	if t.small && !t.detoured {
		if k := l.piggybackTo(p, at); k != nil {
			return k
		}
	}
	if p.link == nil {
		l.connect(p)
	}
	return p.link
}

// piggybackTo returns the writer's share of the node's connection for reads, if reads are using that.
func (l *lane) piggybackTo(p *peer, at instant) *link {
	if p.piggyback != nil {
		return p.piggyback.pipe.share(p, at)
	}
	if reads := l.client.readPipe(p.id); reads != nil {
		p.piggyback = reads.share(p, at)
	}
	if p.piggyback != nil {
		l.links = append(l.links, p.piggyback)
	}
	return p.piggyback
}

func (c *Client) readPipe(node shardmap.NodeID) *pipe {
	found, _ := c.readPipes.Load(node)
	reads, _ := found.(*pipe)
	return reads
}

// wireTag tells the replies of a connection's two links apart, by its last bit.
func (k *link) wireTag(tag uint32) uint64 {
	if k.piggybacked {
		return uint64(tag)<<1 | 1
	}
	return uint64(tag) << 1
}

// send queues a request for the node.
func (l *lane) send(p *peer, r request) {
	at := now()
	k := l.linkFor(p, r.travels(), at)
	tag := uint32(len(k.slots))
	if n := len(k.free); n > 0 {
		tag, k.free = k.free[n-1], k.free[:n-1]
	} else {
		k.slots = append(k.slots, slot{})
	}
	k.serial++
	k.slots[tag] = slot{request: r, serial: k.serial, sentAt: l.clock}
	if !r.travels().commits && k.live == k.commits && !k.pinged {
		k.silence = 0 // the node owed no prompt reply until now
	}
	l.countLive(k, r.travels(), 1)
	if k.timedSince == 0 && k.connected {
		k.timedTag, k.timedSince = tag, at
	}
	k.used, l.used = true, l.used || !k.piggybacked
	l.client.counters.requests.Add(1)
	if k.piggybacked {
		at = 0 // only reads keep a pipe worth sharing
	}
	if l.corking && !slices.Contains(l.corked, k.pipe) {
		k.pipe.setCorked(true)
		l.corked = append(l.corked, k.pipe)
	}
	k.pipe.add(r, k.wireTag(tag), at)
}

func (l *lane) countLive(k *link, t *trip, change int) {
	k.live += change
	l.sent += change
	if t.commits {
		k.commits += change
	}
}

// cork makes the requests that are sent until uncork share their packets. The lane must stay locked meanwhile.
func (l *lane) cork() { l.corking = true }

func (l *lane) uncork() {
	for _, p := range l.corked {
		p.setCorked(false)
	}
	l.corking, l.corked = false, slices.Delete(l.corked, 0, len(l.corked))
}

func (l *lane) ping(k *link) {
	k.pinged, k.pingSerial, k.bytesBeforePing = true, k.serial, 0
	for i := range k.slots {
		if r := k.slots[i].request; r != nil {
			k.bytesBeforePing += r.travels().wireBytes
		}
	}
	k.pipe.add(ping{}, k.wireTag(pingTag), 0)
}

type ping struct{}

func (ping) appendFrame(dst []byte, tag uint64) []byte { return wire.AppendPing(dst, tag) }

// liveTags lists the requests that depend on this link, oldest first.
func (k *link) liveTags() []uint32 {
	tags := make([]uint32, 0, k.live)
	for tag, s := range k.slots {
		if s.request != nil && !s.abandoned {
			tags = append(tags, uint32(tag))
		}
	}
	slices.SortFunc(tags, func(a, b uint32) int { return cmp.Compare(k.slots[a].serial, k.slots[b].serial) })
	return tags
}

func (l *lane) dialAndSend(k *link) {
	conn := l.dial(k)
	if conn == nil {
		return
	}
	defer conn.Close()
	if c := l.client; l == c.reads {
		c.readPipes.Store(k.peer.id, k.pipe)
		defer c.readPipes.CompareAndDelete(k.peer.id, k.pipe)
	}
	go func() { l.broken(k, l.receive(k, conn)) }()
	l.broken(k, k.pipe.send(conn, l.client, k.peer.id))
}

// dial returns nil if the link has ended instead.
func (l *lane) dial(k *link) net.Conn {
	c, p := l.client, k.peer
	var conn net.Conn
	err := errors.New("it has left the cluster")
	if node, ok := c.directory.view().Node(p.id); ok {
		ctx, cancel := context.WithTimeout(c.life, dialTimeout)
		conn, err = c.dialer.Dial(ctx, node.Addr, p.id, wire.Client)
		cancel()
	}

	l.mu.Lock()
	defer l.unlock()
	switch {
	case k.dropped:
		if conn != nil {
			go conn.Close() //nolint:errcheck // nothing was sent on it
		}
		return nil
	case err == nil:
		k.pipe.open(conn)
		k.connected, k.silence, p.down, p.redialGap, p.refusedDial = true, 0, nil, 0, false
		p.predial = false
		c.counters.connections.Add(1)
		return conn
	}
	failure := connectionError(p.name, err)
	if !isAboutTheToken(failure) {
		failure.Retryable = true
		p.down, p.refusedDial = failure, errors.Is(err, syscall.ECONNREFUSED)
		p.redialGap = min(max(2*p.redialGap, minRedialGap), maxRedialGap)
		p.redialAt = now() + p.redialGap
		p.predial = true
		if k.serial > 0 { // a request needed it
			c.directory.suggestRefresh()
		}
	} else {
		p.down, p.predial = nil, false
	}
	l.drop(k, failure)
	return nil
}

func isAboutTheToken(err *api.Error) bool {
	return err.Code == api.CodeUnauthenticated || err.Code == api.CodeForbidden
}

// listener notes that bytes arrived, also in the middle of a long message.
type listener struct {
	net.Conn
	heard *atomic.Bool
}

func (r listener) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	if n > 0 {
		r.heard.Store(true)
	}
	return n, err
}

// receive acts on replies until the connection fails. Of those that arrive together, those to writes go last.
func (l *lane) receive(k *link, conn net.Conn) error {
	reader := wire.NewReader(listener{conn, &k.heard}, wire.MaxMessageBytes)
	var replies [2][]wire.Reply // by the last bit of their tags
	for {
		replies[0], replies[1] = replies[0][:0], replies[1][:0]
		for n := 0; n == 0 || n < repliesPerLock && reader.Buffered(); n++ {
			message, err := reader.Next()
			if err != nil {
				return err
			}
			reply, err := wire.ParseReply(message)
			if err != nil {
				return err
			}
			if reply.Tag == wire.TagNodesChanged {
				l.client.directory.suggestVersion(reply.Position)
				continue
			}
			bit := reply.Tag & 1
			reply.Tag >>= 1
			replies[bit] = append(replies[bit], reply)
		}
		if err := l.takeAll(k, replies[0]); err != nil {
			return err
		}
		if len(replies[1]) > 0 {
			piggyback := k.pipe.currentPiggyback()
			if piggyback == nil {
				return errStrayReply
			}
			piggyback.heard.Store(true)
			if err := l.client.writes.takeAll(piggyback, replies[1]); err != nil {
				return err
			}
		}
	}
}

var errStrayReply = errors.New("a reply to no request")

func (l *lane) takeAll(k *link, replies []wire.Reply) (err error) {
	if len(replies) == 0 {
		return nil
	}
	l.mu.Lock()
	defer l.unlock()
	for i := 0; i < len(replies) && err == nil; i++ {
		err = l.take(k, &replies[i])
	}
	if l.progressed != nil {
		l.progressed()
	}
	return err
}

func (l *lane) take(k *link, reply *wire.Reply) error {
	if k.dropped {
		return net.ErrClosed
	}
	p := k.peer
	p.down = nil
	if reply.Tag == pingTag {
		k.pinged, k.latestReplied = false, max(k.latestReplied, k.pingSerial)
		return nil
	}
	if reply.Tag >= uint64(len(k.slots)) || k.slots[reply.Tag].request == nil {
		return errStrayReply
	}
	tag := uint32(reply.Tag)
	s := k.slots[tag]
	k.slots[tag] = slot{}
	k.free = append(k.free, tag)
	if k.timedSince != 0 && k.timedTag == tag {
		if s.serial > k.latestReplied { // else it was set aside, which says nothing of the node's speed
			l.measure(k, now()-k.timedSince)
		}
		k.timedSince = 0
	}
	k.replies, k.latestReplied = k.replies+1, max(k.latestReplied, s.serial)
	if !s.abandoned {
		l.countLive(k, s.request.travels(), -1)
		p.served = true
	}

	t := s.request.travels()
	primary := reply.Primary
	if reply.Status == wire.OK && reply.Role == wire.RolePrimary {
		primary = p.id
		if s.abandoned {
			l.gates[t.shard].shunned = 0
		}
	}
	d := l.client.directory
	moved := reply.Status == wire.NotPrimary && primary != 0 && !t.once && d.primary(d.view(), t.shard) == p.id
	d.learn(t.shard, primary, reply.Epoch)
	if moved {
		l.recheck(p)
	}
	if !t.retired && (!s.abandoned || reply.Status == wire.OK && s.request.takesLate(reply)) {
		l.handle(s.request, reply, p)
	}
	return nil
}

// broken drops a link whose connection has ended, and the one piggybacked on it.
func (l *lane) broken(k *link, err error) {
	reason := connectionError(k.peer.name, err)
	l.mu.Lock()
	if !k.dropped {
		k.peer.predial = true
	}
	l.drop(k, reason)
	l.unlock()
	if piggyback := k.pipe.currentPiggyback(); piggyback != nil {
		w := l.client.writes
		w.mu.Lock()
		w.drop(piggyback, reason)
		w.unlock()
	}
}

// drop closes a link's connection and sends its requests elsewhere.
func (l *lane) drop(k *link, reason *api.Error) {
	if k.dropped {
		return
	}
	k.dropped = true
	k.pipe.close()
	l.links = slices.DeleteFunc(l.links, func(other *link) bool { return other == k })
	if k.piggybacked {
		k.peer.piggyback = nil
	} else {
		k.peer.link = nil
	}
	if k.connected && !k.piggybacked {
		l.client.counters.connections.Add(-1)
	}
	l.sent -= k.live
	for _, tag := range k.liveTags() {
		r := k.slots[tag].request
		t := r.travels()
		t.inDoubt = t.inDoubt || k.connected
		switch {
		case t.retired:
		case isAboutTheToken(reason):
			l.fail(r, reason)
		default:
			l.retry(r, reason)
		}
	}
}
