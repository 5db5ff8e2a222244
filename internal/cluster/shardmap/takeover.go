package shardmap

// Takeover is what a promotion, or a restore from an archive, has yet to do. It is zero before the command opens the first shard,
// and once it has ended.
type Takeover struct {
	// Unfinished says that the command has begun to open the shards, and has yet to repeat the archive's erasures.
	Unfinished bool `json:"unfinished,omitempty"`
	// WithoutArchive says that the operator has promoted the cluster while its archive was out of reach.
	WithoutArchive bool `json:"without_archive,omitempty"`
	// Oldest and Latest bound the stamps at which the shards have stopped following.
	Oldest int64 `json:"oldest,omitempty"`
	Latest int64 `json:"latest,omitempty"`
}

// WasPromoted reports whether the cluster's present nodes began as a standby.
func (m *Map) WasPromoted() bool {
	generation := m.FoundingLineage().Generation
	return generation > 0 && m.Forks[generation-1].Standby
}

// MayHoldErased reports whether a restore has brought back entities that it has yet to erase again. Such a cluster answers only
// inspections. A promoted one answers at once: it lacks only the erasures of its last seconds, and payments wait for it.
func (m *Map) MayHoldErased() bool { return m.Takeover.Unfinished && !m.WasPromoted() }
