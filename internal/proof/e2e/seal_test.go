package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/archive/lease"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/proof/verify"
	"github.com/latelydb/lately/internal/proof/verify/history"
	judged "github.com/latelydb/lately/internal/proof/verify/load"
	"github.com/latelydb/lately/internal/tools/consume/kafkatest"
	"github.com/latelydb/lately/internal/tools/dev"
	"github.com/latelydb/lately/internal/tools/dev/devtest"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	nothingWasLost = "nothing was lost, and no vouch or repair is needed"
	switchLimit    = 10 * time.Second
	ofWest         = "west-" // begins the names of the second region's nodes
)

// awaitSeal returns once a node's map is sealed, or the node has stopped for its successor.
func (c *cluster) awaitSeal(node int) {
	c.t.Helper()
	eventually(c.t, "the seal", stepTimeout, func() bool {
		m, err := c.Admin().At(c.Addrs()[node]).Map(c.t.Context())
		return err == nil && m.SealedFor != 0 || !c.Running(node)
	})
}

// switchSizes describes a switch from three nodes.
type switchSizes struct{ shards, toNodes, toShards int }

// switchUnderLoad returns the record of a plain promotion of a living region. The judge takes both regions for one cluster.
func switchUnderLoad(t *testing.T, sizes switchSizes, meanwhile func(r *regions)) (_ *history.History, printed string) {
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	r := &regions{archiveArgs: []string{dir, "--archive-key", key}, leaseArgs: []string{"--shards", fmt.Sprint(sizes.toShards)}}
	r.judgedRun = &judgedRun{cluster: start(t, dev.Options{Schema: judged.Schema, Shards: sizes.shards, NodeArgs: archivingTo(dir, key)})}
	r.west = start(t, dev.Options{Nodes: sizes.toNodes, NoInit: true, NodeArgs: func(node int) []string {
		return archivingTo(dir, key, "--name", fmt.Sprint(ofWest, "n", node+1))(node)
	}})
	r.follow()
	nodes, gateway := verify.Nodes(r.Processes()), valueOf(dev.FreeAddr())
	for _, node := range verify.Nodes(r.west.Processes()) {
		nodes = append(nodes, judged.Node{Name: ofWest + node.Name, Addr: node.Addr})
	}
	kafkatest.Spawn(t, command(t, slices.Concat(r.Addrs(), r.west.Addrs()), "gateway", "--listen", gateway))
	must(t, post(t.Context(), gateway, "/v1/check", object{"questions": []object{}}, new(object)))
	var isDialled, isSwitching atomic.Bool
	inUse := func() []judged.Node { // the judge would take a standby's refusals for a healthy cluster's
		if !isDialled.Swap(true) || isSwitching.Load() {
			return nodes
		}
		return nodes[:len(nodes)-sizes.toNodes]
	}
	r.traffic = valueOf(judged.Start(t.Context(), judged.Options{Map: valueOf(r.west.Admin().Map(t.Context())), Nodes: inUse, Gateway: gateway, Seed: 1, Rate: 500}))
	for range 8 {
		r.awaitWrites()
	}

	fault := history.Fault{Kind: "switch", Start: r.traffic.Now()}
	isSwitching.Store(true)
	promotion := kafkatest.Spawn(t, r.west.command(append([]string{"promote"}, r.archiveArgs...)...))
	meanwhile(r)
	if <-promotion.Exited; !promotion.ProcessState.Success() {
		t.Fatalf("the promotion ended with %v:\n%s", promotion.ProcessState, promotion.Log())
	}
	t.Logf("the command took %v", r.traffic.Now()-fault.Start)
	for _, region := range []*cluster{r.cluster, r.west} {
		for node := range region.Processes() {
			if !region.Running(node) {
				must(t, region.Restart(node))
			}
		}
	}
	r.awaitExits() // their reports must flag nothing
	fault.End = r.traffic.Now()
	r.cluster = r.west
	r.awaitThreeCopies()
	fault.Whole = r.traffic.Now()
	r.faults = append(r.faults, fault)
	for range 8 {
		r.awaitWrites()
	}
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	record := r.finish(ctx)
	for _, call := range record.Calls { // the promoted logs count from their own start
		for i := range call.Reads {
			if read := &call.Reads[i]; strings.HasPrefix(read.Node, ofWest) {
				read.Epoch, read.Position = read.Epoch+1<<40, read.Position+1<<40
			}
		}
	}
	wantOneRegionAtATime(t, record)
	if sizes.toShards > sizes.shards {
		wantParentsFenced(t, *record, sizes)
		r.nameChildren(record, sizes)
	}
	for _, gap := range r.status().Gaps {
		if gap.Code != "event_unsaved" || gap.AllEntities { // see wantNoFlags
			t.Errorf("the promoted cluster has the gap %+v", gap)
		}
	}
	return record, promotion.Log()
}

