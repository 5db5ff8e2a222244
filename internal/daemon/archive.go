package daemon

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/ship"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/eventloop"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

const (
	archiveProgressPath = "/v1/peer/archive"
	// revocationWait is how long a revocation's reply waits for the archive.
	revocationWait = 3 * time.Second
	// recoveryPoll is how often a node looks in the archive for a recovery that has given it up.
	recoveryPoll = 2 * time.Second
	// stopReportWait outlasts a failover in the promoted cluster.
	stopReportWait = 30 * time.Second
)

var errStandby = api.Errorf(api.CodeUnavailable, "this cluster is a standby, or is being restored from an archive")

// openShipper returns the node's OnApplied. That is nil without an archive, unless the node has had one and may be given it again.
func (m *member) openShipper() func(shardmap.ShardID, []replica.Entry) {
	if m.config.Archive == nil {
		if m.dir.unreported().ArchivedAt == m.archivePlace() {
			return nil
		}
		return m.rollback.Applied
	}
	m.shipper = ship.New(ship.Config{
		Archive: m.config.Archive, Retention: m.config.ArchiveRetention, Self: m.id, Map: m.opened,
		TailBytes: 64<<20 + m.config.MemoryBudget/32, Logger: m.log, Metrics: m.metrics, MayWrite: m.mayArchive, Compare: m.compareAgain,
		AwaitsShards: func() bool { return m.rollback.IsUndecided(heldShards(m.latest.Load(), m.id)) },
	})
	return func(shard shardmap.ShardID, entries []replica.Entry) {
		m.rollback.Applied(shard, entries)
		m.shipper.Applied(shard, entries)
	}
}

func (m *member) shipArchive(ctx context.Context) {
	if m.shipper != nil {
		neighbours := m.peers.WithIdleTimeout(time.Minute)
		defer neighbours.Close()
		m.shipper.Run(ctx, shippingNode{m.node, m, neighbours})
	}
}

// shippingNode is a ship.Node.
type shippingNode struct {
	*eventloop.Node
	member     *member
	neighbours *admin.Client
}

func (n shippingNode) Map() *shardmap.Map              { return n.member.installed.Load() }
func (n shippingNode) Replace(successor *shardmap.Map) { n.member.takeSuccessor(successor) }

func (n shippingNode) RepeatRevocations(ctx context.Context, fingerprints []string) error {
	_, err := n.member.propose(ctx, catalog.Command{Revocations: fingerprints})
	return err
}

func (n shippingNode) AskPeers(ctx context.Context, use func(*ship.Progress)) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	eachNode(peersOf(n.Map(), n.member.id), func(_ int, peer shardmap.Node) {
		var theirs ship.Progress
		if n.neighbours.At(n.member.addresses.of(peer)).Call(ctx, http.MethodPost, archiveProgressPath, n.member.id, &theirs) == nil {
			use(&theirs)
		}
	})
}

// archiveProgress tells a peer of the shards that it holds.
func (m *member) archiveProgress(_ *http.Request, peer shardmap.NodeID) (*ship.Progress, error) {
	if m.shipper == nil {
		return new(ship.Progress), nil
	}
	current := m.latest.Load()
	return m.shipper.Progress(func(shard shardmap.ShardID) bool { return current.Group(shard).Holds(peer) }), nil
}

func (m *member) noteArchived(report *admin.Report) {
	progress, _ := m.archiveProgress(nil, m.id) // it can't fail
	for i := range report.Copies {
		report.Copies[i].ArchivedUpTo = progress.Shards[report.Copies[i].Shard].AsOf
	}
	if m.shipper == nil {
		return
	}
	if m.archiveCheck.isMissing.Load() {
		report.ArchiveFault = errArchiveMissing.Error()
	} else if fault := m.shipper.Fault(); fault != nil {
		report.ArchiveFault = fault.Error()
	}
}

// hasArchive reports whether any node has one, leaving out those that are known not to answer.
func (m *member) hasArchive(ctx context.Context, silent []string) bool {
	if m.shipper != nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var found atomic.Bool
	eachNode(m.latest.Load().Nodes, func(_ int, n shardmap.Node) {
		var theirs ship.Progress
		if n.ID != m.id && !slices.Contains(silent, n.Name) &&
			m.peers.At(m.addresses.of(n)).Call(ctx, http.MethodPost, archiveProgressPath, 0, &theirs) == nil && theirs.Timeline != "" {
			found.Store(true)
		}
	})
	return found.Load()
}

// archiveLacks reports whether a version of the map hasn't reached the archive within revocationWait.
func (m *member) archiveLacks(ctx context.Context, version uint64) bool {
	hasVersion := func(ctx context.Context, addr string) (progress *ship.Progress, err error) {
		if addr == "" {
			progress, err = m.archiveProgress(nil, 0)
		} else {
			err = m.peers.At(addr).Call(ctx, http.MethodPost, archiveProgressPath, 0, &progress)
		}
		if err == nil && progress.MapVersion < version {
			err = api.Errorf(api.CodeUnavailable, "the archive is behind")
		}
		return progress, err
	}
	return retry.Every(100*time.Millisecond, retry.NeverFinal).Within(ctx, revocationWait, func(ctx context.Context) error {
		_, err := atCatalogPrimary(ctx, m, hasVersion)
		return err
	}) != nil
}

