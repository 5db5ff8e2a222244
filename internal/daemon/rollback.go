package daemon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// This file stops a node whose volumes have gone back, as package crosscheck finds, and bars its directory.

var errRolledBack = errors.New(`lacks writes that the archive has, so its cluster's volumes have gone back to snapshots; ` +
	`run "lately restore" from the archive on empty directories, or see "lately reinstate" to go on without those writes`)

func heldShards(m *shardmap.Map, id shardmap.NodeID) (held []shardmap.ShardID) {
	for shard, group := range m.Groups() {
		if shard != shardmap.Catalog && group.Holds(id) {
			held = append(held, shard)
		}
	}
	return held
}

func (m *member) watchForRollback(ctx context.Context) {
	every(ctx, readinessInterval, func() {
		m.rollback.ForgetMoved(heldShards(m.latest.Load(), m.id))
		saved := m.dir.unreported()
		starts := m.rollback.Starts()
		place, newSince := m.archivedAt(saved.ArchivedAt, len(starts.Blind) > 0), m.archiveCheck.newSince.Load()
		if place != saved.ArchivedAt || newSince != saved.NewArchiveSince || !starts.Equal(saved.KeptStarts) {
			_ = m.dir.changeUnreported(func(u *unreported) { // the next call tries again
				u.KeptStarts, u.NewArchiveSince, u.ArchivedAt = starts, newSince, place
			})
		}
		if intactUntil, rolledBack := m.rollback.Verdict(m.node.Leads); rolledBack {
			trySend(m.rolledBack, intactUntil)
		}
	})
}

// barAfterRollback runs after the data plane has stopped, and returns the error that ends the process.
func (m *member) barAfterRollback(intactUntil int64) error {
	barred := identity{Self: m.id, Map: barring(m.latest.Load(), m.id, max(intactUntil, 1)), RolledBack: true}
	barred.MixedSince = m.rollback.BeforeOwnHistory(m.archiveCheck.newSince.Load())
	return errors.Join(m.errBarred(&barred), m.saveBarred(barred))
}

// errBarred says why a node may not run on its directory, and what the operator can do.
func (s *server) errBarred(saved *identity) error {
	switch self, _ := saved.Map.Node(saved.Self); {
	case saved.MixedSince != 0:
		return fmt.Errorf("%s %w; the node has archived another history since, so restore with --as-of %s, or with an earlier time if another node names one",
			s.self.Name, errRolledBack, time.UnixMilli(saved.MixedSince).UTC().Format(time.RFC3339Nano))
	case saved.RolledBack:
		return fmt.Errorf("%s %w", s.self.Name, errRolledBack)
	case self.IsGivenUp():
		return fmt.Errorf(`%w; if the cluster that gave it up is lost too, see "lately reinstate"`, s.errRemoved())
	}
	return s.errRemoved()
}
