package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/shardmap"
)

// GiveUp is what it takes to go on without some nodes and lose nothing.
type GiveUp struct {
	admin.GiveUpPlan
	// Vouched gives, for each node, the groups whose copies there are to count on the operator's word.
	Vouched map[shardmap.NodeID][]shardmap.ShardID
	// Leaving holds the named nodes that don't answer.
	Leaving []shardmap.NodeID
}

// PlanGiveUp sorts the groups that wait for the lost nodes into those that can go on whole, and those that can't. A running node
// may be named only if a group waits because its disk is old or empty.
func (s *Survey) PlanGiveUp(lost []shardmap.NodeID) (GiveUp, error) {
	plan := GiveUp{Vouched: map[shardmap.NodeID][]shardmap.ShardID{}}
	badDisks := s.badDisks()
	for _, id := range lost {
		switch {
		case s.answers[id] == nil:
			plan.Leaving = append(plan.Leaving, id)
		case slices.Contains(badDisks, id):
			plan.Staying = append(plan.Staying, s.m.Name(id))
		default:
			return GiveUp{}, fmt.Errorf(`%s is running; "lately remove" takes a running node out`, s.m.Name(id))
		}
	}
	for id := range s.m.Groups() {
		g := s.group(id)
		if g.primary != nil || !slices.ContainsFunc(lost, func(n shardmap.NodeID) bool { return slices.Contains(g.voters, n) }) {
			continue
		}
		if starting := g.starting(); len(starting) > 0 {
			return GiveUp{}, fmt.Errorf("%s; try again in a moment", g.clause(starting, "is still reading its disk", "are still reading their disks")[0])
		}
		switch {
		case !g.needsOperator():
		case g.survivesWithout(lost):
			plan.Revived = append(plan.Revived, id)
			for _, c := range g.held {
				if g.unproven(c.node) && !slices.Contains(lost, c.node) {
					plan.Vouched[c.node] = append(plan.Vouched[c.node], id)
				}
			}
		default:
			plan.Refused = append(plan.Refused, id)
		}
	}
	plan.Disks = s.names(slices.Sorted(maps.Keys(plan.Vouched)))
	return plan, nil
}

// badDisks gives the nodes that some group waits for because their disks are old or empty.
func (s *Survey) badDisks() (nodes []shardmap.NodeID) {
	for id := range s.m.Groups() {
		if g := s.group(id); g.primary == nil {
			nodes = append(nodes, g.rolledBack()...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (g *group) unproven(node shardmap.NodeID) bool {
	return slices.Contains(g.answers[node].Unproven, g.id)
}

// survivesWithout reports whether a majority of the voters is running on disks that are not known to have lost anything.
// An unproven copy on a lost disk doesn't count, since an old snapshot may show in only some of a node's groups.
func (g *group) survivesWithout(lostDisks []shardmap.NodeID) bool {
	whole := g.votersThat(func(id shardmap.NodeID, c *admin.CopyReport) bool {
		return c != nil && (c.Trusted || g.unproven(id) && !slices.Contains(lostDisks, id))
	})
	return g.isMajority(len(whole))
}

// starting gives the voters whose nodes are reading their disks.
func (g *group) starting() []shardmap.NodeID {
	return g.votersThat(func(id shardmap.NodeID, _ *admin.CopyReport) bool { return g.answers[id] != nil && !g.Up(id) })
}

// sortStuckGroups divides the groups that can't help themselves. The whole ones lose nothing if the lost nodes are given up.
func (s *Survey) sortStuckGroups() (whole, damaged []shardmap.ShardID, lost []shardmap.NodeID) {
	badDisks := s.badDisks()
	for id := range s.m.Groups() {
		switch g := s.group(id); {
		case !g.needsOperator():
		case g.survivesWithout(badDisks):
			whole, lost = append(whole, id), slices.Concat(lost, g.absent(), g.rolledBack())
		default:
			damaged = append(damaged, id)
		}
	}
	slices.Sort(lost)
	return whole, damaged, slices.Compact(lost)
}

// NodesToGiveUp names the nodes without which some waiting groups can go on with every saved write.
func (s *Survey) NodesToGiveUp() []string {
	_, _, lost := s.sortStuckGroups()
	return s.names(lost)
}

// recoveryAdvice is the one piece of advice for all the groups that can't help themselves, the lossless step first. It is empty if there are none.
func (s *Survey) recoveryAdvice() string {
	whole, damaged, lost := s.sortStuckGroups()
	acceptLoss := fmt.Sprintf(`"lately recover" goes on without what %s may have lost, and makes answers incomplete.`, Groups(damaged))
	if s.hasArchive() {
		acceptLoss += ` The archive may have more: "lately recover" first looks, and then prints the "lately restore" or "lately promote" that keeps it.`
	}
	switch {
	case whole == nil && damaged == nil:
		return ""
	case whole == nil:
		return "If the nodes or disks are lost for good, " + acceptLoss
	}
	step := fmt.Sprintf(`run "lately give-up %s"`, strings.Join(s.names(lost), " "))
	condition := s.clause(lost, "is lost for good", "are lost for good")
	if slices.ContainsFunc(lost, s.Up) {
		condition = s.clause(lost, "has lost its data for good", "have lost their data for good")
	}
	advice := fmt.Sprintf("If %s, %s. Then %s can go on from the other disks, with every saved write.", condition[0], step, Groups(whole))
	if damaged != nil {
		advice += " After that, " + acceptLoss
	}
	return advice
}
