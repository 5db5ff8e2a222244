package crosscheck

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// NoteArchivedLoss sets Archived in the recoveries of shards whose surviving copies lack entries that the archive has.
// With an error, it may have found only some.
func NoteArchivedLoss(ctx context.Context, timeline archive.Timeline, current *shardmap.Map, plan *admin.RecoveryPlan) error {
	kept, mayHaveMore := map[shardmap.ShardID]archive.LogEnd{}, map[shardmap.NodeID]bool{}
	var holders []shardmap.NodeID
	for _, r := range plan.Recoveries {
		if !r.AcceptsLoss() {
			continue
		}
		if r.Shard != shardmap.Catalog {
			at := archive.PositionOf(replica.Position{Epoch: replica.Epoch(r.EndEpoch), Index: replica.Index(r.EndIndex)})
			kept[r.Shard], holders = archive.LogEnd{At: at, Stamp: r.Stamp.UnixMilli()}, append(holders, current.Group(r.Shard).Holders()...)
		}
		for _, n := range current.Nodes {
			if slices.Contains(r.GivenUp, n.Name) || r.Shard != shardmap.Catalog && n.Name != r.Node && current.Group(r.Shard).Holds(n.ID) {
				mayHaveMore[n.ID] = true
			}
		}
	}
	plan.Archive = timeline.Place().Location
	note := func(archived map[shardmap.ShardID]archive.LogEnd) {
		for i, r := range plan.Recoveries {
			if end, found := archived[r.Shard]; found && end.Exceeds(kept[r.Shard]) {
				plan.Recoveries[i].Archived = time.UnixMilli(end.Stamp).UTC()
				delete(kept, r.Shard)
			}
		}
	}
	slices.Sort(holders)
	ends, err := timeline.LogEnds(ctx, slices.Compact(holders), slices.Collect(maps.Keys(kept)), archive.EndOfTime)
	if err != nil {
		return err
	} else if len(ends) == 0 {
		return fmt.Errorf("%s has nothing of these shards, so it may not be mounted", plan.Archive)
	}
	note(ends)
	ends, err = timeline.FindBeyond(ctx, kept, func(id shardmap.NodeID) bool {
		_, isKnown := current.Node(id) // a survivor's map may be from before a node joined
		return isKnown && !mayHaveMore[id]
	})
	note(ends)
	return err
}
