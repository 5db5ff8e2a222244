package flow

import (
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// A write counts against its neighbours for no more than largeWriteBytes, so that no single one shuts them out.
const largeWriteBytes = minBacklogBytes / 8

// load is an amount of work, in bytes.
type load struct {
	// live is what live writes count against others, and oversize is the rest of the large ones.
	live, oversize int
	// counted is the part of live that checks have brought, and apart the part that is events of checks sent by themselves.
	counted, apart int
	imported       int
}

func liveLoad(commandBytes int, counted, apart bool) load {
	size := commandBytes + writeOverhead
	l := load{live: min(size, largeWriteBytes), oversize: max(size-largeWriteBytes, 0)}
	if apart {
		l.apart = l.live
	} else if counted {
		l.counted = l.live
	}
	return l
}

func (l *load) add(more load) {
	l.live, l.oversize, l.imported = l.live+more.live, l.oversize+more.oversize, l.imported+more.imported
	l.counted, l.apart = l.counted+more.counted, l.apart+more.apart
}

func (l load) total() int { return l.live + l.oversize + l.imported }

// backlog is what a node has admitted and not yet answered. Its limit is a time, MaxBacklog, so a slow machine takes
// less than a fast one, and neither works for callers that have long gone.
type backlog struct {
	load
	byShard []int // of live writes
	// weights has that of each shard's last write. The node's limit needs none, since it follows the measured speed.
	weights []Weight
	// senders is how many clients have live writes in it.
	senders  int
	answered decayingSum
	// liveUntil is DecayTime after the last live write.
	liveUntil Instant
	// saturatedUntil is DecayTime after the node was last found saturated. Until then, what was answered is all that could be.
	saturatedUntil Instant
	// movedAt is when a write was last answered, or the first came. stalledUntil is shortly after a long time without that.
	movedAt, stalledUntil Instant
}

// noteLag takes the node for saturated if applying is far behind, unless a stall explains that. A stall leaves a small backlog of live
// writes, and less than the node answers in a DecayTime. What it has answered then shows only what it was offered, and a limit by that
// would refuse the writes that have queued up.
func (b *backlog) noteLag(now Instant, lag time.Duration) {
	if lag <= MaxBacklog {
		return
	}
	if now < b.saturatedUntil || b.imported > 0 || b.total() >= min(int(b.answered.value(now)), minBacklogBytes/3) {
		b.saturatedUntil = now + DecayTime
	}
}

// limit is what the node can answer in MaxBacklog, at its recent speed.
func (b *backlog) limit(now Instant) int { return b.limitFor(now, MaxBacklog) }

func (b *backlog) limitFor(now Instant, unlessSaturated time.Duration) int {
	least, span := minBacklogBytes, unlessSaturated
	if now < b.saturatedUntil {
		least, span = largeWriteBytes, MaxBacklog
	}
	possible := b.answered.value(now) * float64(span) / float64(DecayTime)
	return min(max(int(possible), least), maxBacklogBytes)
}

// liveLimit lets live writes ride out a stall of the disks, which the node soon works off. A refusal would flag answers for seconds.
func (b *backlog) liveLimit(now Instant) int {
	if b.total() > 0 && now-b.movedAt > MaxBacklog/2 {
		b.stalledUntil = now + MaxBacklog*2
	}
	if now < b.stalledUntil {
		return b.limitFor(now, stalledBacklog)
	}
	return b.limit(now)
}

// takesLive lets a shard hold only as much as is still free, so that a stuck one leaves room for the others. But
// a client may always have its equal share of the limit, so that a flood is paid for by those who send it.
//
// The event of a check competes only with its like. Refusing it saves no work, since it must be counted
// all the same, and that slows its entity's checks just when the node is short of time. Those that
// come apart from their queries have a limit of their own, so that a flood's backlog drains beside new calls.
func (b *backlog) takesLive(now Instant, shard shardmap.ShardID, from *Sender, size load) bool {
	rivals, limit := b.live-b.apart, b.liveLimit(now)
	if size.apart > 0 {
		limit = b.limit(now)
		return min(b.byShard[shard], b.apart) < limit-b.apart
	}
	if size.counted > 0 {
		rivals, limit = b.counted, max(limit, checkEventBytes)
	}
	withinShare := from != nil && (from.held+size.live)*(b.senders+1) <= limit
	return (withinShare || b.byShard[shard] < limit-rivals) && (size.oversize == 0 || b.oversize < maxBacklogBytes)
}

// refusesHot acts well before takesLive does, since the entity's neighbours queue behind whatever it gets in.
func (b *backlog) refusesHot(now Instant, shard shardmap.ShardID) bool {
	return b.live > b.limit(now)/2 || b.weights[shard].Of(b.byShard[shard]) > largeWriteBytes
}

// isTooCostly reports whether a costly shard has a quarter of a second's work, which is all that any shard may have.
func (b *backlog) isTooCostly(shard shardmap.ShardID) bool {
	weight := b.weights[shard]
	return weight > 0 && weight.Of(b.byShard[shard]) > checkEventBytes
}

// takesImport gives imports the whole limit while they are alone. Live writes queue behind them, so beside those they
// get what can be answered in NodeDeadline. That includes what other primaries have sent, which can't be put off for long.
func (b *backlog) takesImport(now Instant, unapplied int) bool {
	limit := b.limit(now)
	if now >= b.liveUntil {
		return b.imported < limit
	}
	return b.live < limit/2 && b.imported+unapplied/2 < limit*int(NodeDeadline)/int(MaxBacklog)
}

func (b *backlog) add(now Instant, shard shardmap.ShardID, size load) {
	if b.total() == 0 {
		b.movedAt = now
	}
	b.load.add(size)
	b.byShard[shard] += size.live
	if size.live > 0 {
		b.liveUntil = now + DecayTime
	}
}

// hold adds to a client's part, or with a negative number takes from it.
func (b *backlog) hold(from *Sender, bytes int) {
	if from.held == 0 {
		b.senders++
	}
	from.held += bytes
	if from.held == 0 {
		b.senders--
	}
}

func (b *backlog) finish(now Instant, shard shardmap.ShardID, size load) {
	b.load.add(load{-size.live, -size.oversize, -size.counted, -size.apart, -size.imported})
	b.byShard[shard] -= size.live
	b.movedAt = now
	b.answered.add(now, float64(size.total()))
}
