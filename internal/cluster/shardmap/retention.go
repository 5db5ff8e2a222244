package shardmap

import "time"

// Retention says how far back a restore from the cluster's archive can go. It is zero until the nodes have an archive.
type Retention struct {
	InForce time.Duration `json:"in_force"`
	// Flag is the nodes' --archive-retention when InForce was set. The two differ if a promoted standby has inherited InForce.
	Flag time.Duration `json:"flag"`
}
