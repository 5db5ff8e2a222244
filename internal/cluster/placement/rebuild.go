package placement

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// WaitingRebuild is a dead node whose copies aren't rebuilt, since they would take another past RebuildShare. A part of them would do
// little good, as every check needs every shard, and would bring that node nearer to refusing writes.
type WaitingRebuild struct {
	Dead  shardmap.NodeID `json:"dead"`
	Fills shardmap.NodeID `json:"fills"`
	// Memory and Disk are what a node needs to take all the copies.
	Memory int64 `json:"memory"`
	Disk   int64 `json:"disk"`
}

// planWithinRoom is plan, but leaves the copies of a dead node in place unless all of them fit elsewhere.
func planWithinRoom(m *shardmap.Map, z sizes, pause func(), closed []shardmap.NodeID) (Target, []WaitingRebuild) {
	target := plan(m, z, pause, closed, nil)
	shares := z.shares(m, &target)
	isOverfull := func(id shardmap.NodeID) bool {
		return shares[slices.IndexFunc(m.Nodes, func(n shardmap.Node) bool { return n.ID == id })] > RebuildShare
	}
	var waiting []WaitingRebuild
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
			for _, to := range missing(target.Shards[shard], s.Want) {
				if isOverfull(to) {
					w.Fills = to
				}
			}
		}
		if w.Memory, w.Disk = int64(lost.memory), int64(lost.disk); w.Fills != 0 {
			waiting, kept = append(waiting, w), append(kept, n.ID)
		}
	}
	if kept != nil {
		target = plan(m, z, pause, closed, kept)
	}
	return target, waiting
}
