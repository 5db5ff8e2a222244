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
// need have every acknowledged write, but the later of their answers does. It belongs to the lane of reads.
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
	k, c := q.call, q.call.lane.client
	if c.config.DisableHedging || !k.upgraded || k.lane != c.reads {
		return false
	}
	return q.only == 0 && !q.secondary && (!k.after || !q.planned.ExcludesEvent)
}

// watch takes a query that has just been submitted.
func (l *lane) watch(q *query) {
	if q.asked == 0 || q.detoured || !q.mayHedge() {
		return
	}
	if k := l.peers[q.tried[0]].link; k == nil || !k.connected {
		return // the wait for a connection says nothing about the node
	}
	h := &l.hedger
	q.watchedAt, h.waiting = now(), append(h.waiting, q)
	if h.armed {
		return
	}
	h.armed = true
	if h.timer == nil {
		h.timer = time.AfterFunc(h.Delay(), l.hedgeOverdue)
	} else {
		h.timer.Reset(h.Delay())
	}
}

// unwatch takes a query that has its answer. A client whose reads all come in time never wakes for the timer.
func (l *lane) unwatch(q *query, reply *wire.Reply) {
	h := &l.hedger
	if q.watchedAt == 0 {
		return
	}
	if at := now(); reply.Status == wire.OK && reply.Role == wire.RolePrimary && !q.detoured {
		h.PrimaryAnswered(at, at-q.watchedAt)
	}
	if h.oldest() == nil && h.armed {
		h.armed = !h.timer.Stop()
	}
}

// oldest returns the first query that still waits for its primary alone, or nil.
func (h *hedger) oldest() *query {
	for ; h.first < len(h.waiting); h.first++ {
		if q := h.waiting[h.first]; !q.retired && !q.detoured && !q.hedged && q.wanted() {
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

func (l *lane) hedgeOverdue() {
	l.mu.Lock()
	defer l.unlock()
	h, at := &l.hedger, now()
	for q := h.oldest(); q != nil; q = h.oldest() {
		if left := q.watchedAt + h.Delay() - at; left > 0 {
			h.timer.Reset(max(left, h.Delay()/flow.HedgesPerDelay))
			return
		}
		q.hedged = true
		l.hedge(at, q)
	}
	h.armed = false
}

// hedge asks the two voters that the query hasn't been sent to, if the shard has just those and both seem well.
func (l *lane) hedge(at instant, q *query) {
	v := l.client.directory.view()
	others := make([]*peer, 0, len(pair{}.halves))
	for _, node := range v.Shards[q.shard].Have {
		if p := l.usable(v, &q.trip, node); p != nil {
			others = append(others, p)
		}
	}
	if len(v.Shards[q.shard].Have) != 3 || len(others) != 2 || !l.hedger.Spend(at) {
		return
	}
	l.client.counters.hedges.Add(1)
	both := &pair{query: q}
	for i, p := range others {
		h := &both.halves[i]
		h.pair, h.shard = both, q.shard
		l.sendOnce(p, h)
	}
}

// pair is a hedge. If it comes to nothing, its query goes on as if there had been none.
type pair struct {
	query  *query
	halves [2]half
	// first is the answer that came first, if from is set.
	first wire.Reply
	from  *peer
}

// half is the request to one of a pair's copies.
type half struct {
	trip
	pair *pair
}

func (h *half) wanted() bool               { return !h.pair.query.retired && h.pair.query.wanted() }
func (h *half) takesLate(*wire.Reply) bool { return true }
func (h *half) failed(*api.Error)          {}

func (h *half) appendFrame(dst []byte, tag uint64) []byte {
	return wire.AppendRead(dst, wire.Read{Tag: tag, Shard: h.shard, Mode: wire.Half, Query: h.pair.query.planned.Data})
}

func (h *half) answered(reply *wire.Reply, from *peer) {
	p, l := h.pair, h.pair.query.call.lane
	l.retire(&h.trip)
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
	l.hedger.Won(now())
	l.client.counters.hedgesWon.Add(1)
	p.query.answered(reply, from)
}
