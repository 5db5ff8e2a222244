package follow

import (
	"context"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// This file is the standby's side of a sealed switch. The first region seals its catalog, and then each shard. A shard that has replayed
// its seal opens with no gap, provided that the standby has the sealed catalog too. Once all have, that region can't serve any more, and
// nobody need wait for its lease. journal/a-sealed-switch.md has the reasons.

var errSealLifted = fmt.Errorf("the first region has released this standby during its promotion, and may have served since: %w", ErrObsolete)

// hasSealedCatalog reports whether the last Sync has brought a catalog that is sealed for this standby.
func (c *Cluster) hasSealedCatalog() bool {
	return c.isStandby && c.settings != nil && c.settings.Map.SealedFor() == c.Client.Map().Lineage().ID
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
