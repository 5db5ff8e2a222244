package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/archive/bucket"
	"github.com/latelydb/lately/internal/archive/bucket/s3test"
	"github.com/latelydb/lately/internal/archive/lease"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
)

// copyArchive kills the first region's node, so that nothing changes meanwhile.
func (r *leasedRegions) copyArchive() string {
	must(r.t, r.Kill(0))
	copied := r.t.TempDir()
	r.t.Cleanup(func() { must(r.t, r.Destroy()) }) // before that directory is removed
	must(r.t, os.CopyFS(copied, os.DirFS(r.dir)))
	return copied
}

// wantNoLease also asks the node about the lease itself, since a seal would refuse calls while that was still being renewed.
func (r *leasedRegions) wantNoLease() {
	r.t.Helper()
	var report health.Answer
	must(r.t, r.Admin().At(r.Addrs()[0]).Call(r.t.Context(), http.MethodGet, "/v1/peer/report", nil, &report))
	if !report.RegionLease.Expired {
		r.t.Errorf("after the promotion, the first region's lease is %+v", report.RegionLease)
	}
	r.wantNoService()
}

func TestAPromotionFromACopyEndsTheLeaseInTheOriginal(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := r.addStandby()
	promote := []string{"promote", r.copyArchive(), "--archive-key", r.key}
	must(t, os.Rename(r.dir, r.dir+".away"))
	west.refused("the first region renews its lease from "+r.dir, promote...)
	must(t, os.Rename(r.dir+".away", r.dir))

	r.setRoutes(0, routes{archive: true})
	must(t, r.Restart(0))
	r.awaitReady()
	r.record(payment("q", "c", 1, time.Now()))
	west.lately(promote...)
	r.wantNoLease()
}

func TestAMovedRegionRenewsFromTheOldArchiveWhileItsStandbyIsSilent(t *testing.T) {
	for name, isCopy := range map[string]bool{"to a copy": true, "to a new key": false} {
		t.Run(name, func(t *testing.T) {
			r := startLeasedRegions(t, 1)
			west := r.addStandby()
			if r.moved = archivingTo(t.TempDir(), archiveKeyFile(t, "b")); isCopy {
				r.moved = archivingTo(r.copyArchive(), r.key)
			} else {
				t.Cleanup(func() { must(t, r.Destroy()) })
				must(t, r.Kill(0))
			}
			r.setRoutes(0, routes{archive: true})
			must(t, r.Restart(0))
			r.awaitReady()
			r.record(payment("q", "c", 1, time.Now()))
			r.want("c", "spend", 6, true)
			r.awaitNote("Keep "+r.link(0), true)

			west.lately("promote", r.dir, "--archive-key", r.key)
			r.wantNoLease()
		})
	}
}

func TestALeaseFollowsItsStandbyToACopyOfTheArchive(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west, copied := r.addStandby(), r.copyArchive()
	r.moved = archivingTo(copied, r.key)
	must(t, r.Restart(0))
	kafkatest.Spawn(t, west.command("standby", copied, "--archive-key", r.key))
	r.awaitLeaseFrom(copied)
}

func (r *leasedRegions) awaitLeaseFrom(location string) {
	eventually(r.t, "a lease that only "+location+" renews", stepTimeout, func() bool {
		m, err := r.Admin().Map(r.t.Context())
		return err == nil && len(m.Standbys) == 1 && m.Standbys[0].InForce && len(m.Standbys[0].RenewsFrom) == 1 &&
			m.Standbys[0].RenewsFrom[0].Location == location && m.Standbys[0].AnnouncedIn.Location == location
	})
}

func TestAFollowerLogsALeaseOnlyOnceItsOwnArchiveRenewsThat(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west, copied := r.addStandby(), r.copyArchive()
	r.moved = archivingTo(copied, r.key)
	r.setRoutes(0, routes{archive: true}) // only the standby's next announcement has an address that works
	follower := kafkatest.Spawn(t, west.command("standby", copied, "--archive-key", r.key))
	must(t, r.Restart(0))
	r.awaitReady()
	eventually(t, "a lease", stepTimeout, func() bool { return strings.Contains(follower.Log(), "holds a lease") })
	if leases := valueOf(r.Admin().Map(t.Context())).Standbys; len(leases) != 1 || leases[0].RenewsFrom[0].Location != copied {
		t.Errorf("the operator may now delete the old location, and the leases are %+v", leases)
	}
}

func TestTheStatusNamesNodesWhoseArchiveDoesNotRenewTheLease(t *testing.T) {
	r := startLeasedRegions(t, 3)
	west := r.addStandby()
	r.awaitNote("A promotion needs --old-region-is-off unless it reaches", true)
	r.moved = archivingTo(r.dir, r.key)
	setRoutes := func(works routes) {
		for node := range r.Addrs() {
			r.setRoutes(node, works)
		}
	}
	setRoutes(routes{archive: true})
	for node := range r.Addrs() {
		must(t, r.Kill(node))
		must(t, r.Restart(node))
		if r.awaitReady(); node == 0 {
			r.awaitNote("the --archive of n1 differs", true)
		}
	}
	setRoutes(routes{standbys: true})
	kafkatest.Spawn(t, west.command("standby", r.dir, "--archive-key", r.key))
	r.awaitLeaseFrom(r.dir)
	r.awaitNote("the --archive of", false)
	r.awaitNote("A promotion needs", false)
}

