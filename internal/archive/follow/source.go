package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// clockSkewMs is how far apart the clocks of a cluster's primaries can be.
const clockSkewMs = 2000

// Source is the part of an archive that a cluster is built from.
type Source struct {
	// Bytes counts what has been loaded. It may be read at any time.
	Bytes atomic.Int64
	// Shards is how many a cluster gets that Attach creates, or 0 for as many as the archived one has.
	Shards int

	archive *archive.Archive
	until   int64
	// promotedAt is when the first of the timelines took the place of an earlier one in the archive, or 0.
	promotedAt int64
	// timelines starts with the one that was being written at until, and goes on to the newest.
	timelines []archive.Timeline
	// earlier has the timelines before those.
	earlier []archive.Timeline
	// lineage is the one that Keep has named, or else that of the first timeline.
	lineage       shardmap.Lineage
	onUnreadable  func(error)
	catalogs      map[archive.CatalogName]*archive.Catalog // those that Settings last used
	newestCatalog atomic.Pointer[archive.CatalogName]      // of the first timeline, as of the last call of Settings
}

// OpenSource finds an archive's history up to a time, which may be Newest. onUnreadable is told of each object that is
// passed over, perhaps on several goroutines.
func OpenSource(ctx context.Context, a *archive.Archive, until int64, onUnreadable func(error)) (*Source, error) {
	timelines, err := a.Timelines(ctx)
	if err != nil {
		return nil, err
	}
	err = fmt.Errorf("%v holds no archive; the nodes write one once they run with --archive", a)
	for i, t := range slices.Backward(timelines) {
		catalogs, listErr := t.Catalogs(ctx, "")
		if listErr != nil {
			return nil, listErr
		}
		source, began := &Source{archive: a, until: until, timelines: timelines[i:], earlier: timelines[:i], lineage: t.Lineage, onUnreadable: onUnreadable}, catalogs[0].Time()
		if i > 0 { // a promoted cluster may have reached the archive only long after it began to serve
			newest, err := t.Catalog(ctx, catalogs[len(catalogs)-1])
			if err != nil {
				return nil, err
			}
			began = openedAt(newest.Map)
			source.promotedAt = began
		}
		if began <= until {
			return source, nil
		}
		err = fmt.Errorf("the archive goes back only to %s", formatTime(began))
	}
	return nil, err
}

func formatTime(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

// errNoCheckpoint names the moments that can be restored, if the cause is a promotion. all are the shard's checkpoints.
func (s *Source) errNoCheckpoint(all []archive.Checkpoint) error {
	if s.promotedAt == 0 {
		return ErrNoCheckpoint
	}
	err := fmt.Errorf("%w since the promotion; give an --as-of before %s", ErrNoCheckpoint, formatTime(s.promotedAt))
	if len(all) > 0 && all[0].Stamp > s.until {
		err = fmt.Errorf("%w, or from %s on", err, formatTime(all[0].Stamp+999))
	}
	return err
}

// Follower returns a follower that feeds these shards, which are as many as the source has.
func (s *Source) Follower(cluster Shards) *Follower {
	return &Follower{
		source: s, timeline: s.timelines[0], cluster: cluster, shards: newShards(cluster.Shards()), archivedShards: cluster.Shards(),
		beforeAdvance: func(context.Context) error { return nil }, reloads: semaphore.NewWeighted(reloadsAtOnce),
	}
}

// Settings returns the catalog for a cluster whose shards all have their entries up to a stamp. named is the newest version that
// the log is known to name. The tokens are always the newest, since an older list could bring back one that was revoked.
func (s *Source) Settings(ctx context.Context, oldestStamp int64, named archive.CatalogName) (*archive.Catalog, error) {
	t := s.timelines[0]
	names, err := t.Catalogs(ctx, named)
	if err != nil {
		return nil, err
	}
	used := map[archive.CatalogName]*archive.Catalog{}
	read := func(name archive.CatalogName) *archive.Catalog {
		if used[name] = cmp.Or(used[name], s.catalogs[name]); used[name] == nil && err == nil && name != "" {
			used[name], err = t.Catalog(ctx, name)
		}
		return cmp.Or(used[name], new(archive.Catalog))
	}
	newest, then := read(names[len(names)-1]), read(cmp.Or(archive.CatalogAt(names, s.until), names[0]))
	if err != nil {
		return nil, err
	}
	// Without this one, no import is known to have ended.
	settled := read(archive.CatalogAt(names, oldestStamp-clockSkewMs))
	if errors.Is(err, archive.ErrUnreadable) {
		s.onUnreadable(err)
		err = nil
	}
	if err == nil && len(s.timelines) > 1 {
		newest, err = s.timelines[len(s.timelines)-1].NewestCatalog(ctx)
	}
	if err != nil {
		return nil, err
	}
	s.catalogs = used
	s.newestCatalog.Store(&names[len(names)-1])
	m := then.Map.Clone()
	m.Tokens, m.Revoked, m.Version = newest.Map.Tokens, newest.Map.Revoked, newest.Map.Version
	return &archive.Catalog{Map: m, Jobs: unlessDoneBy(then.Jobs, settled.Jobs), Revoked: newest.Revoked}, nil
}

// unlessDoneBy notes each job as unfinished, unless it had ended in an earlier list. Some shards may lack the rest of the others.
func unlessDoneBy(jobs, earlier []catalog.Job) []catalog.Job {
	done := map[string]bool{}
	for _, job := range earlier {
		done[job.Name] = job.Done
	}
	jobs = slices.Clone(jobs)
	for i := range jobs {
		jobs[i].Done = done[jobs[i].Name]
	}
	return jobs
}

// shardBytes returns the size of each shard's checkpoint, and fails unless each has one.
func (s *Source) shardBytes(ctx context.Context, shards int) ([]int64, error) {
	sizes, f := make([]int64, shards), &Follower{source: s, timeline: s.timelines[0], shards: newShards(shards)}
	return sizes, f.each(ctx, loadsAtOnce, func(ctx context.Context, shard *shard) error {
		c, err := f.newestCheckpoint(ctx, shard)
		if err == nil {
			_, sizes[shard.number], err = f.timeline.OpenCheckpoint(ctx, c)
		}
		if errors.Is(err, archive.ErrUnreadable) {
			return nil // the follower reports it, and takes an older one
		}
		return err
	})
}
