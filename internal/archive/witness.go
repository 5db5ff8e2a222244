package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// This file tells a node what the archive has seen and its own disk may not have: later entries, or a recovery that gave it up.

// tailSegments is how many of a node's last segments LogEnds may read. They span more than the time between an idle shard's entries.
const tailSegments = 32

// EndOfTime is the latest time that a name can hold.
const EndOfTime = 1e13 - 1

// LogEnd is a shard's last archived entry.
type LogEnd struct {
	At    codec.LogPosition
	Stamp int64
}

// Covers reports whether a log that ends here has an entry at a position's index, or has left that position's branch in a recovery.
// A rival recovery's branch says nothing of the position.
func (e LogEnd) Covers(at codec.LogPosition) bool {
	return e.At.Reaches(at) || replica.RecoveriesBefore(e.At.Branch) > replica.RecoveriesBefore(at.Branch)
}

// LogEnds finds the last entries of some shards that were archived before a time. It looks in some nodes' last segments, and at the
// checkpoints, since a shard may have moved to other nodes. It leaves out a shard that is in neither.
func (t Timeline) LogEnds(ctx context.Context, nodes []shardmap.NodeID, shards []shardmap.ShardID, before int64) (map[shardmap.ShardID]LogEnd, error) {
	var ends map[shardmap.ShardID]LogEnd
	var segments errgroup.Group
	segments.Go(func() (err error) {
		ends, err = t.endsOfSegments(ctx, nodes, shards, before)
		return err
	})
	checkpoints, err := gather(shards, func(shard shardmap.ShardID) ([]Checkpoint, error) { return t.Checkpoints(ctx, int(shard)) })
	if err := cmp.Or(segments.Wait(), err); err != nil {
		return nil, err
	}
	for _, c := range slices.Backward(checkpoints) {
		checkpoint := LogEnd{c.At, c.Stamp}
		if end, found := ends[shardmap.ShardID(c.Shard)]; c.Stamp < before && (!found || checkpoint.Covers(end.At)) {
			ends[shardmap.ShardID(c.Shard)] = checkpoint
		}
	}
	return ends, nil
}

func (t Timeline) endsOfSegments(ctx context.Context, nodes []shardmap.NodeID, shards []shardmap.ShardID, before int64) (map[shardmap.ShardID]LogEnd, error) {
	names, err := t.lastSegments(ctx, nodes, before)
	if err != nil {
		return nil, err
	}
	ends := map[shardmap.ShardID]LogEnd{}
	for batch := range slices.Chunk(names, len(nodes)) {
		if len(ends) == len(shards) {
			break
		}
		runs, err := gather(batch, func(name string) ([]Run, error) {
			_, runs, err := t.archive.segment(ctx, name)
			if errors.Is(err, ErrUnreadable) {
				return nil, nil
			}
			return runs, err
		})
		if err != nil {
			return nil, err
		}
		for _, run := range runs {
			shard := shardmap.ShardID(run.Shard)
			if _, found := ends[shard]; !found && len(run.Entries) > 0 && slices.Contains(shards, shard) {
				ends[shard] = run.end()
			}
		}
	}
	return ends, nil
}

func (r Run) end() LogEnd {
	end := LogEnd{At: r.After}
	for end.Stamp = range codec.StampedEntries(r.Entries) {
		end.At.Index++
	}
	return end
}

// Exceeds reports whether a log that ends here has entries that another lacks. A deposed primary's log may be the longer one, with
// entries that were never committed, so the stamps count too.
func (e LogEnd) Exceeds(other LogEnd) bool {
	return e.At.Compare(other.At) > 0 || e.Stamp > other.Stamp
}

