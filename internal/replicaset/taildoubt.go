package replicaset

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/tail"
)

// If two holders have lost their memory, or one has and the other is away, pending events may be lost. The shard's mark then comes
// only with a primary's entry, up to MayMissFor later. Until it has applied that, each copy makes its answers incomplete by itself.

// mayLackPending returns the View's MayLackPending.
func (h *Host) mayLackPending(g *group) bool {
	if g.id == shardmap.Catalog || h.shards.Restoring {
		return false
	}
	if l := g.ledTail(); l != nil {
		return !l.rescue.isSettled && !l.epoch.IsRecovery() && !h.rulesOutLoss(g, l)
	}
	roster, voters := g.tail.roster, g.copy.Membership()
	isLost := func(listed uint64) bool {
		present := h.holderOn(tail.Holder(listed).Node())
		return present != 0 && !present.IsIn(roster)
	}
	return slices.ContainsFunc(roster, isLost) && !tail.RulesOutLoss(voters, roster, func(listed tail.Holder) bool { return h.holderOn(listed.Node()) == listed })
}

// holderOn returns the name of a node's memory, or zero if the node is silent or stopping.
func (h *Host) holderOn(id shardmap.NodeID) tail.Holder {
	if id == h.self {
		return h.tails.Holder()
	}
	if i, isKnown := h.findPeer(id); isKnown && h.alive(h.peers[i]) && !h.peers[i].gone && !h.findsSilent(id) {
		return h.peers[i].last.Holder
	}
	return 0
}

// followAppliedRoster is called while no task has the copy's shard, so it doesn't wait for that.
func (h *Host) followAppliedRoster(g *group) {
	if g.machine == nil || g.machine.Shard == nil {
		return
	}
	if roster := g.machine.Shard.Roster(); !slices.Equal(roster, g.tail.roster) {
		g.tail.roster, g.isSteady = roster, false
	}
}
