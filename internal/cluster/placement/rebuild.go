package placement

import (
	"slices"
	"sort"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// WaitingRebuild is a dead node whose copies aren't rebuilt, since they would take another past the rebuildLimit. A part of them would do
// little good, as every check needs every shard, and would bring that node nearer to refusing writes.
type WaitingRebuild struct {
	Dead  shardmap.NodeID `json:"dead"`
	Fills shardmap.NodeID `json:"fills"`
	// Memory and Disk are what a node needs to take all the copies.
	Memory int64 `json:"memory"`
	Disk   int64 `json:"disk"`
}

// planWithinRoom is plan, but leaves the copies of a dead node in place unless all of them fit elsewhere. rebuilt has them all elsewhere.
func planWithinRoom(m *shardmap.Map, z sizes, pause func(), closed []shardmap.NodeID) (target, rebuilt Target, waiting []WaitingRebuild) {
	rebuilt = plan(m, z, pause, closed, nil)
	shares, limit := z.shares(m, &rebuilt), z.rebuildLimit(m)
	isOverfull := func(id shardmap.NodeID) bool {
		return shares[slices.IndexFunc(m.Nodes, func(n shardmap.Node) bool { return n.ID == id })] > limit
	}
	var kept []shardmap.NodeID
	for _, n := range m.Nodes {
		if n.State != shardmap.Dead || n.IsGivenUp() { // after a recovery, a shard may have one copy
			continue
		}
		w, lost := WaitingRebuild{Dead: n.ID}, footprint{}
		for shard, s := range m.Shards {
			if !slices.Contains(s.Want, n.ID) {
				continue
			}
			lost.add(z.copies[shard], 1/crowdedShare)
			for _, to := range heirsOf(m, n.ID, s.Want, rebuilt.Shards[shard]) {
				if isOverfull(to) {
					w.Fills = to
				}
			}
		}
		if w.Fills != 0 {
			w.Memory, w.Disk = budgetWithRoom(lost.memory), int64(lost.disk)
			waiting, kept = append(waiting, w), append(kept, n.ID)
		}
	}
	if kept == nil {
		return rebuilt, rebuilt, nil
	}
	return plan(m, z, pause, closed, kept), rebuilt, waiting
}

// heirsOf gives the nodes that may take a dead one's place in a shard. Any other that the plan adds only relieves a node of another zone.
func heirsOf(m *shardmap.Map, dead shardmap.NodeID, present, planned []shardmap.NodeID) []shardmap.NodeID {
	arriving, staying := missing(planned, present), missing(present, []shardmap.NodeID{dead})
	conflicts := func(to shardmap.NodeID) float64 { return Conflicts(m, append(slices.Clip(staying), to)) }
	return slices.DeleteFunc(slices.Clone(arriving), func(to shardmap.NodeID) bool {
		return slices.ContainsFunc(arriving, func(other shardmap.NodeID) bool { return conflicts(other) < conflicts(to) })
	})
}

// rebuildLimit is RebuildShare, unless most nodes are as full already. Waiting then puts off no refusal of writes, and would keep the
// copies even from a new node that is like the rest.
func (z sizes) rebuildLimit(m *shardmap.Map) float64 {
	var present Target
	for _, s := range m.Shards {
		present.Shards = append(present.Shards, s.Want)
	}
	shares := []float64{0}
	for i, share := range z.shares(m, &present) {
		if m.Nodes[i].State == shardmap.Active && share > 0 {
			shares = append(shares, share)
		}
	}
	slices.Sort(shares)
	return max(RebuildShare, min(shares[len(shares)/2]+replanStep, fullShare*reserveStartShare))
}

// budgetWithRoom is the inverse of roomOf.
func budgetWithRoom(room float64) int64 {
	return int64(sort.Search(int(2*room), func(budget int) bool { return roomOf(int64(budget)) >= room }))
}
