package shardmap

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// ErrOtherCluster means that a delta belongs to a different cluster than the map.
var ErrOtherCluster = errors.New("the map is of another cluster")

// Delta brings any map from version From on up to Version. If From is 0 it is a whole map.
type Delta struct {
	Cluster    [16]byte    `json:"cluster"`
	Secret     [16]byte    `json:"secret"`
	From       uint64      `json:"from"`
	Version    uint64      `json:"version"`
	Base       uint64      `json:"base,omitempty"`
	Forks      Forks       `json:"forks,omitempty"`
	Restoring  bool        `json:"restoring,omitempty"`
	Takeover   Takeover    `json:"takeover,omitzero"`
	ReplacedAt int64       `json:"replaced_at,omitempty"`
	RestoredAt int64       `json:"restored_at,omitempty"`
	Rules      codec.Rules `json:"rules,omitempty"`
	ShardCount int         `json:"shard_count"`

	Standbys   []Standby     `json:"standbys,omitempty"`
	EndedLease time.Duration `json:"ended_lease,omitempty"`
	Grants     LeaseGrants   `json:"grants,omitzero"`
	SealedFor  uint64        `json:"sealed_for,omitempty"`

	ArchiveRetention Retention `json:"archive_retention,omitzero"`
	MovesPaused      bool      `json:"moves_paused,omitempty"`

	Schema        *schema.Schema `json:"schema,omitempty"`
	SchemaChanged uint64         `json:"schema_changed"`
	SchemaInForce uint32         `json:"schema_in_force,omitempty"`
	Nodes         []Node         `json:"nodes,omitempty"`
	Removed       []Node         `json:"removed,omitempty"`
	Groups        []GroupChange  `json:"groups,omitempty"`
	// Tokens and Revoked are the whole lists, and are present if TokensChanged is after From.
	Tokens        []Token      `json:"tokens,omitempty"`
	Revoked       []Revocation `json:"revoked,omitempty"`
	TokensChanged uint64       `json:"tokens_changed,omitempty"`

	// SchemaIsNewest is no part of the map. With it, the node that answers a client confirms that no newer schema is in force.
	SchemaIsNewest bool `json:"schema_is_newest,omitempty"`
	// Archived is no part of the map either. It says that the node has an archive, so that a standby may take the cluster's place.
	Archived bool `json:"archived,omitempty"`
}

// GroupChange is the new record of one shard or of the catalog.
type GroupChange struct {
	ID ShardID `json:"id"`
	Shard
}

// Since gives what changed after the given version; 0 gives the whole map.
func (m *Map) Since(version uint64) *Delta {
	if version < m.Base {
		version = 0
	}
	d := &Delta{
		Cluster: m.Cluster, Secret: m.Secret, From: version, Version: m.Version, Base: m.Base, Forks: m.Forks,
		Restoring: m.Restoring, Takeover: m.Takeover, ReplacedAt: m.ReplacedAt, RestoredAt: m.RestoredAt, Rules: m.Rules, ShardCount: len(m.Shards),
		Standbys: m.Standbys, EndedLease: m.EndedLease, Grants: m.Grants, SealedFor: m.SealedFor, ArchiveRetention: m.ArchiveRetention, MovesPaused: m.MovesPaused,
		SchemaChanged: m.SchemaChanged, SchemaInForce: m.SchemaInForce, TokensChanged: m.TokensChanged,
	}
	isNew := func(changed uint64) bool { return version == 0 || changed > version }
	if isNew(m.SchemaChanged) {
		d.Schema = m.Schema
	}
	if isNew(m.TokensChanged) {
		d.Tokens, d.Revoked = m.Tokens, m.Revoked
	}
	for _, n := range m.Nodes {
		if isNew(n.Changed) {
			d.Nodes = append(d.Nodes, n)
		}
	}
	for _, n := range m.Removed {
		if isNew(n.Changed) {
			d.Removed = append(d.Removed, n)
		}
	}
	for id, s := range m.Groups() {
		if isNew(s.Changed) {
			d.Groups = append(d.Groups, GroupChange{id, s})
		}
	}
	return d
}

// ForClient takes out the hashes of tokens, which only nodes need, and adds what a node says of itself. It returns the same delta.
func (d *Delta) ForClient(archived, schemaIsNewest bool) *Delta {
	d.Tokens, d.Revoked, d.Archived, d.SchemaIsNewest = nil, nil, archived, schemaIsNewest
	return d
}