// successorOf returns the map of a standby that was promoted in a cluster's place, or of a recovery that has given a node up, or nil.
func (s *server) successorOf(ctx context.Context, own *shardmap.Map, id shardmap.NodeID) *shardmap.Map {
	if s.config.Archive == nil || own.Restoring {
		return nil
	}
	timeline := s.config.Archive.TimelineOf(own)
	if _, successor, err := timeline.Survey(ctx); successor != nil || err != nil { // the shipper reports failures
		return successor
	}
	if archived, _ := s.readArchivedCatalog(ctx, timeline, ""); excludes(archived, own, id) {
		return archived
	}
	return nil
}

// readArchivedCatalog returns the newest catalog's map and name, or nil and the given name if there is no later one. The node honours
// that catalog's revocations, which its own lacks if volumes have gone back to snapshots.
func (s *server) readArchivedCatalog(ctx context.Context, timeline archive.Timeline, seen archive.CatalogName) (*shardmap.Map, archive.CatalogName) {
	newest, name, _ := timeline.CatalogAfter(ctx, seen) // the shipper reports failures
	if newest == nil {
		return nil, seen
	}
	if !name.IsFence() {
		s.auth.addRevokedInArchive(newest.Revoked)
	}
	return newest.Map, name
}

// archivedRevocations returns the fingerprints of all revoked tokens that the node has found in the archive. An archive that doesn't
// answer must not prevent a recovery.
func (m *member) archivedRevocations(ctx context.Context) []string {
	if m.config.Archive != nil {
		ctx, cancel := context.WithTimeout(ctx, 2*peerTimeout)
		defer cancel()
		m.readArchivedCatalog(ctx, m.config.Archive.TimelineOf(m.opened), "")
	}
	if revoked := m.auth.revokedInArchive.Load(); revoked != nil {
		return slices.Sorted(maps.Keys(*revoked))
	}
	return nil
}

// watchArchiveForRecovery stops a node that a recovery has given up, even if it can reach none of the survivors.
func (m *member) watchArchiveForRecovery(ctx context.Context) {
	if m.config.Archive == nil {
		return
	}
	var seen archive.CatalogName
	every(ctx, recoveryPoll, func() { seen = m.stopIfGivenUp(ctx, seen) })
}

// stopIfGivenUp reads the archive's newest catalog, unless that is the one seen, and returns its name.
func (m *member) stopIfGivenUp(ctx context.Context, seen archive.CatalogName) archive.CatalogName {
	archived, name := m.readArchivedCatalog(ctx, m.config.Archive.TimelineOf(m.opened), seen)
	if excludes(archived, m.latest.Load(), m.id) {
		m.updateMap(archived)
	}
	return name
}

// excludes reports whether a map, which may be nil, takes the place of a node's own and gives the node up.
func excludes(next, own *shardmap.Map, id shardmap.NodeID) bool {
	if next == nil || !next.Supersedes(own) {
		return false
	}
	_, excluded := next.GivesUp(id, own)
	return excluded
}

// takeSuccessor is updateMap for a map that may have come from the archive. A standby that writes the archive has replaced this
// cluster even if it doesn't descend from it: it may have missed a recovery, or be the first of two that were promoted.
func (m *member) takeSuccessor(next *shardmap.Map) {
	if next.FoundingLineage() != m.opened.FoundingLineage() {
		trySend(m.givenUp, next)
	} else {
		m.updateMap(next)
	}
}

// reportStop runs on a replaced node whose directory is barred. The last such node ends the growth of the promoted cluster's gap,
// unless there is another standby, which could yet be promoted without the archive.
func (m *member) reportStop(ctx context.Context, own, promoted *shardmap.Map) {
	ctx, cancel := context.WithTimeout(ctx, stopReportWait)
	defer cancel()
	timeline := m.config.Archive.TimelineOf(own)
	allHaveStopped, err := timeline.NoteStop(ctx, m.id, own)
	if allHaveStopped {
		var others map[uint64]bool
		others, err = timeline.Standbys(ctx)
		if delete(others, promoted.FoundingLineage().ID); err == nil && len(others) == 0 {
			err = m.endPromotionsGap(ctx, promoted)
		}
	}
	if err != nil {
		m.log.Warn(`the promoted cluster may not learn that this node has stopped, and then needs "lately vouch" to end its gap`, "error", err)
	}
}

// endPromotionsGap tells only the nodes of that map's promotion. To those of a later one, the command would say that their own source has stopped.
func (m *member) endPromotionsGap(ctx context.Context, promoted *shardmap.Map) error {
	client, err := m.dialSuccessor(ctx, promoted, true)
	if err != nil {
		return err
	}
	if client.Map().FoundingLineage() == promoted.FoundingLineage() {
		err = tellShards(ctx, client, client.Shards(), codec.SourceStopped())
	}
	return errors.Join(err, client.Close())
}

func (m *member) mirror(r *http.Request, mirror catalog.Mirror) (changed, error) {
	return m.change(r, catalog.Command{Mirror: &mirror})
}

func (m *member) noteTakeover(r *http.Request, takeover shardmap.Takeover) (changed, error) {
	result, err := m.change(r, catalog.Command{Takeover: &takeover})
	if err == nil && !takeover.Unfinished {
		m.spreadMap(r.Context())
	}
	return result, err
}

func (m *member) repeatRevocations(r *http.Request, fingerprints []string) (changed, error) {
	return m.change(r, catalog.Command{Revocations: fingerprints})
}
