package client

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file has the extra reads that go to the secondary which stands in for a shard's primary.

// extraRead asks one secondary once. If it comes to nothing, no call is affected.
type extraRead struct {
	read
	// hedged is the read that it answers, if it is a hedge.
	hedged *read
}

func (c *Client) sendExtra(n *node, k *call, query *codec.Query, hedged *read) {
	extra := &extraRead{hedged: hedged}
	extra.init(extra, k, query, askOnce)
	extra.only, extra.hedgeable = n.id, hedged != nil
	c.tryNextCopy(&extra.op)
}

func (e *extraRead) refused(*Client, *read, *api.Error) {}

func (e *extraRead) answered(c *Client, _ *read, reply *wire.Reply, from *node) {
	c.retire(&e.op)
	switch {
	case e.hedged == nil:
	case reply.Status == wire.Overloaded:
		from.hedgeAt = c.now + flow.HedgePause // it would decline the next too
	case reply.Status == wire.OK && !e.hedged.done:
		c.hedger.Won(c.now)
		c.stats.HedgesWon++
		c.deliver(&e.hedged.op, reply, from)
	}
}

// handEventsTo tells a secondary of this client's events that the shard's primary hasn't acknowledged, once in each
// outage. The secondary then counts them in the checks that it answers in the primary's place.
func (c *Client) handEventsTo(n *node, shard shardmap.ShardID) {
	s := &c.shards[shard]
	if slices.Contains(s.standIns, n.id) {
		return
	}
	s.standIns = append(s.standIns, n.id)
	for k := c.calls.saves.head; k != nil; k = k.next {
		save := k.self.(*eventSave)
		for i := range save.writes {
			// The answered check of a write no longer counts it anywhere. An unanswered one brings its event along.
			if w := &save.writes[i]; w.shard == shard && !w.done && save.checkEnded {
				c.sendExtra(n, k, &codec.Query{Shard: int(shard), Data: w.eventQuery}, nil)
			}
		}
	}
}

// hedger sends a read that its primary is slow to answer to a secondary as well, within a budget.
type hedger struct {
	flow.Hedging
	// waiting[first:] are the reads that may yet be hedged, oldest first.
	waiting []watchedRead
	first   int
}

type watchedRead struct {
	*read
	sentAt flow.Instant
}

// watch takes a read that has just been sent. The wait for a connection says nothing about a node's speed.
func (h *hedger) watch(c *Client, r *read, conn *Conn) {
	if r.hedgeable && r.mode == wire.Primary && conn.connected && !c.config.DisableHedging {
		h.waiting = append(h.waiting, watchedRead{r, c.now})
	}
}

func (h *hedger) primaryAnswered(now flow.Instant, r *read, roundTrip time.Duration) {
	if r.hedgeable && !r.done {
		h.PrimaryAnswered(now, roundTrip)
	}
}

// oldest returns the first read that still waits for its primary alone, or nil.
func (h *hedger) oldest() *watchedRead {
	for ; h.first < len(h.waiting); h.first++ {
		if r := h.waiting[h.first]; !r.done && !r.rerouted && r.wanted() {
			break
		}
	}
	if 2*h.first >= len(h.waiting) {
		h.waiting, h.first = slices.Delete(h.waiting, 0, h.first), 0
	}
	if len(h.waiting) == 0 {
		return nil
	}
	return &h.waiting[h.first]
}

// hedgesDue rounds up, so that a busy client wakes only a few times in each delay, and seldom moves its timer.
func (c *Client) hedgesDue() flow.Instant {
	r := c.hedger.oldest()
	if r == nil {
		return flow.Never
	}
	const step = flow.MinHedgeDelay / 2
	return (r.sentAt + c.hedger.Delay() + step).Truncate(step)
}

func (c *Client) sendHedges() {
	h := &c.hedger
	for w := h.oldest(); w != nil && c.now >= w.sentAt+h.Delay(); w = h.oldest() {
		r := w.read
		h.first++
		n := c.choose(&r.op, false)
		if n != nil && c.now >= n.hedgeAt && h.Spend(c.now) {
			c.stats.Hedges++
			c.sendExtra(n, r.call, r.query, r)
		}
	}
}