// Header gives a map with only the delta's cluster, secret, lineage and version.
func (d *Delta) Header() *Map {
	return &Map{Cluster: d.Cluster, Secret: d.Secret, Version: d.Version, Forks: d.Forks}
}

// Merge gives the map that results from the delta, or m itself if the delta is not newer. A map of a later lineage replaces m whole.
// The receiver may be nil if the delta is a whole map.
func (m *Map) Merge(d *Delta) (*Map, error) {
	switch theirs := d.Header(); {
	case m != nil && m.Cluster != d.Cluster:
		return nil, ErrOtherCluster
	case m != nil && !theirs.Continues(m.Lineage()):
		return nil, ErrOtherLineage
	case m != nil && !theirs.Supersedes(m):
		return m, nil
	case d.From == 0:
		if d.ShardCount < 1 || d.ShardCount != len(d.Groups)-1 {
			return nil, fmt.Errorf("a whole map of %d shards has %d groups", d.ShardCount, len(d.Groups))
		}
		m = &Map{Cluster: d.Cluster, Secret: d.Secret, Shards: make([]Shard, d.ShardCount)}
	case m == nil || m.Version < d.From || m.Lineage() != theirs.Lineage():
		return nil, fmt.Errorf("the changes start at version %d, which this map has not reached", d.From)
	}

	next := m.Clone()
	next.Version, next.Base, next.Restoring, next.Rules = d.Version, d.Base, d.Restoring, d.Rules
	next.SchemaInForce, next.Forks, next.Takeover = d.SchemaInForce, d.Forks, d.Takeover
	next.ReplacedAt, next.RestoredAt, next.ArchiveRetention = d.ReplacedAt, d.RestoredAt, d.ArchiveRetention
	next.Standbys, next.EndedLease, next.Grants, next.SealedFor, next.MovesPaused = d.Standbys, d.EndedLease, d.Grants, d.SealedFor, d.MovesPaused
	// An unchanged schema keeps its pointer, so that what was compiled from it stays valid.
	if d.Schema != nil && (next.Schema == nil || d.SchemaChanged != m.SchemaChanged) {
		next.Schema, next.SchemaChanged = d.Schema, d.SchemaChanged
	}
	if d.From == 0 || d.TokensChanged > d.From {
		next.Tokens, next.Revoked = d.Tokens, d.Revoked
		next.TokensChanged = d.TokensChanged
	}
	for _, n := range d.Nodes {
		next.SetNode(n)
	}
	for _, n := range d.Removed {
		next.RemoveNode(n)
	}
	for _, g := range d.Groups {
		if g.ID != Catalog && int(g.ID) >= len(next.Shards) {
			return nil, fmt.Errorf("the changes name %v of only %d", g.ID, len(next.Shards))
		}
		next.SetGroup(g.ID, g.Shard)
	}
	if err := next.Validate(); err != nil {
		return nil, err
	}
	return next, nil
}

// Clone gives a copy whose records may be replaced until it is published.
func (m *Map) Clone() *Map {
	c := *m
	c.Nodes, c.Removed, c.Shards = slices.Clone(m.Nodes), slices.Clone(m.Removed), slices.Clone(m.Shards)
	return &c
}

// SetNode adds or replaces a member of an unpublished map.
func (m *Map) SetNode(n Node) { m.Nodes = upsert(m.Nodes, n) }

// RemoveNode makes a node a former member of an unpublished map.
func (m *Map) RemoveNode(n Node) {
	if i, ok := search(m.Nodes, n.ID); ok {
		m.Nodes = slices.Delete(m.Nodes, i, i+1)
	}
	m.Removed = upsert(m.Removed, n)
}

// SetGroup replaces the record of a shard, or of the catalog, in an unpublished map.
func (m *Map) SetGroup(id ShardID, s Shard) {
	if id == Catalog {
		m.Catalog = s
	} else {
		m.Shards[id] = s
	}
}

func upsert(nodes []Node, n Node) []Node {
	i, ok := search(nodes, n.ID)
	if !ok {
		return slices.Insert(nodes, i, n)
	}
	nodes[i] = n
	return nodes
}
