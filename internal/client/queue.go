package client

import (
	"container/heap"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// Probes of a shard that no copy serves are minProbeGap apart at first, and further as the outage wears on.
	minProbeGap, maxProbeGap = 2 * time.Millisecond, 100 * time.Millisecond
	// No other copy may serve a write, so a sweep only frees the memory of those that have ended.
	sweepWritesEvery = time.Second
	// restPerOutage spaces the looks at the outages.
	restPerOutage = 50 * time.Microsecond
	// The client asks for the map once a shard has been unserved for suggestMapAfter. Copies that have just fallen
	// silent are likelier busy than gone, and all clients asking for the map would keep them so.
	suggestMapAfter = 500 * time.Millisecond
	// An outage whose calls have all ended is never seen to end. It is over once it has had no probe for outageForgottenAfter.
	outageForgottenAfter = 5 * time.Second
)

// retryState holds the operations that wait to be sent again. All of their attempts come out of one budget.
type retryState struct {
	budget flow.RetryBudget
	// outages are the queues that have operations, and backingOff are the operations that a busy node has refused.
	outages    []*outageQueue
	backingOff backoffHeap
	due        flow.Instant
	// refusedEvents is the sum of the shards'.
	refusedEvents int
}

// outageQueue holds a shard's operations while no copy serves them. They go out one at a time, as probes, so an outage
// costs the cluster the same at any load. The first that is served releases the rest, as does news of a new primary.
type outageQueue struct {
	waiting []*op
	// listed says that it is among the outages, or with isSetAside among the cutOffQueues.
	listed, isSetAside bool
	// since is when the shard stopped being served, or zero.
	since, probeAt flow.Instant
	// sweepAt is when the queue is next searched for operations that have ended, or that another copy may now serve.
	sweepAt flow.Instant
	// restUntil is the earliest moment for that.
	restUntil flow.Instant
}

// queueOf returns nil for an operation that is tied to certain copies, whose caller would rather ask elsewhere than wait.
func (c *Client) queueOf(o *op) *outageQueue {
	copies := o.self.copies(c)
	if o.only != 0 || copies == anySecondary {
		return nil
	}
	s := &c.shards[o.shard]
	if s.queues == nil {
		s.queues = new([anySecondary]outageQueue)
	}
	return &s.queues[copies]
}

func (c *Client) enqueue(q *outageQueue, o *op) {
	c.markRerouted(o)
	if q.since == 0 || !q.listed && c.now-q.probeAt > outageForgottenAfter {
		q.since, q.probeAt, q.sweepAt = c.now, c.now+minProbeGap, c.now+maxProbeGap
	}
	if c.needsMap(o, q.since) {
		c.out.Refresh.Suggested = true
	}
	switch q.waiting = append(q.waiting, o); {
	case q.listed:
	case c.isCutOff(q):
		c.setAside(q)
	default:
		q.listed, c.retries.outages = true, append(c.retries.outages, q)
	}
	if c.scheduleSweep(q, o); !q.isSetAside {
		c.retries.due = min(c.retries.due, q.probeAt, q.sweepAt)
	}
}

// scheduleSweep makes sure that a check which saves after leaves the queue once another copy may answer it.
func (c *Client) scheduleSweep(q *outageQueue, o *op) {
	if r, ok := o.self.(*read); ok && r.policy == leaveAtHalfTimeout && r.copies(c) == primaryToRead {
		wait := r.call.halfTimeout() - c.primaryAwayFor(o.shard)
		q.sweepAt = min(q.sweepAt, max(q.restUntil, c.now+min(max(wait, time.Millisecond), maxProbeGap)))
	}
}

// release sends the operations in a queue. It stops at the first one that no copy takes, since the others would return to the queue too.
// Otherwise each reply of a node that is backed up would cost a pass over all the operations that wait for that node.
func (c *Client) release(q *outageQueue) {
	if q.isSetAside {
		c.resumeProbes()
	}
	waiting, sweepAt := q.waiting, q.sweepAt
	q.waiting, q.since = nil, 0
	for i, o := range waiting {
		if !c.discard(o) {
			c.tryNextCopy(o)
		}
		if len(q.waiting) == 1 && q.waiting[0] == o {
			q.waiting, q.sweepAt = waiting[i:], min(q.sweepAt, sweepAt)
			clear(waiting[:i])
			return
		}
	}
}

