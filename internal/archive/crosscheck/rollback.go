// Package crosscheck compares what a node holds with the archive, which may have more: after volumes have gone back, and before a recovery.
package crosscheck

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// If every volume that has a write goes back to a snapshot, the copies agree with each other, and only the archive knows better. So a
// starting node reads where its shards' archived logs end. A shard that then logs a new entry at one of those indexes, or on a branch that
// an archived recovery has left, has been rolled back.
// The node refuses calls before that entry takes effect, stops, and bars its directory. journal/the-archive-as-a-witness.md has the reasons.

// RollbackCheck compares the entries that a node applies with the archive's. It is safe for concurrent use.
type RollbackCheck struct {
	StartedAt int64
	// Compared is closed once the archive has been read. The reader signals Failed when a request to it fails.
	Compared, Failed chan struct{}

	mu       sync.Mutex
	shards   map[shardmap.ShardID]*checkedLog // its keys never change
	archived map[shardmap.ShardID]archive.LogEnd
	// mayHaveGoneBack says that neither a disk mark nor an archive has ruled out a snapshot.
	// isElsewhere says that the node's location is not the one in which it has last found its archive.
	mayHaveGoneBack, isElsewhere bool
	// hold is told when a shard begins or ceases to contradict the archive.
	hold func(bool)
}

// checkedLog describes the last stretch of a shard's applied entries in which no index was skipped, and the time was never set back.
type checkedLog struct {
	// agrees is set once the log has passed the archive's end with no contradiction.
	agrees, contradicts bool
	// settledAt, unless it is 0, is a stamp from which on entries can change nothing.
	settledAt atomic.Int64
	// firstNew is the first entry that was stamped after the node's start, and oldStamp the stamp of the last that wasn't.
	firstNew, last archive.LogEnd
	oldStamp       int64
	// blind and confirmed are as in KeptStarts.
	blind, confirmed []resumption
	// doubtsConfirmed says that the node's location is new to it, so that the one which confirmed those may have been a former archive.
	doubtsConfirmed bool
	// earlier is what an earlier process never got to compare, and agreed this process's first that an archive has agreed with.
	earlier, agreed resumption
}

// resumption is a checkedLog's firstNew and oldStamp. The directory keeps it until the archive has answered, since the log may have
// passed the archive's end by the node's next start.
type resumption struct {
	First    archive.LogEnd `json:"first"`
	OldStamp int64          `json:"old_stamp"`
}

// KeptStarts are the resumptions that a directory keeps.
type KeptStarts struct {
	// Uncompared may prove to be a loss, once the archive answers.
	Uncompared map[shardmap.ShardID]resumption `json:"uncompared,omitempty"`
	// Blind has each start after a reboot at which the node had a new location, or none. That may have been a mistake.
	Blind map[shardmap.ShardID][]resumption `json:"unwitnessed,omitempty"`
	// Confirmed has a few starts after a reboot with which the node's own location agreed. The cluster may have left that since a snapshot.
	Confirmed map[shardmap.ShardID][]resumption `json:"confirmed,omitempty"`
}

// Equal reports whether a directory that keeps one need not be given the other.
func (k KeptStarts) Equal(other KeptStarts) bool {
	return maps.Equal(k.Uncompared, other.Uncompared) && maps.EqualFunc(k.Blind, other.Blind, slices.Equal) &&
		maps.EqualFunc(k.Confirmed, other.Confirmed, slices.Equal)
}

func (l *checkedLog) earliest() resumption {
	return cmp.Or(l.earlier, resumption{l.firstNew, l.oldStamp})
}

// kept gives the resumptions that outlast the stretch. Some may be zero.
func (l *checkedLog) kept() []resumption {
	kept := append([]resumption{l.earlier, l.agreed}, l.blind...)
	if l.doubtsConfirmed {
		kept = append(kept, l.confirmed...)
	}
	return kept
}

// maxConfirmed bounds a log's confirmed resumptions.
const maxConfirmed = 4

// confirm keeps the resumptions that follow the longest silences of the log. After a rollback, the silence spans all that was lost. After
// one machine's reboot, it is only the time between two writes.
func (l *checkedLog) confirm(r resumption, agreeing archive.LogEnd) {
	if slices.ContainsFunc(l.confirmed, func(kept resumption) bool { return kept.First == r.First }) {
		return
	}
	if agreeing.Stamp < r.First.Stamp { // a copy that starts from a checkpoint may have applied no old entry
		r.OldStamp = max(r.OldStamp, agreeing.Stamp)
	}
	l.confirmed = append(l.confirmed, r)
	slices.SortStableFunc(l.confirmed, func(a, b resumption) int { return cmp.Compare(b.First.Stamp-b.OldStamp, a.First.Stamp-a.OldStamp) })
	l.confirmed = l.confirmed[:min(len(l.confirmed), maxConfirmed)]
}

