package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/archive/lease"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/datagram"
)

// leasedRegions is a cluster whose nodes can each be cut off from its archive and from its standbys.
type leasedRegions struct {
	*cluster
	dir, links, key string
	cutOff          sync.Map // says, by a node's address, whether its calls to a standby fail
	// moved, if set, gives the nodes' flags from their next start on.
	moved func(node int) []string
}

// afterOneCall is a value of cutOff.
const afterOneCall = "after one call"

func startLeasedRegions(t *testing.T, nodes int) *leasedRegions {
	t.Parallel()
	r := &leasedRegions{dir: t.TempDir(), links: t.TempDir(), key: archiveKeyFile(t, "a")}
	for node := range nodes {
		must(t, os.Symlink(r.dir, r.link(node)))
	}
	r.cluster = start(t, dev.Options{Nodes: nodes, Shards: 3, NodeArgs: func(node int) []string {
		if r.moved != nil {
			return r.moved(node)
		}
		return archivingTo(r.link(node), r.key)(node)
	}})
	r.record(payment("p", "c", 5, time.Now()))
	r.awaitArchive()
	return r
}

func (r *leasedRegions) link(node int) string { return filepath.Join(r.links, fmt.Sprint(node)) }

// addStandby returns once the first region holds a lease from it, and its follower has ended.
func (r *leasedRegions) addStandby() *cluster {
	standby := start(r.t, dev.Options{Nodes: 1, NoInit: true})
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: standby.Addrs()[0]})
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		from := request.Header.Get(wire.HeaderFromAddr)
		if isCut, _ := r.cutOff.Load(from); isCut == true {
			panic(http.ErrAbortHandler)
		}
		r.cutOff.CompareAndSwap(from, afterOneCall, true)
		forward.ServeHTTP(w, request)
	}))
	r.t.Cleanup(relay.Close)
	follower := kafkatest.Spawn(r.t, standby.command("standby", r.dir, "--archive-key", r.key, "--lease", lease.Min.String()))
	eventually(r.t, "the lease to be in force", stepTimeout, func() bool { return strings.Contains(follower.Log(), "holds a lease") })
	follower.Kill()

	// The standby moves behind the relay.
	id := valueOf(standby.Admin().Map(r.t.Context())).Lineage().ID
	moved := valueOf(r.timeline().Standby(r.t.Context(), id))
	moved.Addrs = []string{relay.Listener.Addr().String()}
	must(r.t, r.timeline().Announce(r.t.Context(), moved))
	for _, addr := range r.Addrs() {
		eventually(r.t, "the standby's new address", stepTimeout, func() bool {
			known, _ := valueOf(r.Admin().At(addr).Map(r.t.Context())).Standby(id)
			return slices.Equal(known.Addrs, moved.Addrs)
		})
	}
	return standby
}

func (r *leasedRegions) timeline() archive.Timeline {
	return valueOf(archive.Open(r.t.Context(), r.dir, r.key)).TimelineOf(valueOf(r.Admin().Map(r.t.Context())))
}

type routes struct{ archive, standbys bool }

func (r *leasedRegions) setRoutes(node int, works routes) {
	target := r.key // a file in the place of the directory fails every request
	if works.archive {
		target = r.dir
	}
	must(r.t, os.Symlink(target, r.link(node)+".new"))
	must(r.t, os.Rename(r.link(node)+".new", r.link(node)))
	r.cutOff.Store(r.Addrs()[node], !works.standbys)
}

// wantNoService asks until the node refuses for want of its lease or for its seal, and not for a passing reason such as an election.
func (c *cluster) wantNoService() {
	c.t.Helper()
	for path, request := range map[string]object{
		"/v1/check":  {"timeout_ms": 300, "questions": []object{{"entity": "card", "key": "c", "object": "spend", "window": "1h"}}},
		"/v1/events": {"timeout_ms": 300, "events": []object{{"id": "late", "time": time.Now().UnixMilli(), "type": "payment", "outcome": "ok", "amount": 1, "card_id": "c"}}},
	} {
		eventually(c.t, "a refusal of "+path, waitTimeout, func() bool {
			status, text, _ := postOnce(c.t.Context(), "http://"+c.Addrs()[0]+path, valueOf(json.Marshal(request)))
			if status == http.StatusOK {
				c.t.Fatalf("a region without its lease answers %s with %s", path, text)
			}
			return strings.Contains(string(text), "region's lease has run out") || strings.Contains(string(text), "region is sealed")
		})
	}
}

// promoteUnseen begins a promotion whose claim the only node never sees, so that it seals nothing.
func (r *leasedRegions) promoteUnseen(west *cluster, afterwards routes) *kafkatest.Process {
	// The command needs the node's path for its claim. The node is paused meanwhile, and never finds that path working.
	r.setRoutes(0, afterwards)
	must(r.t, r.Signal(0, syscall.SIGSTOP))
	r.setRoutes(0, routes{archive: true})
	promotion := kafkatest.Spawn(r.t, west.command("promote", r.dir, "--archive-key", r.key))
	eventually(r.t, "the claim", stepTimeout, func() bool { return strings.Contains(promotion.Log(), "Waiting") })
	r.setRoutes(0, afterwards)
	must(r.t, r.Signal(0, syscall.SIGCONT))
	return promotion
}

