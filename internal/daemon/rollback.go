package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

var errRolledBack = errors.New(`lacks writes that the archive has, so its cluster's volumes have gone back to snapshots; ` +
	`run "lately restore" from the archive on empty directories, or see "lately reinstate" to go on without those writes`)

// rollbackCheck compares the entries that a node applies with the archive's. It is safe for concurrent use.
type rollbackCheck struct {
	startedAt int64
	// compared is closed once the archive has been read. failed gets a signal when a request to it fails.
	compared, failed chan struct{}

	mu       sync.Mutex
	shards   map[shardmap.ShardID]*checkedLog // its keys never change
	archived map[shardmap.ShardID]archive.LogEnd
	// mayHaveGoneBack says that neither a disk mark nor an archive has ruled out a snapshot.
	mayHaveGoneBack bool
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
	// beforeNewArchive is as in unreported.
	beforeNewArchive resumption
	// earlier is what an earlier process never got to compare, and agreed this process's first that an archive has agreed with.
	earlier, agreed resumption
}

// resumption is a checkedLog's firstNew and oldStamp. The directory keeps it until the archive has answered, since the log may have
// passed the archive's end by the node's next start.
type resumption struct {
	First    archive.LogEnd `json:"first"`
	OldStamp int64          `json:"old_stamp"`
}

func (l *checkedLog) earliest() resumption {
	return cmp.Or(l.earlier, resumption{l.firstNew, l.oldStamp})
}

// kept gives the resumptions that outlast the stretch. Some may be zero.
func (l *checkedLog) kept() []resumption {
	return []resumption{l.earlier, l.agreed, l.beforeNewArchive}
}