func (c *Client) releaseAll(shard shardmap.ShardID) {
	if queues := c.shards[shard].queues; queues != nil {
		for i := range queues {
			c.release(&queues[i])
		}
	}
}

// probeShardsOf is for a primary that has spoken again. The probes of its outage may have used up the retry budget, so
// each queue gets one more for free. The node may have been deposed meanwhile, so the rest still wait.
func (c *Client) probeShardsOf(primary *node) {
	c.resumeProbes()
	for _, q := range c.retries.outages {
		for len(q.waiting) > 0 && c.discard(q.waiting[0]) {
			q.takeOldest()
		}
		if len(q.waiting) > 0 && c.Primary(q.waiting[0].shard) == primary.id {
			c.tryNextCopy(q.takeOldest())
		}
	}
}

func (q *outageQueue) takeOldest() *op {
	oldest := q.waiting[0]
	q.waiting[0], q.waiting = nil, q.waiting[1:]
	return oldest
}

// retryDue sends the probes that are due, and the operations whose backoff has ended, as far as the budget allows.
// Probes go first, so they get their part of a budget that refused operations keep empty.
func (c *Client) retryDue() {
	r := &c.retries
	if c.now < r.due {
		return
	}
	r.due = flow.Never
	outages := r.outages
	r.outages = nil
	// While the budget is short, the shards take turns.
	slices.SortStableFunc(outages, func(a, b *outageQueue) int { return int(a.probeAt - b.probeAt) })
	// A client that can reach no node has an outage for every shard. Looking at all of them at every probe's time would
	// take the CPU that it needs to reconnect, so it waits for the budget, and rests in proportion to their number.
	roomAt, restUntil := r.budget.ProbeAt(c.now), c.now+restPerOutage*time.Duration(len(outages))
	for _, q := range outages {
		c.sweep(q)
		if c.isCutOff(q) {
			c.setAside(q)
			continue
		}
		if roomAt <= c.now && q.probeAt <= c.now {
			c.probe(q)
			roomAt = r.budget.ProbeAt(c.now)
		}
		if q.listed = len(q.waiting) > 0; q.listed {
			r.outages = append(r.outages, q)
			r.due = min(r.due, max(min(max(q.probeAt, c.now+minProbeGap, roomAt), q.sweepAt), restUntil))
		}
	}
	for len(r.backingOff) > 0 {
		o := r.backingOff[0].op
		if c.now < o.retryAt || !c.discard(o) && !c.payForRetry(o) {
			r.due = min(r.due, max(o.retryAt, c.now+minProbeGap))
			return
		}
		c.shards[o.shard].backingOff -= heap.Pop(&r.backingOff).(pausedOp).bytes
		if !o.done {
			r.budget.NoteRefused(c.now)
			c.stats.Retries++
			c.route(o)
		}
	}
}

func (c *Client) sweep(q *outageQueue) {
	if c.now < q.sweepAt {
		return
	}
	q.sweepAt, q.restUntil = c.now+maxProbeGap, c.now+pauseAfterSearch(len(q.waiting))
	if len(q.waiting) > 0 && q.waiting[0].kind == writeOp {
		q.sweepAt = c.nextReview(sweepWritesEvery)
	}
	var moved []*op
	q.waiting = slices.DeleteFunc(q.waiting, func(o *op) bool {
		if c.discard(o) {
			return true
		}
		if c.queueOf(o) != q {
			moved = append(moved, o)
			return true
		}
		c.scheduleSweep(q, o)
		return false
	})
	for _, o := range moved {
		c.route(o)
	}
}

