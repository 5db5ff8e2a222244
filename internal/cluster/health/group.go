package health

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/replica"
)

// group is what the survey shows of one shard or of the catalog.
type group struct {
	*Survey
	shardmap.Shard
	id      shardmap.ShardID
	held    []copyAt
	primary *copyAt // nil unless one serves
	voters  []shardmap.NodeID
}

func (s *Survey) group(id shardmap.ShardID) *group {
	g := &group{Survey: s, Shard: s.m.Group(id), id: id, held: s.copies[id]}
	g.voters = g.Have
	for i, c := range g.held {
		if c.Serving && (g.primary == nil || c.Epoch > g.primary.Epoch) {
			g.primary, g.voters = &g.held[i], c.Voters
		}
	}
	// The map misses changes made while the catalog was down.
	if best, ok := g.furthest(); ok && g.primary == nil && len(best.Voters) > 0 {
		asNewAsMap := best.EndEpoch > g.HaveEpoch || (best.EndEpoch == g.HaveEpoch && best.EndIndex >= g.HaveIndex)
		if asNewAsMap {
			g.voters = best.Voters
		}
	}
	return g
}

// furthest gives the copy whose log ends last, and of equals a trusted one.
func (g *group) furthest() (copyAt, bool) {
	if len(g.held) == 0 {
		return copyAt{}, false
	}
	rank := func(c copyAt) []uint64 {
		if c.Trusted {
			return []uint64{c.EndEpoch, c.EndIndex, 1}
		}
		return []uint64{c.EndEpoch, c.EndIndex, 0}
	}
	return slices.MaxFunc(g.held, func(a, b copyAt) int { return slices.Compare(rank(a), rank(b)) }), true
}

func (g *group) copyOn(node shardmap.NodeID) *admin.CopyReport {
	for _, c := range g.held {
		if c.node == node {
			return c.CopyReport
		}
	}
	return nil
}

// votersThat gives the voters whose copy, which is nil if none was reported, passes the test.
func (g *group) votersThat(test func(shardmap.NodeID, *admin.CopyReport) bool) []shardmap.NodeID {
	return slices.DeleteFunc(slices.Clone(g.voters), func(id shardmap.NodeID) bool { return !test(id, g.copyOn(id)) })
}

// working gives the voters that do their part.
func (g *group) working() []shardmap.NodeID {
	return g.votersThat(func(id shardmap.NodeID, c *admin.CopyReport) bool {
		return c != nil && c.Trusted && c.Wait == "" && g.answers[id].canServe() && (!g.answers[id].Outgrown || c.Leads || g.id == shardmap.Catalog)
	})
}

// needsLaggard reports whether commits depend on a voter that is still catching up. Another such voter is no substitute for one with an
// annex, since no annex can begin after entries that are only in this one's.
func (g *group) needsLaggard(node shardmap.NodeID) bool {
	c := g.copyOn(node)
	if c == nil || !c.Trusted || g.isMajority(len(g.working())) {
		return false
	}
	return c.HasAnnex || !g.isMajority(len(g.voters)-len(g.absent())-1)
}

// awaitedLoads gives the voters that are loading a checkpoint and have no annex, if the primary has entries that can't commit without one of them.
func (g *group) awaitedLoads() []shardmap.NodeID {
	loading := g.votersThat(func(_ shardmap.NodeID, c *admin.CopyReport) bool {
		return c != nil && c.Wait == string(replica.WaitForPages) && !c.HasAnnex
	})
	if g.primary.Applied == g.primary.EndIndex || g.isMajority(len(g.voters)-len(g.absent())-len(loading)) {
		return nil
	}
	return loading
}

// brokenLinkWithout names the ends of a broken link, if such links keep each of the other working voters from a majority.
func (g *group) brokenLinkWithout(node shardmap.NodeID) (link []string) {
	rest := slices.DeleteFunc(g.working(), func(id shardmap.NodeID) bool { return id == node })
	for _, candidate := range rest {
		reached := 0
		for _, other := range rest {
			if g.hearsNothing(candidate, other) || g.hearsNothing(other, candidate) {
				link = g.names([]shardmap.NodeID{min(candidate, other), max(candidate, other)})
			} else {
				reached++
			}
		}
		if g.isMajority(reached) {
			return nil
		}
	}
	return link
}

// hearsNothing reports whether a node that answered has heard nothing from a peer for longer than a failover.
func (g *group) hearsNothing(node, peer shardmap.NodeID) bool {
	return slices.ContainsFunc(g.answers[node].Peers, func(p admin.PeerReport) bool { return p.ID == peer && p.SilentMs > failoverTime.Milliseconds() })
}

// onlyPossiblePrimary gives the one working voter that trusts its clock, if the others don't.
func (g *group) onlyPossiblePrimary() (shardmap.NodeID, bool) {
	trusted := slices.DeleteFunc(g.working(), func(id shardmap.NodeID) bool { return g.answers[id].ClockInDoubt })
	if len(trusted) != 1 {
		return 0, false
	}
	return trusted[0], true
}

// settling gives the voters that are expected to do their part in a moment, after a planned change.
func (g *group) settling() []shardmap.NodeID {
	return g.votersThat(func(id shardmap.NodeID, c *admin.CopyReport) bool {
		return c != nil && c.Settling && (!c.Trusted || c.Wait != "") && g.answers[id].canServe() && !g.answers[id].Outgrown
	})
}

// lacksCopy is false while the catalog grows past the usual number of copies with its cluster.
func (g *group) lacksCopy() bool { return len(g.working())+len(g.settling()) < g.copiesNeeded() }

func (g *group) copiesNeeded() int { return min(len(g.Want), max(len(g.voters), placement.Copies)) }

func (a *Answer) canServe() bool { return a != nil && !a.DiskStalled && !a.DiskFull && !a.Leaving }

// absent gives the voters whose nodes gave no answer at all.
func (g *group) absent() []shardmap.NodeID {
	return g.votersThat(func(id shardmap.NodeID, _ *admin.CopyReport) bool { return g.answers[id] == nil })
}

func (g *group) isMajority(n int) bool { return 2*n > len(g.voters) }