// wantOneRegionAtATime is stricter than the judge, which compares only the answers of one shard.
func wantOneRegionAtATime(t *testing.T, record *history.History) {
	t.Helper()
	lastOfEast, firstOfWest := history.Instant(0), history.Instant(math.MaxInt64)
	for _, call := range record.Calls {
		for _, read := range call.Reads {
			if strings.HasPrefix(read.Node, ofWest) {
				firstOfWest = min(firstOfWest, call.End)
			} else if read.Role == history.RolePrimary {
				lastOfEast = max(lastOfEast, call.Start)
			}
		}
	}
	if lastOfEast == 0 || lastOfEast > firstOfWest {
		t.Errorf("a primary of the first region answered a call from %v, and the second region one by %v", lastOfEast, firstOfWest)
	}
}

// wantNoFlags is stricter than the judge, which excuses the flag of any entity with an unknown event. Only two kinds of check may have to give
// their event up, which rightly flags its entities: one for a single node, which can't follow the switch, and one whose event becomes too late meanwhile.
func wantNoFlags(t *testing.T, record *history.History) {
	t.Helper()
	givenUpFrom := map[string]history.Instant{}
	for _, call := range record.Calls {
		if !call.SaveAfter || call.Writes[0].Status != history.Unknown {
			continue
		}
		event := record.Events[call.Writes[0].Event]
		if (call.Only == "" || call.End < record.Faults[0].Start) && record.WallMs(call.Start+switchLimit) < event.TimeMs+api.MaxLateness.Milliseconds() {
			continue
		}
		for _, entity := range history.EntityTypes {
			key := event.Key(entity)
			givenUpFrom[key] = min(cmp.Or(givenUpFrom[key], call.Start), call.Start)
		}
	}
	for _, call := range record.Calls {
		for _, read := range call.Reads {
			from, isGivenUp := givenUpFrom[read.Key]
			beginsAfterOwnEvent := len(call.Writes) > 0 && record.Events[call.Writes[0].Event].TimeMs < cmp.Or(read.FromMs, read.AtMs-read.Window.Milliseconds())
			if read.Incomplete && !beginsAfterOwnEvent && (!isGivenUp || call.End < from) {
				t.Fatalf("at %v, an answer is incomplete: %+v", call.End, read)
			}
		}
	}
}

// longestWithoutAnswers gives, for each route, the longest time between two checks that were answered.
func longestWithoutAnswers(record *history.History) map[string]time.Duration {
	answeredAt := map[string][]history.Instant{}
	for _, call := range record.Calls {
		if len(call.Reads) > 0 && call.Purpose == history.Traffic {
			answeredAt[call.Via] = append(answeredAt[call.Via], call.End)
		}
	}
	longest := map[string]time.Duration{}
	for via, times := range answeredAt {
		slices.Sort(times)
		for i := 1; i < len(times); i++ {
			longest[via] = max(longest[via], times[i]-times[i-1])
		}
	}
	return longest
}

func killANodeOfEachRegion(r *regions) {
	leader := r.Index(r.status().Catalog.Primary)
	r.awaitSeal(leader)
	must(r.t, r.Kill(leader))
	must(r.t, r.west.Kill(0))
}

func judgeSwitch(t *testing.T, sizes switchSizes, meanwhile func(*regions)) {
	record, printed := switchUnderLoad(t, sizes, meanwhile)
	if !strings.Contains(printed, nothingWasLost) {
		t.Errorf("the promotion printed:\n%s", printed)
	}
	record.RefusalLimit = switchLimit
	report := wantPromisesKept(t, "switched", record)
	t.Logf("%s: of %d calls, writes were refused for %v, and checks for %v", t.Name(), len(record.Calls), report.LongestRefusal, longestWithoutAnswers(record))
	wantNoFlags(t, record)
	pendingVia := map[string]bool{}
	for _, call := range record.Calls {
		if slices.ContainsFunc(call.Writes, func(w history.Write) bool { return w.Status == history.Pending }) {
			pendingVia[call.Via] = true
		}
	}
	if len(pendingVia) < 3 {
		t.Errorf("events were pending only by %v", slices.Sorted(maps.Keys(pendingVia)))
	}
}

