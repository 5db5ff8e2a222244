package daemon

import (
	"context"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/replicaset"
	"github.com/latelydb/lately/internal/wire/codec"
)

// A node that a recovery under RulesV4 gave up is still a member, so leaveRecoveredCluster never runs for it. It stays, and has the
// period marked as lost in which its voided logs went on.

// watchForVoidedLogs runs until the context ends.
func (m *member) watchForVoidedLogs(ctx context.Context) {
	var reported codec.Period
	every(ctx, readinessInterval, func() { reported = m.reportVoidedLogs(ctx, reported) })
}

// reportVoidedLogs takes and returns the period that every shard has been told of.
func (m *member) reportVoidedLogs(ctx context.Context, reported codec.Period) codec.Period {
	current := m.latest.Load()
	if !slices.ContainsFunc(current.Shards, func(s shardmap.Shard) bool { return len(s.Recoveries) > 0 }) {
		return reported
	}
	lost := voidedPeriod(current, m.node.VoidedLogs())
	if lost.Empty() || lost == reported {
		return reported
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	if err := m.tellEveryShard(ctx, current, codec.ExtendLoss(lost)); err != nil {
		m.log.Error("a shard has yet to be told of events that this node saved after a recovery gave it up", "error", err)
		return reported
	}
	m.log.Warn("this node went on after a recovery gave it up; every shard has marked that period as lost",
		"from", time.UnixMilli(lost.From).UTC(), "to", time.UnixMilli(lost.To).UTC())
	return lost
}

// voidedPeriod covers what each log took after the first recovery that only it, or only the surviving log, has been through.
func voidedPeriod(current *shardmap.Map, logs []replicaset.VoidedLog) (lost codec.Period) {
	for _, l := range logs {
		surviving := current.Group(l.Shard)
		if l.Branch >= replica.Epoch(surviving.HaveEpoch).Branch() {
			continue // the map doesn't show that recovery yet
		}
		for _, stamp := range slices.Concat(l.Recoveries, surviving.Recoveries) {
			if slices.Contains(l.Recoveries, stamp) != slices.Contains(surviving.Recoveries, stamp) {
				lost = lost.Hull(eventTimes(stamp, l.LastStamp))
			}
		}
	}
	return lost
}
