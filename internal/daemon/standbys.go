package daemon

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/lease"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// This file keeps the map's list of the standbys from which nodes need leases.

// announcementInterval is how often an announcement is read again, since its standby may have moved or returned.
const announcementInterval = 5 * time.Second

// enlistStandbys has the catalog's primary add each standby that has announced itself in the archive.
func (m *member) enlistStandbys(ctx context.Context) {
	if m.config.Archive == nil {
		return
	}
	triedAt := map[uint64]time.Time{}
	every(ctx, lease.RenewInterval, func() {
		current := m.latest.Load()
		if current.Restoring || current.Rules < codec.RulesV6 || !m.node.Leads(shardmap.Catalog) {
			return
		}
		claimed, err := m.config.Archive.TimelineOf(current).Standbys(ctx) // the shipper reports failures
		var calls sync.WaitGroup
		for _, standby := range current.Standbys {
			calls.Go(func() {
				if _, isAnnounced := claimed[standby.Lineage.ID]; err != nil || isAnnounced {
					return
				}
				if err := m.returnLease(ctx, standby); err != nil {
					m.log.Debug("a lease that the archive can't renew was not given back", "error", err) // the status reports a silent standby
				}
			})
		}
		for id, isClaimed := range claimed {
			if !isClaimed && time.Since(triedAt[id]) > announcementInterval {
				triedAt[id] = time.Now()
				calls.Go(func() {
					if err := m.enlistStandby(ctx, id, claimed); err != nil {
						m.log.Debug("an announced standby was not added", "error", err) // "lately standby" warns of this
					}
				})
			}
		}
		calls.Wait()
		for _, standby := range m.latest.Load().Standbys {
			if !standby.InForce && m.isKnownToEveryShard(ctx, standby) {
				_, _ = m.proposeHere(ctx, catalog.Command{StandbyInForce: standby.Lineage.ID}) // the next round tries again
			}
		}
	})
}

// enlistStandby adds a standby only if it answers, or else an outage of the archive alone would stop the cluster. It releases a
// silent one whose addresses the new one has taken, unless that was being promoted.
func (m *member) enlistStandby(ctx context.Context, id uint64, claimed map[uint64]bool) error {
	current := m.latest.Load()
	timeline := m.config.Archive.TimelineOf(current)
	standby, err := timeline.Standby(ctx, id)
	known, isKnown := current.Standby(id)
	switch {
	case err != nil:
		return err
	case isKnown && (known.AnnouncedIn != standby.AnnouncedIn || !slices.Equal(m.leasePlaces(ctx, known), known.RenewsFrom)):
		known.Addrs = standby.Addrs // the move restarts its nodes, which may change their addresses
		return m.returnLease(ctx, known)
	case slices.Equal(known.Addrs, standby.Addrs):
		return nil
	}
	if granted, err := askStandby(ctx, m.peers, standby); !granted {
		return err
	}
	if !isKnown {
		if standby.RenewsFrom = m.leasePlaces(ctx, standby); len(standby.RenewsFrom) == 0 {
			return errors.New("no node finds the announcement any more")
		}
	}
	if _, err := m.propose(ctx, catalog.Command{Standby: &standby}); err != nil {
		return err
	}
	replaced, err := m.releaseSilent(ctx, false, slices.DeleteFunc(slices.Clone(current.Standbys), func(old shardmap.Standby) bool {
		isElsewhere := slices.ContainsFunc(old.Addrs, func(addr string) bool { return !slices.Contains(standby.Addrs, addr) })
		return isElsewhere || old.Lineage.ID == id || claimed[old.Lineage.ID]
	}))
	for _, old := range replaced {
		err = errors.Join(err, timeline.Forget(ctx, old.Lineage.ID))
	}
	return err
}

// returnLease releases a standby after a move of the archive, or else the loss of that standby alone would stop the cluster once the
// old location is gone. The standby must first record that, so that its promotion asks for the operator's word.
func (m *member) returnLease(ctx context.Context, standby shardmap.Standby) error {
	timeline := m.config.Archive.TimelineOf(m.latest.Load())
	if begun, _, err := timeline.Survey(ctx); !begun { // only this node's mount may be missing
		return err
	}
	if _, err := callStandby[changed](ctx, m.peers, standby, returnLeasePath, standby.Added); err != nil {
		return err
	}
	if err := timeline.Forget(ctx, standby.Lineage.ID); err != nil { // an announcement that was only copied here must not begin a new lease
		return err
	}
	m.log.Warn(`the archive has moved, so this region gives a standby's lease back; point "lately standby" at the present one`, "addrs", standby.Addrs)
	_, err := m.proposeHere(ctx, catalog.Command{ReleaseStandby: standby.Lineage.ID}) // a later primary may have a new lease
	return err
}

