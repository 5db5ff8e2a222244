package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/archive/lease"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// This file is the standby's side of package lease.

const (
	// enlistTime is how long a healthy region may take to put a new standby's lease in force, and to archive that.
	enlistTime = 10 * time.Second
	// askTime is how long another standby may take to answer.
	askTime = 5 * time.Second
	// shipTime lets a region whose lease has just ended archive its last entries, so that a planned move loses none.
	shipTime = 1500 * time.Millisecond
)

// ErrMayStillServe means that a promotion can't make sure that it leaves only one region serving.
var ErrMayStillServe = errors.New("two regions could serve at once")

// announcement lists the addresses that the nodes advertise, and then the configured ones, which may outlast those.
func (c *Cluster) announcement(length time.Duration) shardmap.Standby {
	own := c.Client.Map()
	s := shardmap.Standby{Lineage: own.Lineage(), Lease: length}
	for _, n := range own.Nodes {
		s.Addrs = append(s.Addrs, n.Addr)
	}
	for _, addr := range c.addrs {
		if !slices.Contains(s.Addrs, addr) {
			s.Addrs = append(s.Addrs, addr)
		}
	}
	return s
}

// leaseInForce returns the length of the first region's lease from this standby as of the last Sync, or 0 if it has none.
func (c *Cluster) leaseInForce() time.Duration {
	if c.settings != nil {
		own := c.Client.Map()
		if s, _ := c.settings.Map.Standby(own.Lineage().ID); s.InForce && s.Added > own.Grants.Returned {
			return s.Lease
		}
	}
	return 0
}

// hasBegunToOpen reports whether some process is past the wait for the lease.
func (c *Cluster) hasBegunToOpen() bool {
	return c.IsOpen() || c.Client.Map().Takeover.Unfinished || c.Status().Open > 0
}

// OutlastLease comes between a standby's Sync and Open. It stops the renewals of the first region's lease, tells onWait how long
// that may still run, and follows the archive until it has ended.
func (c *Cluster) OutlastLease(ctx context.Context, onWait func(time.Duration)) error {
	if c.hasBegunToOpen() {
		return nil
	}
	if c.leaseInForce() == 0 { // the standby may be only a moment old
		if err := c.timeline.AnnounceUnlessKnown(ctx, c.announcement(lease.Default)); err != nil {
			return err
		}
		if err := c.syncFor(ctx, enlistTime, func() bool { return c.leaseInForce() != 0 }); err != nil {
			return err
		}
	}
	length := c.leaseInForce()
	if length == 0 {
		return fmt.Errorf("the first region holds no lease from this standby, so %w", ErrMayStillServe)
	}
	if err := c.endLease(ctx, length); err != nil {
		return err
	}
	wait := lease.Outlast(length) + shipTime
	onWait(wait)
	if err := c.syncFor(ctx, wait, c.hasBegunToOpen); err != nil {
		return fmt.Errorf("%w; the first region stops serving, so run the same command again", err)
	}
	if c.leaseInForce() == 0 && !c.hasBegunToOpen() {
		return fmt.Errorf("the first region has released this standby, so %w", ErrMayStillServe)
	}
	return nil
}

// syncFor ends with a Sync that began after the wait, unless isDone ends it sooner.
func (c *Cluster) syncFor(ctx context.Context, wait time.Duration, isDone func() bool) error {
	for end := time.Now().Add(wait); retry.Sleep(ctx, min(pollInterval, time.Until(end))); {
		isLast := !time.Now().Before(end)
		if err := c.Sync(ctx); isLast || isDone() {
			return err
		}
	}
	return ctx.Err()
}

