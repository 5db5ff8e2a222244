package daemon

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/latelydb/lately/internal/archive/lease"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/eventloop"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/retry"
)

// This file renews the leases of package lease, and grants them in a standby.

const (
	grantLeasePath     = "/v1/peer/grant-lease"
	remainingLeasePath = "/v1/peer/remaining-lease"
	returnLeasePath    = "/v1/peer/return-lease"
	leasePlacePath     = "/v1/peer/lease-place"
)

var errNoRegionLease = api.Errorf(api.CodeUnavailable, "this region's lease has run out, so its standby may have been promoted; see \"lately status\"")

func (m *member) checkRegionLease() error {
	if m.latest.Load().SealedFor != 0 {
		return catalog.ErrSealed
	}
	if m.leases.Status().Expired {
		return errNoRegionLease
	}
	if len(m.installed.Load().Standbys) > 0 && !m.node.TrustsClock() {
		return api.Errorf(api.CodeUnavailable, `this node's clock is in doubt, so it can't tell whether its region's lease has run out; see "lately status"`)
	}
	return nil
}

// whileServing is afterSwitch for a call that must also fail in a region that may have been replaced.
func (s *server) whileServing(serve handler) handler {
	return s.afterSwitch(asMember(s, func(m *member, w http.ResponseWriter, r *http.Request) error {
		if err := m.checkRegionLease(); err != nil {
			return err
		}
		return serve(w, r)
	}))
}

// renewLeases gives each source a goroutine, so that one which hangs delays no other.
func (m *member) renewLeases(ctx context.Context) {
	nodes := m.peers.WithIdleTimeout(time.Minute)
	defer nodes.Close()
	var loops sync.WaitGroup
	for _, step := range []func(){
		func() { m.renewFromArchive(ctx) }, func() { m.renewFromStandbys(ctx, nodes) }, func() { m.renewFromPeers(ctx, nodes) }, m.leaseReporter(),
	} {
		loops.Go(func() {
			step()
			every(ctx, lease.RenewInterval, step)
		})
	}
	loops.Wait()
}

// renewFromArchive asks the node's own archive if a lease names that, and otherwise all that it names, as after a move.
func (m *member) renewFromArchive(ctx context.Context) {
	if m.config.Archive == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lease.Min)
	defer cancel()
	current := m.installed.Load()
	var calls sync.WaitGroup
	timeline := m.config.Archive.TimelineOf(current)
	for _, standby := range current.Standbys {
		places := standby.RenewsFrom
		if own := timeline.Place(); slices.Contains(places, own) {
			places = []shardmap.ArchivePlace{own}
		}
		for _, place := range places {
			calls.Go(func() {
				asked := eventloop.Now()
				claimed, _ := timeline.StandbysAt(ctx, place) // the shipper reports failures
				maps.DeleteFunc(claimed, func(id uint64, _ bool) bool { return id != standby.Lineage.ID })
				m.leases.NoteListing(asked, claimed)
			})
		}
	}
	calls.Wait()
}

func (m *member) archiveLocation() string {
	if m.config.Archive == nil {
		return ""
	}
	return m.config.Archive.TimelineOf(m.latest.Load()).Place().Location
}

func (m *member) renewFromStandbys(ctx context.Context, nodes *admin.Client) {
	var calls sync.WaitGroup
	for _, standby := range m.installed.Load().Standbys {
		calls.Go(func() {
			asked := eventloop.Now()
			if granted, err := askStandby(ctx, nodes, standby); err == nil {
				m.leases.NoteAnswer(asked, standby.Lineage.ID, granted)
			}
		})
	}
	calls.Wait()
}

func askStandby(ctx context.Context, nodes *admin.Client, standby shardmap.Standby) (granted bool, _ error) {
	return callStandby[bool](ctx, nodes, standby, grantLeasePath, leaseRequest{})
}

