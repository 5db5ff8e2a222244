// Package health judges a cluster from its nodes' reports: which shards serve,
// why the others wait and for whom, which nodes are safe to stop, and what an
// operator's recovery would cost. It is pure, and speaks in plain sentences.
package health

import (
	"slices"
	"time"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/cluster/placement"
	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Answer is a node's reply to a survey.
type Answer struct {
	Cluster [16]byte        `json:"cluster"`
	Node    shardmap.NodeID `json:"node"`
	Version string          `json:"version"`
	// NewestRules are the newest that its release knows.
	NewestRules codec.Rules `json:"newest_rules,omitempty"`
	// Starting is set by a process that is reading its disk, and has nothing else to say.
	Starting bool `json:"starting,omitempty"`
	Ready    bool `json:"ready"`
	// Remaining comes from the catalog's primary, once it has a plan.
	Remaining *placement.Work `json:"remaining,omitempty"`
	// Unproven lists the groups whose copies there look whole, but have no disk mark to show it.
	Unproven []shardmap.ShardID `json:"unproven,omitempty"`
	admin.Report
}

// Survey is a map with the answers of the nodes that gave one.
type Survey struct {
	m       *shardmap.Map
	now     time.Time
	answers map[shardmap.NodeID]*Answer
	copies  map[shardmap.ShardID][]copyAt
}

// copyAt is a copy and its node.
type copyAt struct {
	node shardmap.NodeID
	*admin.CopyReport
}

// NewSurvey indexes the answers, which are in the order of the map's nodes and nil where there was none.
func NewSurvey(m *shardmap.Map, answers []*Answer, now time.Time) *Survey {
	s := &Survey{m: m, now: now, answers: map[shardmap.NodeID]*Answer{}, copies: map[shardmap.ShardID][]copyAt{}}
	for i, a := range answers {
		if a == nil || a.Cluster != m.Cluster || a.Node != m.Nodes[i].ID {
			continue
		}
		s.answers[a.Node] = a
		for c := range a.Copies {
			s.copies[a.Copies[c].Shard] = append(s.copies[a.Copies[c].Shard], copyAt{a.Node, &a.Copies[c]})
		}
	}
	return s
}

// Up reports whether a node answered with its copies.
func (s *Survey) Up(id shardmap.NodeID) bool { return s.answers[id] != nil && !s.answers[id].Starting }

// InDoubt lists the running nodes of the groups that deserve a second look. Nodes answer at different moments, so a
// handover can look like a group without a primary, and a move like one that lacks a copy.
func (s *Survey) InDoubt() map[shardmap.NodeID]bool {
	nodes := map[shardmap.NodeID]bool{}
	for id := range s.m.Groups() {
		g := s.group(id)
		electing := g.primary == nil && !g.needsOperator()
		if electing || g.primary != nil && g.lacksCopy() && len(g.absent()) == 0 {
			for _, c := range g.held {
				nodes[c.node] = true
			}
			for _, node := range slices.Concat(g.voters, g.Want) {
				nodes[node] = s.Up(node)
			}
		}
	}
	return nodes
}

// Amend takes a later survey's copies for each group that has a primary, or all its copies, only there.
func (s *Survey) Amend(later *Survey) {
	for id := range s.m.Groups() {
		before, after := s.group(id), later.group(id)
		gainedPrimary := before.primary == nil && (after.primary != nil || after.handingOver())
		if gainedPrimary || after.primary != nil && before.lacksCopy() && !after.lacksCopy() {
			s.copies[id] = later.copies[id]
		}
	}
}

// LackingSchema gives the shards whose primary hasn't applied a version of the schema, or that have none.
func (s *Survey) LackingSchema(version uint32) []shardmap.ShardID {
	var lacking []shardmap.ShardID
	for id := range shardmap.ShardID(len(s.m.Shards)) {
		if primary := s.group(id).primary; primary == nil || primary.Schema < version {
			lacking = append(lacking, id)
		}
	}
	return lacking
}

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
	if best, ok := g.furthest(); ok && g.primary == nil && len(best.Voters) > 0 &&
		(best.EndEpoch > g.HaveEpoch || best.EndEpoch == g.HaveEpoch && best.EndIndex >= g.HaveIndex) {
		g.voters = best.Voters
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
		return c != nil && c.Trusted && c.Wait == "" && g.answers[id].fit()
	})
}

// settling gives the voters that are expected to do their part in a moment, after a planned change.
func (g *group) settling() []shardmap.NodeID {
	return g.votersThat(func(id shardmap.NodeID, c *admin.CopyReport) bool {
		return c != nil && c.Settling && (!c.Trusted || c.Wait != "") && g.answers[id].fit()
	})
}

// lacksCopy is false while the catalog grows past the usual number of copies with its cluster.
func (g *group) lacksCopy() bool { return len(g.working())+len(g.settling()) < g.copiesNeeded() }

func (g *group) copiesNeeded() int { return min(len(g.Want), max(len(g.voters), placement.Copies)) }

func (a *Answer) fit() bool { return a != nil && !a.DiskStalled && !a.DiskFull && !a.Leaving }

// absent gives the voters whose nodes gave no answer at all.
func (g *group) absent() []shardmap.NodeID {
	return g.votersThat(func(id shardmap.NodeID, _ *admin.CopyReport) bool { return g.answers[id] == nil })
}

func (g *group) isMajority(n int) bool { return 2*n > len(g.voters) }
