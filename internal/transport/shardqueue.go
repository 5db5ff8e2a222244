package transport

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
)

const maxProbeGap = 100 * time.Millisecond

// shardQueue holds a shard's requests while no copy serves them. They go out one at a
// time, as probes, so an outage costs the cluster the same at any load. The
// first that is served releases the rest.
type shardQueue struct {
	pending    int // bytes of the shard's unfinished requests, here or anywhere
	backingOff int // bytes of its requests that were pushed back
	waiting    []request
	listed     bool    // it is in dispatcher.stalled
	since      instant // when it stopped being served; 0 while it is
	nextProbe  instant
	nextSweep  instant    // when the requests that nobody waits for are next taken out
	refusal    *api.Error // the latest
	// avoided is a primary that answers others but holds this shard's reads, as
	// one does that is cut off from its peers.
	avoided      shardmap.NodeID
	avoidedUntil instant // by the dispatcher's clock
}

// release sends all the requests in a shard's queue.
func (d *dispatcher) release(shard shardmap.ShardID) {
	queue := &d.shardQueues[shard]
	waiting := queue.waiting
	queue.waiting, queue.since, queue.refusal = nil, 0, nil
	for _, r := range waiting {
		if rt := r.routing(); rt.retired || !r.wanted() {
			d.retire(rt)
		} else {
			d.dispatch(r)
		}
	}
}

// sendProbes tries the oldest request of each stalled shard: on every tick at first, and less often
// as the outage wears on. While the budget is short, the shards take turns.
func (d *dispatcher) sendProbes(at instant) {
	var probes []request
	mayProbe := true
	slices.SortFunc(d.stalled, func(a, b shardmap.ShardID) int {
		return cmp.Compare(d.shardQueues[a].nextProbe, d.shardQueues[b].nextProbe)
	})
	d.stalled = slices.DeleteFunc(d.stalled, func(shard shardmap.ShardID) bool {
		queue := &d.shardQueues[shard]
		// A look at every request on each tick would slow a client most when it is furthest behind.
		if at >= queue.nextSweep {
			queue.waiting, queue.nextSweep = slices.DeleteFunc(queue.waiting, d.discard), at+maxProbeGap
		}
		for mayProbe && at >= queue.nextProbe && len(queue.waiting) > 0 {
			oldest := queue.waiting[0]
			gone := d.discard(oldest)
			if !gone && !d.mayResend(at, oldest.routing()) {
				mayProbe = false
				break
			}
			queue.waiting[0], queue.waiting = nil, queue.waiting[1:]
			if !gone {
				probes = append(probes, oldest)
				queue.nextProbe = at + min((at-queue.since)/32, maxProbeGap)
				break
			}
		}
		queue.listed = len(queue.waiting) > 0
		return !queue.listed
	})
	for _, r := range probes {
		d.dispatch(r)
	}
}

// discard retires a queued request if nobody waits for it, and reports so.
func (d *dispatcher) discard(r request) bool {
	rt := r.routing()
	if !rt.retired && !r.wanted() {
		d.retire(rt)
	}
	return rt.retired
}

// backOff holds back a request that a node refused as overloaded, and reports
// whether there was room. The room is small, and apart from the shard's share,
// so that a hot entity's retries neither swamp the node nor crowd out its neighbours.
func (d *dispatcher) backOff(r request, delay time.Duration) bool {
	rt := r.routing()
	queue := &d.shardQueues[rt.shard]
	limit := d.client.config.MaxPendingBytes
	if queue.backingOff > limit/256 || d.pending > limit/2 {
		return false
	}
	queue.backingOff += rt.bytes
	rt.retryAt = now() + delay/2 + rand.N(delay)
	d.backingOff = append(d.backingOff, r)
	return true
}

func (d *dispatcher) retryAfterBackoff(at instant) {
	var due []request
	d.backingOff = slices.DeleteFunc(d.backingOff, func(r request) bool {
		rt := r.routing()
		if at < rt.retryAt || r.wanted() && !d.mayResend(at, rt) {
			return false
		}
		d.shardQueues[rt.shard].backingOff -= rt.bytes
		if !d.discard(r) {
			due = append(due, r)
		}
		return true
	})
	for _, r := range due {
		d.client.counters.retries.Add(1)
		d.submit(r)
	}
}
