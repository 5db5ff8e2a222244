package ship

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// A write that succeeded doesn't show that a restore would find the object. The node may lack the archive's mount, or somebody may
// have deleted the object since. So every node looks for the catalog that its peers name, and for the objects that its shards need.

// sight is what a node has seen of the archive itself, and what its peers say that they see.
type sight struct {
	// catalog is the newest that the node has written or found.
	catalog archive.CatalogName
	// lacksCatalog says that the node's last look didn't find Progress.Catalog.
	lacksCatalog bool
	// peerFindsCatalog says that some peer's last look did. peerWritesElsewhere says that some peer has another location or key.
	peerFindsCatalog, peerWritesElsewhere bool
	// hasRival says that another recovery of the cluster has written to the archive too. Only the catalog's primary looks for that.
	hasRival bool
}

// Fault says why the node counts the archive as behind, and names the cure, if that needs an operator.
func (s *Shipper) Fault() error {
	switch seen := s.sight(); {
	case s.leadsCatalog.Load() && s.catalogWentBack.Load():
		return errors.New(`the archive has changes of the catalog, such as revocations, that the cluster has lost, so volumes have gone back to snapshots; ` +
			`run "lately restore" from the archive on empty directories, or repeat those changes and give the nodes a new --archive`)
	case seen.lacksCatalog:
		return errors.New("the node's archive lacks the cluster's newest catalog; check that it is mounted, and that all nodes have the same --archive")
	case seen.peerWritesElsewhere:
		return errors.New("a peer writes another archive, so neither has every shard; give all nodes the same --archive and --archive-key")
	case seen.hasRival:
		return errors.New("another recovery of this cluster has written to the archive too, and a restore may give that one's data; " +
			"give the nodes a new --archive, and keep the old one while you may need that data")
	}
	return nil
}

func (s *Shipper) sight() sight {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen
}

func (s sight) findsCatalog() bool { return s.catalog != "" && !s.lacksCatalog }

// FindsCatalog reports whether the node's location is known to have the cluster's catalog.
func (s *Shipper) FindsCatalog() bool { return s.sight().findsCatalog() }

// mayWrite reports whether the node's location is known to be the archive that has the cluster's catalog.
func (s *Shipper) mayWrite(ctx context.Context) bool {
	return s.mayWriteCatalog(ctx) && s.FindsCatalog()
}

func (s *Shipper) mayWriteCatalog(ctx context.Context) bool {
	return s.mayBegin.Load() && (s.config.MayWrite == nil || s.config.MayWrite(ctx))
}

func (s *Shipper) noteCatalog(name archive.CatalogName, isThere bool, losses int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if losses == s.progress.Losses {
		if s.seen.lacksCatalog = !isThere; isThere {
			s.seen.catalog = max(s.seen.catalog, name)
		}
	}
}

// verifyCatalog looks for each new catalog at once, and for the newest again and again. If neither the catalog's primary nor any of
// its peers finds that, the archive has been emptied or moved. If only some nodes lack it, those have another location.
func (s *Shipper) verifyCatalog(ctx context.Context) error {
	known := s.summary()
	if known.Catalog == "" || known.FindsCatalog && known.Catalog == s.sight().catalog && time.Since(s.verifiedAt) < peerInterval {
		return nil
	}
	s.verifiedAt = time.Now()
	isThere, err := s.timeline.HasCatalog(ctx, known.Catalog)
	if err != nil {
		return err
	}
	if s.noteCatalog(known.Catalog, isThere, known.Losses); isThere {
		return nil
	}
	err = s.Fault()
	if !s.sight().peerFindsCatalog && s.owes(shardmap.Catalog) {
		s.startAgain(ctx, known, err)
	}
	return err
}

// startAgain voids all that the nodes know of the archive, so that they write the catalog and a checkpoint of every shard.
func (s *Shipper) startAgain(ctx context.Context, known Progress, cause error) {
	if s.config.Compare != nil && (s.config.Compare(ctx) != nil || !s.config.MayWrite(ctx)) {
		return // the step that has found the loss reports it, and comes back
	}
	s.config.Logger.Error("the archive has lost objects, so the nodes archive every shard again; a restore to an earlier time may fail", "error", cause)
	s.merge(&Progress{Timeline: known.Timeline, Losses: known.Losses + 1})
}

// audit looks for one shard's newest checkpoint, and for one page of the node's recent segments. Its calls take those in turn.
func (s *Shipper) audit(ctx context.Context) error {
	known := s.summary()
	if !s.mayWrite(ctx) {
		return nil
	}
	err := errors.Join(s.auditLineage(ctx), s.auditJobs(ctx), s.auditCheckpoint(ctx), s.auditSegments(ctx))
	if errors.Is(err, archive.ErrUnreadable) {
		// A node that has just lost its mount lacks the catalog too, and verifyCatalog deals with that.
		if isThere, _ := s.timeline.HasCatalog(ctx, known.Catalog); isThere {
			s.startAgain(ctx, known, err)
		}
	}
	return err
}

// auditLineage looks for a rival. Readers order two recoveries by their nodes' IDs, and can't tell which the operator has kept.
func (s *Shipper) auditLineage(ctx context.Context) (err error) {
	var hasRival bool
	if s.leadsCatalog.Load() {
		if _, hasRival, err = s.timeline.RivalLineage(ctx, s.node.Map(), s.ownCatalogs); err != nil {
			return err
		}
	}
	s.mu.Lock()
	s.seen.hasRival = hasRival
	s.mu.Unlock()
	return s.Fault()
}

func (s *Shipper) auditJobs(ctx context.Context) error {
	if at := s.jobListAt.Load(); at != 0 {
		return s.timeline.FindJobList(ctx, at)
	}
	return nil
}

func (s *Shipper) auditCheckpoint(ctx context.Context) error {
	led := s.Progress(func(shard shardmap.ShardID) bool { return shard != shardmap.Catalog && s.tails[shard].leads }).Shards
	maps.DeleteFunc(led, func(_ shardmap.ShardID, p ShardProgress) bool { return p.CheckpointStamp == 0 })
	if len(led) == 0 {
		return nil
	}
	s.audits++
	shard := slices.Sorted(maps.Keys(led))[s.audits%len(led)]
	return s.timeline.FindCheckpoint(ctx, int(shard), led[shard].Checkpoint)
}

func (s *Shipper) auditSegments(ctx context.Context) error {
	s.mu.Lock()
	// Checkpoints have superseded the older segments, and pruning may take them.
	old, _ := slices.BinarySearch(s.written, time.Now().Add(-2*s.checkpointInterval()).UnixMilli())
	s.written = s.written[old:]
	times, writer := s.written, s.writer
	s.mu.Unlock()
	if len(times) == 0 {
		return nil
	}
	next, _ := slices.BinarySearch(times, s.auditedSegment+1)
	times = times[next%len(times):]
	found, err := s.timeline.FindSegments(ctx, writer, times)
	if found > 0 {
		s.auditedSegment = times[found-1]
	}
	return err
}
