package daemon

import (
	"context"
	"errors"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/lease"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// sealTime is how long a healthy cluster may take to seal its shards and to archive that.
const sealTime = 3 * time.Second

// sealForPromotion has the catalog's primary seal the cluster once the archive has a promotion's claim.
//
// A sealed cluster serves nothing, and its standby opens early only once it has every shard's seal. So while a shard is down or the
// archive is behind, the cluster goes on serving until its lease is about to end.
func (m *member) sealForPromotion(ctx context.Context) {
	every(ctx, lease.RenewInterval/4, func() {
		current := m.latest.Load()
		standby, left := m.leases.Claimant()
		if standby == 0 || current.SealedFor != 0 || current.Rules < codec.RulesV7 || !m.node.Leads(shardmap.Catalog) {
			return
		}
		if left > sealTime {
			status := m.survey(ctx).Status()
			if status.Time.Sub(time.UnixMilli(status.ArchivedUpTo)) > sealTime {
				return
			}
		}
		if _, err := m.proposeHere(ctx, catalog.Command{Seal: standby}); err == nil && m.latest.Load().SealedFor != 0 { // else the next round tries again
			m.log.Warn("a standby is being promoted, so this region has sealed its history, and serves no more")
			m.spreadMap(ctx)
		}
	})
}

var errSealUsed = &api.Error{Code: api.CodeInvalid, Cause: archive.ErrSealUsed, Message: `this region stays sealed, since its standby has been promoted. ` +
	`Start that, and run "lately promote" again. If it is gone for good, restore the archive into new nodes`}

// revokeAnySeal precedes an operator's release. A recovered catalog may lack a seal, so it asks the archive and the shards too.
func (m *member) revokeAnySeal(ctx context.Context, standby shardmap.Standby) (isRevoked bool, _ error) {
	if m.latest.Load().SealedFor == standby.Lineage.ID || m.survey(ctx).HasSealFor(standby.Lineage.ID) {
		return true, m.revokeSeal(ctx, standby)
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout) // a region with no sign of a seal may have lost its archive
	defer cancel()
	err := m.revokeSeal(ctx, standby)
	if errors.Is(err, archive.ErrSealUsed) {
		return false, err
	}
	return err == nil, nil
}

// revokeSeal makes sure that no promotion has opened from the cluster's seal, and that none will. A promotion records that in every
// location of the lease, so any one of those can decide.
func (m *member) revokeSeal(ctx context.Context, standby shardmap.Standby) error {
	failure := errors.New("this node has no --archive")
	if m.config.Archive != nil {
		for _, place := range standby.RenewsFrom {
			if failure = m.revokeSealAt(ctx, place, standby.Lineage.ID); failure == nil {
				return nil
			} else if errors.Is(failure, archive.ErrSealUsed) {
				return errSealUsed
			}
		}
	}
	return api.Errorf(api.CodeInvalid, "this region stays sealed, since only the archive can show that its standby was not promoted: %v", failure)
}

func (m *member) revokeSealAt(ctx context.Context, place shardmap.ArchivePlace, standby uint64) error {
	ctx, cancel := context.WithTimeout(ctx, lease.Min)
	defer cancel()
	timeline, err := m.config.Archive.TimelineOf(m.latest.Load()).At(ctx, place)
	if err != nil {
		return err
	}
	return timeline.RevokeSeal(ctx, standby)
}

// mayBeSealedFor reports whether the cluster of a node's own map may be sealed for the standby that has replaced it. The map may be from
// before the seal, as after a restart. Only a map that the standby never had can have lifted it.
func mayBeSealedFor(own, successor *shardmap.Map) bool {
	fork, descends := successor.ForkFrom(own.Lineage())
	return descends && fork.Standby && (fork.ID == own.SealedFor || own.Version <= fork.After)
}

// passEventsOn has the events that the node keeps for its HTTP callers go to the cluster that has taken over from its seal, where no gap covers them.
func (m *member) passEventsOn(ctx context.Context, successor *shardmap.Map) {
	m.data.mu.Lock()
	client := m.data.client
	m.data.mu.Unlock()
	if client == nil || successor == nil || !mayBeSealedFor(m.latest.Load(), successor) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stopReportWait)
	defer cancel()
	if err := client.FollowPromotion(ctx, successor); err != nil {
		m.log.Warn("the events of this node's HTTP callers can't reach the promoted cluster", "error", err)
	}
}

// lossReport returns the command by which a node that was given up has a period marked as lost. A sealed shard's log goes on, with no event.
func lossReport(lost codec.Period, own, successor *shardmap.Map) []byte {
	if fork, _ := successor.ForkFrom(own.Lineage()); mayBeSealedFor(own, successor) {
		return codec.ExtendUnsealedLoss(lost, fork.ID)
	}
	return codec.ExtendLoss(lost)
}