func TestAJudgedSealedSwitch(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*regions){"with no fault": func(*regions) {}, "with a node of each region killed": killANodeOfEachRegion} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			judgeSwitch(t, switchSizes{shards: 6, toNodes: 3, toShards: 6}, meanwhile)
		})
	}
}

// sealFor begins a promotion, and returns once the standby has every seal and is yet to open.
func (r *leasedRegions) sealFor(west *cluster) *follow.Cluster {
	standby := west.loadArchive(transport.Config{}, r.dir, r.key, follow.Newest, true)
	must(r.t, standby.OutlastLease(r.t.Context(), func(time.Duration) {}))
	eventually(r.t, "every shard's seal", stepTimeout, func() bool {
		must(r.t, standby.Sync(r.t.Context()))
		return valueOf(standby.CountSealed(r.t.Context())) == 3
	})
	return standby
}

func TestASealedRegionServesAgainOnlyOnTheOperatorsWord(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := r.addStandby()
	r.sealFor(west)
	r.restart(0)
	r.wantNoService()
	r.refused("is sealed", "schema", "apply", withNewObject(t))
	if out := r.lately("release", "--standby-is-off"); !strings.Contains(out, "nothing was released") {
		t.Errorf("with the standby in reach, a release printed:\n%s", out)
	}
	r.awaitArchive()
	restored := start(t, dev.Options{Nodes: 1, NoInit: true})
	restored.lately("restore", r.dir, "--archive-key", r.key)
	restored.client = dial(t, restored.Addrs())
	restored.record(payment("restored", "c", 2, time.Now()))
	restored.want("c", "spend", 7, false)

	sealedFor := valueOf(west.Admin().Map(t.Context())).Lineage().ID
	must(t, west.Kill(0))
	r.awaitNote("lately release --standby-is-off", true)
	r.lately("release", "--standby-is-off")
	if err := r.timeline().UseSeal(t.Context(), sealedFor); !errors.Is(err, archive.ErrSealRevoked) {
		t.Errorf("after the release, the use of the seal gives %v", err)
	}
	r.record(payment("released", "c", 1, time.Now()))
	r.want("c", "spend", 6, true)

	r.awaitArchive()
	must(t, west.Restart(0))
	west.awaitReady()
	west.refused("holds no lease from this standby", "promote", r.dir, "--archive-key", r.key)
	must(t, west.Kill(0))

	// The first standby's claim doesn't stand in the way of the next.
	next := r.addStandby()
	next.lately("promote", r.dir, "--archive-key", r.key)
	r.awaitExits()
	next.client = dial(t, next.Addrs())
	next.want("c", "spend", 6, true)
}

func TestAStandbyThatIsLostDuringAReleaseIsReleasedByTheNext(t *testing.T) {
	r := startLeasedRegions(t, 1)
	r.sealFor(r.addStandby())
	r.cutOff.Store(r.Addrs()[0], afterOneCall)
	for range 2 {
		r.lately("release", "--standby-is-off")
	}
	r.record(payment("released", "c", 1, time.Now()))
	r.want("c", "spend", 6, true)
}

func TestNoReleaseLiftsASealFromWhichShardsHaveOpened(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := r.addStandby()
	r.sealFor(west)
	var shardsAreOpen atomic.Bool
	relay := west.relayCutting(func(path string) bool {
		isLastStep := strings.HasSuffix(path, "/finish-restore")
		shardsAreOpen.CompareAndSwap(false, isLastStep)
		return isLastStep
	})
	promotion := kafkatest.Spawn(t, command(t, relay, "promote", r.dir, "--archive-key", r.key))
	eventually(t, "the shards to open", stepTimeout, shardsAreOpen.Load)
	promotion.Kill()
	r.setRoutes(0, routes{archive: true})
	r.refused("its standby has been promoted", "release", "--standby-is-off")
	r.wantNoService()

	west.lately("promote", r.dir, "--archive-key", r.key)
	west.client = dial(t, west.Addrs())
	west.want("c", "spend", 5, true)
}

