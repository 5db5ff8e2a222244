package transport

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// request is one message for one shard: a query or a batch of updates. Its
// methods run under the dispatcher's lock.
type request interface {
	routing() *route
	appendFrame(dst []byte, tag uint64) []byte
	// wanted reports whether any call still waits for it.
	wanted() bool
	// answered takes a reply that another copy would not improve on.
	answered(reply *wire.Reply, from *peer)
	// acceptsLateReply reports whether an OK from a node that was given up on still settles it.
	acceptsLateReply(reply *wire.Reply) bool
	// failed takes the reason for giving it up.
	failed(reason *api.Error)
}

// route is the state of a request's search for a copy that will serve it.
type route struct {
	shard         shardmap.ShardID
	only          shardmap.NodeID // if set, the one node that may be asked
	secondary     bool            // it is for any copy but the primary
	needsPrimary  bool            // it needs the primary itself, so it would block reads that a quorum can answer
	rerouted      bool            // it was retried, queued or sent past the primary
	inDoubt       bool            // some attempt got no reply, or Unknown, and so may take effect
	singleAttempt bool            // any reply settles it
	awaitsCommit  bool            // it is a write among reads, and its reply takes longer than theirs
	retired       bool
	small         bool  // it is a batch that may share a connection with reads
	resent        bool  // the budget has paid for an attempt of it
	asked         uint8 // how much of tried this round has used
	tried         [7]shardmap.NodeID
	bytes         int // charged to the shard
	wireBytes     int
	retryAt       instant
	refusal       *api.Error // the latest, for a request that can't wait in its shard's queue
	// window, if set, counts windowBytes of it as in flight.
	window      *flow.Window
	windowBytes int
}

// countIn adds bytes to what the request has in a window.
func (rt *route) countIn(window *flow.Window, bytes int) {
	window.Add(bytes)
	rt.window, rt.windowBytes = window, rt.windowBytes+bytes
}

// leaveWindow is for a request that has ended, or that waits for something other than its node's speed.
func (rt *route) leaveWindow() {
	if rt.window != nil {
		rt.window.Add(-rt.windowBytes)
		rt.window, rt.windowBytes = nil, 0
	}
}

func (rt *route) reroute() {
	rt.rerouted = true
	rt.leaveWindow()
}

// mayResend reports whether the budget pays for one more attempt of a request.
func (d *dispatcher) mayResend(at instant, rt *route) bool {
	paid := d.budget.Spend(at)
	rt.resent = rt.resent || paid
	return paid
}

func (rt *route) routing() *route { return rt }

// mayQueue reports whether the request outlasts a round of refusals. One that is
// tied to certain copies doesn't: its caller would rather ask elsewhere.
func (rt *route) mayQueue() bool { return rt.only == 0 && !rt.secondary && !rt.needsPrimary }

// submit sends a request, or queues it behind those that wait for its shard.
func (d *dispatcher) submit(r request) {
	rt := r.routing()
	if queue := &d.shardQueues[rt.shard]; len(queue.waiting) > 0 && rt.mayQueue() {
		rt.reroute()
		queue.waiting = append(queue.waiting, r)
		return
	}
	d.dispatch(r)
}

// dispatch sends a request to the best copy that this round hasn't asked.
func (d *dispatcher) dispatch(r request) {
	rt := r.routing()
	if p := d.choose(rt); p != nil {
		rt.tried[rt.asked] = p.id
		rt.asked++
		d.send(p, r)
		return
	}
	rt.asked = 0
	if !rt.mayQueue() {
		d.client.directory.suggestRefresh()
		d.fail(r, d.explain(rt, errNoCopy))
		return
	}
	queue := &d.shardQueues[rt.shard]
	if queue.since == 0 {
		queue.since = now()
	}
	// Copies that have just fallen silent are likelier busy than gone, and all clients asking for the map would keep them so.
	if rt.refusal == nil || !errors.Is(rt.refusal.Cause, errSilent) || now()-queue.since > suggestedRefreshGap {
		d.client.directory.suggestRefresh()
	}
	if !queue.listed {
		queue.listed = true
		d.stalled = append(d.stalled, rt.shard)
	}
	queue.waiting = append(queue.waiting, r)
}

// sendOnce sends a request to one node, whose reply settles it whatever it says.
func (d *dispatcher) sendOnce(p *peer, r request) {
	rt := r.routing()
	rt.only, rt.singleAttempt, rt.tried[0], rt.asked = p.id, true, p.id, 1
	d.send(p, r)
}

var errNoCopy = api.Errorf(api.CodeUnavailable, "no copy could serve it")