// forgetSetBack drops the resumptions after which an entry shows that the time was set back.
func (l *checkedLog) forgetSetBack(entry archive.LogEnd) {
	for _, r := range []*resumption{&l.earlier, &l.agreed, &l.beforeNewArchive} {
		if entry.Stamp < r.First.Stamp && entry.At.Compare(r.First.At) > 0 {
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

func newRollbackCheck(shards []shardmap.ShardID, startedAt int64) *rollbackCheck {
	c := &rollbackCheck{startedAt: startedAt, compared: make(chan struct{}), failed: make(chan struct{}, 1), shards: map[shardmap.ShardID]*checkedLog{}}
	for _, shard := range shards {
		c.shards[shard] = new(checkedLog)
	}
	return c
}

// resume takes what uncompared gave an earlier process. Call it before any concurrent use.
func (c *rollbackCheck) resume(saved unreported) {
	for shard, log := range c.shards {
		log.earlier, log.beforeNewArchive = saved.Uncompared[shard], saved.BeforeNewArchive[shard]
	}
}

// uncompared gives the earliest resumption of each log that the archive has yet to agree with, and those that met an empty archive.
func (c *rollbackCheck) uncompared() (all, beforeNewArchive map[shardmap.ShardID]resumption) {
	c.mu.Lock()
	defer c.mu.Unlock()
	all, beforeNewArchive = map[shardmap.ShardID]resumption{}, map[shardmap.ShardID]resumption{}
	for shard, log := range c.shards {
		if first := log.earliest(); first.First.Stamp != 0 && (c.hold == nil || log.contradicts) {
			all[shard] = first
		}
		if log.beforeNewArchive.First.Stamp != 0 {
			beforeNewArchive[shard] = log.beforeNewArchive
		}
	}
	return all, beforeNewArchive
}

func (c *rollbackCheck) applied(shard shardmap.ShardID, entries []replica.Entry) {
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
		if log.last = entry; entry.Stamp < c.startedAt {
			log.oldStamp = entry.Stamp
		} else if log.firstNew.Stamp == 0 {
			log.firstNew = entry
		}
	}
	c.compare(shard)
}

// setArchived may be called again, with the ends of an archive that has taken the last one's place.
func (c *rollbackCheck) setArchived(ends map[shardmap.ShardID]archive.LogEnd, hold func(bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hold == nil {
		defer close(c.compared)
	}
	c.archived, c.hold = ends, hold
	for shard := range c.shards {
		c.compare(shard)
	}
}

// compare needs c.mu.
func (c *rollbackCheck) compare(shard shardmap.ShardID) {
	if c.hold == nil {
		return
	}
	log, end := c.shards[shard], c.archived[shard]
	resumed := codec.LogPosition{Branch: log.last.At.Branch, Index: log.firstNew.At.Index}
	contradicts := end.Covers(resumed) && log.firstNew.Stamp > end.Stamp
	var latest int64
	for _, r := range log.kept() {
		contradicts = contradicts || end.Covers(r.First.At) && r.First.Stamp > end.Stamp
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
	if end == (archive.LogEnd{}) && c.mayHaveGoneBack {
		log.beforeNewArchive = cmp.Or(log.earlier, log.agreed, log.beforeNewArchive)
	}
}

// suspectSnapshot makes an empty location keep the resumptions of this process too.
func (c *rollbackCheck) suspectSnapshot() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mayHaveGoneBack = true
}

// forgetMoved ends the contradiction of a shard that left the node while its stamps were in the future. The copy will never meet the
// entry that has set the time back, so it would hold the node's calls for good.
func (c *rollbackCheck) forgetMoved(held []shardmap.ShardID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for shard, log := range c.shards {
		if log.contradicts && !slices.Contains(held, shard) && archive.IsInTheFuture(log.last.Stamp) {
			log.firstNew, log.earlier, log.agreed, log.beforeNewArchive = archive.LogEnd{}, resumption{}, resumption{}, resumption{}
			c.compare(shard)
		}
	}
}

// verdict reports whether a contradiction is certain, and a stamp up to which no shard has lost anything. A copy that is still catching
// up may yet meet an entry that sets the time back, which would explain the contradiction.
func (c *rollbackCheck) verdict(leads func(shardmap.ShardID) bool) (intactUntil int64, rolledBack bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	intactUntil = c.startedAt
	for shard, log := range c.shards {
		intactUntil = min(intactUntil, log.earliest().OldStamp, log.intactUntil(c.archived[shard].Stamp))
		rolledBack = rolledBack || log.contradicts && (log.last.At.Index >= c.archived[shard].At.Index || leads(shard))
	}
	return intactUntil, rolledBack
}

// isUndecided reports whether some of the node's present shards have archived logs, and none has yet agreed with its own.
// A new entry that contradicts nothing decides too, since a log may never pass the end of a rival recovery's.
func (c *rollbackCheck) isUndecided(held []shardmap.ShardID) (undecided bool) {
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

func heldShards(m *shardmap.Map, id shardmap.NodeID) (held []shardmap.ShardID) {
	for shard, group := range m.Groups() {
		if shard != shardmap.Catalog && group.Holds(id) {
			held = append(held, shard)
		}
	}
	return held
}

func (m *member) watchForRollback(ctx context.Context) {
	every(ctx, readinessInterval, func() {
		m.rollback.forgetMoved(heldShards(m.latest.Load(), m.id))
		saved := m.dir.unreported()
		uncompared, beforeNewArchive := m.rollback.uncompared()
		place, newSince := m.archivedAt(saved.ArchivedAt), m.witness.newSince.Load()
		if place != saved.ArchivedAt || newSince != saved.NewArchiveSince || !maps.Equal(uncompared, saved.Uncompared) || !maps.Equal(beforeNewArchive, saved.BeforeNewArchive) {
			_ = m.dir.changeUnreported(func(u *unreported) { // the next call tries again
				u.Uncompared, u.BeforeNewArchive, u.NewArchiveSince, u.ArchivedAt = uncompared, beforeNewArchive, newSince, place
			})
		}
		if intactUntil, rolledBack := m.rollback.verdict(m.node.Leads); rolledBack {
			trySend(m.rolledBack, intactUntil)
		}
	})
}

// barAfterRollback runs after the data plane has stopped, and returns the error that ends the process.
func (m *member) barAfterRollback(intactUntil int64) error {
	barred := identity{Self: m.id, Map: barring(m.latest.Load(), m.id, max(intactUntil, 1)), RolledBack: true}
	return errors.Join(m.errBarred(&barred), m.saveBarred(barred))
}

// errBarred says why a node may not run on its directory, and what the operator can do.
func (s *server) errBarred(saved *identity) error {
	switch self, _ := saved.Map.Node(saved.Self); {
	case saved.RolledBack:
		return fmt.Errorf("%s %w", s.self.Name, errRolledBack)
	case self.IsGivenUp():
		return fmt.Errorf(`%w; if the cluster that gave it up is lost too, see "lately reinstate"`, s.errRemoved())
	}
	return s.errRemoved()
}
