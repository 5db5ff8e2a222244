package node

import (
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/host"
)

// streams says how far behind each stream is, on the shards that this node leads.
func (n *Node) streams() (reports []admin.StreamReport) {
	at := now().WallMs
	n.eachView(func(_ shardmap.ShardID, v *host.View) {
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