// A recovered catalog may lack a seal that the standby has used. The test only writes what that leaves in the archive.
func TestAReleaseFindsASealThatTheCatalogLacks(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := r.addStandby()
	standby := valueOf(west.Admin().Map(t.Context())).Lineage().ID
	must(t, west.Kill(0))
	must(t, r.timeline().UseSeal(t.Context(), standby))
	r.refused("its standby has been promoted", "release", "--standby-is-off")
}

func TestASealedRegionThatIsCutOffStaysSealed(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := r.addStandby()
	standby := r.sealFor(west)
	var answer health.Answer
	must(t, r.Admin().Call(t.Context(), http.MethodGet, "/v1/peer/report", nil, &answer))
	recovered := valueOf(r.Admin().Map(t.Context()))
	sealedFor := recovered.SealedFor
	recovered.SealedFor = 0
	if survey := health.NewSurvey(recovered, []*health.Answer{&answer}, time.Now()); !survey.HasSealFor(sealedFor) || survey.HasSealFor(sealedFor+1) {
		t.Error("without the catalog's seal, a survey doesn't find that of the shards")
	}
	r.setRoutes(0, routes{})
	r.refused("only the archive can show", "release", "--standby-is-off")
	r.wantNoService()

	must(t, r.Kill(0)) // since the promotion needs the node's path to the archive
	r.setRoutes(0, routes{archive: true})
	must(t, standby.Open(t.Context()))
	if out := west.lately("promote", r.dir, "--archive-key", r.key); !strings.Contains(out, nothingWasLost) {
		t.Errorf("though no old node has stopped, nothing was lost, but the promotion printed:\n%s", out)
	}
	west.client = dial(t, west.Addrs())
	west.want("c", "spend", 5, true)
}

// The standby has the seals, and the archive has yet to hear that the region serves again.
func TestAStandbyWhoseSealIsRevokedOpensOnlyOnTheOperatorsWord(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := r.addStandby()
	r.sealFor(west)
	must(t, r.timeline().RevokeSeal(t.Context(), valueOf(west.Admin().Map(t.Context())).Lineage().ID))
	follower := kafkatest.Spawn(t, west.command("standby", r.dir, "--archive-key", r.key))
	eventually(t, "the follower to find the revocation", stepTimeout, func() bool { return strings.Contains(follower.Log(), "has released this standby") })
	west.refused("has released this standby", "promote", r.dir, "--archive-key", r.key)
	west.lately("promote", r.dir, "--archive-key", r.key, "--old-region-is-off")
	west.client = dial(t, west.Addrs())
	west.want("c", "spend", 5, false)
}

func TestAnInterruptedSealedSwitchEndsByItselfAndCanBeSwitchedBack(t *testing.T) {
	r := startLeasedRegions(t, 1)
	r.lately("import", writeFile(t, "history.csv", historyOf(30, 3)))
	r.lately("erase", "card", "c1")
	west := start(t, dev.Options{Nodes: 1, NoInit: true, NodeArgs: archivingTo(r.link(0), r.key)})
	follow := func(standby *cluster) {
		follower := kafkatest.Spawn(t, standby.command("standby", r.link(0), "--archive-key", r.key, "--lease", "1h"))
		eventually(t, "the lease to be in force", stepTimeout, func() bool { return strings.Contains(follower.Log(), "holds a lease") })
	}
	follow(west)
	promotion := kafkatest.Spawn(t, west.command("promote", r.link(0), "--archive-key", r.key))
	r.awaitSeal(0)
	promotion.Kill()
	r.awaitExits()
	west.client = dial(t, west.Addrs())
	west.want("c", "spend", 5, true)
	if out := west.lately("promote", r.link(0), "--archive-key", r.key); !strings.Contains(out, nothingWasLost) {
		t.Errorf("the second run printed:\n%s", out)
	}
	west.awaitCondition(admin.Healthy)
	west.awaitArchive()

	east := start(t, dev.Options{Nodes: 1, NoInit: true})
	follow(east)
	west.lately("schema", "apply", withNewObject(t))
	west.record(payment("q", "c", 1, time.Now()))
	east.lately("promote", r.link(0), "--archive-key", r.key)
	west.awaitExits()
	east.client = dial(t, east.Addrs())
	east.want("c", "spend", 6, true)
	east.want("c1", "attempts", 0, true)
	jobs := valueOf(east.Admin().Jobs(t.Context()))
	if version := valueOf(east.Admin().Schema(t.Context())).Version; version != 2 || len(jobs) != 1 || !jobs[0].Done {
		t.Errorf("after two switches, the schema has version %d, and the imports are %+v", version, jobs)
	}
}