func TestARegionRenewsThroughEachNodesOwnPath(t *testing.T) {
	r := startLeasedRegions(t, 3)
	west := r.addStandby()
	for only := range r.Addrs() {
		for node := range r.Addrs() {
			r.setRoutes(node, routes{archive: node == only})
		}
		time.Sleep(lease.Outlast(lease.Min))
		r.record(payment(fmt.Sprint(only), "c", 1, time.Now()))
	}
	west.refused("the first region renews its lease from "+r.links, "promote", r.dir, "--archive-key", r.key)
	if !valueOf(west.Admin().Map(t.Context())).AwaitsPromotion() {
		t.Error("the refused promotion has ended the lease")
	}
}

func TestAPromotionEndsTheLeaseInTheFirstRegionsOwnBucket(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	promoteBesideAReplica(t, server.Location("east"), server.Location("west"))
}

func TestAPromotionEndsTheLeaseInTheFirstRegionsOwnDirectory(t *testing.T) {
	t.Parallel()
	promoteBesideAReplica(t, t.TempDir(), t.TempDir())
}

// promoteBesideAReplica gives each region its own location, and copies new objects both ways.
func promoteBesideAReplica(t *testing.T, locations ...string) {
	key := archiveKeyFile(t, "a")
	buckets := []bucket.Bucket{valueOf(bucket.Open(t.Context(), locations[0])), valueOf(bucket.Open(t.Context(), locations[1]))}
	namesIn := func(b bucket.Bucket, part string) (names []string) {
		objects, _, err := b.List(t.Context(), "", "")
		must(t, err)
		for _, o := range objects {
			if strings.Contains(o.Name, part) {
				names = append(names, o.Name)
			}
		}
		return names
	}
	replicate := func() {
		for i, from := range buckets {
			to := buckets[1-i]
			held := namesIn(to, "")
			for _, name := range namesIn(from, "") {
				if !slices.Contains(held, name) {
					must(t, to.Put(t.Context(), name, valueOf(from.Get(t.Context(), name))))
				}
			}
		}
	}
	east := start(t, dev.Options{Nodes: 1, Shards: 1, NodeArgs: archivingTo(locations[0], key)})
	west := start(t, dev.Options{Nodes: 1, NoInit: true})
	east.awaitArchive()
	replicate()
	follower := kafkatest.Spawn(t, west.command("standby", locations[1], "--archive-key", key, "--lease", lease.Min.String()))
	eventually(t, "a lease", stepTimeout, func() bool {
		replicate()
		return strings.Contains(follower.Log(), "holds a lease")
	})
	follower.Kill()
	must(t, east.Destroy())

	promote, announcement := []string{"promote", locations[1], "--archive-key", key}, namesIn(buckets[0], "/standbys/")
	replicate()
	must(t, buckets[0].Delete(t.Context(), announcement))
	west.refused("the first region renews its lease from "+locations[0], promote...)
	follower = kafkatest.Spawn(t, west.command("standby", locations[1], "--archive-key", key))
	west.awaitNote(`a location that "lately standby" can't reach`, true)
	eventually(t, "the follower to name that location", stepTimeout, func() bool { return strings.Contains(follower.Log(), "the first region renews its lease from") })
	follower.Kill()
	replicate()
	if west.lately(promote...); namesIn(buckets[0], announcement[0]+"-c") == nil {
		t.Error("the first region's bucket still renews its lease")
	}
}

func TestAPromotionThatFailsEarlyLeavesNoClaim(t *testing.T) {
	r := startLeasedRegions(t, 1)
	first, second := r.addStandby(), r.addStandby()
	must(t, second.Signal(0, syscall.SIGSTOP))
	promotion := kafkatest.Spawn(t, first.command("promote", r.dir, "--archive-key", r.key))
	id, timeline := valueOf(first.Admin().Map(t.Context())).Lineage().ID, r.timeline()
	eventually(t, "the promotion's refusal", stepTimeout, func() bool {
		if valueOf(timeline.Standbys(t.Context()))[id] {
			t.Fatal("an interruption would now leave a claim beside a standby that still grants leases")
		}
		return strings.Contains(promotion.Log(), "doesn't answer")
	})
}

func TestAFollowerWritesTheClaimOfAPromotionThatCouldNot(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := r.addStandby()
	r.setRoutes(0, routes{archive: true})
	id, timeline := valueOf(west.Admin().Map(t.Context())).Lineage().ID, r.timeline()
	obstacle := filepath.Join(valueOf(filepath.Glob(r.dir + "/*/standbys"))[0], fmt.Sprintf("%016x-c", id))
	must(t, os.Mkdir(obstacle, 0o700))
	west.refused("the promotion has begun", "promote", r.dir, "--archive-key", r.key)
	west.awaitNote("A promotion has ended the first region's lease", true)

	must(t, os.Remove(obstacle))
	kafkatest.Spawn(t, west.command("standby", r.dir, "--archive-key", r.key))
	if r.awaitExits(); !valueOf(timeline.Standbys(t.Context()))[id] {
		t.Error("the standby has opened while the archive still renewed the lease")
	}
}

func TestAPromotionAsksAStandbyThatNeverGaveALease(t *testing.T) {
	r := startLeasedRegions(t, 1)
	leased, late := r.addStandby(), start(t, dev.Options{Nodes: 1, NoInit: true})
	must(t, r.Destroy())
	follower := kafkatest.Spawn(t, late.command("standby", r.dir, "--archive-key", r.key))
	eventually(t, "the standby to catch up", stepTimeout, func() bool { return strings.Contains(follower.Log(), "has caught up") })
	follower.Kill()
	late.lately("promote", "--old-region-is-off", "--without-archive")
	leased.refused("is being promoted too, or has been", "promote", r.dir, "--archive-key", r.key)
}