func (d *dispatcher) choose(rt *route) *peer {
	v := d.client.directory.view()
	if int(rt.asked) == len(rt.tried) {
		return nil
	}
	if rt.only != 0 {
		return d.usable(v, rt, rt.only)
	}
	primary := d.client.directory.primary(v, rt.shard)
	if !rt.secondary {
		if p := d.usable(v, rt, primary); p != nil {
			return p
		}
		rt.reroute()
	}
	group := &v.Shards[rt.shard]
	for _, nodes := range [][]shardmap.NodeID{group.Have, group.Want} {
		first := int(rt.shard) // all clients ask the same copy, which can then share rounds
		if rt.secondary {
			first = rand.IntN(1 << 16)
		}
		for i := range nodes {
			if node := nodes[(first+i)%len(nodes)]; node != primary {
				if p := d.usable(v, rt, node); p != nil {
					return p
				}
			}
		}
	}
	if !rt.secondary {
		return nil
	}
	if p := d.usable(v, rt, primary); p != nil {
		return p // it may have been deposed, and otherwise says why not
	}
	return d.lastResort(rt, group.Have)
}

// lastResort returns a node that seems down but may soon answer, unless it has been asked: one that is being dialed again,
// or has only just fallen silent. A request that can't queue would otherwise fail for an outage that is over, or brief.
func (d *dispatcher) lastResort(rt *route, nodes []shardmap.NodeID) *peer {
	for _, node := range nodes {
		p := d.peers[node]
		if p == nil || p.link == nil || slices.Contains(rt.tried[:rt.asked], node) {
			continue
		}
		if !p.link.connected || p.link.silence <= lastCopySilence {
			return p
		}
	}
	return nil
}

// usable returns the node's peer unless it has been asked or seems down.
func (d *dispatcher) usable(v *view, rt *route, node shardmap.NodeID) *peer {
	if slices.Contains(rt.tried[:rt.asked], node) {
		return nil
	}
	if queue := &d.shardQueues[rt.shard]; queue.avoided == node && d.clock < queue.avoidedUntil && rt.mayQueue() {
		return nil
	}
	p := d.peer(v, node)
	if p == nil || p.down == nil || rt.only != 0 {
		return p
	}
	if p.link == nil && now() >= p.redialAt {
		d.connect(p)
	}
	if rt.refusal == nil {
		rt.refusal = p.down
	}
	if queue := &d.shardQueues[rt.shard]; queue.refusal == nil {
		queue.refusal = p.down
	}
	return nil
}

// handle acts on the reply to a request.
func (d *dispatcher) handle(r request, reply *wire.Reply, from *peer) {
	rt := r.routing()
	if rt.singleAttempt {
		r.answered(reply, from)
		return
	}
	switch reply.Status {
	case wire.Unknown:
		rt.inDoubt = true
		d.retry(r, from.refusal(reply))
	case wire.NotPrimary, wire.Unavailable, wire.TooStale:
		d.retry(r, from.refusal(reply))
	default:
		if d.shardQueues[rt.shard].since != 0 && rt.mayQueue() {
			d.release(rt.shard)
		}
		if reply.Status == wire.OK {
			d.budget.Served(d.tickedAt, rt.resent)
			rt.resent = false
		}
		r.answered(reply, from)
	}
}

// retry moves a request on to the next copy.
func (d *dispatcher) retry(r request, refusal *api.Error) {
	rt := r.routing()
	if !r.wanted() {
		d.retire(rt)
		return
	}
	d.client.counters.retries.Add(1)
	rt.reroute()
	// "Not the primary" is the least that a copy can say about what is wrong.
	if rt.refusal == nil || refusal.Code != api.CodeNotPrimary {
		rt.refusal = refusal
	}
	if queue := &d.shardQueues[rt.shard]; rt.mayQueue() && (queue.refusal == nil || refusal.Code != api.CodeNotPrimary) {
		queue.refusal = refusal
	}
	d.dispatch(r)
}

func (d *dispatcher) fail(r request, reason *api.Error) {
	d.retire(r.routing())
	r.failed(reason)
}

// explain adds what is known of a request's troubles to the reason that it ends.
func (d *dispatcher) explain(rt *route, reason *api.Error) *api.Error {
	refusal := rt.refusal
	if queue := &d.shardQueues[rt.shard]; refusal == nil && queue.since != 0 {
		refusal = queue.refusal
	}
	if refusal == nil || reason == errClosed || reason == errQueueFull {
		return reason
	}
	code, why := refusal.Code, reason.Message
	switch {
	case rt.secondary && (code == api.CodeNotPrimary || code == api.CodeUnavailable && rt.only == 0):
		// The code must not depend on whether a stale copy or a silent one was asked last.
		code, why = api.CodeTooStale, "no secondary could answer"
	case rt.only == 0 && code == api.CodeNotPrimary:
		code, why = api.CodeUnavailable, why+", and it has no primary"
	}
	explained := api.Errorf(code, "%v: %s; %s", rt.shard, why, refusal.Message)
	explained.Cause = reason.Cause
	return explained
}