// endLease puts the claim in the archive first, so whoever finds EndedLease in the map knows that both sources have stopped.
func (c *Cluster) endLease(ctx context.Context, length time.Duration) error {
	own := c.Client.Map()
	id := own.Lineage().ID
	if err := c.timeline.Claim(ctx, id); err != nil || own.EndedLease != 0 {
		return err
	}
	claimed, err := c.timeline.Standbys(ctx) // of two promotions at once, at least one sees the other's claim
	if err != nil {
		return err
	}
	archived, err := c.timeline.NewestCatalog(ctx)
	if err != nil {
		return err
	}
	for _, other := range archived.Map.Standbys {
		if other.Lineage.ID == id {
			continue
		}
		doubt := errPromotedToo
		if !claimed[other.Lineage.ID] {
			doubt = c.confirmUnpromoted(ctx, other)
		}
		if doubt != nil {
			return errors.Join(c.timeline.WithdrawClaim(ctx, id), fmt.Errorf("the standby at %s %w, so %w", other.Addrs[0], doubt, ErrMayStillServe))
		}
	}
	return retry.Within(ctx, requestTimeout, func(ctx context.Context) error {
		// A map that has EndedLease also says whether the lease was given back before that.
		if err := errors.Join(c.admin.EndLease(ctx, length), c.Client.Refresh(ctx)); err != nil || !c.Client.Map().AwaitsPromotion() {
			return err
		}
		return api.Errorf(api.CodeUnavailable, "some nodes have yet to hear that the lease has ended")
	})
}

var (
	errPromotedToo   = errors.New("is being promoted too, or has been")
	errMayBePromoted = errors.New("doesn't answer, and may have been promoted without the archive")
)

// confirmUnpromoted asks another standby, since a promotion without the archive leaves no claim. Most of its catalog's voters must
// answer, since a node that is cut off from them has an old map.
func (c *Cluster) confirmUnpromoted(ctx context.Context, other shardmap.Standby) error {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	nodes := c.admin.In(func() shardmap.Lineage { return other.Lineage })
	first, err := retry.AnyOf(ctx, other.Addrs, func(ctx context.Context, addr string) (*shardmap.Map, error) { return nodes.At(addr).Map(ctx) })
	if err != nil {
		return errMayBePromoted
	}
	voters := first.Group(shardmap.Catalog).Have
	answers := make(chan *shardmap.Map, len(voters))
	for _, id := range voters {
		go func() {
			node, _ := first.Node(id)
			m, _ := nodes.At(node.Addr).Map(ctx)
			answers <- m
		}()
	}
	unpromoted := 0
	for range voters {
		if m := <-answers; m == nil || m.Lineage() != other.Lineage {
			continue
		} else if !m.AwaitsPromotion() {
			return errPromotedToo
		}
		if unpromoted++; 2*unpromoted > len(voters) {
			return nil
		}
	}
	return errMayBePromoted
}

// leaseOffer is what a Standby remembers of its lease.
type leaseOffer struct {
	addrs []string
	// announcedAt is the time of the last announcement, endedAt is when EndedLease was first seen, and warnAt is when a lease that
	// isn't in force is next reported.
	announcedAt, endedAt, warnAt time.Time
	inForce                      bool
	// isReported says that the log has said whether the lease is in force.
	isReported bool
}

// offerLease follows a Sync. It repeats the announcement now and then, since the archive may have lost it.
func (s *Standby) offerLease(ctx context.Context) {
	o, announcement := &s.offer, s.cluster.announcement(s.Lease)
	var err error
	if time.Since(o.announcedAt) > enlistTime || !slices.Equal(o.addrs, announcement.Addrs) {
		if err = s.cluster.timeline.Announce(ctx, announcement); err == nil {
			o.addrs, o.announcedAt = announcement.Addrs, time.Now()
		}
	}
	length := s.cluster.leaseInForce()
	if length != 0 && !o.inForce {
		o.isReported = true
		s.Logger.Info("the first region holds a lease from this standby", "lease", length.String())
	}
	if o.inForce = length != 0; o.inForce || o.warnAt.IsZero() {
		o.warnAt = time.Now().Add(enlistTime)
	} else if time.Now().After(o.warnAt) || !o.isReported && s.cluster.settings.Map.Rules < codec.RulesV6 {
		o.warnAt, o.isReported = time.Now().Add(10*time.Minute), true
		s.Logger.Warn("the first region holds no lease from this standby, so a promotion needs --old-region-is-off; "+
			"upgrade that region, and let its nodes reach these", "addrs", announcement.Addrs, "error", err)
	}
}

// hasOutlastedLease reports whether a promotion has ended the lease so long ago that its command must have been interrupted.
func (s *Standby) hasOutlastedLease(length time.Duration) bool {
	if s.offer.endedAt.IsZero() {
		s.offer.endedAt = time.Now()
	}
	return time.Since(s.offer.endedAt) > lease.Outlast(length)+3*shipTime && s.cluster.leaseInForce() != 0
}
