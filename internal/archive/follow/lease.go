package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/archive"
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
	// shipTime lets a region whose lease has just ended archive its last entries, so that a planned move loses none.
	shipTime = 1500 * time.Millisecond
)

// ErrMayStillServe means that a promotion can't make sure that it leaves only one region serving.
var ErrMayStillServe = errors.New("two regions could serve at once")

var errReleased = fmt.Errorf("the first region has released this standby, so %w", ErrMayStillServe)

// announcement lists the addresses that the nodes advertise, and then the configured ones, which may outlast those.
func (c *Cluster) announcement(length time.Duration) shardmap.Standby {
	own := c.Client.Map()
	s := shardmap.Standby{Lineage: own.Lineage(), Lease: length, AnnouncedIn: c.timeline.Place()}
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

// announceIfEmpty makes sure that the archive names a standby before that holds any data, so that the promotion of another finds it.
func (c *Cluster) announceIfEmpty(ctx context.Context, length time.Duration) error {
	state, err := c.stateOf(ctx, c.shards[0])
	if err != nil || state.Phase >= codec.PhaseFollowing {
		return err
	}
	return c.timeline.AnnounceUnlessKnown(ctx, c.announcement(length))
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

// CheckErasuresRepeated follows a standby's Sync. A promoted cluster answers at once, so it must not take the place of a restored one that
// still answers nobody, because it may hold entities that were erased after its backup.
func (c *Cluster) CheckErasuresRepeated() error {
	if c.settings == nil || !c.settings.Map.MayHoldErased() || c.hasBegunToOpen() || c.Client.Map().EndedLease != 0 {
		return nil
	}
	return errors.New("the first region was restored, and its later erasures have not been repeated, so this standby may hold erased entities. " +
		"Repeat them there, run its restore again with --erasures-repeated, and then promote. If that region is lost, restore its archive into empty nodes. Nothing was changed")
}

// OutlastLease comes between a standby's Sync and Open. It stops the renewals of the first region's lease, tells onWait how long
// that may still run, and follows the archive until it has ended, or that region has sealed its history.
func (c *Cluster) OutlastLease(ctx context.Context, onWait func(time.Duration)) error {
	if c.hasBegunToOpen() {
		return nil
	}
	if err := c.checkDoubling(ctx); err != nil {
		return err
	}
	if c.leaseInForce() == 0 && c.Client.Map().EndedLease == 0 { // the standby may be only a moment old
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
	err := c.claim(ctx)
	if wait := lease.Outlast(length) + shipTime; err == nil {
		onWait(wait)
		err = c.syncFor(ctx, wait, func() bool { return c.hasBegunToOpen() || c.isWhollySealed(ctx) })
	}
	if err != nil {
		return fmt.Errorf("%w; the promotion has begun, and the first region stops serving, so run the same command again", err)
	}
	if c.leaseInForce() == 0 && !c.hasBegunToOpen() {
		return errReleased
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

// leaseArchives returns the timeline wherever it renews the lease, and where the command reads it, which may be a copy.
func (c *Cluster) leaseArchives(ctx context.Context) ([]archive.Timeline, error) {
	own, _ := c.settings.Map.Standby(c.Client.Map().Lineage().ID)
	return c.archivesOf(ctx, own)
}

func (c *Cluster) archivesOf(ctx context.Context, own shardmap.Standby) (archives []archive.Timeline, _ error) {
	for _, place := range slices.Compact(append([]shardmap.ArchivePlace{own.AnnouncedIn}, own.RenewsFrom...)) {
		renewing, err := c.timeline.At(ctx, place)
		if err != nil {
			return nil, err
		} else if renewing == c.timeline {
			continue
		}
		claimed, err := renewing.Standbys(ctx)
		if _, isAnnounced := claimed[own.Lineage.ID]; !isAnnounced {
			return nil, fmt.Errorf("the first region renews its lease from %s, where this command can't end it (%w), so %w",
				place.Location, cmp.Or(err, errors.New("it lacks the standby's announcement")), ErrMayStillServe)
		}
		archives = append(archives, renewing)
	}
	return append(archives, c.timeline), nil
}

// endLease has the standby refuse renewals. That can't be undone, so it first tries all that could stop the promotion.
func (c *Cluster) endLease(ctx context.Context, length time.Duration) error {
	own := c.Client.Map()
	if own.EndedLease != 0 {
		return nil
	}
	archives, err := c.leaseArchives(ctx)
	if err != nil {
		return err
	}
	for _, t := range archives {
		if err := errors.Join(t.CheckClaim(ctx, own.Lineage().ID), c.checkOtherStandbys(ctx, t)); err != nil {
			return err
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

// claim stops the archive's renewals. It follows endLease, so there is no claim that the standby's status doesn't show.
func (c *Cluster) claim(ctx context.Context) error {
	if c.leaseInForce() == 0 {
		return errReleased
	}
	archives, err := c.leaseArchives(ctx)
	if err != nil {
		return err
	}
	for _, t := range archives {
		if err := t.Claim(ctx, c.Client.Map().Lineage().ID); err != nil {
			return err
		}
		if _, err := c.checkOtherClaims(ctx, t); err != nil { // of two promotions at once, at least one sees the other's claim
			return err
		}
	}
	return nil
}

// leaseOffer is what a Standby remembers of its lease.
type leaseOffer struct {
	addrs []string
	// added is shardmap.Standby.Added as of the last Sync.
	added uint64
	// announcedAt is the time of the last announcement, claimedAt is when this process wrote the claim, and warnAt is when a lease that
	// isn't in force is next reported.
	announcedAt, claimedAt, warnAt time.Time
	// sealedAt is when this process first found the first region wholly sealed.
	sealedAt time.Time
	inForce  bool
	// isReported says that the log has said whether the lease is in force.
	isReported bool
}

// offerLease follows a Sync. It repeats the announcement now and then, since the archive may have lost it.
func (s *Standby) offerLease(ctx context.Context) {
	o, announcement := &s.offer, s.cluster.announcement(s.Lease)
	held, _ := s.cluster.settings.Map.Standby(announcement.Lineage.ID)
	s.held.Store(&held)
	if held.Added != o.added { // a region that gives its lease back deletes the announcement
		o.added, o.announcedAt, o.warnAt = held.Added, time.Time{}, time.Time{}
	}
	var err error
	if time.Since(o.announcedAt) > enlistTime || !slices.Equal(o.addrs, announcement.Addrs) {
		if err = s.cluster.timeline.Announce(ctx, announcement); err == nil {
			o.addrs, o.announcedAt = announcement.Addrs, time.Now()
		}
	}
	length := s.cluster.leaseInForce()
	if held.AnnouncedIn != announcement.AnnouncedIn { // an operator takes the next line to mean that the old location can go
		length = 0
	}
	if length != 0 && !o.inForce {
		o.isReported = true
		s.Logger.Info("the first region holds a lease from this standby", "lease", length.String())
	}
	if o.inForce = length != 0; o.inForce || o.warnAt.IsZero() {
		o.warnAt = time.Now().Add(enlistTime)
	} else if time.Now().After(o.warnAt) {
		o.warnAt, o.isReported = time.Now().Add(10*time.Minute), true
		s.Logger.Warn("the first region holds no lease from this standby, so a promotion needs --old-region-is-off; "+
			"let that region's nodes reach these", "addrs", announcement.Addrs, "error", err)
	}
}

// hasOutlastedLease reports whether a promotion has ended the lease, or got every seal, so long ago that its command must have been interrupted.
// That may have been before its claim, so the time counts from a claim of this process.
func (s *Standby) hasOutlastedLease(ctx context.Context, length time.Duration) (bool, error) {
	if s.offer.claimedAt.IsZero() {
		if err := s.cluster.claim(ctx); err != nil {
			return false, err
		}
		s.offer.claimedAt = time.Now()
	}
	isSealed := s.cluster.isWhollySealed(ctx)
	if isSealed && s.offer.sealedAt.IsZero() {
		s.offer.sealedAt = time.Now()
	}
	isOver := isSealed && time.Since(s.offer.sealedAt) > shipTime || time.Since(s.offer.claimedAt) > lease.Outlast(length)+3*shipTime
	return isOver && s.cluster.leaseInForce() != 0, nil
}
