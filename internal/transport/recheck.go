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
func (l *lane) recheck(p *peer) {
	d, at := l.client.directory, now()
	if l == l.client.writes.lane || at < p.recheckAt {
		return
	}
	p.recheckAt = at + recheckGap
	v := d.view()
	for i := range v.Shards {
		if shard := shardmap.ShardID(i); d.primary(v, shard) == p.id {
			l.sendOnce(p, &primaryQuestion{trip: trip{shard: shard}, lane: l})
		}
	}
}

// primaryQuestion is a read without a query. Its reply, like any other, tells the directory who leads the shard.
type primaryQuestion struct {
	trip
	lane *lane
}

func (q *primaryQuestion) wanted() bool                { return false }
func (q *primaryQuestion) takesLate(*wire.Reply) bool  { return false }
func (q *primaryQuestion) failed(*api.Error)           {}
func (q *primaryQuestion) answered(*wire.Reply, *peer) { q.lane.retire(&q.trip) }

func (q *primaryQuestion) appendFrame(dst []byte, tag uint64) []byte {
	return wire.AppendRead(dst, wire.Read{Tag: tag, Shard: q.shard, Mode: wire.Primary})
}
