package transport

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// A connection takes several round trips and perhaps a TLS handshake.
	dialPatience = 50 * time.Millisecond
	// A ping queues behind the bytes sent before it. This allows for 40 Mbit/s.
	patiencePerByte = 200 * time.Nanosecond
	// TCP backs off for a long time after a cut, so a new connection finds a
	// returning node sooner than a silent one does.
	hangUpAfter = time.Second
	// A node that answers pings but has sat on a request for this long is broken.
	maxReplyWait = 30 * time.Second
	// A node holds a read for at most this long before it answers or refuses.
	shunFor = 250 * time.Millisecond
)

// peer is what a lane knows of one node.
type peer struct {
	id        shardmap.NodeID
	name      string
	link      *link // nil until needed
	piggyback *link // the writer's share of the connection for reads, if it has one
	// down says why the node is being avoided, until it is heard from again.
	down        *api.Error
	refusedDial bool // its machine refused the last connection
	predial     bool // it is to be dialed before any request needs it
	redialAt    instant
	redialGap   time.Duration
	roundTrip   time.Duration // smoothed
	// Each recent silence doubles the patience. So a node that is merely slow soon stops looking dead, and a large
	// batch gets through the slowest network at last. One is forgiven at each tidy, if the node has served anything.
	silences    int
	served      bool
	lastRefusal struct {
		status wire.Status
		body   string
		err    *api.Error
	}
	recheckAt instant // when it may next be asked which shards it still leads
}

// peer returns nil for a node that the map doesn't have.
func (l *lane) peer(v *view, id shardmap.NodeID) *peer {
	if p := l.peers[id]; p != nil {
		return p
	}
	node, ok := v.Node(id)
	if !ok {
		l.client.directory.suggestRefresh()
		return nil
	}
	p := &peer{id: id, name: node.Name}
	l.peers[id] = p
	return p
}

var refusalCodes = map[wire.Status]api.Code{
	wire.NotPrimary:  api.CodeNotPrimary,
	wire.Unavailable: api.CodeUnavailable,
	wire.Unknown:     api.CodeUnavailable,
	wire.TooStale:    api.CodeTooStale,
	wire.Overloaded:  api.CodeOverloaded,
	wire.WrongSchema: api.CodeUnavailable,
	wire.Invalid:     api.CodeInvalid,
	wire.Forbidden:   api.CodeForbidden,
}

// refusal turns a reply into an error. Refusals come in runs, so it keeps the last.
func (p *peer) refusal(reply *wire.Reply) *api.Error {
	last := &p.lastRefusal
	if last.err == nil || last.status != reply.Status || last.body != string(reply.Body) {
		last.status, last.body = reply.Status, string(reply.Body)
		last.err = api.Errorf(refusalCodes[reply.Status], "%s said %v", p.name, reply.Status)
		if last.body != "" {
			last.err.Message += ": " + last.body
		}
	}
	return last.err
}

// patienceWith is how long a link may stay silent. A loaded node has a long
// round trip, which earns it more time: its peers are likely as busy, and
// the extra work of hedges would slow them all.
func (l *lane) patienceWith(k *link) time.Duration {
	base := l.patience
	if k.live > 0 && k.live == k.commits {
		base = writeHabits.patience
	}
	patience := max(base<<k.peer.silences, 4*k.peer.roundTrip) + time.Duration(k.bytesBeforePing)*patiencePerByte
	if !k.connected {
		patience = max(patience, dialPatience)
	}
	return patience
}

// measure takes a sample of the round trip. One slow reply counts for little.
func (l *lane) measure(k *link, sample time.Duration) {
	p := k.peer
	p.roundTrip += (min(sample, max(l.patience, 4*p.roundTrip)) - p.roundTrip) / 8
}

