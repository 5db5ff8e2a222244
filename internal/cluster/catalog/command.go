package catalog

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/schema"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Command is one change to the catalog; at most one of its operations is set.
// Each may be repeated safely, since a proposal that timed out may have succeeded.
type Command struct {
	// Seen is the version of the newest map that the proposer knows. A catalog
	// that is behind it is new, or has lost changes, and takes only Adopt.
	Seen uint64 `json:"seen"`

	// Adopt gives a new catalog its first map.
	Adopt  *shardmap.Map `json:"adopt,omitempty"`
	Fork   *Fork         `json:"fork,omitempty"`
	Mirror *Mirror       `json:"mirror,omitempty"`
	// Takeover records how far a promotion or a restore is. It needs RulesV6.
	Takeover *shardmap.Takeover `json:"takeover,omitempty"`
	// Revocations has the fingerprints of tokens that the archived cluster has revoked. It needs RulesV6.
	Revocations []string `json:"revocations,omitempty"`
	// Replace sets the map's ReplacedAt, once. It needs RulesV6.
	Replace bool `json:"replace,omitempty"`
	// Standby adds a standby, or updates its addresses. StandbyInForce and ReleaseStandby name one by its lineage's ID. They need RulesV6.
	Standby        *shardmap.Standby `json:"standby,omitempty"`
	StandbyInForce uint64            `json:"standby_in_force,omitempty"`
	ReleaseStandby uint64            `json:"release_standby,omitempty"`
	// Seal seals the cluster for a standby. It needs RulesV7. A ReleaseStandby lifts the seal only with SealIsRevoked, which says that
	// archive.Timeline.RevokeSeal has succeeded.
	Seal          uint64 `json:"seal,omitempty"`
	SealIsRevoked bool   `json:"seal_is_revoked,omitempty"`
	// EndLease sets a standby's EndedLease. It needs RulesV6.
	EndLease time.Duration `json:"end_lease,omitempty"`
	// BeginGrants sets a standby's Grants.Begun. It needs RulesV6.
	BeginGrants bool `json:"begin_grants,omitempty"`
	// ReturnLease raises a standby's Grants.Returned, unless its promotion has begun. It needs RulesV6.
	ReturnLease uint64 `json:"return_lease,omitempty"`
	// ArchiveRetention sets the map's. It needs RulesV7.
	ArchiveRetention *shardmap.Retention `json:"archive_retention,omitempty"`
	// PauseMoves sets the map's MovesPaused. It needs RulesV7.
	PauseMoves *bool `json:"pause_moves,omitempty"`
	// Expel removes the nodes that a recovery of shards gives up. It needs RulesV5.
	Expel []shardmap.NodeID `json:"expel,omitempty"`
	// ShardSchema is the newest schema that a shard has after a Fork.
	ShardSchema *schema.Schema `json:"shard_schema,omitempty"`
	// Join adds a node, or updates the address and place of the member with its name.
	Join     *shardmap.Node `json:"join,omitempty"`
	SetState *StateChange   `json:"set_state,omitempty"`
	// Remove takes out a draining node that holds no copies.
	Remove shardmap.NodeID `json:"remove,omitempty"`
	Place  []Placement     `json:"place,omitempty"`
	Settle []Membership    `json:"settle,omitempty"`
	// GiveUp drains nodes that are lost for good, whether or not others can take their copies.
	GiveUp []shardmap.NodeID `json:"give_up,omitempty"`
	// Schema must be the successor of the present schema.
	Schema        *schema.Schema  `json:"schema,omitempty"`
	Job           *Job            `json:"job,omitempty"`
	ListJobs      bool            `json:"list_jobs,omitempty"`
	AddToken      *shardmap.Token `json:"add_token,omitempty"`
	RevokeToken   string          `json:"revoke_token,omitempty"`
	FinishRestore bool            `json:"finish_restore,omitempty"`
	// Fingerprint goes with RevokeToken. From RulesV4 on, a repeat of the command then succeeds, and spares a new token of that name.
	Fingerprint string `json:"fingerprint,omitempty"`
	// ShowSchema asks for a version of the schema, and changes nothing. It needs RulesV7.
	ShowSchema uint32 `json:"show_schema,omitempty"`
	// SchemaInForce reports a version of the schema that every shard has logged. It needs RulesV4.
	SchemaInForce uint32 `json:"schema_in_force,omitempty"`
	// Rules raises the map's. Only a node that requires them of its peers may propose it.
	Rules codec.Rules `json:"rules,omitempty"`
}

