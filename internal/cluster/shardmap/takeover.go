package shardmap

// Takeover is what a promotion or a restore has yet to do. A cluster that follows an archive has none before the command opens
// its first shard. One that is created for a backup has it from the start.
type Takeover struct {
	// Unfinished says that erasures which the shards lack have yet to be repeated.
	Unfinished bool `json:"unfinished,omitempty"`
	// WithoutArchive says that only the operator knows those: the cluster comes from a backup, or its archive was out of reach.
	WithoutArchive bool `json:"without_archive,omitempty"`
	// Oldest and Latest bound the stamps at which the shards have stopped following.
	Oldest int64 `json:"oldest,omitempty"`
	Latest int64 `json:"latest,omitempty"`
	// ErasuresFrom is the stamp from which the archived log has every erasure that some shard lacked. It outlasts the takeover,
	// since an archive may return only after the vouch and the gap's repair.
	ErasuresFrom int64 `json:"erasures_from,omitempty"`
	// RepeatedBefore is a version of the schema. The erasures of all earlier ones have been repeated, so their types may be dropped.
	RepeatedBefore uint32 `json:"repeated_before,omitempty"`
}

// WasPromoted reports whether the cluster's present nodes began as a standby.
func (m *Map) WasPromoted() bool {
	generation := m.FoundingLineage().Generation
	return generation > 0 && m.Forks[generation-1].Standby
}

// MayHoldErased reports whether a restore has brought back entities that it has yet to erase again. Such a cluster answers only
// inspections. A promoted one answers at once: it lacks only the erasures of its last seconds, and payments wait for it.
func (m *Map) MayHoldErased() bool { return m.Takeover.Unfinished && !m.WasPromoted() }

// AwaitsPromotion reports whether the cluster is a standby whose promotion has not begun.
func (m *Map) AwaitsPromotion() bool {
	return m.IsStandby() && m.EndedLease == 0 && !m.Takeover.Unfinished
}
