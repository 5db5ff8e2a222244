package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// Heartbeats can flow while a node's real work doesn't. This file judges that work: applying entries, committing them, getting the
// map, and taking new connections. A node that fails at one of the last three while its peers don't counts as slow (slow.go), and
// hands its shards over. Trouble that its peers share moves nothing. journal/judging-a-node-by-its-work.md has the reasons.
const (
	// applyStall is how long a task may take before its copy stops leading.
	applyStall = 3500 * time.Millisecond
	// A primary's commits are overdue once they have lagged by overdueLag for overdueFor.
	overdueLag, overdueFor = 2 * replica.LateCommit, time.Second
	// lateCommitShows is how long heartbeats tell of a late commit or fsync.
	lateCommitShows = 2 * time.Second
	// mapWait allows for one fetch of the map that times out, and another.
	mapWait = 4 * time.Second
	// A peer whose port is in doubt is dialed every dialGap, and failedDials in a row count against it.
	dialGap, failedDials = 500 * time.Millisecond, 2
)

// nodeWork is what a node knows about its own work.
type nodeWork struct {
	lateUntil replica.Instant
	// Most peers have had a newer map than mapVersion since mapBehindSince, unless that is zero.
	mapVersion     uint64
	mapBehindSince replica.Instant
	// portInDoubt says that some peer has failed to dial this node, or that its commits were late.
	portInDoubt bool
}

// copyWork is the same for one copy.
type copyWork struct {
	// taskAt is when its last task began. Its commits have lagged by overdueLag since laggingSince, unless that is zero.
	taskAt, laggingSince replica.Instant
	// inherited says that the copy last began to lead in place of a slow node.
	inherited bool
}

// portTest tracks the dials that test whether a peer takes new connections.
type portTest struct {
	running  bool
	failures int
	nextAt   replica.Instant
}

func (h *Host) judgeWork() {
	if since := h.disk.waitingSince; since != 0 && h.now.Mono-since > replica.LateCommit {
		h.work.lateUntil = h.now.Mono + lateCommitShows
	}
	for _, g := range h.groups {
		h.judgeApplying(g)
		h.judgeCommits(g)
	}
	h.judgeMap()
	h.judgePorts()
}

// isStuck reports whether the copy's task has taken too long, as when a read of the disk hangs.
func (g *group) isStuck() bool {
	return g.applying && g.host.now.Mono-g.work.taskAt > applyStall+g.host.grace()
}

// judgeApplying has a stuck primary resign. It can't hand over, since that needs its whole log applied.
func (h *Host) judgeApplying(g *group) {
	couldLead := func(id shardmap.NodeID) bool { return id != h.self && h.health(id).Fit }
	if g.isStuck() && g.view.Leads && slices.ContainsFunc(g.copy.Voters(), couldLead) {
		g.copy.Resign()
		h.beatAt = h.now.Mono // so that the next primary hears that this node is behind, and doesn't hand the shard back
	}
}

// judgeCommits blames this node for a shard's late commits only if the other voters' own commits and disks are prompt.
func (h *Host) judgeCommits(g *group) {
	lag, now, w := g.copy.CommitLag(), h.now.Mono, &g.work
	if lag > replica.LateCommit {
		h.work.lateUntil = now + lateCommitShows
	}
	isPrompt := func(id shardmap.NodeID) bool { return !h.peer(id).last.CommitsLate }
	switch {
	case lag <= overdueLag+h.grace() || !g.copy.OthersSuffice(isPrompt):
		w.laggingSince = 0
	case w.laggingSince == 0:
		w.laggingSince = now
	case now-w.laggingSince >= overdueFor:
		h.noteLateness(replica.CommitsLate)
	}
}

// judgeMap finds a node that hears of a newer map and can't get it. Its primaries would log no new schema, and so refuse all events.
func (h *Host) judgeMap() {
	w, version := &h.work, h.shards.Version
	switch {
	case !h.mostPeersSay(func(b *Heartbeat) bool { return b.MapVersion > version }):
		w.mapBehindSince = 0
	case w.mapBehindSince == 0 || w.mapVersion != version:
		w.mapBehindSince, w.mapVersion = h.now.Mono, version
	}
}

// hasOldMap needs no probation, since it can be measured as well without primaries.
func (h *Host) hasOldMap() bool {
	return h.work.mapBehindSince != 0 && h.now.Mono-h.work.mapBehindSince > mapWait+h.grace()
}

// DoubtPort reports that a client has failed to get through to a peer. The node then tests that peer until a dial works.
func (h *Host) DoubtPort(id shardmap.NodeID) {
	if i, known := h.findPeer(id); known {
		t := &h.peers[i].port
		t.failures, h.tickAt = max(t.failures, 1), h.now.Mono
	}
}

// judgePorts starts the test dials that are due. One peer that can't dial a node may be at fault itself, so that node has all its
// peers try, and goes by what most of them find.
func (h *Host) judgePorts() {
	// Commits that are late because large packets are lost show only while the node leads. Padded dials go on showing that loss.
	h.work.portInDoubt = h.slowness() == replica.CommitsLate
	for _, p := range h.peers {
		t := &p.port
		if !h.alive(p) {
			t.failures = 0
			continue
		}
		h.work.portInDoubt = h.work.portInDoubt || p.last.CannotDialYou
		if (t.failures > 0 || p.last.PortInDoubt) && !t.running && h.now.Mono >= t.nextAt {
			t.running, t.nextAt = true, h.now.Mono+dialGap
			h.out.TestDials = append(h.out.TestDials, p.id)
		}
	}
	if h.mostPeersSay(func(b *Heartbeat) bool { return b.CannotDialYou && !b.PortInDoubt }) {
		h.extendSlowPeriod(replica.TakesNoConnections)
	}
}

// Dialed takes the outcome of one of the Output's TestDials.
func (h *Host) Dialed(id shardmap.NodeID, worked bool) {
	if i, known := h.findPeer(id); known {
		t := &h.peers[i].port
		if t.running, t.failures = false, t.failures+1; worked {
			t.failures = 0
		}
	}
}
