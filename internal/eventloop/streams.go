package eventloop

import (
	"cmp"
	"strings"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replicaset"
)

// streams says how far behind each stream is, on the shards that this node leads.
func (n *Node) streams() (reports []admin.StreamReport) {
	at := now().WallMs
	n.eachView(func(_ shardmap.ShardID, v *replicaset.View) {
		if !v.Leads || v.Machine.Shard == nil {
			return
		}
		for _, s := range v.Machine.Shard.Streams() {
			slowest := s.Slowest()
			reports = append(reports, admin.StreamReport{
				Name: s.Name, Partitions: len(s.Partitions), Slowest: slowest, LagMs: max(at-s.Partitions[slowest].Clock, 0),
			})
		}
	})
	return admin.WorstStreams(reports)
}

// streamOffsets gives each stream's sum of offsets, from the copy on this node that has read furthest.
func (n *Node) streamOffsets() map[string]int64 {
	offsets := map[string]int64{}
	n.eachView(func(_ shardmap.ShardID, v *replicaset.View) {
		if v.Machine.Shard == nil {
			return
		}
		for _, s := range v.Machine.Shard.Streams() {
			var sum int64
			for _, p := range s.Partitions {
				sum += p.Offset
			}
			offsets[s.Name] = max(offsets[s.Name], sum)
		}
	})
	return offsets
}

// lackStarts gives, by stream and value, the time from which a lack makes answers of this node's copies incomplete.
func (n *Node) lackStarts() map[[2]string]int64 {
	starts := map[[2]string]int64{}
	n.eachView(func(_ shardmap.ShardID, v *replicaset.View) {
		if v.Machine.Shard == nil {
			return
		}
		for _, lacked := range v.Machine.Shard.LackedValues() {
			key := [2]string{lacked.Stream, strings.ToValidUTF8(lacked.Name, "?")}
			starts[key] = min(cmp.Or(starts[key], lacked.Since), lacked.Since)
		}
	})
	return starts
}
