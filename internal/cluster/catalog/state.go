// Package catalog is the state machine of the replicated group that owns the
// shard map, the records of import jobs and the earlier schemas. It is deterministic: commands and
// their stamps go in, replies and new maps come out. It checks and records
// decisions; package placement makes them.
package catalog

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// recoveryVersionGap lifts a recovered map above the versions that the lost catalog has published, so that a client which knows
// no lineages takes it too.
const recoveryVersionGap = 1_000_000

// State is the catalog's contents. Calls to it must not overlap.
type State struct {
	current *shardmap.Map
	jobs    []Job
	// revoked holds the fingerprints of the tokens revoked under RulesV4 or later, oldest first. A late copy of a token's creation
	// must not bring it back.
	revoked []string
	// earlier holds the schemas that were replaced under RulesV7 or later, oldest first.
	earlier []earlierSchema
}

// New gives a catalog that has no map yet.
func New() *State { return &State{} }

// Map gives the present map, or nil before the first is adopted.
func (s *State) Map() *shardmap.Map { return s.current }

// Jobs gives a copy of the list of import jobs, oldest first.
func (s *State) Jobs() []Job { return slices.Clone(s.jobs) }

// Contents is all that a catalog holds. Its map has the schema and the tokens' hashes.
type Contents struct {
	Map  *shardmap.Map `json:"map"`
	Jobs []Job         `json:"jobs,omitempty"`
	// Revoked has the fingerprints of revoked tokens, oldest first.
	Revoked []string `json:"revoked,omitempty"`
}

// Contents gives a copy of the state.
func (s *State) Contents() Contents { return Contents{s.current, s.Jobs(), slices.Clone(s.revoked)} }

// Lacks reports whether c is shown not to descend from earlier contents, which are of its lineage or of a recovery from that.
func (c *Contents) Lacks(earlier *Contents) bool {
	own, old := c.Map, earlier.Map
	if _, wasRecovered := old.ForkFrom(own.Lineage()); wasRecovered {
		return true
	}
	diverges := func(ownChange, oldChange uint64) bool { return ownChange != oldChange && ownChange <= old.Version }
	return own.Lineage() == old.Lineage() && (own.Version < old.Version || c.LacksRevocations(earlier) ||
		diverges(own.TokensChanged, old.TokensChanged) || diverges(own.SchemaChanged, old.SchemaChanged))
}

// LacksRevocations reports whether other contents have a revocation that c lacks, though it has room for more.
func (c *Contents) LacksRevocations(other *Contents) bool {
	return len(c.Revoked) < maxRevoked &&
		slices.ContainsFunc(other.Revoked, func(fingerprint string) bool { return !slices.Contains(c.Revoked, fingerprint) })
}

// Apply runs one encoded Command, stamped in Unix milliseconds, and gives an
// encoded Reply. A command that fails changes nothing, but may trim old job records.
func (s *State) Apply(command []byte, stamp int64) []byte {
	var reply Reply
	var c Command
	switch err := json.Unmarshal(command, &c); {
	case err != nil:
		reply.Err = invalid("the catalog can't read the command: %v", err)
	case c.Adopt != nil:
		reply.Err = s.adopt(c.Adopt)
	case c.Fork != nil:
		reply.Err = s.fork(c.Fork, stamp)
	case s.current == nil || s.current.Version < c.Seen:
		reply.Behind = true
	case s.current.SealedFor != 0 && c.isFollowed():
		reply.Err = ErrSealed
	case c.Job != nil:
		reply.Job, reply.Err = s.recordJob(*c.Job, stamp)
	case c.ListJobs:
		reply.Jobs = s.jobs
	case c.ShowSchema != 0 && s.current.Rules >= codec.RulesV7:
		reply.Schema, reply.Err = s.findSchema(c.ShowSchema)
	default:
		e := newEdit(s.current, stamp)
		e.revoked = s.revoked
		reply.Err = e.apply(c)
		if reply.Err == nil && e.changed {
			s.keepIfReplaced(e.Schema)
			s.current, s.revoked = e.Map, e.revoked
		}
	}
	if s.current != nil {
		reply.Version = s.current.Version
	}
	return encode(reply)
}

func (s *State) adopt(m *shardmap.Map) *api.Error {
	if err := m.Validate(); err != nil {
		return invalid("%v", err)
	}
	switch {
	case s.current != nil && s.current.Cluster != m.Cluster:
		return invalid("%v", shardmap.ErrOtherCluster)
	case s.current != nil && s.current.Lineage() != m.Lineage():
		return invalid("%v", shardmap.ErrOtherLineage)
	case s.current != nil && (m.Version < s.current.Version || m.Version == 1):
		return nil
	case m.Version > 1:
		m.Version += recoveryVersionGap
		m.Base = m.Version
	}
	if s.current != nil {
		m.Rules = max(m.Rules, s.current.Rules)
	}
	s.current = m
	return nil
}

// snapshot is the catalog's checkpoint. Its format is the version of its map's rules.
type snapshot struct {
	Format  codec.Rules     `json:"format"`
	Map     *shardmap.Map   `json:"map"`
	Jobs    []Job           `json:"jobs,omitempty"`
	Revoked []string        `json:"revoked,omitempty"`
	Earlier []earlierSchema `json:"earlier_schemas,omitempty"`
}

// Marshal gives the whole state. Equal states give equal bytes.
func (s *State) Marshal() []byte {
	format := codec.RulesV1
	if s.current != nil {
		format = s.current.Rules.OrFirst()
	}
	return encode(snapshot{format, s.current, s.jobs, s.revoked, s.earlier})
}

// Unmarshal reverses Marshal.
func Unmarshal(data []byte) (*State, error) {
	var snap snapshot
	if err := json.Unmarshal(data, &snap); err != nil {
		return nil, fmt.Errorf("decode the catalog: %w", err)
	}
	if snap.Format == 0 || snap.Format > codec.NewestRules {
		return nil, fmt.Errorf("the catalog has format %d, and this version reads up to %d", snap.Format, codec.NewestRules)
	}
	if snap.Map != nil {
		if err := snap.Map.Validate(); err != nil {
			return nil, fmt.Errorf("decode the catalog: %w", err)
		}
	}
	return &State{current: snap.Map, jobs: snap.Jobs, revoked: snap.Revoked, earlier: snap.Earlier}, nil
}

func invalid(format string, args ...any) *api.Error {
	return api.Errorf(api.CodeInvalid, format, args...)
}
