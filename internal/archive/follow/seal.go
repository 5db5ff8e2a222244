package follow

import (
	"context"
	"errors"
	"slices"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file is the standby's side of a sealed switch. The first region seals its catalog, and then each shard. A shard that has replayed
// its seal opens with no gap, provided that the standby has the sealed catalog too, and has recorded in the archive that it uses the seal.
// Once all have, that region can't serve any more, and nobody need wait for its lease. journal/a-sealed-switch.md has the reasons.

// hasSealedCatalog reports whether the last Sync has brought a catalog that is sealed for this standby.
func (c *Cluster) hasSealedCatalog() bool {
	return c.isStandby && c.settings != nil && c.settings.Map.SealedFor == c.Client.Map().Lineage().ID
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
// the promotion.
func (c *Cluster) adoptSeal(ctx context.Context) error {
	own := c.Client.Map()
	if c.sealedFor = 0; !c.isStandby || own.EndedLease == 0 || own.Rules < codec.RulesV7 || own.Takeover.WithoutArchive {
		return nil
	}
	archived, err := c.timeline.NewestCatalog(ctx)
	if err != nil || archived.Map.SealedFor != own.Lineage().ID {
		return err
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
	err = c.useSeal(ctx)
	if err == nil {
		c.sealedFor = own.Lineage().ID
	} else if c.OldRegionIsOff && errors.Is(err, ErrMayStillServe) { // the shards open with the usual gap
		return nil
	}
	return err
}

// useSeal keeps any release from lifting the seal, wherever the first region may try that.
func (c *Cluster) useSeal(ctx context.Context) error {
	archives, err := c.leaseArchives(ctx)
	if err != nil {
		return err
	}
	for _, t := range archives {
		if err := t.UseSeal(ctx, c.Client.Map().Lineage().ID); errors.Is(err, archive.ErrSealRevoked) {
			return errReleased
		} else if err != nil {
			return err
		}
	}
	return nil
}