// listen adds the time since the last tick to the silence of each link that owes
// a reply. Halfway to the lane's patience it pings, since a node may hold a
// request for a good reason; past it, the node is taken for down.
func (l *lane) listen(t instant, elapsed time.Duration) {
	l.clock += elapsed
	for i := len(l.links) - 1; i >= 0; i-- { // backwards, as links come and go
		k := l.links[i]
		if l.hasty && k.live > 0 && k.replies < k.latestReplied {
			l.abandonHeld(t, k)
		}
		if k.heard.Swap(false) {
			k.silence, k.bytesBeforePing, k.peer.down = 0, 0, nil
			continue
		}
		if k.live == 0 && k.peer.down == nil {
			k.silence = 0
			continue
		}
		k.silence += elapsed
		switch patience := l.patienceWith(k); {
		case k.silence > patience+hangUpAfter && k.connected:
			k.peer.predial = true
			l.drop(k, api.Errorf(api.CodeUnavailable, "%s is silent", k.peer.name))
		case k.pinged && (k.silence > patience || k.peer.down != nil):
			l.abandon(t, k)
		case k.silence > patience/2 && !k.pinged:
			l.ping(k)
		}
	}
}

// abandon sends new requests past a silent node, and those that it holds after them, as fast as the budget allows.
func (l *lane) abandon(at instant, k *link) {
	const maxDoublings = 5
	p := k.peer
	if p.down == nil {
		p.down = api.Errorf(api.CodeUnavailable, "%s is silent", p.name)
		p.silences = min(p.silences+1, maxDoublings)
		l.client.counters.silences.Add(1)
	}
	for _, tag := range k.liveTags() {
		hasElsewhere := k.slots[tag].request.travels().only == 0
		if hasElsewhere && !l.abandonSlot(at, k, tag, p.down) {
			return
		}
	}
}

// abandonHeld looks at the reads that a node has set aside while it answers
// others. One that is merely slow answers in order, and is left alone.
//
// Those that a primary holds for too long go to the other copies. Those that
// wait for a quorum go to the primary as soon as it is worth asking: under load
// a quorum round can take far longer than the pause that caused it.
func (l *lane) abandonHeld(at instant, k *link) {
	v, patience := l.client.directory.view(), l.patienceWith(k)
	for tag := range k.slots {
		s := &k.slots[tag]
		if s.request == nil || s.abandoned || s.serial > k.latestReplied || l.clock-s.sentAt <= l.tick {
			continue
		}
		t := s.request.travels()
		switch primary := l.client.directory.primary(v, t.shard); {
		case !t.waits():
		case primary != k.peer.id && l.usable(v, t, primary) != nil:
			l.abandonSlot(at, k, uint32(tag), errHeld)
		case primary == k.peer.id && l.clock-s.sentAt > patience:
			g := &l.gates[t.shard]
			g.shunned, g.shunnedUntil = primary, l.clock+shunFor
			l.abandonSlot(at, k, uint32(tag), errHeld)
		}
	}
}

var errHeld = api.Errorf(api.CodeUnavailable, "its copies hold their reads, for want of a lease or a majority")

// abandonSlot sends a request elsewhere too, and reports false if the budget has no room for that.
func (l *lane) abandonSlot(at instant, k *link, tag uint32, reason *api.Error) bool {
	s := &k.slots[tag]
	t := s.request.travels()
	if !t.retired && s.request.wanted() && !l.mayResend(at, t) {
		return false
	}
	s.abandoned = true
	l.countLive(k, t, -1)
	t.inDoubt = true
	if !t.retired {
		l.retry(s.request, reason)
	}
	return true
}

// tidy closes links that are idle or stuck, forgets nodes that have left, and dials those that have come.
func (l *lane) tidy(t instant) {
	inUse := l.used
	l.used = false
	for _, k := range slices.Clone(l.links) {
		if k.used || k.live > 0 {
			k.used, k.lastUsed = false, t
		}
		stuck := slices.ContainsFunc(k.slots, func(s slot) bool { return s.request != nil && l.clock-s.sentAt > maxReplyWait })
		if stuck || !k.piggybacked && t-k.lastUsed >= l.client.config.IdleTimeout {
			l.drop(k, api.Errorf(api.CodeUnavailable, "%s did not reply", k.peer.name))
		}
	}
	v := l.client.directory.view()
	for id, p := range l.peers {
		if p.served {
			p.silences, p.served = max(p.silences-1, 0), false
		}
		if _, member := v.Node(id); !member && p.link == nil && p.piggyback == nil {
			delete(l.peers, id)
		}
	}
	l.noteNewNodes(v)
	if inUse {
		l.predial()
	}
}
