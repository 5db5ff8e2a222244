package eventloop

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/engine"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/codec"
)

// DescribeGaps lists a primary's gaps for its report.
func DescribeGaps(shard *engine.Shard, nowMs int64) (described []admin.Gap) {
	for _, g := range shard.Gaps(nowMs) {
		described = append(described, admin.Gap{
			Code: g.Why.Code(), Source: g.Source, From: codec.TimeOrOpen(g.From), Until: codec.TimeOrOpen(g.To),
			Objects: g.Objects, AllEntities: g.AllEntities, Values: g.Values, NeedsCure: g.NeedsCure, AwaitsNaming: g.AwaitsNaming,
			TopUpBy: codec.TimeOrOpen(g.TopUpBy), Table: g.Table,
		})
	}
	return described
}

// flaggedSampler turns the counts of flagged reads into rates.
type flaggedSampler struct {
	node *Node
	last []engine.FlaggedReads
}

func (s *flaggedSampler) sample(seconds float64) (rates []admin.FlaggedReads) {
	counts := s.node.pool.FlaggedReads()
	for i, c := range counts {
		if i < len(s.last) {
			c.Reads -= s.last[i].Reads
		}
		if c.Reads > 0 {
			rates = append(rates, admin.FlaggedReads{
				Code: c.Why.Code(), Source: c.Source, PerSecond: float64(c.Reads) / seconds, From: codec.TimeOrOpen(c.Last.From), Until: codec.TimeOrOpen(c.Last.To),
			})
		}
	}
	s.last = counts
	return rates
}

func (c collector) collectGaps(s scrape) {
	shards := map[[2]string]float64{}
	c.node.eachView(func(_ shardmap.ShardID, v *replicaset.View) {
		if v.Leads && v.Machine.Shard != nil {
			open := map[[2]string]bool{} // a gap is listed once for each of its cures
			for _, gap := range v.Machine.Shard.Gaps(now().WallMs) {
				open[[2]string{gap.Why.Code(), gap.Source}] = true
			}
			for gap := range open {
				shards[gap]++
			}
		}
	})
	for gap, count := range shards {
		s.gauge("lately_gap_shards", "Shards led here that have an open gap. lately status names the command that ends it.", count, "code", gap[0], "source", gap[1])
	}
	for _, flagged := range c.node.pool.FlaggedReads() {
		s.emit(prometheus.CounterValue, "lately_flagged_reads_total", "Reads in which a gap made some answer incomplete.", float64(flagged.Reads),
			[]string{"code", flagged.Why.Code(), "source", flagged.Source})
	}
}
