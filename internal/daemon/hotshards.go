package daemon

import (
	"context"
	"net/http"
	"time"

	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/eventloop"
	"github.com/latelydb/lately/internal/wire/retry"
)

// A node looks at its shards' rates in each busyLookEvery while it is busy. Otherwise, and after a report, it waits for lookEvery.
const busyLookEvery, lookEvery = 100 * time.Millisecond, time.Second

// heatReport asks the planner to move a node's other shards away from its hot ones.
type heatReport struct {
	Cluster [16]byte             `json:"cluster"`
	From    shardmap.NodeID      `json:"from"`
	Hot     []placement.HotShard `json:"hot"`
}

// reportHotShards runs until the context ends. A planner of an earlier release refuses the reports, and finds the shards by its surveys.
func (m *member) reportHotShards(ctx context.Context) {
	var meter eventloop.WorkMeter
	var watch placement.HotShardWatch
	for interval := lookEvery; retry.Sleep(ctx, interval); {
		load := loadOf(new(m.node.MeasureWork(&meter)), time.Now())
		hot := watch.Observe(m.latest.Load(), load)
		if interval = busyLookEvery; hot != nil || load.MostlyIdle {
			interval = lookEvery
		}
		if hot != nil && !m.node.HasBot() { // a bot's checks are cut instead, and the peers have its events to apply too
			m.node.AwaitRelief()
			tellPlanner(ctx, m, "/v1/peer/heat", m.peerHeat, heatReport{m.cluster, m.id, hot})
		}
	}
}

func (m *member) peerHeat(_ *http.Request, r heatReport) (struct{}, error) {
	return struct{}{}, m.takeReport(r.Cluster, observationKey{from: r.From, isHeat: true}, func(p *placement.Planner) {
		for _, hot := range r.Hot {
			p.ObserveHotShard(hot)
		}
	})
}