func (c *Client) probe(q *outageQueue) {
	for c.now >= q.probeAt && len(q.waiting) > 0 {
		oldest := q.waiting[0]
		if !c.discard(oldest) && !c.payForRetry(oldest) {
			return
		}
		q.takeOldest()
		if !oldest.done {
			q.probeAt = c.now + min(max((c.now-q.since)/16, minProbeGap), maxProbeGap)
			c.tryNextCopy(oldest)
		}
	}
}

// payForRetry reports whether the budget has room for one more attempt of an operation.
func (c *Client) payForRetry(o *op) bool {
	paid := c.retries.budget.Spend(c.now)
	o.paid = o.paid || paid
	return paid
}

// backOff sends an operation again after a growing pause, since its node was too busy or too full for it.
//
// The room for such operations is small, so that a hot entity's retries don't crowd out its neighbours. The events of
// checks have more, since their callers have gone and can't send them again.
func (c *Client) backOff(o *op, reason *api.Error) {
	s, limit := &c.shards[o.shard], c.config.MaxPendingBytes
	o.refusal, o.tries, o.backoff = reason, 0, flow.Backoff(o.backoff)
	w, isWrite := o.self.(*write)
	isEvent := isWrite && w.fromCheck
	full := s.backingOff > limit/256 || c.pending[o.kind] > limit/2
	if isEvent {
		full = !c.keepRefusedEvent(o) && !w.isOfPendingEvent()
	}
	if !o.self.wanted() || full {
		c.fail(o, reason)
		return
	}
	s.backingOff += o.bytes
	o.retryAt = c.now + o.backoff/2 + time.Duration(c.config.Rand.Int64N(int64(o.backoff)))
	heap.Push(&c.retries.backingOff, pausedOp{op: o, retryAt: o.retryAt, bytes: o.bytes, shard: o.shard, isEvent: isEvent})
	c.retries.due = min(c.retries.due, o.retryAt)
}

// keepRefusedEvent reports whether the refused event of a check may wait. Such events share half of the client's memory for
// writes, by the rule of hasRoom, so that a flood of them leaves room for the events that the shards do accept.
func (c *Client) keepRefusedEvent(o *op) bool {
	if !o.refusedEvent && c.shards[o.shard].refusedEvents < c.config.MaxPendingBytes/2-c.retries.refusedEvents {
		c.chargeAsRefused(o)
	}
	return o.refusedEvent
}

func (c *Client) chargeAsRefused(o *op) {
	bytes := o.bytes
	c.charge(o, -bytes)
	o.refusedEvent = true
	c.charge(o, bytes)
}

// resendRefusedEvents sends a shard's new primary the events of checks that the old one counted but had no room to save.
// They don't wait for the retry budget, since the new primary soon stops flagging the answers that may lack them.
func (c *Client) resendRefusedEvents(shard shardmap.ShardID) {
	s := &c.shards[shard]
	if s.backingOff == 0 {
		return
	}
	var events []*op
	c.retries.backingOff = slices.DeleteFunc(c.retries.backingOff, func(paused pausedOp) bool {
		if !paused.isEvent || paused.shard != shard {
			return false
		}
		s.backingOff -= paused.bytes
		events = append(events, paused.op)
		return true
	})
	heap.Init(&c.retries.backingOff)
	for _, o := range events {
		if !c.discard(o) {
			c.stats.Retries++
			c.route(o)
		}
	}
}

// pausedOp has its size beside it, since a late reply to an earlier attempt may end the operation meanwhile. The other copies
// let a pass over the heap, which each new primary takes, touch no operation.
type pausedOp struct {
	op      *op
	retryAt flow.Instant
	bytes   int
	shard   shardmap.ShardID
	isEvent bool
}

// backoffHeap is a container/heap by retryAt.
type backoffHeap []pausedOp

func (h *backoffHeap) Len() int           { return len(*h) }
func (h *backoffHeap) Less(i, j int) bool { return (*h)[i].retryAt < (*h)[j].retryAt }
func (h *backoffHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *backoffHeap) Push(x any)         { *h = append(*h, x.(pausedOp)) }

func (h *backoffHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
