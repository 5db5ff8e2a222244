package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/transport"
)

// This file ends an archive's restore or a promotion. Opening the first shard can't be undone, so the catalog first records a
// shardmap.Takeover. That stays, and shows in the status, until the caller has repeated the erasures and has called Finish.

// Open follows Sync, and opens the cluster.
func (c *Cluster) Open(ctx context.Context) error { return c.unlessOpen(ctx, c.open(ctx)) }

func (c *Cluster) open(ctx context.Context) error {
	if err := c.adoptSeal(ctx); err != nil {
		return err
	}
	if err := c.beginTakeover(ctx, false); err != nil {
		return err
	}
	err := c.Stop(ctx)
	for errors.Is(err, errOvertaken) { // a standby's process has begun to load a checkpoint
		if err = c.CatchUp(ctx); err == nil {
			err = c.Stop(ctx)
		}
	}
	if err != nil {
		return err
	}
	return c.OpenCatalog(ctx)
}

// beginTakeover keeps the stamps that an earlier run has recorded, since an open shard no longer knows its own.
func (c *Cluster) beginTakeover(ctx context.Context, withoutArchive bool) error {
	t, status := c.Client.Map().Takeover, c.Status()
	if !t.Unfinished {
		if err := c.findErasuresFrom(ctx); err != nil {
			return err
		}
		t = shardmap.Takeover{Unfinished: true, Oldest: status.Oldest, Latest: status.Latest, ErasuresFrom: c.erasuresFrom}
	} else if !withoutArchive {
		return nil
	}
	t.WithoutArchive = withoutArchive
	return c.noteTakeover(ctx, t)
}

// NoteRepeatedBefore records that the erasures of all schemas before a version have been repeated.
func (c *Cluster) NoteRepeatedBefore(ctx context.Context, schemaVersion uint32) error {
	return c.noteTakeover(ctx, shardmap.Takeover{Unfinished: true, RepeatedBefore: schemaVersion})
}

// Status also covers the shards that an unfinished promotion or restore has opened.
func (c *Cluster) Status() Status {
	status := c.Follower.Status()
	if t := c.Client.Map().Takeover; t.Unfinished {
		status.Oldest, status.Latest = t.Oldest, max(t.Latest, status.Latest)
	} else if status.Open > 0 {
		status.Oldest = 0
	}
	return status
}

// Fence follows a standby's Open. It begins the cluster's timeline, which stops each replaced node that can reach the archive.
func (c *Cluster) Fence(ctx context.Context) error {
	own := c.Client.Map().Clone()
	t := c.source.archive.TimelineOf(own)
	begun, successor, err := t.Survey(ctx)
	if successor != nil {
		return fmt.Errorf("this cluster has itself been replaced: %w", ErrObsolete)
	} else if begun || err != nil {
		return err
	}
	settings, err := c.source.Settings(ctx, 0, "")
	if err != nil {
		return err
	}
	own.Tokens, settings.Map = settings.Map.Tokens, own
	_, err = t.PutCatalog(ctx, settings, 0, openedAt(own))
	return err
}

// replacedTimelines lists those that precede a promoted cluster's, oldest first.
func (c *Cluster) replacedTimelines(ctx context.Context) ([]archive.Timeline, error) {
	timelines, err := c.source.archive.Timelines(ctx)
	own := c.Client.Map().FoundingLineage()
	return slices.DeleteFunc(timelines, func(t archive.Timeline) bool { return t.Lineage.Generation >= own.Generation }), err
}

// openedAt returns when a promotion or a restore opened a cluster's present nodes, by their own clocks, or 0 if none did.
func openedAt(m *shardmap.Map) int64 {
	if generation := m.FoundingLineage().Generation; generation > 0 {
		return m.Forks[generation-1].At
	}
	return 0
}

// RepeatRevocations follows Open. It revokes for good all that the archive's other clusters have revoked.
func (c *Cluster) RepeatRevocations(ctx context.Context) error {
	timelines, err := c.source.archive.Timelines(ctx)
	if err != nil {
		return err
	}
	own := c.source.archive.TimelineOf(c.Client.Map())
	timelines = slices.DeleteFunc(timelines, func(t archive.Timeline) bool { return t == own })
	for i, t := range timelines { // a promotion without the archive may have missed some
		newest, err := t.NewestCatalog(ctx)
		if errors.Is(err, archive.ErrUnreadable) && i < len(timelines)-1 { // if its revocations are still owed, LaterErasures.MayLackSome says so
			c.source.onUnreadable(err)
			continue
		} else if err != nil {
			return err
		}
		if err := c.syncRevocations(ctx, newest); err != nil {
			return err
		}
	}
	return nil
}

// Opened is the result of OpenAsItIs.
type Opened struct {
	Status  Status
	Emptied []int // shards
	// Partial has the erasures that only some shards may have. The caller must repeat them.
	Partial LaterErasures
}

// OpenAsItIs promotes a standby with what it has, for when the archive can't be reached. A shard that was loading a checkpoint is
// opened empty, with all of its history marked as lost.
func OpenAsItIs(ctx context.Context, config transport.Config) (opened Opened, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	cluster := admin.NewClient(config.Addrs, config.Token, config.TLS)
	defer cluster.Close()
	m, err := cluster.Map(ctx)
	switch {
	case err != nil:
		return opened, err
	case m.FollowsArchive() && !m.IsStandby():
		return opened, errors.New("the cluster at --addr is no standby, but an unfinished restore, which would lack its erasures; run lately restore again")
	case !m.IsStandby():
		return opened, errors.New("the cluster at --addr is no standby, or has been promoted already")
	}
	target, err := dialTarget(ctx, config, m)
	if err != nil {
		return opened, err
	}
	defer target.Close()
	c := &Cluster{Follower: &Follower{source: new(Source), cluster: target.Client, shards: newShards(len(m.Shards))}, Target: target}
	if opened.Emptied, err = c.emptyUnloadedShards(ctx, m); err != nil {
		return opened, err
	}
	opened.Status = c.Status()
	if err := c.beginTakeover(ctx, true); err != nil {
		return opened, err
	}
	if opened.Partial, err = c.keptErasures(ctx, m); err == nil {
		err = c.Stop(ctx)
	}
	if err := c.unlessOpen(ctx, err); err != nil {
		return opened, fmt.Errorf("%w; run the same command again", err)
	}
	return opened, c.OpenCatalog(ctx)
}
