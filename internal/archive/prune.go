package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Prune deletes all that no restore to the horizon, or to a later time, needs. It may be interrupted, or run twice at once.
func (t Timeline) Prune(ctx context.Context, shards int, horizon int64) error {
	err := t.pruneTimelines(ctx, shards, horizon)
	ownFolder := fmt.Sprintf("-%x-", t.Cluster)
	owns := func(name string) bool { return strings.Index(name, ownFolder) == len("0000") }
	return errors.Join(err, bucket.Purge(ctx, t.archive.bucket, owns, time.UnixMilli(horizon), t.archive.timeout))
}

func (t Timeline) pruneTimelines(ctx context.Context, shards int, horizon int64) error {
	reachesHorizon, err := t.prune(ctx, shards, horizon)
	if err != nil {
		return err
	}
	timelines, err := t.archive.Timelines(ctx)
	for _, earlier := range slices.Backward(timelines) {
		switch {
		case err != nil || earlier.Lineage.Generation >= t.Lineage.Generation:
		case reachesHorizon:
			err = earlier.delete(ctx)
		default:
			reachesHorizon, err = earlier.pruneReplaced(ctx, horizon)
		}
	}
	return err
}

// pruneReplaced is prune for an earlier timeline, which may have had fewer shards than the present one.
func (t Timeline) pruneReplaced(ctx context.Context, horizon int64) (reachesHorizon bool, _ error) {
	newest, err := t.NewestCatalog(ctx)
	if err != nil {
		return false, err
	}
	return t.prune(ctx, len(newest.Map.Shards), horizon)
}

func (t Timeline) delete(ctx context.Context) error {
	return t.archive.deleteBefore(ctx, t.folder(), t.folder()+"~", nil)
}

// prune keeps each shard's last checkpoint from before the horizon, and all that follows it. It reports whether every shard has one.
func (t Timeline) prune(ctx context.Context, shards int, horizon int64) (reachesHorizon bool, _ error) {
	neededFrom, reachesHorizon := horizon, true
	bases := make([]codec.LogPosition, shards)
	for shard := range shards {
		checkpoints, err := t.Checkpoints(ctx, shard)
		if err != nil {
			return false, err
		}
		var base Checkpoint
		for _, c := range checkpoints {
			if c.Stamp <= horizon {
				base = c
			}
		}
		if base.ID == 0 {
			reachesHorizon = false
			continue
		}
		neededFrom, bases[shard] = min(neededFrom, base.Stamp), base.At
		if err := t.deleteCheckpointsBefore(ctx, base, checkpoints); err != nil {
			return false, err
		}
	}
	nodes, err := t.archive.folders(ctx, t.logFolder())
	if err != nil {
		return false, err
	}
	for _, folder := range nodes {
		if err := t.archive.deleteBefore(ctx, folder, segmentName(folder, neededFrom), nil); err != nil {
			return false, err
		}
	}
	if slices.ContainsFunc(nodes, hasEra) {
		if err := t.deleteSegmentsUpTo(ctx, nodes, bases); err != nil {
			return false, err
		}
	}
	catalogs, err := t.Catalogs(ctx, "")
	if err != nil {
		return false, err
	}
	kept := CatalogAt(catalogs, CatalogAt(catalogs, neededFrom).Time()-1) // the first of that version's two objects
	if err := t.archive.deleteBefore(ctx, t.catalogFolder(), t.catalogFolder()+string(kept), nil); err != nil {
		return false, err
	}
	return reachesHorizon, t.pruneJobLists(ctx, slices.DeleteFunc(catalogs, func(name CatalogName) bool { return name < kept }))
}

// deleteCheckpointsBefore also deletes the files of uploads that were never finished.
func (t Timeline) deleteCheckpointsBefore(ctx context.Context, base Checkpoint, all []Checkpoint) error {
	kept, err := t.filesKept(ctx, base, all)
	if err != nil {
		return err
	}
	for _, c := range all {
		if c.At.Compare(base.At) < 0 && c.Stamp >= base.Stamp {
			if err := t.deleteCheckpoint(ctx, c); err != nil {
				return err
			}
		}
	}
	for _, folder := range []string{t.checkpointFolder(base.Shard), t.fileFolder(base.Shard)} {
		if err := t.archive.deleteBefore(ctx, folder, fmt.Sprintf("%s%013d", folder, base.Stamp), kept); err != nil {
			return err
		}
	}
	return nil
}

// deleteCheckpoint is for one from before clocks were set back, whose name says nothing of its age.
func (t Timeline) deleteCheckpoint(ctx context.Context, c Checkpoint) error {
	prefix := fmt.Sprintf("%s%013d-%x-", t.fileFolder(c.Shard), c.Stamp, c.ID)
	names, err := t.archive.namesAfter(ctx, t.fileFolder(c.Shard), prefix)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
	return t.archive.delete(ctx, append(names, t.nameOf(c)))
}

// deleteSegmentsUpTo deletes each folder's first segments, as far as the shards' checkpoints at these positions supersede them.
// It has to read them, so it is only for a timeline whose clocks were set back.
func (t Timeline) deleteSegmentsUpTo(ctx context.Context, folders []string, bases []codec.LogPosition) error {
	isNeeded := func(run Run) bool {
		end := run.After
		for range codec.StampedEntries(run.Entries) {
			end.Index++
		}
		return run.Shard >= len(bases) || end.Compare(bases[run.Shard]) > 0
	}
	for _, folder := range folders {
		names, err := t.archive.names(ctx, folder)
		if err != nil {
			return err
		}
		superseded := 0
		for ; superseded < len(names); superseded++ {
			if _, runs, err := t.archive.segment(ctx, names[superseded]); err != nil && !errors.Is(err, ErrUnreadable) {
				return err
			} else if slices.ContainsFunc(runs, isNeeded) {
				break
			}
		}
		if err := t.archive.delete(ctx, names[:superseded]); err != nil {
			return err
		}
	}
	return nil
}

// filesKept lists the files from before the base that it, or a later checkpoint, names.
func (t Timeline) filesKept(ctx context.Context, base Checkpoint, all []Checkpoint) (kept []string, _ error) {
	first, _, err := t.archive.list(ctx, t.fileFolder(base.Shard), "")
	if err != nil || len(first) == 0 || path.Base(first[0].Name) >= fmt.Sprintf("%013d", base.Stamp) {
		return nil, err
	}
	for _, c := range all {
		if c.Stamp < base.Stamp {
			continue
		}
		m, err := t.manifestOf(ctx, c)
		if err != nil && (c == base || !errors.Is(err, ErrUnreadable)) {
			return nil, err
		}
		kept = append(kept, m.Pages...)
	}
	slices.Sort(kept)
	return slices.Compact(kept), nil
}

// deleteBefore deletes the objects under a folder whose names come before a bound, but for those whose last parts are spared.
func (a *Archive) deleteBefore(ctx context.Context, folder, bound string, spared []string) error {
	for after := ""; after < bound; {
		objects, more, err := a.list(ctx, folder, after)
		if err != nil {
			return err
		}
		var names []string
		for _, o := range objects {
			if after = o.Name; o.Name < bound && !slices.Contains(spared, path.Base(o.Name)) {
				names = append(names, o.Name)
			}
		}
		if err := a.delete(ctx, names); err != nil || !more {
			return err
		}
	}
	return nil
}
