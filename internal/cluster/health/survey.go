// Package health judges a cluster from its nodes' reports: which shards serve,
// why the others wait and for whom, which nodes are safe to stop, and what an
// operator's recovery would cost. It is pure, and speaks in plain sentences.
package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/archive/lease"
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
	// WaitsToStop is set by a node that was told to stop once that is safe.
	WaitsToStop bool `json:"waits_to_stop,omitempty"`
	// ClaimsStop is set by a node that is about to stop, as in TurnToStop.
	ClaimsStop bool `json:"claims_stop,omitempty"`
	// Remaining comes from the catalog's primary, once it has a plan.
	Remaining *placement.Work `json:"remaining,omitempty"`
	// Unproven lists the groups whose copies there look whole, but have no disk mark to show it.
	Unproven    []shardmap.ShardID `json:"unproven,omitempty"`
	HasArchive  bool               `json:"has_archive,omitempty"`
	RegionLease lease.Status       `json:"region_lease,omitzero"`
	// ArchiveLocation is how the node spells its archive. It is empty if the node has none.
	ArchiveLocation string `json:"archive_location,omitempty"`
	// ArchiveRetention is the node's flag, or 0 if it has no archive or its release doesn't say.
	ArchiveRetention time.Duration `json:"archive_retention,omitempty"`
	// CertificateError says why the node could not start on its certificate files as they are now.
	CertificateError string   `json:"certificate_error,omitempty"`
	Follower         Follower `json:"follower,omitzero"`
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

func (s *Survey) neverServed() bool {
	hasEntries := func(c admin.CopyReport) bool { return c.EndIndex > 0 || c.Serving }
	return s.m.Version == 1 &&
		!slices.ContainsFunc(s.m.Nodes, func(n shardmap.Node) bool {
			return !s.Up(n.ID) || slices.ContainsFunc(s.answers[n.ID].Copies, hasEntries)
		})
}

// NodesToAskAgain lists the running nodes of the groups that deserve a second look. Nodes answer at different moments, so a
// handover can look like a group without a primary, and a move like one that lacks a copy.
func (s *Survey) NodesToAskAgain() map[shardmap.NodeID]bool {
	nodes := map[shardmap.NodeID]bool{}
	for id := range s.m.Groups() {
		g := s.group(id)
		electing := g.primary == nil && !g.needsOperator()
		perhapsMoving := g.primary != nil && g.lacksCopy() && len(g.absent()) == 0
		if electing || perhapsMoving {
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

// Amend takes a later survey's view of each group that has gained a primary, or its missing copy, in between.
func (s *Survey) Amend(later *Survey) {
	for id := range s.m.Groups() {
		before, after := s.group(id), later.group(id)
		gainedPrimary := before.primary == nil && (after.primary != nil || after.handingOver())
		gainedCopy := after.primary != nil && before.lacksCopy() && !after.lacksCopy()
		if gainedPrimary || gainedCopy {
			s.copies[id] = later.copies[id]
		}
	}
}

// LackingSchema gives the shards whose primary hasn't applied a version of the schema, or that have none.
func (s *Survey) LackingSchema(version uint32) []shardmap.ShardID {
	return s.shardsBelow(version, func(c *admin.CopyReport) uint32 { return cmp.Or(c.OldestSchema, c.Schema) })
}

// AllCopiesHaveSchema reports whether every node has answered, and each of its copies has applied a version of the schema.
func (s *Survey) AllCopiesHaveSchema(version uint32) bool {
	for id := range shardmap.ShardID(len(s.m.Shards)) {
		if slices.ContainsFunc(s.copies[id], func(c copyAt) bool { return cmp.Or(c.OldestSchema, c.Schema) < version }) {
			return false
		}
	}
	return !slices.ContainsFunc(s.m.Nodes, func(n shardmap.Node) bool { return !s.Up(n.ID) })
}

// UnawareOfSchema gives the shards whose primary doesn't know that all shards have a version of the schema, or that have none.
func (s *Survey) UnawareOfSchema(version uint32) []shardmap.ShardID {
	return s.shardsBelow(version, func(c *admin.CopyReport) uint32 { return c.SchemaInForce })
}

func (s *Survey) shardsBelow(version uint32, versionOf func(*admin.CopyReport) uint32) (below []shardmap.ShardID) {
	for id := range shardmap.ShardID(len(s.m.Shards)) {
		if primary := s.group(id).primary; primary == nil || versionOf(primary.CopyReport) < version {
			below = append(below, id)
		}
	}
	return below
}