func TestARegionThatIsCutOffStopsServingBeforeItsStandbyBegins(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := r.addStandby()
	r.setRoutes(0, routes{})
	west.refused("--old-region-is-off", "promote", "--without-archive")
	promotion := r.promoteUnseen(west, routes{})
	eventually(t, "the promotion", stepTimeout, func() bool { return strings.Contains(promotion.Log(), "Now, in this order") })
	r.wantNoService()
	west.client = dial(t, west.Addrs())
	west.want("c", "spend", 5, false)

	// A restart gives it no lease, and nor does the promoted cluster.
	must(t, r.Kill(0))
	r.setRoutes(0, routes{standbys: true})
	must(t, r.Restart(0))
	r.wantNoService()
	if out := r.lately("release", "--standby-is-off"); !strings.Contains(out, "nothing was released") {
		t.Errorf("with the promoted cluster in reach, a release printed:\n%s", out)
	}
}

func TestARegionStopsOnlyWithoutBothItsArchiveAndItsStandby(t *testing.T) {
	r := startLeasedRegions(t, 1)
	r.addStandby()
	for i, works := range []routes{{standbys: true}, {archive: true}} {
		r.setRoutes(0, works)
		time.Sleep(lease.Outlast(lease.Min))
		r.record(payment(fmt.Sprint(i), "c", 1, time.Now()))
		r.want("c", "spend", int64(6+i), true)
	}
	r.awaitNote("A standby doesn't answer", true)

	r.setRoutes(0, routes{})
	eventually(t, "the status to say that the lease has run out", waitTimeout, func() bool {
		return strings.Contains(valueOf(r.Admin().Status(t.Context())).Summary, "lease has run out")
	})
	r.wantNoService()
	for path, method := range map[string]string{
		"/v1/admin/backup?shard=0": http.MethodGet, "/v1/admin/schema": http.MethodPost, "/v1/admin/tokens": http.MethodPost,
	} {
		if err := r.Admin().Call(t.Context(), method, path, nil, nil); err == nil || !strings.Contains(err.Error(), "region's lease has run out") {
			t.Errorf("a region without its lease answers %s with %v", path, err)
		}
	}
	r.awaitNote("lately release --standby-is-off", true)
	r.lately("release", "--standby-is-off")
	r.lately("backup", filepath.Join(t.TempDir(), "backup"))
	r.record(payment("released", "c", 1, time.Now()))
	r.want("c", "spend", 8, true)
}

func TestARegionWhoseArchiveHasMovedOutlivesItsStandby(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west, oldDir := r.addStandby(), r.dir
	must(t, r.Kill(0))
	r.dir = t.TempDir()
	t.Cleanup(func() { must(t, r.Destroy()) }) // before that directory is removed
	r.setRoutes(0, routes{archive: true, standbys: true})
	must(t, r.Restart(0))
	eventually(t, "the lease to be given back", waitTimeout, func() bool {
		m, err := r.Admin().Map(t.Context())
		return err == nil && len(m.Standbys) == 0
	})
	r.setRoutes(0, routes{archive: true})
	leaseEnd := time.After(lease.Outlast(lease.Min))
	west.refused("holds no lease from this standby", "promote", oldDir, "--archive-key", r.key)
	<-leaseEnd
	r.record(payment("q", "c", 1, time.Now()))
	r.want("c", "spend", 6, true)

	follower := kafkatest.Spawn(t, west.command("standby", r.dir, "--archive-key", r.key))
	eventually(t, "a new lease", stepTimeout, func() bool { return strings.Contains(follower.Log(), "holds a lease") })
}

func TestANodeWithNoRouteOutOfItsRegionGetsItsLeaseFromPeers(t *testing.T) {
	r := startLeasedRegions(t, 3)
	r.addStandby()
	r.setRoutes(0, routes{})
	r.setRoutes(1, routes{})
	time.Sleep(lease.Outlast(lease.Min))
	for i := range 20 {
		card := fmt.Sprint("c", i)
		r.record(payment(card, card, 1, time.Now()))
		r.want(card, "spend", 1, true)
	}
}

