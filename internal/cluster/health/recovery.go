package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// Recoveries lists a remedy for each group that can't help itself, the catalog's first.
func (s *Survey) Recoveries() []admin.Recovery {
	recoveries, badDisks := []admin.Recovery{}, s.badDisks()
	for id := range s.m.Groups() {
		r, needed := s.group(id).recovery(badDisks)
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
	for _, c := range s.copies[id] {
		epoch = max(epoch, c.Epoch)
	}
	return epoch
}

func (g *group) recovery(badDisks []shardmap.NodeID) (admin.Recovery, bool) {
	r := admin.Recovery{Shard: g.id}
	if g.primary != nil && g.primary.StampAhead {
		r.Remedy, r.Node, r.Stamp = admin.Rewind, g.m.Name(g.primary.node), time.UnixMilli(g.primary.Stamp).UTC()
		r.Loss = "Data that the wrong clocks expired early is gone."
		return r, true
	}
	if !g.needsOperator() {
		return r, false
	}
	r.GivenUp = g.names(g.nodesToGiveUp())
	r.Avoidable = g.survivesWithout(badDisks)
	best, found := g.furthest()
	if !found {
		best.node = g.spareNode()
	}
	r.Node = g.m.Name(best.node)
	if found && best.EndIndex > 0 {
		r.Remedy, r.Stamp = admin.Promote, time.UnixMilli(best.Stamp).UTC()
		r.EndEpoch, r.EndIndex = best.EndEpoch, best.EndIndex
		r.Loss = "Saved events and erasures that never reached the surviving copy are lost."
	} else {
		r.Remedy, r.Loss = admin.Restart, "No copy survives, so everything in it is lost."
	}
	if g.id == shardmap.Catalog {
		r.Loss = "The map is taken from the node that has the newest. Later changes to nodes, schema and tokens, " +
			"and records of import jobs that the chosen node lacks, may be lost."
	}
	return r, best.node != 0
}

// nodesToGiveUp lists the members that the group's recovery removes: a shard's silent holders, and for the catalog every silent node,
// since any of them may be following the catalog that is replaced.
func (g *group) nodesToGiveUp() (ids []shardmap.NodeID) {
	for _, n := range g.m.Nodes {
		if g.answers[n.ID] == nil && !n.IsGivenUp() && (g.id == shardmap.Catalog || g.Holds(n.ID) || slices.Contains(g.voters, n.ID)) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// ChooseRecoveries returns the approved recoveries that are still needed and unchanged, and the nodes that they remove. It refuses
// a choice that would decide the fate of a group which isn't in it.
func (s *Survey) ChooseRecoveries(approved []admin.Recovery) (due []admin.Recovery, lost []shardmap.NodeID, _ error) {
	var left []admin.Recovery
	givenUp := map[string]bool{}
	for _, needed := range s.Recoveries() {
		if !slices.ContainsFunc(approved, func(a admin.Recovery) bool {
			return a.Shard == needed.Shard && a.Remedy == needed.Remedy && a.Node == needed.Node && slices.Equal(a.GivenUp, needed.GivenUp)
		}) {
			left = append(left, needed)
			continue
		}
		due = append(due, needed)
		for _, name := range needed.GivenUp {
			if n, _ := s.m.NodeNamed(name); !givenUp[name] {
				lost, givenUp[name] = append(lost, n.ID), true
			}
		}
	}
	if !slices.ContainsFunc(due, admin.Recovery.AcceptsLoss) {
		return due, nil, nil
	}
	var affected []shardmap.ShardID
	for _, r := range left {
		if r.Shard == shardmap.Catalog || !r.Avoidable && slices.ContainsFunc(r.GivenUp, func(name string) bool { return givenUp[name] }) {
			affected = append(affected, r.Shard)
		}
	}
	if affected != nil {
		return nil, nil, fmt.Errorf("nothing was changed, since %s must be recovered together with the rest", Groups(affected))
	}
	return due, lost, nil
}

// NewestSchema finds the primary with the highest version of the schema. waiting lists the shards that have no primary.
func (s *Survey) NewestSchema() (version uint32, shard shardmap.ShardID, node shardmap.NodeID, waiting []shardmap.ShardID) {
	for id := range shardmap.ShardID(len(s.m.Shards)) {
		if primary := s.group(id).primary; primary == nil {
			waiting = append(waiting, id)
		} else if primary.Schema > version {
			version, shard, node = primary.Schema, id, primary.node
		}
	}
	return version, shard, node, waiting
}

// AwaitingVouch gives the recovered shards whose loss goes on until an operator vouches.
func (s *Survey) AwaitingVouch() (shards []shardmap.ShardID) {
	for id := range shardmap.ShardID(len(s.m.Shards)) {
		if primary := s.group(id).primary; primary != nil && primary.LossIsOpen {
			shards = append(shards, id)
		}
	}
	return shards
}

// spareNode picks a running node for a group that has none, spreading such groups over the cluster.
func (g *group) spareNode() shardmap.NodeID {
	running := slices.DeleteFunc(slices.Clone(g.m.Nodes), func(n shardmap.Node) bool { return !g.Up(n.ID) || n.State != shardmap.Active })
	if len(running) == 0 {
		return 0
	}
	return running[int(g.id)%len(running)].ID
}
