package replicaset

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// A hot shard can fill the link of whichever node leads it. So a node that becomes late just after it has taken shards from a slow
// one blames their load, and not itself. It keeps those shards and its own, since a handover would only make the next node late.
// So does a node that fills its cores while it leads in another's place. Its peers have taken as many shards, and are nearly as busy.
const (
	// Lateness is put down to the inherited shards if it begins within lateAfterTakeover, and until it has paused for as long.
	lateAfterTakeover = 4 * time.Second
	// maxExcuse bounds that, since a fault of the node may have begun at the same moment.
	maxExcuse = time.Minute
	// A node that is stopped for a third of the time, or shares a core with another program, gets less than busyCores of its cores.
	busyCores = 0.75
)

// inheritedLoad tracks the lateness that has followed a slow node's shards to this one.
type inheritedLoad struct {
	// takenAt is when the node last took a slow node's shard, and lateAt when its lateness was last excused. Either may be zero.
	takenAt, lateAt replica.Instant
	// stalledAt is when a step last came late. No shard causes that on a node with CPU to spare.
	stalledAt replica.Instant
	// By measuredAt, the process had used cpuTime of each core. isBusy is about the time before that.
	measuredAt replica.Instant
	cpuTime    time.Duration
	isBusy     bool
}

// SampleCPUTime calls read, at most once in a heartbeat, for the CPU time that the process has used so far, divided by its cores.
func (h *Host) SampleCPUTime(read func() time.Duration) {
	if l := &h.inherited; h.now.Mono-l.measuredAt >= beatInterval {
		cpuTime := read()
		l.isBusy = float64(cpuTime-l.cpuTime) > busyCores*float64(h.now.Mono-l.measuredAt)
		l.measuredAt, l.cpuTime = h.now.Mono, cpuTime
	}
}

// standsIn reports whether the copy leads a shard that prefers another primary.
func (g *group) standsIn() bool {
	return g.id != shardmap.Catalog && g.view != nil && g.view.Leads && !g.isPreferred()
}

func (g *group) isPreferred() bool {
	return slices.Index(g.host.shards.Group(g.id).Want, g.host.self) == 0
}

// noteTakeover is called when a copy begins to lead.
func (h *Host) noteTakeover(g *group) {
	isSlowPeer := func(id shardmap.NodeID) bool { return id != h.self && h.health(id).Slow }
	if g.work.inherited = !g.isPreferred() && slices.ContainsFunc(g.copy.Voters(), isSlowPeer); g.work.inherited {
		h.inherited.takenAt = h.now.Mono
	}
}

// noteLateness makes the node count as slow, unless inherited shards explain its lateness.
func (h *Host) noteLateness(cause replica.Slowness) {
	l, now := &h.inherited, h.now.Mono
	if cause == replica.AnswersLate && l.isBusy && !h.slow() && slices.ContainsFunc(h.groups, (*group).standsIn) {
		return
	}
	stalls := !l.isBusy && now-l.stalledAt < probingLasts
	if l.takenAt != 0 && !stalls && now-max(l.takenAt, l.lateAt) < lateAfterTakeover && now-l.takenAt < maxExcuse && !h.slow() {
		l.lateAt = now
		return
	}
	h.extendSlowPeriod(cause)
}

// keepsInherited reports whether a shard must not go back to its preferred primary yet.
func (h *Host) keepsInherited(g *group) bool {
	return g.work.inherited && h.inherited.lateAt != 0 && h.now.Mono-h.inherited.lateAt < lateAfterTakeover
}
