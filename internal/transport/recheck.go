package transport

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

// recheckGap is the least time between two rechecks of one node.
const recheckGap = 250 * time.Millisecond

// recheck asks a node that has given up one shard about the others that it is thought to lead, in one packet. A node
// that is slow or stopping gives them all up, and otherwise a check would have to find that out for each.
func (d *dispatcher) recheck(p *peer) {
	dir, at := d.client.directory, now()
	if d == d.client.writes.dispatcher || at < p.recheckAt {
		return
	}
	p.recheckAt = at + recheckGap
	v := dir.view()
	for i := range v.Shards {
		if shard := shardmap.ShardID(i); dir.primary(v, shard) == p.id {
			d.sendOnce(p, &primaryLookup{route: route{shard: shard}, dispatcher: d})
		}
	}
}

// primaryLookup is a read without a query. Its reply, like any other, tells the directory who leads the shard.
type primaryLookup struct {
	route
	dispatcher *dispatcher
}

func (q *primaryLookup) wanted() bool                      { return false }
func (q *primaryLookup) acceptsLateReply(*wire.Reply) bool { return false }
func (q *primaryLookup) failed(*api.Error)                 {}
func (q *primaryLookup) answered(*wire.Reply, *peer)       { q.dispatcher.retire(&q.route) }

func (q *primaryLookup) appendFrame(dst []byte, tag uint64) []byte {
	return wire.AppendRead(dst, wire.Read{Tag: tag, Shard: q.shard, Mode: wire.Primary})
}