func (m *member) takeLeaseBack(r *http.Request, added uint64) (changed, error) {
	return m.change(r, catalog.Command{ReturnLease: added})
}

// isKnownToEveryShard reports whether most voters of each shard have the standby in their maps. No shard can then go on behind a cut
// without hearing of it.
func (m *member) isKnownToEveryShard(ctx context.Context, standby shardmap.Standby) bool {
	current := m.latest.Load()
	informed := make([]shardmap.NodeID, len(current.Nodes))
	eachNode(current.Nodes, func(i int, n shardmap.Node) {
		if _, isKnown := m.remainingLeasesOf(ctx, m.peers, n)[standby.Lineage.ID]; isKnown {
			informed[i] = n.ID
		}
	})
	return !slices.ContainsFunc(current.Shards, func(s shardmap.Shard) bool {
		uninformed := slices.DeleteFunc(slices.Clone(s.Have), func(id shardmap.NodeID) bool { return slices.Contains(informed, id) })
		return 2*len(uninformed) >= len(s.Have)
	})
}

func (m *member) releaseStandbys(r *http.Request) ([]shardmap.Standby, error) {
	current, err := m.confirmedMap(r.Context())
	if err != nil {
		return nil, err
	}
	released, err := m.releaseSilent(r.Context(), true, current.Standbys)
	if err == nil && m.config.Archive != nil {
		kept := slices.DeleteFunc(slices.Clone(current.Standbys), func(s shardmap.Standby) bool {
			return slices.ContainsFunc(released, func(r shardmap.Standby) bool { return r.Lineage == s.Lineage })
		})
		if err := m.forgetSilent(r.Context(), m.config.Archive.TimelineOf(current), kept); err != nil {
			m.log.Warn("the archive still names the released standbys, so a promotion of another one will ask for them", "error", err)
		}
	}
	return released, err
}

// forgetSilent deletes the announcements and claims of the standbys that don't answer, whether or not they ever gave a lease. It spares
// those whose leases are kept, since no seal can be revoked without its claim.
func (m *member) forgetSilent(ctx context.Context, timeline archive.Timeline, kept []shardmap.Standby) error {
	ctx, cancel := context.WithTimeout(ctx, lease.Min)
	defer cancel()
	claimed, err := timeline.Standbys(ctx)
	for _, standby := range kept {
		delete(claimed, standby.Lineage.ID)
	}
	var calls errgroup.Group
	for id := range claimed {
		calls.Go(func() error {
			standby, err := timeline.Standby(ctx, id)
			if err != nil {
				return err
			}
			if _, err := askStandby(ctx, m.peers, standby); err == nil {
				return nil
			}
			if err := timeline.Forget(ctx, id); err != nil || !claimed[id] { // an announcement without its claim would renew a lease
				return err
			}
			return timeline.Withdraw(ctx, id)
		})
	}
	return errors.Join(err, calls.Wait())
}

func (m *member) releaseSilent(ctx context.Context, onOperatorsWord bool, standbys []shardmap.Standby) (released []shardmap.Standby, _ error) {
	for _, standby := range standbys {
		if _, err := askStandby(ctx, m.peers, standby); err == nil {
			continue
		}
		var liftsSeal bool
		if onOperatorsWord {
			var err error
			if liftsSeal, err = m.revokeAnySeal(ctx, standby); err != nil {
				return nil, err
			}
		}
		if _, err := m.propose(ctx, catalog.Command{ReleaseStandby: standby.Lineage.ID, SealIsRevoked: liftsSeal}); err != nil {
			return nil, err
		}
		released = append(released, standby)
	}
	return released, nil
}

func (m *member) endLease(r *http.Request, length time.Duration) (changed, error) {
	return m.change(r, catalog.Command{EndLease: length})
}
