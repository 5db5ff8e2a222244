package admin

import "github.com/latelydb/lately/internal/cluster/shardmap"

// Report is what one node's data plane says of itself.
type Report struct {
	Vitals
	Copies []CopyReport `json:"copies"`
	Peers  []PeerReport `json:"peers"`

	Flagged []FlaggedReads `json:"flagged,omitempty"`
}

// Vitals are a node's figures as a whole. Rates and waits are of the last few seconds.
type Vitals struct {
	ReadsPerSecond   float64 `json:"reads_per_s"`
	UpdatesPerSecond float64 `json:"updates_per_s"`
	ReadP99Ms        float64 `json:"read_p99_ms"`
	WriteP99Ms       float64 `json:"write_p99_ms"`
	// Busy is the share of their time in which the node's event loops worked.
	Busy float64 `json:"busy"`

	MemoryUsed   int64 `json:"memory_used"`
	MemoryBudget int64 `json:"memory_budget"`
	// MemoryRefusesFrom is the use from which the node refuses some writes. Releases before the eighth leave it out.
	MemoryRefusesFrom int64 `json:"memory_refuses_from,omitempty"`
	LogTail           int64 `json:"log_tail"`
	// DiskFree is at least 1.
	DiskFree int64 `json:"disk_free,omitempty"`

	MemoryShort  bool `json:"memory_short,omitempty"`
	MemoryFull   bool `json:"memory_full,omitempty"`
	DiskFull     bool `json:"disk_full,omitempty"`
	DiskStalled  bool `json:"disk_stalled,omitempty"`
	ClockInDoubt bool `json:"clock_in_doubt,omitempty"`
	// Outgrown is set while the node applies nothing, since its shards no longer fit into its memory.
	Outgrown bool `json:"outgrown,omitempty"`
	// ArchiveFault says why the node counts its archive as behind, if that needs an operator.
	ArchiveFault string `json:"archive_fault,omitempty"`
	// Slow is set while the node leaves its primaries to others, since they do its work better. SlowBecause is a replica.Slowness.
	Slow        bool   `json:"slow,omitempty"`
	SlowBecause string `json:"slow_because,omitempty"`
	// Leaving is set while the node hands its primaries over to stop.
	Leaving bool `json:"leaving,omitempty"`
	// HoldsUnsavedEvents is set while the node knows of events that checks have counted, and that may be neither saved nor marked.
	HoldsUnsavedEvents bool `json:"holds_unsaved_events,omitempty"`

	// RevisedSinceBackup counts the shards led by the node whose last import, repair, erasure or schema change the newest backup lacks.
	RevisedSinceBackup int `json:"changed_since_backup,omitempty"`

	Hottest []HotEntity `json:"hottest,omitempty"`
	// Streams are as the shards that the node leads have them.
	Streams []StreamReport `json:"streams,omitempty"`
}

// HotEntity is one of the entities that get the most updates.
type HotEntity struct {
	Entity           string           `json:"entity"`
	Key              []string         `json:"key"`
	Shard            shardmap.ShardID `json:"shard"`
	UpdatesPerSecond float64          `json:"updates_per_s"`
	PushedBack       bool             `json:"pushed_back,omitempty"`
}

// CopyReport describes one copy of a shard or of the catalog.
type CopyReport struct {
	Shard shardmap.ShardID `json:"shard"`
	Epoch uint64           `json:"epoch"`
	// Leads is set on a primary, and Serving once it has replayed and holds its lease.
	Leads   bool              `json:"leads,omitempty"`
	Serving bool              `json:"serving,omitempty"`
	Trusted bool              `json:"trusted,omitempty"`
	Voters  []shardmap.NodeID `json:"voters"`

	// EndEpoch and EndIndex are the position of the log's last entry.
	EndEpoch uint64 `json:"end_epoch"`
	EndIndex uint64 `json:"end_index"`
	Applied  uint64 `json:"applied"`
	// HasAnnex says that the copy has acknowledged later entries while it catches up.
	HasAnnex bool `json:"has_annex,omitempty"`
	// Schema is the version that the copy has applied.
	Schema uint32 `json:"schema"`
	// OldestSchema is the oldest version whose checks the copy still takes. Earlier releases leave it out.
	OldestSchema uint32 `json:"oldest_schema,omitempty"`
	// SchemaInForce is the version that the copy knows all shards to have.
	SchemaInForce uint32 `json:"schema_in_force,omitempty"`
	// Stamp is the time of the last entry, in Unix milliseconds.
	Stamp      int64 `json:"stamp"`
	StampAhead bool  `json:"stamp_ahead,omitempty"`
	// ArchivedUpTo is as in Status, for this group and as far as the node knows.
	ArchivedUpTo int64 `json:"archived_up_to,omitempty"`
	// LossIsOpen says that the gap of a recovery or a promotion is still growing.
	LossIsOpen bool        `json:"loss_is_open,omitempty"`
	Marks      []ShardMark `json:"marks,omitempty"`
	// AwaitsVouch says that a restore, a promotion or a recovery may have undone imports, repairs or erasures.
	AwaitsVouch bool `json:"awaits_vouch,omitempty"`
	// SealedFor is the ID of the standby for which the copy has applied a seal.
	SealedFor uint64 `json:"sealed_for,omitempty"`
	// Gaps are only in a primary's report.
	Gaps []Gap `json:"gaps,omitempty"`

	// Wait is a replica.Wait: why the copy doesn't do its part, or empty if it does.
	Wait     string            `json:"wait,omitempty"`
	WaitsFor []shardmap.NodeID `json:"waits_for,omitempty"`
	// Damaged says that the copy can't read its log or a data file.
	Damaged bool `json:"damaged,omitempty"`
	// PanicsAt, unless it is zero, is the entry at which the copy has stopped, since that has crashed its node twice.
	PanicsAt uint64 `json:"panics_at,omitempty"`
	// Settling says that the copy has just got a new primary or new voters, after which a short wait is normal.
	Settling bool `json:"settling,omitempty"`

	// UnmergedBytes is the part of Bytes that a merge into data files would free.
	UnmergedBytes int64 `json:"unmerged_bytes,omitempty"`
	DataFileBytes int64 `json:"data_file_bytes,omitempty"`

	Bytes            int64   `json:"bytes"`
	ReadsPerSecond   float64 `json:"reads_per_s,omitempty"`
	UpdatesPerSecond float64 `json:"updates_per_s,omitempty"`
}

// PeerReport describes a node with which the reporter shares a group.
type PeerReport struct {
	ID           shardmap.NodeID `json:"id"`
	SilentMs     int64           `json:"silent_ms"`
	ClockAheadMs int64           `json:"clock_ahead_ms"`
}