// FindBeyond looks for an entry beyond each of some shards' ends, and returns those that it has found, with an error too. It reads on
// from those ends, since a node that went on leading other shards has none of these in its last segments.
func (t Timeline) FindBeyond(ctx context.Context, ends map[shardmap.ShardID]LogEnd, skips func(shardmap.NodeID) bool) (map[shardmap.ShardID]LogEnd, error) {
	open, found := maps.Clone(ends), map[shardmap.ShardID]LogEnd{}
	for log := (*LogReader)(nil); len(open) > 0; {
		from := int64(EndOfTime)
		for _, end := range open {
			from = min(from, end.Stamp)
		}
		if log == nil || from > log.from {
			log = t.ReadLog(from, func(error) {})
			log.skips = skips
			if err := log.Refresh(ctx); err != nil {
				return found, err
			}
		}
		runs, err := log.Next(ctx)
		if errors.Is(err, ErrEnd) {
			break
		} else if err != nil {
			return found, err
		}
		for _, run := range runs {
			shard := shardmap.ShardID(run.Shard)
			if end, isOpen := open[shard]; isOpen && len(run.Entries) > 0 && run.end().Exceeds(end) {
				found[shard] = run.end()
				delete(open, shard)
			}
		}
	}
	return found, nil
}

// GainsSegments reports whether any of some nodes archives another segment. It waits until their last is as old as gap.
func (t Timeline) GainsSegments(ctx context.Context, nodes []shardmap.NodeID, gap time.Duration) (bool, error) {
	before, err := t.lastSegments(ctx, nodes, EndOfTime)
	isRecent := func(name string) bool {
		return path.Base(name) > path.Base(segmentName("", time.Now().Add(-gap).UnixMilli()))
	}
	for err == nil && slices.ContainsFunc(before, isRecent) && retry.Sleep(ctx, time.Second) {
		var after []string
		if after, err = t.lastSegments(ctx, nodes, EndOfTime); err == nil && !slices.Equal(before, after) {
			return true, nil
		}
	}
	return false, err
}

// lastSegments names each node's last tailSegments before a time, newest first.
func (t Timeline) lastSegments(ctx context.Context, nodes []shardmap.NodeID, before int64) ([]string, error) {
	folders, err := t.archive.folders(ctx, t.logFolder())
	if err != nil {
		return nil, err
	}
	names, err := gather(folders, func(folder string) (tail []string, _ error) {
		if !slices.Contains(nodes, writerOf(folder)) {
			return nil, nil
		}
		periods, err := t.archive.folders(ctx, folder)
		periods = slices.DeleteFunc(periods, func(period string) bool { return period > segmentName(folder, before) })
		for ; err == nil && len(periods) > 0 && len(tail) < tailSegments; periods = periods[:len(periods)-1] {
			var names []string
			names, err = t.archive.names(ctx, periods[len(periods)-1])
			earlier, _ := slices.BinarySearch(names, segmentName(folder, before))
			tail = append(names[:earlier], tail...)
		}
		return tail[max(len(tail)-tailSegments, 0):], err
	})
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(path.Base(b), path.Base(a)) })
	return names, err
}

// gather makes a request for each name, several at once, and joins the results in the order of the names.
func gather[Name, T any](names []Name, request func(Name) ([]T, error)) ([]T, error) {
	results := make([][]T, len(names))
	var requests errgroup.Group
	requests.SetLimit(requestsAtOnce)
	for i, name := range names {
		requests.Go(func() (err error) {
			results[i], err = request(name)
			return err
		})
	}
	err := requests.Wait()
	return slices.Concat(results...), err
}

// CatalogAfter returns the newest catalog, without its jobs, and its name, or nil and the given name if there is no later one.
func (t Timeline) CatalogAfter(ctx context.Context, seen CatalogName) (*Catalog, CatalogName, error) {
	names, err := t.archive.namesAfter(ctx, t.catalogFolder(), t.catalogFolder()+string(seen))
	if err != nil || len(names) == 0 {
		return nil, seen, err
	}
	newest := CatalogName(path.Base(names[len(names)-1]))
	c, err := t.storedCatalog(ctx, newest)
	if err != nil {
		return nil, seen, err
	}
	return &Catalog{Map: c.Map, Revoked: c.Revoked}, newest, nil
}

// HasCatalogBefore reports whether the timeline had begun by a time.
func (t Timeline) HasCatalogBefore(ctx context.Context, before int64) (bool, error) {
	objects, _, err := t.archive.list(ctx, t.catalogFolder(), "")
	return slices.ContainsFunc(objects, func(o bucket.Object) bool { return CatalogName(path.Base(o.Name)).Time() < before }), err
}
