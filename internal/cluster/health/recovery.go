package health

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// Recoveries lists a remedy for each group that can't help itself, the catalog's first.
func (s *Survey) Recoveries() []admin.Recovery {
	recoveries := []admin.Recovery{}
	for id := range s.m.Groups() {
		r, needed := s.group(id).recovery()
		switch {
		case needed && id == shardmap.Catalog:
			recoveries = slices.Insert(recoveries, 0, r)
		case needed:
			recoveries = append(recoveries, r)
		}
	}
	return recoveries
}

// HighestEpoch gives the highest epoch that anything in the survey shows for a group.
func (s *Survey) HighestEpoch(id shardmap.ShardID) uint64 {
	epoch := s.m.Group(id).HaveEpoch
	if id == shardmap.Catalog {
		epoch = max(epoch, uint64(replica.FirstEpoch(catalog.LineageOf(s.m))))
	}
	for _, c := range s.copies[id] {
		epoch = max(epoch, c.Epoch)
	}
	return epoch
}

func (g *group) recovery() (admin.Recovery, bool) {
	r := admin.Recovery{Shard: g.id}
	if g.primary != nil && g.primary.StampAhead {
		r.Remedy, r.Node, r.Stamp = admin.Rewind, g.m.Name(g.primary.node), time.UnixMilli(g.primary.Stamp).UTC()
		r.Loss = "Data that the wrong clocks expired early is gone."
		return r, true
	}
	if !g.needsOperator() {
		return r, false
	}
	r.GivenUp = g.names(slices.Sorted(slices.Values(g.absent())))
	r.Avoidable = g.survivesWhole()
	best, found := g.furthest()
	if !found {
		best.node = g.spareNode()
	}
	r.Node = g.m.Name(best.node)
	if found && best.EndIndex > 0 {
		r.Remedy, r.Stamp = admin.Promote, time.UnixMilli(best.Stamp).UTC()
		r.Loss = "Saved events and erasures that never reached the surviving copy are lost."
	} else {
		r.Remedy, r.Loss = admin.Restart, "No copy survives, so everything in it is lost."
	}
	if g.id == shardmap.Catalog {
		r.Loss = "The map is taken from the node that has the newest. Later changes to nodes, schema and tokens, " +
			"and records of import jobs that the chosen node lacks, are lost."
	}
	return r, best.node != 0
}

// spareNode picks a running node for a group that has none, spreading such groups over the cluster.
func (g *group) spareNode() shardmap.NodeID {
	running := slices.DeleteFunc(slices.Clone(g.m.Nodes), func(n shardmap.Node) bool { return !g.Up(n.ID) || n.State != shardmap.Active })
	if len(running) == 0 {
		return 0
	}
	return running[int(g.id)%len(running)].ID
}
