package transport

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// request is one message for one shard: a query or a batch of updates. Its
// methods run under the lane's lock.
type request interface {
	travels() *trip
	appendFrame(dst []byte, tag uint64) []byte
	// wanted reports whether any call still waits for it.
	wanted() bool
	// answered takes a reply that another copy would not improve on.
	answered(reply *wire.Reply, from *peer)
	// takesLate reports whether an OK from a node that was given up on still settles it.
	takesLate(reply *wire.Reply) bool
	// failed takes the reason for giving it up.
	failed(reason *api.Error)
}

// trip is the state of a request's search for a copy that will serve it.
type trip struct {
	shard     shardmap.ShardID
	only      shardmap.NodeID // if set, the one node that may be asked
	secondary bool            // it is for any copy but the primary
	alone     bool            // it needs the primary itself, so it would block reads that a quorum can answer
	detoured  bool            // it has left the straight way to the primary
	inDoubt   bool            // some try got no reply, or Unknown, and so may take effect
	once      bool            // any reply settles it
	commits   bool            // it is a write among reads, and its reply takes longer than theirs
	retired   bool
	small     bool  // it is a batch that may share a connection with reads
	resent    bool  // the budget has paid for a try of it
	asked     uint8 // how much of tried this round has used
	tried     [7]shardmap.NodeID
	bytes     int // charged to the shard
	wireBytes int
	restUntil instant
	refusal   *api.Error // the latest, for a request that can't wait at the gate
	// window, if set, counts windowBytes of it as in flight.
	window      *flow.Window
	windowBytes int
}

// countIn adds bytes to what the request has in a window.
func (t *trip) countIn(window *flow.Window, bytes int) {
	window.Add(bytes)
	t.window, t.windowBytes = window, t.windowBytes+bytes
}

// leaveWindow is for a request that has ended, or that waits for something other than its node's speed.
func (t *trip) leaveWindow() {
	if t.window != nil {
		t.window.Add(-t.windowBytes)
		t.window, t.windowBytes = nil, 0
	}
}

func (t *trip) detour() {
	t.detoured = true
	t.leaveWindow()
}

// mayResend reports whether the budget pays for one more try of a request.
func (l *lane) mayResend(at instant, t *trip) bool {
	paid := l.budget.Spend(at)
	t.resent = t.resent || paid
	return paid
}

func (t *trip) travels() *trip { return t }

// waits reports whether the request outlasts a round of refusals. One that is
// tied to certain copies doesn't: its caller would rather ask elsewhere.
func (t *trip) waits() bool { return t.only == 0 && !t.secondary && !t.alone }

// gate holds a shard's requests while no copy serves them. They go out one at a
// time, as probes, so an outage costs the cluster the same at any load. The
// first that is served releases the rest.
type gate struct {
	pending   int // bytes of the shard's unfinished requests, here or anywhere
	resting   int // bytes of its requests that were pushed back
	waiting   []request
	listed    bool    // it is in lane.stalled
	since     instant // when it stopped being served; 0 while it is
	nextProbe instant
	refusal   *api.Error // the latest
	// shunned is a primary that answers others but holds this shard's reads, as
	// one does that is cut off from its peers.
	shunned      shardmap.NodeID
	shunnedUntil instant // by the lane's clock
}

// submit starts a request on its way.
func (l *lane) submit(r request) {
	t := r.travels()
	if g := &l.gates[t.shard]; len(g.waiting) > 0 && t.waits() {
		t.detour()
		g.waiting = append(g.waiting, r)
		return
	}
	l.dispatch(r)
}

// dispatch sends a request to the best copy that this round hasn't asked.
func (l *lane) dispatch(r request) {
	t := r.travels()
	if p := l.choose(t); p != nil {
		t.tried[t.asked] = p.id
		t.asked++
		l.send(p, r)
		return
	}
	t.asked = 0
	l.client.directory.suggestRefresh()
	if !t.waits() {
		l.fail(r, l.explain(t, errNoCopy))
		return
	}
	g := &l.gates[t.shard]
	if g.since == 0 {
		g.since = now()
	}
	if !g.listed {
		g.listed = true
		l.stalled = append(l.stalled, t.shard)
	}
	g.waiting = append(g.waiting, r)
}

// sendOnce sends a request to one node, whose reply settles it whatever it says.
func (l *lane) sendOnce(p *peer, r request) {
	t := r.travels()
	t.only, t.once, t.tried[0], t.asked = p.id, true, p.id, 1
	l.send(p, r)
}

var errNoCopy = api.Errorf(api.CodeUnavailable, "no copy could serve it")

func (l *lane) choose(t *trip) *peer {
	v := l.client.directory.view()
	if int(t.asked) == len(t.tried) {
		return nil
	}
	if t.only != 0 {
		return l.usable(v, t, t.only)
	}
	primary := l.client.directory.primary(v, t.shard)
	if !t.secondary {
		if p := l.usable(v, t, primary); p != nil {
			return p
		}
		t.detour()
	}
	group := &v.Shards[t.shard]
	for _, nodes := range [][]shardmap.NodeID{group.Have, group.Want} {
		first := int(t.shard) // all clients ask the same copy, which can then share rounds
		if t.secondary {
			first = rand.IntN(1 << 16)
		}
		for i := range nodes {
			if node := nodes[(first+i)%len(nodes)]; node != primary {
				if p := l.usable(v, t, node); p != nil {
					return p
				}
			}
		}
	}
	if t.secondary {
		return l.usable(v, t, primary) // it may have been deposed, and otherwise says why not
	}
	return nil
}

