package eventloop

import (
	"context"
	"io"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
)

// This file has what package ship needs of a node.

// Serves is Leads, for a group that has also applied the map's rules and a schema, on a node that trusts its clock.
func (n *Node) Serves(group shardmap.ShardID) bool {
	v := n.readPath.View(group)
	return v != nil && n.Leads(group) && n.readPath.TrustsClock(now()) &&
		(group == shardmap.Catalog || v.Rules >= n.shards.Load().Rules && v.SchemaVersion != 0)
}

// ShardBytes returns the memory of the node's copy of a shard, or 0.
func (n *Node) ShardBytes(shard shardmap.ShardID) int64 {
	if v := n.readPath.View(shard); v != nil && v.Machine.Shard != nil {
		return v.Machine.Shard.Bytes()
	}
	return 0
}

// CatalogAfter is as in store.Machine. It returns nothing if the node has no copy of the catalog.
func (n *Node) CatalogAfter(index replica.Index) (replica.Index, catalog.Contents) {
	if v := n.readPath.View(shardmap.Catalog); v != nil {
		return v.Machine.CatalogAfter(index)
	}
	return index, catalog.Contents{}
}

// SendCheckpoint streams a shard's checkpoint, at the pace of bulk work. It first writes a new one, unless the last suffices.
// That of a shard with data files never does, since those may still hold what was erased before it. wants is as in Store.SendSome.
func (n *Node) SendCheckpoint(ctx context.Context, shard shardmap.ShardID, suffices func(replica.Base) bool, out io.Writer, wants func(file uint64) bool) error {
	var hasOne bool
	n.step(func(h *replicaset.Host) {
		last, found := h.Checkpoint(shard)
		hasOne = found && suffices(last.Base) && len(n.readPath.View(shard).Machine.Files()) == 0
	})
	if !hasOne {
		if err := n.awaitCheckpoint(ctx, shard, func() {}); err != nil {
			return err
		}
	}
	return n.sendCheckpoint(shard, pacedWriter{out, n.newPacer(flow.UpkeepShare).pause}, wants)
}
