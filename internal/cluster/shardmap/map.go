package shardmap

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Map is one version of a cluster's description. It is immutable once
// published, and so is everything that it points to.
type Map struct {
	Cluster [16]byte `json:"cluster"`
	// Secret keys the hashes of entity keys, members and event IDs.
	Secret  [16]byte `json:"secret"`
	Version uint64   `json:"version"`
	// Base is the oldest version that this map is known to descend from. It
	// rises when the catalog is recovered, since history may have forked.
	Base uint64 `json:"base,omitempty"`
	// Forks gives the map's Lineage.
	Forks Forks `json:"forks,omitempty"`
	// Restoring is set while a backup is being loaded into a new cluster.
	Restoring bool `json:"restoring,omitempty"`
	// Takeover needs RulesV6.
	Takeover Takeover `json:"takeover,omitzero"`
	// ReplacedAt is when an operator declared this restored cluster the replacement of its source, in Unix milliseconds, or 0.
	// Callers move to it from any cluster with the same Secret whose ReplacedAt and RestoredAt are earlier. It needs RulesV6.
	ReplacedAt int64 `json:"replaced_at,omitempty"`
	// RestoredAt is when a restore opened this cluster, in Unix milliseconds, or 0. It needs RulesV6.
	RestoredAt int64 `json:"restored_at,omitempty"`
	// Standbys needs RulesV6.
	Standbys []Standby `json:"standbys,omitempty"`
	// EndedLease is set in a standby whose promotion has stopped the renewals of the first region's lease, and is that lease's
	// length. It needs RulesV6.
	EndedLease time.Duration `json:"ended_lease,omitempty"`
	// Grants is set in a standby. It needs RulesV6.
	Grants LeaseGrants `json:"grants,omitzero"`
	// SealedFor is the ID of the standby for whose promotion the cluster has stopped, or 0. The catalog then takes no further schema, token or
	// record of an import, and each shard's primary logs a codec.Seal. It needs RulesV7.
	SealedFor uint64 `json:"sealed_for,omitempty"`
	// ArchiveRetention needs RulesV7.
	ArchiveRetention Retention `json:"archive_retention,omitzero"`
	// MovesPaused keeps the planner from beginning to move or rebuild a copy, unless an operator has given its node up. It needs RulesV7.
	MovesPaused bool `json:"moves_paused,omitempty"`
	// Rules is the version of the rules by which every shard applies its log, or is about to. It rises once every
	// node knows a later one, and is zero in a cluster that began with RulesV1 and still has it.
	Rules codec.Rules `json:"rules,omitempty"`

	Schema        *schema.Schema `json:"schema"`
	SchemaChanged uint64         `json:"schema_changed"`
	// SchemaInForce is a version that every shard has logged. From RulesV4 on, it rises after an entity type is added.
	SchemaInForce uint32 `json:"schema_in_force,omitempty"`

	// Nodes holds the members, sorted by ID.
	Nodes []Node `json:"nodes"`
	// Removed holds former members, sorted by ID, so that no ID is used twice.
	Removed []Node `json:"removed,omitempty"`

	// Shards is indexed by ShardID.
	Shards  []Shard `json:"shards"`
	Catalog Shard   `json:"catalog"`

	// Tokens and Revoked are empty in the maps that clients get. TokensChanged is the version that last changed either.
	Tokens []Token `json:"tokens,omitempty"`
	// Revoked holds the latest revocations, oldest first, from RulesV4 on.
	Revoked       []Revocation `json:"revoked,omitempty"`
	TokensChanged uint64       `json:"tokens_changed,omitempty"`
}

// NodeState says whether a node should hold copies.
type NodeState string

// The states of a member.
const (
	// Active nodes get their share of copies.
	Active NodeState = "active"
	// Draining nodes hand their copies to others, at an operator's wish.
	Draining NodeState = "draining"
	// Dead nodes stayed silent past the grace period, and their copies are
	// rebuilt elsewhere. One that returns becomes Active again.
	Dead NodeState = "dead"
)

// Node is a member of the cluster.
type Node struct {
	ID   NodeID `json:"id"`
	Name string `json:"name"`
	// Addr is the host and port of the node's only listener.
	Addr string `json:"addr"`
	// Zone and Machine are failure domains. An empty one is shared with no other node.
	Zone    string    `json:"zone,omitempty"`
	Machine string    `json:"machine,omitempty"`
	State   NodeState `json:"state"`
	// GivenUpAt is when a recovery removed the node, in Unix milliseconds, or zero. Such a node stays among the Nodes, as a Dead
	// one that can't return, until its copies have been rebuilt.
	GivenUpAt int64 `json:"given_up_at,omitempty"`
	// Changed is the version of the map that last changed this record.
	Changed uint64 `json:"changed"`
}

// IsGivenUp reports whether a recovery has removed the node.
func (n Node) IsGivenUp() bool { return n.GivenUpAt != 0 }

// NodesChanged returns the version that last added a node, or changed the record of one.
func (m *Map) NodesChanged() (version uint64) {
	for i := range m.Nodes {
		version = max(version, m.Nodes[i].Changed)
	}
	return version
}

