package eventloop

import "github.com/latelydb/lately/internal/replica"

// Mono reads the clock by which the node judges its leases.
func Mono() replica.Instant { return systemClock{}.Mono() }

// SetRegionLease is as in replicaset.ReadPath.
func (n *Node) SetRegionLease(until replica.Instant) { n.readPath.SetRegionLease(until) }
