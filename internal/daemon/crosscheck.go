package daemon

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/retry"
)

// This file reads the archive for the rollback check. An empty location proves nothing, since the archive may yet be mounted or copied
// there. So a node that may be on a snapshot, and has found its archive in that location before, writes nothing until it is back. If it is
// new to the location, it begins an archive there, and goes on looking for an older one.

var errArchiveMissing = errors.New("the node's --archive is empty, though it has held the cluster's archive; " +
	"mount that or copy it back, or if it is lost for good, give the nodes a new location")

// recompare paces the comparisons with an archive that has appeared under the node. Nothing shows when a copy is complete, so they never end.
var recompare = retry.Policy{MinPause: recoveryPoll, MaxPause: 24 * time.Hour, Share: 1}

// archiveCheck is safe for concurrent use.
type archiveCheck struct {
	// reading keeps the ends from an earlier reading from replacing those of a later one.
	reading   sync.Mutex
	isMissing atomic.Bool
	// newSince is as unreported.NewArchiveSince. olderAppeared is set once an older archive has been compared.
	newSince      atomic.Int64
	olderAppeared atomic.Bool
}

// compareWithArchive tries until the archive answers, or the context ends.
func (m *member) compareWithArchive(ctx context.Context, isFounder bool) {
	saved := m.dir.unreported()
	isElsewhere := saved.ArchivedAt != m.archivePlace()
	mayHaveGoneBack := !isFounder && !m.opened.Restoring && (m.node.BeganSuspect() || len(saved.Uncompared) > 0)
	if mayHaveGoneBack && (m.config.Archive != nil || isElsewhere) {
		m.rollback.SuspectSnapshot(isElsewhere)
	}
	if isElsewhere {
		m.rollback.DoubtConfirmed()
	}
	if m.config.Archive == nil || m.opened.Restoring && !m.opened.FollowsArchive() {
		m.rollback.SetArchived(nil, m.node.HoldForHistory)
		return
	}
	ends, wasMissing := m.firstArchivedEnds(ctx, mayHaveGoneBack && !isElsewhere)
	if ctx.Err() != nil {
		return
	}
	if mayHaveGoneBack && len(ends) == 0 {
		m.archiveCheck.newSince.Store(m.rollback.StartedAt)
	}
	m.compareWith(ctx, ends)
	for !wasMissing && !m.archiveCheck.olderAppeared.Load() {
		if m.archiveCheck.newSince.Load() == 0 || !retry.Sleep(ctx, recoveryPoll) {
			return
		}
		_ = m.lookForOlderArchive(ctx) // the shipper reports failures
	}
	for began := time.Now(); retry.Sleep(ctx, recompare.Pause(time.Since(began))); {
		_ = retry.Every(recoveryPoll, retry.NeverFinal).Until(ctx, m.compareAgain)
	}
}

// firstArchivedEnds takes an archive that was missing only once two readings agree, since it may still be being copied.
func (m *member) firstArchivedEnds(ctx context.Context, mustBeThere bool) (_ map[shardmap.ShardID]archive.LogEnd, wasMissing bool) {
	timeline := m.config.Archive.TimelineOf(m.opened)
	var last map[shardmap.ShardID]archive.LogEnd
	for pause := readinessInterval; ; {
		ends, err := m.readArchivedEnds(ctx)
		isThere := !mustBeThere || len(ends) > 0
		if err == nil && !isThere {
			isThere, err = timeline.HasCatalogBefore(ctx, archive.EndOfTime)
			m.archiveCheck.isMissing.Store(err == nil && !isThere)
		}
		switch {
		case err != nil: // the shipper reports failures
		case !isThere:
			if !wasMissing {
				m.log.Warn("archiving nothing", "error", errArchiveMissing)
			}
			wasMissing, last, pause = true, nil, recoveryPoll
		case !wasMissing || last != nil && maps.Equal(ends, last):
			m.archiveCheck.isMissing.Store(false)
			return ends, wasMissing
		default:
			last = ends
		}
		if trySend(m.rollback.Failed, struct{}{}); !retry.Sleep(ctx, pause) {
			return nil, wasMissing
		}
	}
}