// Shard says where one group's copies should be, and where they last were.
type Shard struct {
	// Want lists the nodes that should hold copies; Want[0] is the preferred primary.
	Want []NodeID `json:"want"`
	// Have lists the committed voters, as the primary last reported them.
	Have []NodeID `json:"have"`
	// HaveEpoch and HaveIndex are the log position of that membership. Reports only raise it.
	HaveEpoch uint64 `json:"have_epoch,omitempty"`
	HaveIndex uint64 `json:"have_index,omitempty"`
	// Recoveries is only recorded under RulesV4, whose entries must still give the same map.
	Recoveries []int64 `json:"recoveries,omitempty"`
	// Heat is how many ordinary shards' worth of extra load the primary bears.
	Heat int `json:"heat,omitempty"`
	// Changed is the version of the map that last changed this record.
	Changed uint64 `json:"changed"`
}

// Token is what nodes know of a client's credential.
type Token struct {
	Name string `json:"name"`
	// Hash is the SHA-256 of the token, in hex.
	Hash string `json:"hash"`
	// Rights holds "read", "write", "stream", "extend" and "admin", as granted.
	Rights []string `json:"rights"`
}

// Fingerprint is the start of the token's hash. It tells the token from another of the same name, and gives no access.
func (t Token) Fingerprint() string { return t.Hash[:min(len(t.Hash), 16)] }

// Holds reports whether the node has a copy of the group or should get one.
func (s Shard) Holds(id NodeID) bool {
	return slices.Contains(s.Want, id) || slices.Contains(s.Have, id)
}

// Holders lists the wanted nodes, preferred primary first, then the other voters.
func (s Shard) Holders() []NodeID {
	holders := slices.Clone(s.Want)
	for _, id := range s.Have {
		if !slices.Contains(holders, id) {
			holders = append(holders, id)
		}
	}
	return holders
}

// Moving reports whether the voters differ from the wanted nodes.
func (s Shard) Moving() bool {
	return len(s.Want) != len(s.Have) ||
		slices.ContainsFunc(s.Want, func(id NodeID) bool { return !slices.Contains(s.Have, id) })
}

// Node finds a member by its ID.
func (m *Map) Node(id NodeID) (Node, bool) {
	if i, ok := search(m.Nodes, id); ok {
		return m.Nodes[i], true
	}
	return Node{}, false
}

// NodeNamed finds a member by its name. The name of a node that was given up is free for a new one.
func (m *Map) NodeNamed(name string) (Node, bool) {
	if i := slices.IndexFunc(m.Nodes, func(n Node) bool { return n.Name == name && !n.IsGivenUp() }); i >= 0 {
		return m.Nodes[i], true
	}
	return Node{}, false
}

// NodeToRemove finds a member by its name, or else the last node of that name that a recovery has removed already.
func (m *Map) NodeToRemove(name string) (found Node, ok bool) {
	if member, ok := m.NodeNamed(name); ok {
		return member, true
	}
	for _, n := range slices.Concat(m.Removed, m.Nodes) {
		if n.Name == name && n.IsGivenUp() {
			found, ok = n, true
		}
	}
	return found, ok
}

// WasRemoved reports whether the ID belongs to a former member, which includes a node that a recovery has given up.
func (m *Map) WasRemoved(id NodeID) bool {
	_, isFormer := search(m.Removed, id)
	i, isListed := search(m.Nodes, id)
	return isFormer || isListed && m.Nodes[i].IsGivenUp()
}

// record finds a present or former member.
func (m *Map) record(id NodeID) (Node, bool) {
	if i, ok := search(m.Removed, id); ok {
		return m.Removed[i], true
	}
	return m.Node(id)
}

// Name gives the name of a present or former member, or "" for an unknown ID.
func (m *Map) Name(id NodeID) string {
	n, _ := m.record(id)
	return n.Name
}

// Group gives the record of a shard or of the catalog, or a zero Shard for an unknown ID.
func (m *Map) Group(id ShardID) Shard {
	switch {
	case id == Catalog:
		return m.Catalog
	case int(id) < len(m.Shards):
		return m.Shards[id]
	}
	return Shard{}
}

// Groups yields every shard in order, then the catalog.
func (m *Map) Groups() iter.Seq2[ShardID, Shard] {
	return func(yield func(ShardID, Shard) bool) {
		for i, s := range m.Shards {
			if !yield(ShardID(i), s) {
				return
			}
		}
		yield(Catalog, m.Catalog)
	}
}

// Copies gives the number of copies that each shard is meant to have.
func (m *Map) Copies() int { return len(m.Shards[0].Want) }

// Held counts the groups of which the node has a copy or should get one.
func (m *Map) Held(id NodeID) int {
	held := 0
	for _, s := range m.Groups() {
		if s.Holds(id) {
			held++
		}
	}
	return held
}

// Peers lists, in order, the nodes that share a group with the given one.
func (m *Map) Peers(id NodeID) []NodeID {
	var peers []NodeID
	for _, s := range m.Groups() {
		if s.Holds(id) {
			peers = append(append(peers, s.Want...), s.Have...)
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(p NodeID) bool { return p == id })
}

func search(nodes []Node, id NodeID) (int, bool) {
	return slices.BinarySearchFunc(nodes, id, func(n Node, id NodeID) int { return cmp.Compare(n.ID, id) })
}

// Revocation is a token that has been revoked, and the catalog's time of that in Unix milliseconds.
type Revocation struct {
	Token
	At int64 `json:"at"`
}

// markingAfterRevocationMs covers the 30 seconds for which a sender tries a pending event and an election, with slack.
const markingAfterRevocationMs = 120_000

// IsRecent reports whether the token's holder may still have pending events to mark as missing. A time in the future is
// bounded too, so that a catalog whose clock ran ahead doesn't extend the period.
func (r Revocation) IsRecent(nowMs int64) bool {
	return max(nowMs-r.At, r.At-nowMs) < markingAfterRevocationMs
}