// usable returns the node's peer unless it has been asked or seems down.
func (l *lane) usable(v *view, t *trip, node shardmap.NodeID) *peer {
	if slices.Contains(t.tried[:t.asked], node) {
		return nil
	}
	if g := &l.gates[t.shard]; g.shunned == node && l.clock < g.shunnedUntil && t.waits() {
		return nil
	}
	p := l.peer(v, node)
	if p == nil || p.down == nil || t.only != 0 {
		return p
	}
	if p.link == nil && now() >= p.redialAt {
		l.connect(p)
	}
	if t.refusal == nil {
		t.refusal = p.down
	}
	if g := &l.gates[t.shard]; g.refusal == nil {
		g.refusal = p.down
	}
	return nil
}

// handle acts on the reply to a request.
func (l *lane) handle(r request, reply *wire.Reply, from *peer) {
	t := r.travels()
	if t.once {
		r.answered(reply, from)
		return
	}
	switch reply.Status {
	case wire.Unknown:
		t.inDoubt = true
		l.retry(r, from.refusal(reply))
	case wire.NotPrimary, wire.Unavailable, wire.TooStale:
		l.retry(r, from.refusal(reply))
	default:
		if l.gates[t.shard].since != 0 && t.waits() {
			l.release(t.shard)
		}
		if reply.Status == wire.OK {
			l.budget.Served(l.tickedAt, t.resent)
			t.resent = false
		}
		r.answered(reply, from)
	}
}

// retry moves a request on to the next copy.
func (l *lane) retry(r request, refusal *api.Error) {
	t := r.travels()
	if !r.wanted() {
		l.retire(t)
		return
	}
	l.client.counters.retries.Add(1)
	t.detour()
	// "Not the primary" is the least that a copy can say about what is wrong.
	if t.refusal == nil || refusal.Code != api.CodeNotPrimary {
		t.refusal = refusal
	}
	if g := &l.gates[t.shard]; t.waits() && (g.refusal == nil || refusal.Code != api.CodeNotPrimary) {
		g.refusal = refusal
	}
	l.dispatch(r)
}

func (l *lane) fail(r request, reason *api.Error) {
	l.retire(r.travels())
	r.failed(reason)
}

// explain adds what is known of a request's troubles to the reason that it ends.
func (l *lane) explain(t *trip, reason *api.Error) *api.Error {
	refusal := t.refusal
	if g := &l.gates[t.shard]; refusal == nil && g.since != 0 {
		refusal = g.refusal
	}
	if refusal == nil || reason == errClosed || reason == errQueueFull {
		return reason
	}
	code, why := refusal.Code, reason.Message
	switch {
	case t.secondary && (code == api.CodeNotPrimary || code == api.CodeUnavailable && t.only == 0):
		// The code must not depend on whether a stale copy or a silent one was asked last.
		code, why = api.CodeTooStale, "no secondary could answer"
	case t.only == 0 && code == api.CodeNotPrimary:
		code, why = api.CodeUnavailable, why+", and it has no primary"
	}
	explained := api.Errorf(code, "%v: %s; %s", t.shard, why, refusal.Message)
	explained.Cause = reason.Cause
	return explained
}

// release opens a shard's gate.
func (l *lane) release(shard shardmap.ShardID) {
	g := &l.gates[shard]
	waiting := g.waiting
	g.waiting, g.since, g.refusal = nil, 0, nil
	for _, r := range waiting {
		if t := r.travels(); t.retired || !r.wanted() {
			l.retire(t)
		} else {
			l.dispatch(r)
		}
	}
}

// sendProbes tries the oldest request of each stalled shard: on every tick at first, and less often
// as the outage wears on. While the budget is short, the shards take turns.
func (l *lane) sendProbes(t instant) {
	var probes []request
	slices.SortFunc(l.stalled, func(a, b shardmap.ShardID) int { return cmp.Compare(l.gates[a].nextProbe, l.gates[b].nextProbe) })
	l.stalled = slices.DeleteFunc(l.stalled, func(shard shardmap.ShardID) bool {
		g := &l.gates[shard]
		if t >= g.nextProbe {
			g.waiting = slices.DeleteFunc(g.waiting, l.discard)
			if len(g.waiting) > 0 && l.mayResend(t, g.waiting[0].travels()) {
				probes = append(probes, g.waiting[0])
				g.waiting = slices.Delete(g.waiting, 0, 1)
				g.nextProbe = t + min((t-g.since)/32, 100*time.Millisecond)
			}
		}
		g.listed = len(g.waiting) > 0
		return !g.listed
	})
	for _, r := range probes {
		l.dispatch(r)
	}
}

// discard retires a queued request if nobody waits for it, and reports so.
func (l *lane) discard(r request) bool {
	t := r.travels()
	if !t.retired && !r.wanted() {
		l.retire(t)
	}
	return t.retired
}

// rest holds back a request that a node refused as overloaded, and reports
// whether there was room. The room is small, and apart from the shard's share,
// so that a hot entity's retries neither swamp the node nor crowd out its neighbours.
func (l *lane) rest(r request, pause time.Duration) bool {
	t := r.travels()
	g := &l.gates[t.shard]
	limit := l.client.config.MaxPendingBytes
	if g.resting > limit/256 || l.pending > limit/2 {
		return false
	}
	g.resting += t.bytes
	t.restUntil = now() + pause/2 + rand.N(pause)
	l.resting = append(l.resting, r)
	return true
}

func (l *lane) wakeResting(t instant) {
	var due []request
	l.resting = slices.DeleteFunc(l.resting, func(r request) bool {
		trip := r.travels()
		if t < trip.restUntil || r.wanted() && !l.mayResend(t, trip) {
			return false
		}
		l.gates[trip.shard].resting -= trip.bytes
		if !l.discard(r) {
			due = append(due, r)
		}
		return true
	})
	for _, r := range due {
		l.client.counters.retries.Add(1)
		l.submit(r)
	}
}
