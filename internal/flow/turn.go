package flow

// Turn bounds the writes that a node takes in between two looks for reads. Connections that only carry writes wait
// for a later turn once it is full, so no check queues behind a crowd of them. The zero value is an empty turn.
type Turn struct{ bytes int }

// Received notes what a connection without reads has brought.
func (t *Turn) Received(bytes int) { t.bytes += max(bytes, smallQueueBytes) }

// Full reports whether only connections with reads are still served.
func (t *Turn) Full() bool { return t.bytes >= FullBytes }

// TurnShare is how much a turn takes from each of so many connections that are ready. After a stall every client has a
// backlog. A turn that took each one whole would keep the others waiting until they gave the node up as silent, and
// what they then sent elsewhere would keep the backlog up.
func TurnShare(connections int) int { return max(FullBytes/connections, 2*smallQueueBytes) }
