package backfill

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/latelydb/lately/internal/archive"
	"github.com/latelydb/lately/internal/archive/crosscheck"
	"github.com/latelydb/lately/internal/archive/follow"
	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/catalog"
	"github.com/latelydb/lately/internal/cluster/health"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// switchSealed is a planned move to the standby, which may open no gap.
func (r *region) switchSealed() {
	r.shipAll()
	r.feedStandby()
	for shard := range r.standby.built.copies {
		answer, err := r.standby.built.Query(r.t.Context(), shard, codec.FollowQuery())
		r.must(err)
		if state, _ := codec.ParseFollowState(answer); state.AwaitsImport {
			return // as lately promote does
		}
	}
	before, lineage := r.status().Gaps, r.index
	r.everywhere(codec.Seal{For: lineage, MapVersion: 1}.Command())
	r.shipAll()
	r.feedStandby()
	r.takeOver(r.standby, lineage, follow.Newest)
	r.t.Logf("%d: sealed switch to %d shards", r.now, len(r.copies))
	for _, gap := range r.status().Gaps {
		comesWithTime := gap.Code == api.WhyStreamBehind.Code() || gap.Code == api.WhyNotLoaded.Code()
		if !comesWithTime && !slices.ContainsFunc(before, func(g admin.Gap) bool { return g.Code == gap.Code && g.Source == gap.Source }) {
			r.t.Fatalf("a sealed switch has opened %+v", gap)
		}
	}
}

// volumes are the shards at one moment, at which the archive had all of their logs.
type volumes struct {
	backup
	ends []replica.Base
}

// workAfterSnapshot returns the cluster as it was before some steps, of which the archive has a part.
func (r *region) workAfterSnapshot() volumes {
	r.shipAll()
	old := volumes{backup: r.backUp()}
	for _, n := range r.nodes {
		old.ends = append(old.ends, n.end)
	}
	r.t.Logf("%d: snapshot", r.now)
	r.pass(second)
	outer := r.afterKill
	r.erasures, r.revisions, r.afterKill = nil, nil, r.shipSome
	steps := []func(){r.sendLive, r.sendLive, r.sendLive, r.importFile, r.importFile, r.repairPeriod, r.repairCard, r.eraseOne, r.eraseOne, r.loadSomeTable, r.changeObjects, r.fill}
	for range r.random.IntN(5) {
		steps[r.random.IntN(len(steps))]()
		[]func(){r.wait, r.wait, r.shipSome, r.feedStandby}[r.random.IntN(4)]()
	}
	r.afterKill = outer
	r.stream.beforeRestore()
	return old
}

// spreadSchema is the catalog's work, or the operator's after the restore of a backup. Shards may have lost several versions.
func (r *region) spreadSchema() {
	if later := r.tables["later"]; later != nil {
		later.addedAt = r.now
	}
	r.useSchema(r.codec.Schema())
	r.everywhere(codec.SchemaInForce(r.codec.Schema().Version))
}

// afterLoss repeats the erasures, as every command that loses data tells its operator to do first.
func (r *region) afterLoss() {
	r.spreadSchema()
	r.undone, r.revisions, r.vouchIsDue = append(r.undone, r.revisions...), nil, true
	r.check(false)
	for _, erase := range r.erasures {
		erase()
	}
}

func (r *region) restoreBackup() {
	old := r.workAfterSnapshot()
	r.onApply = nil
	r.restore(old.backup)
	r.t.Logf("%d: restore of a backup", r.now)
	r.beginArchive()
	r.afterLoss()
}

// restoreFullCatalog moves to new nodes after imports have filled the catalog, and a repair has followed.
func (r *region) restoreFullCatalog() {
	const filler = "filler "
	for full := false; !full; r.serial++ {
		job := admin.Job{Name: fmt.Sprint(filler, r.serial), Note: make([]byte, catalog.MaxNoteBytes)}
		reply, err := catalog.ParseReply(r.catalog.Apply(catalog.Command{Job: &job}.Encode(), r.now))
		r.must(err)
		full = reply.Err != nil
	}
	outer := r.afterKill
	r.onApply, r.afterKill = nil, nil
	r.repairOnce(codec.Period{From: r.now - hour, To: r.now - 20*minute})
	r.afterKill = outer
	r.stream.beforeRestore()
	r.restore(r.backUp())
	r.startCatalog(slices.DeleteFunc(r.jobs(), func(job admin.Job) bool { return strings.HasPrefix(job.Name, filler) }))
	r.beginArchive()
	r.erasures, r.revisions = nil, nil
	r.afterLoss()
}

