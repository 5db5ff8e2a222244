package daemon

import (
	"testing"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

func TestOnlyALastingWaitMakesANodeUnready(t *testing.T) {
	const behind = string(replica.WaitForCatchUp)
	voter, learner := []shardmap.NodeID{1, 2, 3}, []shardmap.NodeID{2, 3, 4}
	r := &readiness{self: 1, opened: &shardmap.Map{Shards: []shardmap.Shard{{Have: voter}, {Have: voter}}}}
	now := time.Unix(0, 0)
	var peers []admin.PeerReport
	// watch shows the node a state of its two copies for some seconds, and checks the last verdict.
	watch := func(what string, seconds int, first, second admin.CopyReport, ready, settling bool) {
		t.Helper()
		first.Shard, second.Shard = 0, 1
		report := admin.Report{Copies: []admin.CopyReport{first, second}, Peers: peers}
		got := false
		for range seconds {
			now = now.Add(time.Second)
			got = r.update(now, first.Wait == "" && second.Wait == "", &report)
		}
		if got != ready || report.Copies[0].Settling != settling {
			t.Errorf("%s: ready %v, and the first copy settling %v", what, got, report.Copies[0].Settling)
		}
	}
	well, lagging := admin.CopyReport{Epoch: 1, Voters: voter}, admin.CopyReport{Epoch: 1, Voters: voter, Wait: behind}

	watch("just started", 1, lagging, well, false, false)
	watch("not yet caught up all at once", 1, well, lagging, false, false)
	watch("caught up", 10, well, well, true, false)
	for range 10 {
		now = now.Add(time.Second)
		r.staysWell(now)
	}
	watch("behind for a moment after a long rest", 1, lagging, well, true, false)
	watch("caught up", 1, well, well, true, false)
	for range 10 {
		watch("busy", 2, lagging, well, true, false)
		watch("busy", 2, well, lagging, true, false)
	}
	applying := lagging
	for range 60 {
		applying.Applied++
		watch("always behind at a peak", 1, applying, well, true, false)
	}
	watch("left behind", 6, applying, well, false, false)
	applying.Applied++
	watch("on its way back", 1, applying, well, false, false)
	watch("caught up", 1, well, well, true, false)
	peers = []admin.PeerReport{{ID: 2, SilentMs: 2000}, {ID: 3}}
	watch("in a failover", 1, lagging, well, true, false)
	peers[1].SilentMs = 2000
	watch("cut off", 1, lagging, well, false, false)
	peers = nil
	watch("caught up again", 1, well, well, true, false)
	watch("after a handover", 1, admin.CopyReport{Epoch: 2, Voters: voter, Wait: behind}, well, true, true)
	for epoch := range uint64(4) {
		watch("in endless elections", 1, admin.CopyReport{Epoch: 3 + epoch, Voters: voter, Wait: behind}, well, epoch < 3, epoch < 3)
	}
	watch("making a copy", 60, admin.CopyReport{Epoch: 9, Voters: learner, Wait: behind}, well, true, false)
	watch("its new copy votes", 1, admin.CopyReport{Epoch: 9, Voters: voter, Wait: behind}, well, true, true)

	r = &readiness{self: 1, opened: &shardmap.Map{Shards: []shardmap.Shard{{Have: learner}, {Have: learner}}}}
	watch("a new node's first copies vote", 1, lagging, lagging, false, true)
}

func TestANodeThatHasCaughtUpAwaitsItsPrimariesBriefly(t *testing.T) {
	m := &shardmap.Map{Shards: []shardmap.Shard{{Want: []shardmap.NodeID{1, 2, 3}}, {Want: []shardmap.NodeID{2, 1, 3}}}}
	type look struct {
		after         time.Duration
		leads, awaits bool
		wasAway       bool
	}
	for name, looks := range map[string][]look{
		"it gets them, and loses them later": {{0, false, true, false}, {time.Second, true, false, false}, {2 * time.Second, false, false, false}},
		"it was frozen":                      {{0, true, false, false}, {time.Minute, false, true, true}},
		"it never gets them":                 {{0, false, true, false}, {unreadyAfter - 1, false, true, false}, {unreadyAfter, false, false, false}},
	} {
		r := &readiness{self: 1, opened: m}
		for _, l := range looks {
			now, report := time.Unix(0, 0).Add(l.after), admin.Report{Copies: []admin.CopyReport{{Shard: 0, Leads: l.leads}, {Shard: 1}}}
			if l.wasAway {
				r.update(now, false, &admin.Report{Copies: []admin.CopyReport{{Shard: 0, Voters: m.Shards[0].Want, Wait: string(replica.WaitForCatchUp)}}})
			}
			if ready := r.update(now, true, &report); !ready || r.awaitsPrimaries(now, m, &report) != l.awaits {
				t.Errorf("%s: wrong at %+v", name, l)
			}
		}
	}
}
