package shardmap

import (
	"slices"
	"time"
)

// Standby is a cluster that may be promoted in this one's place. Each node serves only while it has a lease from every standby.
type Standby struct {
	Lineage Lineage  `json:"lineage"`
	Addrs   []string `json:"addrs"`
	// Lease is how long a renewal lasts. It never changes once the standby is in the map.
	Lease time.Duration `json:"lease"`
	// InForce says that most voters of every shard have saved this record. Only then may a promotion rely on the lease.
	InForce bool `json:"in_force,omitempty"`
}

// Standby finds a standby by the ID of its lineage.
func (m *Map) Standby(id uint64) (_ Standby, found bool) {
	if i := slices.IndexFunc(m.Standbys, func(s Standby) bool { return s.Lineage.ID == id }); i >= 0 {
		return m.Standbys[i], true
	}
	return Standby{}, false
}