// lookForOlderArchive compares with an archive that has appeared where the node had begun a new one.
func (m *member) lookForOlderArchive(ctx context.Context) error {
	since := m.archiveCheck.newSince.Load()
	if since == 0 || m.archiveCheck.olderAppeared.Load() {
		return nil
	}
	appeared, err := m.config.Archive.TimelineOf(m.opened).HasCatalogBefore(ctx, since)
	if appeared {
		if err = m.compareAgain(ctx); err == nil {
			m.archiveCheck.olderAppeared.Store(true)
		}
	}
	return err
}

// readArchivedEnds also looks behind the archive that an earlier process has begun, whose entries would hide those of an older one.
func (m *member) readArchivedEnds(ctx context.Context) (map[shardmap.ShardID]archive.LogEnd, error) {
	timeline, writers, shards := m.config.Archive.TimelineOf(m.opened), append(m.opened.Peers(m.id), m.id), heldShards(m.opened, m.id)
	ends, err := timeline.LogEnds(ctx, writers, shards, m.rollback.StartedAt)
	since := m.archiveCheck.newSince.Load()
	if err != nil || since == 0 || since == m.rollback.StartedAt {
		return ends, err
	}
	if hasOlder, err := timeline.HasCatalogBefore(ctx, since); !hasOlder {
		return ends, err
	}
	older, err := timeline.LogEnds(ctx, writers, shards, since)
	maps.Copy(ends, m.rollback.Contradicted(older))
	return ends, err
}

// compareWith first looks whether a recovery has given the node up. Such a node contradicts the archive too, and must report its last
// events to the recovered cluster.
func (m *member) compareWith(ctx context.Context, ends map[shardmap.ShardID]archive.LogEnd) {
	m.stopIfGivenUp(ctx, "")
	m.rollback.SetArchived(ends, m.node.HoldForHistory)
}

// compareAgain is for a location that may now hold another archive than the one that the node has compared.
func (m *member) compareAgain(ctx context.Context) error {
	m.archiveCheck.reading.Lock()
	defer m.archiveCheck.reading.Unlock()
	ends, err := m.readArchivedEnds(ctx)
	if err == nil {
		m.compareWith(ctx, ends)
	}
	return err
}

// archivePlace is zero if the node has no archive.
func (m *member) archivePlace() shardmap.ArchivePlace {
	if m.config.Archive == nil {
		return shardmap.ArchivePlace{}
	}
	return m.config.Archive.TimelineOf(m.opened).Place()
}

// archivedAt gives the place that the directory is to remember, given the one that it does. A node without an archive forgets the place
// only once it has kept a start, since it keeps none after that.
func (m *member) archivedAt(saved shardmap.ArchivePlace, hasBlind bool) shardmap.ArchivePlace {
	if m.shipper == nil && hasBlind || m.shipper != nil && m.shipper.FindsCatalog() {
		return m.archivePlace()
	}
	return saved
}

// awaitArchive holds a starting node back until the archive has answered, however slowly, or a request to it has failed. An outage must
// not stop the cluster, so the comparison then goes on while the node serves. A node whose disk mark rules out a snapshot waits only briefly.
func (m *member) awaitArchive(wait archiveWait) *shardmap.Map {
	if !m.node.BeganSuspect() {
		defer time.AfterFunc(peerTimeout, wait.stop).Stop()
	}
	select {
	case <-m.rollback.Compared:
	case <-m.rollback.Failed:
	case <-wait.stopped:
	}
	return wait.newest()
}

// archiveWait is a starting node's search for a newer map.
type archiveWait struct {
	newest func() *shardmap.Map
	// stop ends the search's requests to the archive, and closes stopped.
	stop    func()
	stopped <-chan struct{}
}

// mayArchive keeps a shard that was rolled back from writing a second history over the archived one. A volume can be mounted
// between any two writes, so a directory is looked at before each.
func (m *member) mayArchive(ctx context.Context) bool {
	select {
	case <-m.rollback.Compared:
		return (bucket.IsURL(m.config.Archive.String()) || m.lookForOlderArchive(ctx) == nil) && !m.node.IsHeldForHistory()
	default:
		return false
	}
}