// Needs gives the rules that the map must have before the command is proposed, since an older release would apply it
// differently, and names what needs them.
func (c Command) Needs() (rules codec.Rules, feature string) {
	if c.Expel != nil {
		return codec.RulesV5, "a recovery"
	}
	if c.Schema != nil {
		return codec.RulesV7, "a change of the schema"
	}
	if c.Takeover != nil || c.Revocations != nil {
		return codec.RulesV6, "the record of a promotion's steps"
	}
	if c.Standby != nil || c.StandbyInForce != 0 || c.ReleaseStandby != 0 || c.EndLease != 0 || c.BeginGrants || c.ReturnLease != 0 {
		return codec.RulesV6, "a standby's lease"
	}
	if c.ArchiveRetention != nil {
		return codec.RulesV7, "the archive's retention"
	}
	if c.Seal != 0 {
		return codec.RulesV7, "a sealed switch"
	}
	if c.PauseMoves != nil {
		return codec.RulesV7, "a pause of moves"
	}
	if c.ShowSchema != 0 {
		return codec.RulesV7, "a question about an earlier schema"
	}
	if c.Replace {
		return codec.RulesV6, "restore --replace"
	}
	return codec.RulesV1, ""
}

// StateChange moves a node from one state to another. If From is set and the
// node is in another state nothing happens, so the planner never overrides an operator.
type StateChange struct {
	Node shardmap.NodeID    `json:"node"`
	From shardmap.NodeState `json:"from,omitempty"`
	To   shardmap.NodeState `json:"to"`
}

// Placement says where a group should be. It is skipped if the group's record
// has changed since the version that it was planned on.
type Placement struct {
	Shard     shardmap.ShardID  `json:"shard"`
	Want      []shardmap.NodeID `json:"want"`
	Heat      int               `json:"heat,omitempty"`
	PlannedOn uint64            `json:"planned_on"`
}

// Membership reports a group's committed voters, and the log position that made them so.
type Membership struct {
	Shard  shardmap.ShardID  `json:"shard"`
	Voters []shardmap.NodeID `json:"voters"`
	Epoch  uint64            `json:"epoch"`
	Index  uint64            `json:"index"`
	// Recoveries is as in shardmap.Shard. It counts only under RulesV4.
	Recoveries []int64 `json:"recoveries,omitempty"`
}

// Job records an import. Its cut-off and note are written once, and Done only rises.
type Job struct {
	Name string `json:"job"`
	// Before is the cut-off. If it is zero, the time of the first request is recorded.
	Before time.Time `json:"before,omitzero"`
	// Recorded is the catalog's time when it first heard of the job.
	Recorded time.Time `json:"recorded,omitzero"`
	// Note is the importer's own record of which rows the job took.
	Note []byte `json:"note,omitempty"`
	// ShortNote, unless it is 0, is the length to which the note may be cut once many newer jobs have come.
	ShortNote int  `json:"short_note,omitempty"`
	Done      bool `json:"done,omitempty"`
	// Repair asks for the room that is kept for repairs. It is not recorded.
	Repair bool `json:"repair,omitempty"`
}

// Reply is the result of a Command.
type Reply struct {
	// Version is that of the map after the command.
	Version uint64 `json:"version"`
	// Behind says that the command was refused because the catalog needs Adopt.
	Behind bool           `json:"behind,omitempty"`
	Job    *Job           `json:"job,omitempty"`
	Jobs   []Job          `json:"jobs,omitempty"`
	Schema *schema.Schema `json:"schema,omitempty"`
	Err    *api.Error     `json:"error,omitempty"`
}

// Encode gives the command's bytes for the catalog's log.
func (c Command) Encode() []byte { return encode(c) }

// ParseReply decodes what State.Apply returned.
func ParseReply(data []byte) (Reply, error) {
	var r Reply
	if err := json.Unmarshal(data, &r); err != nil {
		return r, fmt.Errorf("decode the catalog's reply: %w", err)
	}
	return r, nil
}

// encode marshals one of this package's own types, which always can be.
func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("catalog: encode %T: %v", v, err))
	}
	return data
}
