package transport

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// pingTag is no slot's index.
const pingTag = 1 << 31

// link is a dispatcher's requests on one connection, which has a goroutine for each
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
	live, awaitingCommit int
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
	used            bool // since the last maintenance
	lastUsed        instant
}

// slot holds a request until its reply comes. Only then is the tag used again.
type slot struct {
	request   request
	serial    uint64
	sentAt    instant // by the dispatcher's clock
	abandoned bool    // the request has gone elsewhere too
}

// linkFor returns the link that should carry a request to the node.
func (d *dispatcher) linkFor(p *peer, rt *route, at instant) *link {
	if rt.small && !rt.rerouted {
		if l := d.piggybackTo(p, at); l != nil {
			return l
		}
	}
	if p.link == nil {
		d.connect(p)
	}
	return p.link
}

// piggybackTo returns the writer's share of the node's connection for reads, if reads are using that.
func (d *dispatcher) piggybackTo(p *peer, at instant) *link {
	if p.piggyback != nil {
		return p.piggyback.pipe.share(p, at)
	}
	if reads := d.client.readPipe(p.id); reads != nil {
		p.piggyback = reads.share(p, at)
	}
	if p.piggyback != nil {
		d.links = append(d.links, p.piggyback)
	}
	return p.piggyback
}

func (c *Client) readPipe(node shardmap.NodeID) *pipe {
	found, _ := c.readPipes.Load(node)
	reads, _ := found.(*pipe)
	return reads
}

// wireTag tells the replies of a connection's two links apart, by its last bit.
func (l *link) wireTag(tag uint32) uint64 {
	if l.piggybacked {
		return uint64(tag)<<1 | 1
	}
	return uint64(tag) << 1
}

// send queues a request for the node.
func (d *dispatcher) send(p *peer, r request) {
	at := now()
	l := d.linkFor(p, r.routing(), at)
	tag := uint32(len(l.slots))
	if n := len(l.free); n > 0 {
		tag, l.free = l.free[n-1], l.free[:n-1]
	} else {
		l.slots = append(l.slots, slot{})
	}
	l.serial++
	l.slots[tag] = slot{request: r, serial: l.serial, sentAt: d.clock}
	if !r.routing().awaitsCommit && l.live == l.awaitingCommit && !l.pinged {
		l.silence = 0 // the node owed no prompt reply until now
	}
	d.countLive(l, r.routing(), 1)
	if l.timedSince == 0 && l.connected {
		l.timedTag, l.timedSince = tag, at
	}
	l.used, d.used = true, d.used || !l.piggybacked
	d.client.counters.requests.Add(1)
	if l.piggybacked {
		at = 0 // only reads keep a pipe worth sharing
	}
	if d.corking && !slices.Contains(d.corked, l.pipe) {
		l.pipe.setCorked(true)
		d.corked = append(d.corked, l.pipe)
	}
	l.pipe.add(r, l.wireTag(tag), at)
}

func (d *dispatcher) countLive(l *link, rt *route, change int) {
	l.live += change
	d.sent += change
	if rt.awaitsCommit {
		l.awaitingCommit += change
	}
}

// cork makes the requests that are sent until uncork share their packets. The dispatcher must stay locked meanwhile.
func (d *dispatcher) cork() { d.corking = true }

func (d *dispatcher) uncork() {
	for _, p := range d.corked {
		p.setCorked(false)
	}
	d.corking, d.corked = false, slices.Delete(d.corked, 0, len(d.corked))
}

// liveTags lists the requests that depend on this link, oldest first.
func (l *link) liveTags() []uint32 {
	tags := make([]uint32, 0, l.live)
	for tag, s := range l.slots {
		if s.request != nil && !s.abandoned {
			tags = append(tags, uint32(tag))
		}
	}
	slices.SortFunc(tags, func(a, b uint32) int { return cmp.Compare(l.slots[a].serial, l.slots[b].serial) })
	return tags
}
