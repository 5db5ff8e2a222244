package transport

import (
	"bytes"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// hedger sends a query that its primary is slow to answer to the shard's other two copies as well. Neither alone
// need have every acknowledged write, but the later of their answers does. It belongs to the dispatcher of reads.
type hedger struct {
	flow.Hedging
	// waiting[first:] are the queries that may yet be hedged, oldest first.
	waiting []*query
	first   int
	timer   *time.Timer
	armed   bool
}

// mayHedge reports whether other copies may answer a query while its primary is merely slow. One that leaves
// out an event which is already on its way may not: by then they could have applied it.
func (q *query) mayHedge() bool {
	c, client := q.call, q.call.dispatcher.client
	if client.config.DisableHedging || !c.upgraded || c.dispatcher != client.reads {
		return false
	}
	return q.only == 0 && !q.secondary && (!c.savesAfter || !q.planned.ExcludesEvent)
}

// watch takes a query that has just been submitted.
func (d *dispatcher) watch(q *query) {
	if q.asked == 0 || q.rerouted || !q.mayHedge() {
		return
	}
	if l := d.peers[q.tried[0]].link; l == nil || !l.connected {
		return // the wait for a connection says nothing about the node
	}
	h := &d.hedger
	q.watchedAt, h.waiting = now(), append(h.waiting, q)
	if h.armed {
		return
	}
	h.armed = true
	if h.timer == nil {
		h.timer = time.AfterFunc(h.Delay(), d.hedgeOverdue)
	} else {
		h.timer.Reset(h.Delay())
	}
}

// unwatch takes a query that has its answer. A client whose reads all come in time never wakes for the timer.
func (d *dispatcher) unwatch(q *query, reply *wire.Reply) {
	h := &d.hedger
	if q.watchedAt == 0 {
		return
	}
	if at := now(); reply.Status == wire.OK && reply.Role == wire.RolePrimary && !q.rerouted {
		h.PrimaryAnswered(at, at-q.watchedAt)
	}
	if h.oldest() == nil && h.armed {
		h.armed = !h.timer.Stop()
	}
}

// oldest returns the first query that still waits for its primary alone, or nil.
func (h *hedger) oldest() *query {
	for ; h.first < len(h.waiting); h.first++ {
		if q := h.waiting[h.first]; !q.retired && !q.rerouted && !q.hedged && q.wanted() {
			break
		}
	}
	if 2*h.first >= len(h.waiting) {
		h.waiting, h.first = slices.Delete(h.waiting, 0, h.first), 0
	}
	if len(h.waiting) == 0 {
		return nil
	}
	return h.waiting[h.first]
}

func (d *dispatcher) hedgeOverdue() {
	d.mu.Lock()
	defer d.unlock()
	h, at := &d.hedger, now()
	for q := h.oldest(); q != nil; q = h.oldest() {
		if left := q.watchedAt + h.Delay() - at; left > 0 {
			h.timer.Reset(max(left, h.Delay()/flow.HedgesPerDelay))
			return
		}
		q.hedged = true
		d.hedge(at, q)
	}
	h.armed = false
}

// hedge asks the two voters that the query hasn't been sent to, if the shard has just those and both seem well.
func (d *dispatcher) hedge(at instant, q *query) {
	v := d.client.directory.view()
	others := make([]*peer, 0, len(hedgePair{}.halves))
	for _, node := range v.Shards[q.shard].Have {
		if p := d.usable(v, &q.route, node); p != nil && p.takesHedges(at) {
			others = append(others, p)
		}
	}
	if len(v.Shards[q.shard].Have) != 3 || len(others) != 2 || !d.hedger.Spend(at) {
		return
	}
	d.client.counters.hedges.Add(1)
	both := &hedgePair{query: q}
	for i, p := range others {
		h := &both.halves[i]
		h.pair, h.shard = both, q.shard
		d.sendOnce(p, h)
	}
}

func (p *peer) takesHedges(at instant) bool { return at >= p.hedgeAt }

// noteHalf takes a node's reply to a half. One that is too busy for it would decline the next too.
func (p *peer) noteHalf(at instant, status wire.Status) {
	if status == wire.Overloaded {
		p.hedgeAt = at + flow.HedgePause
	}
}

// hedgePair is a hedge. If it comes to nothing, its query goes on as if there had been none.
type hedgePair struct {
	query  *query
	halves [2]hedgeHalf
	// first is the answer that came first, if from is set.
	first wire.Reply
	from  *peer
}

// hedgeHalf is the request to one of a pair's copies.
type hedgeHalf struct {
	route
	pair *hedgePair
}

func (h *hedgeHalf) wanted() bool                      { return !h.pair.query.retired && h.pair.query.wanted() }
func (h *hedgeHalf) acceptsLateReply(*wire.Reply) bool { return true }
func (h *hedgeHalf) failed(*api.Error)                 {}

func (h *hedgeHalf) appendFrame(dst []byte, tag uint64) []byte {
	return wire.AppendRead(dst, wire.Read{Tag: tag, Shard: h.shard, Mode: wire.Half, Query: h.pair.query.planned.Data})
}

func (h *hedgeHalf) answered(reply *wire.Reply, from *peer) {
	p, d := h.pair, h.pair.query.call.dispatcher
	d.retire(&h.route)
	from.noteHalf(now(), reply.Status)
	switch {
	case !h.wanted() || reply.Status != wire.OK:
		return
	case reply.Role != wire.RoleHalf: // the copy has become the primary, or stands in for it
	case p.from == nil:
		p.first, p.from = *reply, from
		p.first.Body = bytes.Clone(reply.Body)
		return
	default:
		joined, ok := wire.JoinHalves(p.first, *reply)
		if !ok {
			return
		}
		if joined.Position != reply.Position {
			from = p.from
		}
		reply = &joined
	}
	d.hedger.Won(now())
	d.client.counters.hedgesWon.Add(1)
	p.query.answered(reply, from)
}
