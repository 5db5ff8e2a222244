package follow

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// This file is the standby's side of a sealed switch. The first region seals its catalog, and then each shard. A shard that has replayed
// its seal opens with no gap, provided that the standby has the sealed catalog too. Once all have, that region can't serve any more, and
// nobody need wait for its lease. journal/a-sealed-switch.md has the reasons.

// maxSilence is for how long a sealed region may write nothing to the archive before its seals stop counting, since an operator may have
// released it meanwhile. One that is in touch archives an entry at least every 20 seconds, and notes its stop within seconds of the promotion.
const maxSilence = 30 * time.Second

var errSealLifted = fmt.Errorf("the first region has released this standby during its promotion, and may have served since: %w", ErrObsolete)

// hasSealedCatalog reports whether the last Sync has brought a catalog that is sealed for this standby, from a region that is still heard.
func (c *Cluster) hasSealedCatalog() bool {
	isSealed := c.isStandby && c.settings != nil && c.settings.Map.SealedFor() == c.Client.Map().Lineage().ID
	return isSealed && time.Since(time.UnixMilli(c.Status().Latest)) < maxSilence
}

// CountSealed returns how many shards have replayed their seal for this standby, or were opened from it.
func (c *Cluster) CountSealed(ctx context.Context) (int, error) {
	own, isSealed := c.Client.Map().FoundingLineage().ID, make([]bool, len(c.shards))
	err := c.each(ctx, replaysAtOnce, func(ctx context.Context, s *shard) error {
		state, err := c.stateOf(ctx, s)
		isSealed[s.number] = state.Seal == own
		return err
	})
	return len(slices.DeleteFunc(isSealed, func(is bool) bool { return !is })), err
}

// isWhollySealed follows a Sync, and reports whether the standby has all of the first region's history.
func (c *Cluster) isWhollySealed(ctx context.Context) bool {
	if !c.hasSealedCatalog() {
		return false
	}
	sealed, _ := c.CountSealed(ctx) // a shard that doesn't answer isn't counted
	return sealed == len(c.shards)
}

// adoptSeal decides, just before the shards open, whether their seals count. It asks the archive afresh, since another process may have begun
// the promotion, or an operator may have lifted the seal since an earlier run.
func (c *Cluster) adoptSeal(ctx context.Context) error {
	own := c.Client.Map()
	if c.sealedFor = 0; !c.isStandby || own.EndedLease == 0 || own.Rules < codec.RulesV7 || own.Takeover.WithoutArchive {
		return nil
	}
	archived, err := c.timeline.NewestCatalog(ctx)
	switch {
	case err != nil || archived.Map.Seal.For != own.Lineage().ID:
		return err
	case archived.Map.Seal.Lifted && c.hasBegunToOpen():
		return errSealLifted
	case archived.Map.Seal.Lifted: // the operator has said that the first region is off
		return nil
	}
	settledAt := c.Status().Oldest
	if sealed, err := c.CountSealed(ctx); err != nil {
		return err
	} else if sealed == len(c.shards) {
		settledAt = Newest // every import that the catalog calls done is whole
	}
	if err := c.mirrorAsOf(ctx, settledAt); err != nil {
		return err
	}
	if err := c.CopyJobs(ctx, c.settings.Jobs); err != nil || !c.hasSealedCatalog() {
		return err
	}
	c.sealedFor = own.Lineage().ID
	return nil
}

// ConfirmSeals follows Fence. A sealed region can be released until most of its catalog's voters have stopped for good, and nobody would
// hear of that if it is cut off. So unless they stop in time, the shards that were opened from seals get the usual gap, and isDoubted is true.
func (c *Cluster) ConfirmSeals(ctx context.Context) (isDoubted bool, _ error) {
	if t := c.Client.Map().Takeover; !t.Unfinished || t.WithoutArchive {
		return false, nil
	}
	if sealed, err := c.CountSealed(ctx); err != nil || sealed == 0 {
		return false, err
	}
	wait, cancel := context.WithTimeout(ctx, maxSilence)
	defer cancel()
	for isWaiting := true; isWaiting; isWaiting = retry.Sleep(wait, pollInterval) {
		if hasStopped, _ := c.hasSourceStopped(wait); hasStopped { // an archive that fails confirms nothing
			return false, nil
		}
	}
	return true, c.each(ctx, replaysAtOnce, func(ctx context.Context, s *shard) error {
		outcomes, err := c.Client.Submit(ctx, s.number, codec.DoubtSeal())
		if err != nil || outcomes[0].OK() {
			return err
		}
		return outcomes[0].Err()
	})
}

func (c *Cluster) hasSourceStopped(ctx context.Context) (bool, error) {
	timelines, err := c.replacedTimelines(ctx)
	if len(timelines) == 0 {
		return false, err
	}
	source := timelines[len(timelines)-1]
	last, err := source.NewestCatalog(ctx)
	if err != nil {
		return false, err
	}
	return source.HaveMostStopped(ctx, last.Map.Group(shardmap.Catalog).Have)
}