func callStandby[Reply any](ctx context.Context, nodes *admin.Client, standby shardmap.Standby, path string, request any) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	nodes = nodes.In(func() shardmap.Lineage { return standby.Lineage })
	return retry.AnyOf(ctx, standby.Addrs, func(ctx context.Context, addr string) (reply Reply, err error) {
		err = nodes.At(addr).Call(ctx, http.MethodPost, path, request, &reply)
		return reply, err
	})
}

// renewFromPeers keeps a node serving that has lost its own routes out of the region.
func (m *member) renewFromPeers(ctx context.Context, nodes *admin.Client) {
	current, remaining := m.installed.Load(), m.leases.Remaining()
	missedRenewal := func(s shardmap.Standby) bool { return remaining[s.Lineage.ID].Left < s.Lease-lease.RenewInterval*3/2 }
	if slices.ContainsFunc(current.Standbys, missedRenewal) {
		eachNode(peersOf(current, m.id), func(_ int, peer shardmap.Node) {
			asked := eventloop.Now()
			m.leases.NotePeer(asked, m.remainingLeasesOf(ctx, nodes, peer))
		})
	}
}

// remainingLeasesOf returns nil if the node doesn't answer.
func (m *member) remainingLeasesOf(ctx context.Context, nodes *admin.Client, n shardmap.Node) (remaining map[uint64]lease.Rest) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if nodes.At(m.addresses.of(n)).Call(ctx, http.MethodGet, remainingLeasePath, nil, &remaining) != nil {
		return nil
	}
	return remaining
}

func (m *member) remainingLeases(*http.Request) (map[uint64]lease.Rest, error) {
	return m.leases.Remaining(), nil
}

type leaseRequest struct {
	// Forwarded says that the caller is another of the standby's nodes.
	Forwarded bool `json:"forwarded,omitempty"`
}

// grantLease is answered by the standby's catalog primary, since any other node may have missed the start of a promotion.
func (m *member) grantLease(r *http.Request, request leaseRequest) (bool, error) {
	if request.Forwarded {
		return m.grantLeaseHere(r.Context())
	}
	return atCatalogPrimary(r.Context(), m, func(ctx context.Context, addr string) (granted bool, err error) {
		if addr == "" {
			return m.grantLeaseHere(ctx)
		}
		err = m.peers.At(addr).Call(ctx, http.MethodPost, grantLeasePath, leaseRequest{Forwarded: true}, &granted)
		return granted, err
	})
}

func (m *member) grantLeaseHere(ctx context.Context) (bool, error) {
	if !m.node.Serves(shardmap.Catalog) {
		return false, errNotCatalogPrimary
	}
	_, applied := m.node.CatalogAfter(0)
	current := cmp.Or(applied.Map, m.latest.Load()) // a new catalog has no map until its first change
	if current.AwaitsPromotion() && !current.Grants.Begun {
		if _, err := m.proposeHere(ctx, catalog.Command{BeginGrants: true}); err != nil {
			return false, err
		}
	}
	return current.AwaitsPromotion(), nil
}

// leaseReporter returns a step that keeps the metrics current, and logs each change.
func (m *member) leaseReporter() func() {
	metrics := promauto.With(m.metrics)
	overdue := metrics.NewGauge(prometheus.GaugeOpts{
		Name: "lately_region_lease_overdue", Help: "1 while nothing renews the node's lease from a standby. It stops serving when that runs out.",
	})
	silent := metrics.NewGauge(prometheus.GaugeOpts{Name: "lately_standbys_silent", Help: "The standbys that don't answer this node."})
	started, wasOverdue := time.Now(), false
	return func() {
		status := m.leases.Status()
		silent.Set(float64(status.SilentStandbys))
		if status.Overdue == wasOverdue || time.Since(started) < peerTimeout { // every node starts without a lease
			return
		}
		if wasOverdue = status.Overdue; wasOverdue {
			overdue.Set(1)
			m.log.Error(`neither the standby nor the archive renews this region's lease, and the node serves only until that runs out; see "lately status"`)
		} else {
			overdue.Set(0)
			m.log.Info("this region's lease has been renewed or released")
		}
	}
}