// contradicts reports whether an archive that ends there has entries that the log had lost by this resumption.
func (r resumption) contradicts(end archive.LogEnd) bool {
	return end.Covers(r.First.At) && r.First.Stamp > end.Stamp
}

// forgetSetBack drops the resumptions after which an entry shows that the time was set back.
func (l *checkedLog) forgetSetBack(entry archive.LogEnd) {
	isVoid := func(r resumption) bool { return entry.Stamp < r.First.Stamp && entry.At.Compare(r.First.At) > 0 }
	l.blind, l.confirmed = slices.DeleteFunc(l.blind, isVoid), slices.DeleteFunc(l.confirmed, isVoid)
	for _, r := range []*resumption{&l.earlier, &l.agreed} {
		if isVoid(*r) {
			*r = resumption{}
		}
	}
}

// intactUntil gives the last stamp before any resumption that came after a time. Without one, it gives the end of time.
func (l *checkedLog) intactUntil(after int64) int64 {
	until := int64(api.MaxTimeMillis)
	for _, r := range append(l.kept(), resumption{l.firstNew, l.oldStamp}) {
		if r.First.Stamp > after {
			until = min(until, r.OldStamp)
		}
	}
	return until
}

// NewRollbackCheck is for a node that started at a time with copies of some shards.
func NewRollbackCheck(shards []shardmap.ShardID, startedAt int64) *RollbackCheck {
	c := &RollbackCheck{StartedAt: startedAt, Compared: make(chan struct{}), Failed: make(chan struct{}, 1), shards: map[shardmap.ShardID]*checkedLog{}}
	for _, shard := range shards {
		c.shards[shard] = new(checkedLog)
	}
	return c
}

// Resume takes what Starts gave an earlier process. Call it before any concurrent use.
func (c *RollbackCheck) Resume(saved KeptStarts) {
	for shard, log := range c.shards {
		log.earlier, log.blind = saved.Uncompared[shard], slices.Clone(saved.Blind[shard])
		log.confirmed = slices.Clone(saved.Confirmed[shard])
	}
}

// Starts gives what the directory is to keep.
func (c *RollbackCheck) Starts() KeptStarts {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := KeptStarts{map[shardmap.ShardID]resumption{}, map[shardmap.ShardID][]resumption{}, map[shardmap.ShardID][]resumption{}}
	for shard, log := range c.shards {
		if first := log.earliest(); first.First.Stamp != 0 && (c.hold == nil || log.contradicts) {
			all.Uncompared[shard] = first
		}
		if len(log.blind) > 0 {
			all.Blind[shard] = slices.Clone(log.blind)
		}
		if len(log.confirmed) > 0 {
			all.Confirmed[shard] = slices.Clone(log.confirmed)
		}
	}
	return all
}

