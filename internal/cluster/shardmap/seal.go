package shardmap

// Seal records that a cluster has stopped for its standby's promotion. The catalog then takes no further schema, token or record of an import,
// and each shard's primary logs a codec.Seal.
type Seal struct {
	// For is the ID of the standby's lineage, and At the time of the seal in Unix milliseconds.
	For uint64 `json:"for"`
	At  int64  `json:"at"`
	// Lifted says that an operator has released that standby, so the cluster may have served again.
	Lifted bool `json:"lifted,omitempty"`
}

// SealedFor returns the ID of the standby for which the cluster is sealed, or 0.
func (m *Map) SealedFor() uint64 {
	if m.Seal.Lifted {
		return 0
	}
	return m.Seal.For
}
