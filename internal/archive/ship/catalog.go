package ship

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
)

// catalogState is the catalog as the node last read it, and as the node last archived it.
type catalogState struct {
	index            replica.Index
	latest, archived archive.Catalog
	name             archive.CatalogName
	jobs             archive.JobList
	losses           int // Progress.Losses at that time
}

// shipCatalog archives the catalog when it has changed in a way that matters to a restore, and once in each checkpoint interval.
// The first version begins the timeline.
func (s *Shipper) shipCatalog(ctx context.Context) error {
	now, c := time.Now().UnixMilli(), &s.catalog
	s.leadsCatalog.Store(s.owes(shardmap.Catalog))
	if !s.leadsCatalog.Load() {
		s.jobListAt.Store(0) // a later primary may prune the list
	}
	if !s.leadsCatalog.Load() || s.config.AwaitsShards != nil && s.config.AwaitsShards() || !s.mayWriteCatalog(ctx) {
		return nil
	}
	if index, contents := s.node.CatalogAfter(c.index); contents.Map != nil || c.latest.Map == nil {
		contents.Map = cmp.Or(contents.Map, s.node.Map()) // a new catalog has no map until its first change
		c.index, c.latest = index, contents
	}
	known := s.summary()
	if known.Catalog != "" && !known.FindsCatalog { // the node's location may not be the cluster's archive
		return nil
	}
	if known.Catalog == "" || known.Losses != c.losses || !restoreAlike(c.latest, c.archived) || archive.IsInTheFuture(c.name.Time()) || now-c.name.Time() > s.checkpointInterval().Milliseconds() {
		if err := s.refuseOlderCatalog(ctx, known.Catalog); err != nil {
			return err
		}
		name, err := s.putCatalog(ctx, known.Losses)
		if err != nil {
			return err
		}
		c.archived, c.name, c.losses = c.latest, name, known.Losses
		s.noteCatalog(name, true, known.Losses)
	}
	if s.sight().hasRival {
		return nil
	}
	s.merge(&Progress{
		Timeline: known.Timeline, Losses: known.Losses, Catalog: c.name, MapVersion: c.latest.Map.Version,
		Shards: map[shardmap.ShardID]ShardProgress{shardmap.Catalog: {AsOf: now}},
	})
	return nil
}

func (s *Shipper) putCatalog(ctx context.Context, losses int) (archive.CatalogName, error) {
	c, now := &s.catalog, time.Now().UnixMilli()
	if c.latest.Map.Rules < codec.RulesV7 {
		return s.timeline.PutCatalog(ctx, &c.latest, uint64(c.index), now)
	}
	if losses != c.losses {
		c.jobs = archive.JobList{}
	}
	name, err := s.timeline.PutCatalogChanges(ctx, &c.latest, uint64(c.index), now, &c.jobs)
	s.jobListAt.Store(c.jobs.At)
	return name, err
}

// refuseOlderCatalog keeps a catalog that has gone back to a snapshot from becoming the archive's newest. A recovered one must first
// repeat the archive's revocations, which the recovery may have been unable to read.
func (s *Shipper) refuseOlderCatalog(ctx context.Context, newest archive.CatalogName) error {
	archived, err := s.unseenCatalog(ctx, newest)
	own := &s.catalog.latest
	wentBack := archived != nil && own.Lacks(archived)
	if s.catalogWentBack.Store(wentBack); wentBack {
		return s.Fault()
	}
	if archived == nil || own.Map.Rules < codec.RulesV6 || !own.LacksRevocations(archived) {
		return err
	}
	if err := s.node.RepeatRevocations(ctx, archived.Revoked); err != nil {
		return fmt.Errorf("repeating the archive's revocations, which a recovery has undone: %w", err)
	}
	return errors.New("the catalog has just repeated the archive's revocations, which a recovery had undone")
}

// unseenCatalog returns the archive's newest catalog, or nil if that is the node's own, a fence or unreadable.
func (s *Shipper) unseenCatalog(ctx context.Context, newest archive.CatalogName) (*archive.Catalog, error) {
	if newest != "" && newest == s.catalog.name {
		return nil, nil
	}
	archived, name, err := s.timeline.CatalogAfter(ctx, s.catalog.name)
	if errors.Is(err, archive.ErrUnreadable) || err == nil && name.IsFence() {
		return nil, nil
	}
	return archived, err
}

// restoreAlike ignores where the copies are, which changes often.
func restoreAlike(a, b archive.Catalog) bool {
	sameJob := func(x, y catalog.Job) bool { return x.Name == y.Name && x.Done == y.Done }
	sameBranch := func(x, y shardmap.Shard) bool { return archive.BranchOf(x) == archive.BranchOf(y) }
	return b.Map != nil && a.Map.Lineage() == b.Map.Lineage() && a.Map.SchemaChanged == b.Map.SchemaChanged &&
		a.Map.TokensChanged == b.Map.TokensChanged && a.Map.NodesEver() == b.Map.NodesEver() &&
		a.Map.Fences() == b.Map.Fences() && slices.EqualFunc(a.Map.Shards, b.Map.Shards, sameBranch) &&
		a.Map.ReplacedAt == b.Map.ReplacedAt && a.Map.Takeover == b.Map.Takeover && a.Map.SealedFor == b.Map.SealedFor && reflect.DeepEqual(a.Map.Standbys, b.Map.Standbys) &&
		a.Map.Rules == b.Map.Rules && a.Map.ArchiveRetention == b.Map.ArchiveRetention && slices.Equal(a.Revoked, b.Revoked) && slices.EqualFunc(a.Jobs, b.Jobs, sameJob)
}