// Applied takes the entries that a copy is about to apply.
func (c *RollbackCheck) Applied(shard shardmap.ShardID, entries []replica.Entry) {
	log := c.shards[shard]
	if log == nil || len(entries) == 0 {
		return
	}
	if settledAt := log.settledAt.Load(); settledAt != 0 && entries[len(entries)-1].Stamp >= settledAt {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range entries {
		entry := archive.LogEnd{At: archive.PositionOf(entries[i].Position), Stamp: entries[i].Stamp}
		if entry.Stamp < log.last.Stamp || entry.At.Index != log.last.At.Index+1 {
			log.firstNew = archive.LogEnd{}
		}
		log.forgetSetBack(entry)
		if log.last = entry; entry.Stamp < c.StartedAt {
			log.oldStamp = entry.Stamp
		} else if log.firstNew.Stamp == 0 {
			log.firstNew = entry
		}
	}
	c.compare(shard)
}

// SetArchived may be called again, with the ends of an archive that has taken the last one's place.
func (c *RollbackCheck) SetArchived(ends map[shardmap.ShardID]archive.LogEnd, hold func(bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hold == nil {
		defer close(c.Compared)
	}
	c.archived, c.hold = ends, hold
	for shard := range c.shards {
		c.compare(shard)
	}
}

// compare needs c.mu.
func (c *RollbackCheck) compare(shard shardmap.ShardID) {
	if c.hold == nil {
		return
	}
	log, end := c.shards[shard], c.archived[shard]
	resumed := codec.LogPosition{Branch: log.last.At.Branch, Index: log.firstNew.At.Index}
	contradicts := end.Covers(resumed) && log.firstNew.Stamp > end.Stamp
	var latest int64
	for _, r := range log.kept() {
		contradicts = contradicts || r.contradicts(end)
		latest = max(latest, r.First.Stamp)
	}
	if contradicts != log.contradicts {
		log.contradicts = contradicts
		c.hold(contradicts)
	}
	log.settledAt.Store(0)
	if log.agrees = !contradicts && log.last.At.Compare(end.At) >= 0; log.agrees && log.firstNew.Stamp != 0 {
		log.agreed = cmp.Or(log.agreed, resumption{log.firstNew, log.oldStamp})
		log.settledAt.Store(max(latest, log.firstNew.Stamp))
	}
	for _, r := range []resumption{log.earlier, log.agreed} {
		switch {
		case !c.mayHaveGoneBack || r.First.Stamp == 0 || slices.Contains(log.blind, r):
		case c.isElsewhere || end == archive.LogEnd{}:
			log.blind = append(log.blind, r)
		case log.agrees:
			log.confirm(r, end)
		}
	}
}

// DoubtConfirmed has this process compare the resumptions that another location has confirmed. Call it before SetArchived.
func (c *RollbackCheck) DoubtConfirmed() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, log := range c.shards {
		log.doubtsConfirmed = true
	}
}

// SuspectSnapshot has the directory keep this process's resumptions, unless the archive that the node knows has agreed with them.
func (c *RollbackCheck) SuspectSnapshot(isElsewhere bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mayHaveGoneBack, c.isElsewhere = true, isElsewhere
}

// Contradicted leaves out of some ends those that no kept resumption contradicts.
func (c *RollbackCheck) Contradicted(ends map[shardmap.ShardID]archive.LogEnd) map[shardmap.ShardID]archive.LogEnd {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(ends, func(shard shardmap.ShardID, end archive.LogEnd) bool {
		return !slices.ContainsFunc(c.shards[shard].kept(), func(r resumption) bool { return r.contradicts(end) })
	})
	return ends
}

// ForgetMoved ends the contradiction of a shard that left the node while its stamps were in the future. The copy will never meet the
// entry that has set the time back, so it would hold the node's calls for good.
func (c *RollbackCheck) ForgetMoved(held []shardmap.ShardID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for shard, log := range c.shards {
		if log.contradicts && !slices.Contains(held, shard) && archive.IsInTheFuture(log.last.Stamp) {
			log.firstNew, log.earlier, log.agreed, log.blind, log.confirmed = archive.LogEnd{}, resumption{}, resumption{}, nil, nil
			c.compare(shard)
		}
	}
}

// Verdict reports whether a contradiction is certain, and a stamp up to which no shard has lost anything. A copy that is still catching
// up may yet meet an entry that sets the time back, which would explain the contradiction.
func (c *RollbackCheck) Verdict(leads func(shardmap.ShardID) bool) (intactUntil int64, rolledBack bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	intactUntil = c.StartedAt
	for shard, log := range c.shards {
		intactUntil = min(intactUntil, log.earliest().OldStamp, log.intactUntil(c.archived[shard].Stamp))
		rolledBack = rolledBack || log.contradicts && (log.last.At.Index >= c.archived[shard].At.Index || leads(shard))
	}
	return intactUntil, rolledBack
}

// BeforeOwnHistory gives a time before the node's first entry that contradicts the archive, or 0 if the contradicted logs end after the
// node has begun an archive. That archive may have checkpoints from earlier starts.
func (c *RollbackCheck) BeforeOwnHistory(began int64) (before int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for shard, end := range c.archived {
		if log := c.shards[shard]; log.contradicts && end.Stamp < began {
			before = cmp.Or(before, began)
			for _, r := range log.kept() {
				if r.contradicts(end) {
					before = min(before, r.First.Stamp-1)
				}
			}
		}
	}
	return before
}

// IsUndecided reports whether some of the node's present shards have archived logs, and none has yet agreed with its own.
// A new entry that contradicts nothing decides too, since a log may never pass the end of a rival recovery's.
func (c *RollbackCheck) IsUndecided(held []shardmap.ShardID) (undecided bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for shard := range c.archived {
		if log := c.shards[shard]; log.agrees || log.firstNew.Stamp != 0 && !log.contradicts {
			return false
		}
		undecided = undecided || slices.Contains(held, shard)
	}
	return undecided || c.hold == nil
}

// IntactStamps gives, for each shard, a stamp up to which its log has lost nothing. It leaves out a copy that has yet to apply a new entry.
func (c *RollbackCheck) IntactStamps(held []shardmap.ShardID, after int64) map[shardmap.ShardID]int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	stamps := map[shardmap.ShardID]int64{}
	for _, shard := range held {
		if log := c.shards[shard]; log == nil { // the copy was made after the node's start
			stamps[shard] = api.MaxTimeMillis
		} else if log.firstNew.Stamp != 0 || log.agreed.First.Stamp != 0 {
			stamps[shard] = log.intactUntil(after)
		}
	}
	return stamps
}
