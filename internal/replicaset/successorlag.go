package replicaset

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/varint"
)

// A secondary acknowledges an entry at its fsync, but must have applied it before it can take over. So a secondary tells its primary
// how much it has yet to apply, and the primary refuses writes before its best successor falls more than a few seconds behind.
//
// A successor may bring a backlog along, if it was away or a better one has failed. Refusing writes until that is gone would be the
// outage that this is to prevent. So only what the backlog has grown by counts at once, and the rest gradually.

// Lag says which writes a primary refuses for the sake of its successors. Each includes those before it.
type Lag uint32

// The lags, in rising order.
const (
	NoLag Lag = iota
	// RefusesHot concerns imports, the updates that yield, and those of hot entities that no check has brought.
	RefusesHot
	// RefusesHotChecks concerns the events of hot entities' checks too.
	RefusesHotChecks
	// RefusesAll concerns every update.
	RefusesAll
)

// lagsFrom has the time of applying at which each Lag begins.
var lagsFrom = [...]time.Duration{RefusesHot: 500 * time.Millisecond, RefusesHotChecks: 1500 * time.Millisecond, RefusesAll: 3 * time.Second}

const (
	// A secondary reports no backlog that takes less than leastReportedBacklog to apply.
	leastReportedBacklog = 100 * time.Millisecond
	// A successor must spend 1/catchUpPart of its time on a backlog that it has brought along.
	catchUpPart = 10
)

// Backlog is what a secondary has yet to apply. It goes to the primary in a heartbeat, from RulesV8 on.
type Backlog struct {
	Group shardmap.ShardID
	Bytes uint64
	Takes time.Duration
	// IsStopped says that the copy applies nothing, so that fewer writes would not help it.
	IsStopped bool
	// MayLead is Heartbeat.OwnCaughtUp for this copy alone. It is set only while that isn't.
	MayLead bool
}

func (b *Backlog) append(dst []byte) []byte {
	return varint.Append(dst, uint64(b.Group), b.Bytes, uint64(b.Takes), varint.Flags(b.IsStopped, b.MayLead))
}

func readBacklog(r *varint.Reader) Backlog {
	b := Backlog{Group: replica.ReadGroup(r), Bytes: r.Uvarint(), Takes: time.Duration(r.Uvarint())}
	r.Flags(&b.IsStopped, &b.MayLead)
	return b
}

func (h *Host) backlogsFor(primary shardmap.NodeID) (backlogs []Backlog) {
	if h.shards.Rules < codec.RulesV8 {
		return nil
	}
	for _, g := range h.groups {
		if g.id == shardmap.Catalog || g.view == nil || g.view.Primary != primary {
			continue
		}
		b := Backlog{Group: g.id, Bytes: g.copy.Backlog(), IsStopped: g.isStopped() || g.isStuck() || h.skipsEntries(g)}
		b.MayLead = !h.ownCaughtUp && g.isPreferred() && g.followsClosely()
		if b.Takes = g.cost.TimeOf(b.Bytes); b.IsStopped || b.MayLead || b.Takes >= leastReportedBacklog {
			backlogs = append(backlogs, b)
		}
	}
	return backlogs
}

func (p *peer) backlogOf(id shardmap.ShardID) Backlog {
	if i := slices.IndexFunc(p.last.Backlogs, func(b Backlog) bool { return b.Group == id }); i >= 0 {
		return p.last.Backlogs[i]
	}
	return Backlog{}
}

// successorLag is what a primary knows of its successors.
type successorLag struct {
	// last and spare have the backlog of each one at the last beat, and at the beat before.
	last, spare []successorBacklog
	// counted is the part of the best one's backlog that counts, in bytes.
	counted uint64
}

type successorBacklog struct {
	id shardmap.NodeID
	Backlog
}

// judgeSuccessors runs at each beat.
func (h *Host) judgeSuccessors() {
	for _, g := range h.groups {
		if g.id != shardmap.Catalog {
			h.readPath.loads[g.id].lag.Store(uint32(g.successors.next(h.readySuccessors(g))))
		}
	}
}

// readySuccessors returns none unless the copy is a primary.
func (h *Host) readySuccessors(g *group) []successorBacklog {
	ready := g.successors.spare[:0]
	for _, id := range g.copy.Voters() {
		if !g.copy.IsReadyToSucceed(id) {
			continue
		}
		if b := h.peer(id).backlogOf(g.id); !b.IsStopped {
			ready = append(ready, successorBacklog{id, b})
		}
	}
	return ready
}

// next takes the successors' backlogs, one beatInterval after the last.
func (l *successorLag) next(ready []successorBacklog) Lag {
	earlier := l.last
	if l.last, l.spare = ready, earlier; len(ready) == 0 {
		return NoLag
	}
	best := slices.MinFunc(ready, func(a, b successorBacklog) int { return cmp.Compare(a.Takes, b.Takes) })
	if best.Bytes == 0 || best.Takes <= 0 {
		l.counted = 0
		return NoLag
	}
	perByte := float64(best.Takes) / float64(best.Bytes)
	counted := float64(l.counted) + float64(beatInterval/catchUpPart)/perByte
	if i := slices.IndexFunc(earlier, func(s successorBacklog) bool { return s.id == best.id }); i >= 0 {
		counted += float64(best.Bytes) - float64(earlier[i].Bytes)
	}
	l.counted = min(uint64(max(counted, 0)), best.Bytes)
	lag := RefusesAll
	for time.Duration(float64(l.counted)*perByte) < lagsFrom[lag] {
		lag--
	}
	return lag
}

// shardLoad tells the workers that admit a shard's writes what the host knows about applying them.
type shardLoad struct{ weight, lag atomic.Uint32 }

// Load returns the weight of a shard's bytes, and how far its successors lag.
func (rp *ReadPath) Load(id shardmap.ShardID) (flow.Weight, Lag) {
	load := &rp.loads[id]
	return flow.Weight(load.weight.Load()), Lag(load.lag.Load())
}