func TestARegionWithALeaseGivesNoTicketToACallerWhoseClockIsAhead(t *testing.T) {
	r := startLeasedRegions(t, 1)
	askAt := func(wall time.Time) error {
		return r.Admin().Call(t.Context(), http.MethodPost, fmt.Sprint(datagram.TicketPath, "?wall_ms=", wall.UnixMilli()), nil, nil)
	}
	must(t, askAt(time.Now().Add(time.Hour)))
	r.addStandby()
	must(t, askAt(time.Now()))
	if err := askAt(time.Now().Add(time.Hour)); err == nil || !strings.Contains(err.Error(), "must use TCP") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyOneOfTwoStandbysIsPromotedThoughItsCommandIsInterrupted(t *testing.T) {
	r := startLeasedRegions(t, 1)
	first, second := r.addStandby(), r.addStandby()
	must(t, r.Kill(0)) // so that it seals nothing
	promotion := kafkatest.Spawn(t, first.command("promote", r.dir, "--archive-key", r.key))
	eventually(t, "the promotion to end the lease", stepTimeout, func() bool { return valueOf(first.Admin().Map(t.Context())).EndedLease != 0 })
	promotion.Kill()
	second.refused("is being promoted too", "promote", r.dir, "--archive-key", r.key)

	<-kafkatest.Spawn(t, first.command("standby", r.dir, "--archive-key", r.key)).Exited
	must(t, r.Restart(0))
	r.awaitExits()
	first.client = dial(t, first.Addrs())
	first.want("c", "spend", 5, false)
	if !first.gapGrows() {
		t.Error("the gap has ended, though the second standby could yet be promoted without the archive")
	}
}

func TestAPromotionAsksWhetherAnotherStandbyWasPromotedWithoutTheArchive(t *testing.T) {
	r := startLeasedRegions(t, 1)
	first, second := r.addStandby(), r.addStandby()
	must(t, r.Destroy())
	first.lately("promote", "--old-region-is-off", "--without-archive")
	second.refused("is being promoted too, or has been", "promote", r.dir, "--archive-key", r.key)
	must(t, first.Destroy())
	second.refused("may have been promoted without the archive", "promote", r.dir, "--archive-key", r.key)
	second.lately("promote", "--old-region-is-off", r.dir, "--archive-key", r.key)
	second.client = dial(t, second.Addrs())
	second.want("c", "spend", 5, false)
}

// The command of a release without leases begins by opening the shards.
func TestAStandbyThatGrantsALeaseOpensOnlyForARecordedTakeover(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := r.addStandby()
	standby := west.loadArchive(transport.Config{}, r.dir, r.key, follow.Newest, true)
	eventually(t, "the refusal", waitTimeout, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := standby.Stop(ctx)
		if err == nil {
			t.Fatal("the shards have opened")
		}
		return strings.Contains(err.Error(), "use the nodes' release")
	})
	r.record(payment("q", "c", 1, time.Now()))
	r.awaitArchive()
	must(t, r.Kill(0)) // so that it seals nothing
	west.lately("promote", r.dir, "--archive-key", r.key)
	must(t, r.Restart(0))
	r.awaitExits()
	west.client = dial(t, west.Addrs())
	west.want("c", "spend", 6, false)
}

func TestASecondPromotedStandbyStopsOnceItReachesTheArchive(t *testing.T) {
	r := startLeasedRegions(t, 1)
	link := r.link(1)
	must(t, os.Symlink(r.key, link))
	first, second := start(t, dev.Options{Nodes: 1, NoInit: true}), start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: archivingTo(link, r.key)})
	second.loadArchive(transport.Config{}, r.dir, r.key, follow.Newest, true)
	must(t, r.Destroy())
	first.lately("promote", "--old-region-is-off", r.dir, "--archive-key", r.key)
	first.lately("vouch")
	second.lately("promote", "--old-region-is-off", "--without-archive")
	second.client = dial(t, second.Addrs())
	second.record(payment("q", "c", 7, time.Now()))

	must(t, os.Rename(r.link(0), link))
	second.awaitExits()
	first.wantLossSinceVouch()
}

func TestAReplacedNodeThatCouldNotReportNeverServesAgain(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := start(t, dev.Options{Nodes: 1, NoInit: true})
	r.setRoutes(0, routes{})
	west.refused("holds no lease from this standby", "promote", r.dir, "--archive-key", r.key)
	west.lately("promote", "--old-region-is-off", r.dir, "--archive-key", r.key)
	west.lately("vouch")
	r.record(payment("q", "c", 7, time.Now()))
	must(t, west.Kill(0))
	awaitStops := func(want int) {
		eventually(t, "the replaced node to stop", waitTimeout, func() bool {
			return strings.Count(string(valueOf(os.ReadFile(r.Processes()[0].Log))), "gave it up, and has stopped") == want
		})
	}
	r.setRoutes(0, routes{archive: true})
	awaitStops(1)

	must(t, r.Kill(0))
	r.setRoutes(0, routes{})
	must(t, r.Restart(0))
	awaitStops(2)
	must(t, west.Restart(0))
	r.awaitExits()
	west.wantLossSinceVouch()
}

func (c *cluster) wantLossSinceVouch() {
	c.t.Helper()
	if out := c.lately("vouch"); !strings.Contains(out, "Vouched for the history of 3 shards") {
		c.t.Errorf("the other cluster has saved events since the vouch, and a second one printed:\n%s", out)
	}
}
