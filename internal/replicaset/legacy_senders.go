package replicaset

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
	"github.com/latelydb/lately/internal/tail"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Under RulesV6 a roster listed senders, and a pending event was only in the heaps of its primary and of one secondary. A node that stopped
// cleanly wrote those to its log, from where they become debts. So the first primary that finds such a roster marks its shard, unless its
// voters' stops have kept every event. It then replaces the roster.

// listsSenders reports whether a shard may have had pending events under RulesV6, and has no roster of holders yet.
func listsSenders(roster codec.Roster, settledAt int64) bool {
	return settledAt != 0 && slices.ContainsFunc(roster, isSender)
}

func isSender(id uint64) bool { return tail.Holder(id).Node() == 0 }

// noteWholeStop takes the word of a stop's record that the node has lost no event of a shard.
func (h *Host) noteWholeStop(id shardmap.ShardID) {
	if g := h.group(id); g != nil {
		_, _, _, end := g.copy.Indexes()
		g.tail.stoppedBefore = end.Index + 1
	}
}

// hasWholeStop believes that only if the node can't have run again, and then gone back to a snapshot of that stop.
func (g *group) hasWholeStop() bool {
	return g.tail.stoppedBefore != 0 && !g.copy.MayHaveMissed(g.tail.stoppedBefore)
}

// wholeStops returns the shards for which the next start needs that word again.
func (h *Host) wholeStops() (ids []shardmap.ShardID) {
	for _, g := range h.groups {
		if g.hasWholeStop() && listsSenders(g.tail.roster, g.machine.Shard.SettledAt()) {
			ids = append(ids, g.id)
		}
	}
	return ids
}

// stopsRuleOutLoss reports whether the voters that have reported such a stop have every event. Two voters had each, if its sender left
// deposits. Two voters of a shard that wants more don't count, since the second may have been the third.
func (h *Host) stopsRuleOutLoss(g *group, voters replica.Membership, roster codec.Roster) bool {
	others := 0
	for _, id := range voters.Voters {
		if !slices.ContainsFunc(g.tail.reports.all, func(r tailReport) bool { return r.from == id && r.hasWholeStop }) {
			others++
		}
	}
	hadTwo := len(voters.Voters) > 2 || len(voters.Voters) == 2 && len(h.shards.Group(g.id).Want) == 2
	return others == 0 || others == 1 && hadTwo && roster.Without(codec.Roster{codec.Anyone}).AllDeposit()
}
