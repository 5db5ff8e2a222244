package daemon

import (
	"cmp"
	"context"
	"time"

	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

func (m *member) retentionFlag() time.Duration {
	if m.config.Archive == nil {
		return 0
	}
	return m.config.ArchiveRetention
}

// recordRetention has the catalog's primary put the nodes' --archive-retention into the map, by which the archive is pruned.
// It asks the nodes only while its own flag differs from the recorded one, since they can't agree on a change otherwise.
func (m *member) recordRetention(ctx context.Context) {
	if m.config.Archive == nil {
		return
	}
	every(ctx, time.Second, func() {
		current := m.latest.Load()
		recorded := current.ArchiveRetention
		if current.Restoring || current.Rules < codec.RulesV7 || recorded.Flag == m.retentionFlag() || !m.node.Leads(shardmap.Catalog) {
			return
		}
		flag := m.survey(ctx).RetentionFlag()
		if flag == 0 || flag == recorded.Flag {
			return
		}
		next := shardmap.Retention{InForce: flag, Flag: flag}
		if recorded.InForce == 0 { // a promoted standby prunes the first region's history too, so it takes that region's value
			inherited, err := m.config.Archive.TimelineOf(current).InheritedRetention(ctx)
			if err != nil {
				return // the shipper reports failures
			}
			next.InForce = cmp.Or(inherited, flag)
		}
		if m.latest.Load().ArchiveRetention == recorded && m.proposeAsLeader(ctx, catalog.Command{ArchiveRetention: &next}) {
			m.log.Info("the archive's retention is set", "retention", next.InForce.String())
		}
	})
}
