package flow

// Turn bounds the writes that a node takes in between two looks for reads. Connections that only carry writes wait
// for a later turn once it is full, so no check queues behind a crowd of them. The zero value is an empty turn.
type Turn struct{ bytes int }

// Received notes what a connection without reads has brought.
func (t *Turn) Received(bytes int) { t.bytes += max(bytes, smallQueueBytes) }

// Full reports whether only connections with reads are still served.
func (t *Turn) Full() bool { return t.bytes >= FullBytes }
