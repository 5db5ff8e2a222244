package client

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// handedEvent is a read that shows one secondary an event, once. If it comes to nothing, no call is affected.
type handedEvent struct{ read }

func (o *op) isHandedEvent() bool {
	r, isRead := o.self.(*read)
	return isRead && r.policy == askOnce
}

func (*handedEvent) refused(*Client, *read, *api.Error) {}

func (*handedEvent) answered(c *Client, r *read, _ *wire.Reply, _ *node) { c.retire(&r.op) }

// handEventsTo tells a secondary of this client's events that the shard's primary hasn't acknowledged, once in each
// outage. The secondary then counts them in the checks that it answers in the primary's place.
func (c *Client) handEventsTo(n *node, shard shardmap.ShardID) {
	s := &c.shards[shard]
	if slices.Contains(s.standIns, n.id) {
		return
	}
	s.standIns = append(s.standIns, n.id)
	for o := range s.checkEvents.all() {
		// The answered check of a write no longer counts it anywhere. An unanswered one brings its event along.
		if w := o.self.(*write); w.save.waiting() && w.save.counted {
			w.save.reusable = false
			e := new(handedEvent)
			e.init(e, &w.save.call, &codec.Query{Shard: int(shard), Data: w.eventQuery}, askOnce)
			e.only = n.id
			c.tryNextCopy(&e.op)
		}
	}
}