func TestAStreamAndAnImportGoOnAfterASealedSwitch(t *testing.T) {
	t.Parallel()
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := start(t, dev.Options{Nodes: 1, Shards: 3, NodeArgs: archivingTo(dir, key)})
	r := &regions{judgedRun: &judgedRun{cluster: east}, west: start(t, dev.Options{Nodes: 1, NoInit: true}), archiveArgs: []string{dir, "--archive-key", key}}
	r.follow()
	s, both := streamTo(east), slices.Concat(r.west.Addrs(), east.Addrs())
	s.client = dial(t, both)
	kafkatest.Spawn(t, command(t, both, s.consumeArgs("--absent=device_id,merchant_id")...))
	s.produce(100)
	s.wantAll(true)

	const imported = 100_000
	importArgs := []string{"import", writeFile(t, "history.csv", strings.ReplaceAll(historyOf(imported, 1), ",c0", ",imported"))}
	importer := kafkatest.Spawn(t, east.command(importArgs...))
	eventually(t, "the import's first events", stepTimeout, func() bool {
		return ask(t, s.client, lately.Question{Entity: "card", Key: "imported", Object: "attempts", Window: time.Hour}).Value > 0
	})
	_ = importer.Process.Signal(syscall.SIGSTOP) // it may have ended
	promotion := kafkatest.Spawn(t, r.west.command(append([]string{"promote"}, r.archiveArgs...)...))
	east.awaitSeal(0)
	_ = importer.Process.Signal(syscall.SIGCONT)
	s.produce(100)
	<-promotion.Exited
	east.awaitExits()
	importer.Kill()
	r.west.lately(importArgs...)
	s.produce(100)
	s.wantAll(true)
	s.want("imported", "attempts", imported, true)
}

func TestOnlyTheShardsWhoseSealsAreLostHaveAGap(t *testing.T) {
	r := startLeasedRegions(t, 1)
	west := r.addStandby()
	spared, other := valueOf(r.client.Locate(t.Context(), "card", "c")).Shard, "d"
	for valueOf(r.client.Locate(t.Context(), "card", other)).Shard == spared {
		other += "d"
	}
	must(t, west.Admin().EndLease(t.Context(), lease.Min))
	must(t, r.timeline().Claim(t.Context(), valueOf(west.Admin().Map(t.Context())).Lineage().ID))
	r.awaitSeal(0)
	r.wantNoService()
	r.awaitArchive()
	must(t, r.Kill(0))
	cutLogs(t, r.dir, r.key, spared, codec.KindSeal)

	if out := west.lately("promote", r.dir, "--archive-key", r.key); !strings.Contains(out, "had sealed 1 of 3 shards") || !strings.Contains(out, "lately vouch") {
		t.Errorf("the promotion printed:\n%s", out)
	}
	west.client = dial(t, west.Addrs())
	west.want("c", "spend", 5, true)
	west.want(other, "spend", 0, false)
	west.lately("vouch")
	west.want("c", "spend", 5, true)
}

func TestARegionOfTheLastReleaseSealsItselfForAStandbyOfThisOne(t *testing.T) {
	dir, key := t.TempDir(), archiveKeyFile(t, "a")
	east := startReleased(t, released(t, devtest.LastRelease), dev.Options{Nodes: 1, NodeArgs: archivingTo(dir, key)})
	r := &regions{judgedRun: &judgedRun{cluster: east}, west: start(t, dev.Options{Nodes: 1, NoInit: true}), archiveArgs: []string{dir, "--archive-key", key}}
	east.record(payment("p", "c", 5, time.Now()))
	r.follow()
	if !strings.Contains(r.follower.Log(), "holds a lease") {
		t.Fatal("the region takes no lease from a standby of this release")
	}
	if out := r.west.lately(append([]string{"promote"}, r.archiveArgs...)...); !strings.Contains(out, "had sealed every shard") {
		t.Errorf("the promotion printed:\n%s", out)
	}
	east.awaitExits()
	r.west.client = dial(t, r.west.Addrs())
	r.west.want("c", "spend", 5, true)
}
