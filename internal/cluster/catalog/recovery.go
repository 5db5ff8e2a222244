package catalog

import (
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Fork begins a new lineage. It is the first entry that a recovered catalog logs, so that catalog never publishes a change of its
// own in the lineage of the one that it replaces.
type Fork struct {
	// LineageID is drawn at random.
	LineageID uint64 `json:"lineage_id,string"`
	// Map is the newest that a surviving node has. The catalog goes on from its own if that is newer.
	Map *shardmap.Map `json:"map"`
	// Lost holds every node that didn't answer.
	Lost []shardmap.NodeID `json:"lost,omitempty"`
	// Holder is the node whose copy becomes the catalog.
	Holder shardmap.NodeID `json:"holder"`
	// Revoked has the fingerprints of the tokens that the archive knows to be revoked. It counts from RulesV6 on.
	Revoked []string `json:"revoked,omitempty"`
}

func (s *State) fork(f *Fork, stamp int64) *api.Error {
	parent := f.Map
	if parent == nil || parent.Validate() != nil {
		return invalid("a recovery of the catalog needs a valid map")
	}
	if s.current != nil && s.current.Supersedes(parent) {
		parent = s.current
	}
	e := newEdit(parent, stamp)
	e.Version += recoveryVersionGap
	e.Base, e.Rules = e.Version, max(e.Rules, codec.RulesV5)
	e.Forks = append(slices.Clip(e.Forks), shardmap.Fork{ID: f.LineageID, After: parent.Version, At: stamp})
	if _, isMember := e.Node(f.Holder); isMember {
		placed := e.Catalog
		placed.Want = WantedWith(placed, f.Holder)
		e.setGroup(shardmap.Catalog, placed)
	}
	e.expel(f.Lost)
	if e.revoked = s.revoked; e.Rules >= codec.RulesV6 {
		// Even the last admin token goes, since a recovery can't be refused for that.
		isRevoked := func(t shardmap.Token) bool { return slices.Contains(f.Revoked, t.Fingerprint()) }
		if slices.ContainsFunc(e.Tokens, isRevoked) {
			e.setTokens(slices.DeleteFunc(slices.Clone(e.Tokens), isRevoked))
		}
		e.rememberAllRevoked(f.Revoked)
	}
	s.current, s.revoked = e.Map, e.revoked
	return nil
}

// WantedWith gives the nodes that a group is wanted on once it is recovered on a node, which may have had no copy of it.
func WantedWith(group shardmap.Shard, holder shardmap.NodeID) []shardmap.NodeID {
	if group.Holds(holder) {
		return group.Want
	}
	return append([]shardmap.NodeID{holder}, group.Want[1:]...)
}

// expel removes the nodes that a recovery gives up. Every node refuses them from now on, and the planner rebuilds their copies.
func (e *edit) expel(lost []shardmap.NodeID) {
	for _, id := range lost {
		if n, isListed := e.Node(id); isListed && !n.IsGivenUp() {
			n.State, n.GivenUpAt = shardmap.Dead, e.stamp
			e.setNode(n)
		}
	}
	e.unlistExpelled()
}

// unlistExpelled moves each node that was given up to the former members, once no group names it.
func (e *edit) unlistExpelled() {
	for _, n := range slices.Backward(e.Nodes) {
		if n.IsGivenUp() && e.Held(n.ID) == 0 {
			n.Changed, e.changed = e.Version, true
			e.RemoveNode(n)
		}
	}
}

// adoptShardSchema takes a schema that a shard had from the lost catalog, and that no surviving map had.
func (e *edit) adoptShardSchema(held *schema.Schema) {
	if held.Version > e.Schema.Version && MayLackShardSchema(e.Map) {
		e.Schema, e.SchemaChanged, e.changed = held, e.Version, true
	}
}

// MayLackShardSchema reports whether the schema is unchanged since the catalog's recovery, so that a shard may have a newer one.
func MayLackShardSchema(m *shardmap.Map) bool {
	return len(m.Forks) > 0 && m.SchemaChanged <= m.Forks[len(m.Forks)-1].After
}