// loseRegion promotes the standby, or restores the archive's newest state or an earlier one.
func (r *region) loseRegion() {
	old := r.workAfterSnapshot()
	switch r.random.IntN(3) {
	case 0:
		r.feedStandby()
		r.takeOver(r.standby, 0, r.standby.Status().Oldest)
		r.t.Logf("%d: promotion", r.now)
		r.afterLoss()
	case 1:
		r.restoreArchive(follow.Newest, false)
	default:
		r.shipAll()
		r.restoreArchive(r.between(old.began, r.now), true)
	}
}

// restoreArchive leaves the erasures to the restore, if the archive is whole.
func (r *region) restoreArchive(until int64, isWhole bool) {
	f := r.newFollower(until)
	r.catchUp(f)
	later, err := f.LaterErasures(r.t.Context())
	r.must(err)
	r.takeOver(f, 0, f.Status().Oldest)
	r.t.Logf("%d: restore of the archive as of %d, with %+v", r.now, until, later)
	r.spreadSchema()
	for _, repeat := range later.Requests {
		r.eraseBy(repeat.Within(r.codec.Schema()))
	}
	if isWhole && !later.MayLackSome {
		r.erasures = nil
	}
	r.afterLoss()
}

// survivors draws one shard, or all of them.
func (r *region) survivors() []*shippingNode {
	if r.chance(2) {
		return r.nodes
	}
	return r.nodes[r.random.IntN(len(r.nodes)):][:1]
}

// loseMajority leaves some shards only an old copy. The plan of the recovery must send its operator to the archive if that has more.
func (r *region) loseMajority() {
	old, survivors := r.workAfterSnapshot(), r.survivors()
	var plan admin.RecoveryPlan
	for _, n := range survivors {
		end := old.ends[n.shard]
		plan.Recoveries = append(plan.Recoveries, admin.Recovery{
			Shard: shardmap.ShardID(n.shard), Remedy: admin.Promote, EndEpoch: uint64(end.Epoch), EndIndex: uint64(end.Index), Stamp: time.UnixMilli(end.Stamp),
		})
	}
	r.must(crosscheck.NoteArchivedLoss(r.t.Context(), r.timeline(), r.shardMap(), &plan))
	best := health.RankSources(plan)[0].Command
	hasMore := slices.ContainsFunc(survivors, func(n *shippingNode) bool {
		return n.archived().Compare(archive.PositionOf(old.ends[n.shard].Position)) > 0
	})
	if hasMore != strings.HasPrefix(best, "lately restore") {
		r.t.Fatalf("the plan prefers %q; the archive has more than the survivors: %v", best, hasMore)
	}
	if hasMore && r.chance(2) {
		r.restoreArchive(follow.Newest, false)
	} else {
		r.acceptLoss(old, survivors)
	}
}

func (r *region) acceptLoss(old volumes, survivors []*shippingNode) {
	for _, n := range survivors {
		end := old.ends[n.shard]
		n.start(replica.Position{Epoch: end.Epoch.BeforeRecoveryBy(1) + 1, Index: end.Index})
		r.recoverFrom(n.shard, old.pages[n.shard])
		r.t.Logf("%d: recovery of shard %d", r.now, n.shard)
	}
	r.standby = nil
	r.afterLoss()
}

// rollBack puts all volumes back to a snapshot, which may be from before a recovery. The nodes serve unless the archive stops them.
func (r *region) rollBack() {
	old := r.workAfterSnapshot()
	if outer := r.afterKill; r.chance(2) {
		r.afterKill = r.shipSome // after a switch, the snapshot would be another cluster's
		r.acceptLoss(old, r.survivors())
		r.afterKill = outer
	}
	r.sendLive()
	r.shipAll()
	m, held := r.shardMap(), false
	var shards []shardmap.ShardID
	var writers []shardmap.NodeID
	for shard, node := range m.Nodes {
		shards, writers = append(shards, shardmap.ShardID(shard)), append(writers, node.ID)
	}
	check := crosscheck.NewRollbackCheck(shards, r.now)
	ends, err := r.timeline().LogEnds(r.t.Context(), writers, shards, r.now)
	r.must(err)
	check.SetArchived(ends, func(holds bool) { held = holds })
	for shard, end := range old.ends {
		r.goBackTo(shard, old.pages[shard])
		end.Index++
		check.Applied(shards[shard], []replica.Entry{{Position: end.Position, Stamp: r.now}})
	}
	r.t.Logf("%d: rollback", r.now)
	if _, stops := check.Verdict(func(shardmap.ShardID) bool { return true }); stops && held {
		r.restoreArchive(follow.Newest, true)
	}
}
