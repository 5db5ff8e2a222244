package transport

import (
	"errors"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// A connection takes several round trips and perhaps a TLS handshake.
	minDialSilence = 50 * time.Millisecond
	// A ping queues behind the bytes sent before it. This allows for 40 Mbit/s.
	silencePerByte = 200 * time.Nanosecond
	// TCP backs off for a long time after a cut, so a new connection finds a
	// returning node sooner than a silent one does.
	reconnectAfter = time.Second
	// A node that answers pings but has sat on a request for this long is broken.
	maxReplyWait = 30 * time.Second
	// A node holds a read for at most this long before it answers or refuses.
	avoidFor = 250 * time.Millisecond
	// A secondary read fails when it leaves its last copy, so it takes a longer silence to make it leave that one.
	lastCopySilence = 250 * time.Millisecond
)

// silenceTimeoutOf is how long a link may stay silent. A loaded node has a long
// round trip, which earns it more time: its peers are likely as busy, and
// the extra work of hedges would slow them all.
func (d *dispatcher) silenceTimeoutOf(l *link) time.Duration {
	base := d.silenceTimeout
	if l.live > 0 && l.live == l.awaitingCommit {
		base = writeTimeouts.silenceTimeout
	}
	timeout := max(base<<l.peer.silences, 4*l.peer.roundTrip) + time.Duration(l.bytesBeforePing)*silencePerByte
	if !l.connected {
		timeout = max(timeout, minDialSilence)
	}
	return timeout
}

// measure takes a sample of the round trip. One slow reply counts for little.
func (d *dispatcher) measure(l *link, sample time.Duration) {
	p := l.peer
	p.roundTrip += (min(sample, max(d.silenceTimeout, 4*p.roundTrip)) - p.roundTrip) / 8
}

// detectSilence adds the time since the last tick to the silence of each link that owes
// a reply. Halfway to the silence timeout it pings, since a node may
// hold a request for a good reason; past it, the node is taken for down.
func (d *dispatcher) detectSilence(at instant, elapsed time.Duration) {
	d.clock += elapsed
	for i := len(d.links) - 1; i >= 0; i-- { // backwards, as links come and go
		l := d.links[i]
		if d.reroutesHeldReads && l.live > 0 && l.replies < l.latestReplied {
			d.abandonHeld(at, l)
		}
		if l.heard.Swap(false) {
			l.silence, l.bytesBeforePing, l.peer.down = 0, 0, nil
			continue
		}
		if l.live == 0 && l.peer.down == nil {
			l.silence = 0
			continue
		}
		l.silence += elapsed
		switch timeout := d.silenceTimeoutOf(l); {
		case l.silence > timeout+reconnectAfter && l.connected:
			l.peer.predial = true
			d.drop(l, api.Errorf(api.CodeUnavailable, "%s is silent", l.peer.name))
		case l.pinged && (l.silence > timeout || l.peer.down != nil):
			d.abandon(at, l)
		case l.silence > timeout/2 && !l.pinged:
			d.ping(l)
		}
	}
}

var errSilent = errors.New("no reply")

// abandon sends new requests past a silent node, and those that it holds after them, as fast as the budget allows.
func (d *dispatcher) abandon(at instant, l *link) {
	const maxDoublings = 5
	p := l.peer
	if p.down == nil {
		p.down = api.Errorf(api.CodeUnavailable, "%s is silent", p.name)
		p.down.Cause = errSilent
		p.silences = min(p.silences+1, maxDoublings)
		d.client.counters.silences.Add(1)
	}
	for _, tag := range l.liveTags() {
		if d.mayLeave(l, l.slots[tag].request.routing()) && !d.abandonSlot(at, l, tag, p.down) {
			return
		}
	}
}

// mayLeave reports whether a request should stop waiting on a silent link.
func (d *dispatcher) mayLeave(l *link, rt *route) bool {
	if !rt.secondary || rt.only != 0 || l.silence > lastCopySilence {
		return rt.only == 0
	}
	v := d.client.directory.view()
	primary := d.client.directory.primary(v, rt.shard)
	return slices.ContainsFunc(v.Shards[rt.shard].Have, func(node shardmap.NodeID) bool {
		return node != primary && d.usable(v, rt, node) != nil
	})
}

// abandonHeld looks at the reads that a node has set aside while it answers
// others. One that is merely slow answers in order, and is left alone.
//
// Those that a primary holds for too long go to the other copies. Those that
// wait for a quorum go to the primary as soon as it is worth asking: under load
// a quorum round can take far longer than the pause that caused it.
func (d *dispatcher) abandonHeld(at instant, l *link) {
	v, timeout := d.client.directory.view(), d.silenceTimeoutOf(l)
	for tag := range l.slots {
		s := &l.slots[tag]
		if s.request == nil || s.abandoned || s.serial > l.latestReplied || d.clock-s.sentAt <= d.tick {
			continue
		}
		rt := s.request.routing()
		switch primary := d.client.directory.primary(v, rt.shard); {
		case !rt.mayQueue():
		case primary != l.peer.id && d.usable(v, rt, primary) != nil:
			d.abandonSlot(at, l, uint32(tag), errHeld)
		case primary == l.peer.id && d.clock-s.sentAt > timeout:
			queue := &d.shardQueues[rt.shard]
			queue.avoided, queue.avoidedUntil = primary, d.clock+avoidFor
			d.abandonSlot(at, l, uint32(tag), errHeld)
		}
	}
}

var errHeld = api.Errorf(api.CodeUnavailable, "its copies hold their reads, for want of a lease or a majority")

// abandonSlot sends a request elsewhere too, and reports false if the budget has no room for that.
func (d *dispatcher) abandonSlot(at instant, l *link, tag uint32, reason *api.Error) bool {
	s := &l.slots[tag]
	rt := s.request.routing()
	if !rt.retired && s.request.wanted() && !d.mayResend(at, rt) {
		return false
	}
	s.abandoned = true
	d.countLive(l, rt, -1)
	rt.inDoubt = true
	if !rt.retired {
		d.retry(s.request, reason)
	}
	return true
}

func (d *dispatcher) ping(l *link) {
	l.pinged, l.pingSerial, l.bytesBeforePing = true, l.serial, 0
	for i := range l.slots {
		if r := l.slots[i].request; r != nil {
			l.bytesBeforePing += r.routing().wireBytes
		}
	}
	l.pipe.add(ping{}, l.wireTag(pingTag), 0)
}

type ping struct{}

func (ping) appendFrame(dst []byte, tag uint64) []byte { return wire.AppendPing(dst, tag) }
