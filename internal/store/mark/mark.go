// Package mark remembers, outside the data directory, how far a node's log was
// synced. A log restored from a snapshot, or one whose last records are
// damaged, looks like a log after a crash; only the mark shows that it is short.
//
// A mark outlives its process but not the machine's boot. It is never synced,
// so after a power cut it could be older than the log, and would vouch for too
// little. A node without a mark must prove its disk to its peers instead.
package mark

// Mark is the last log identity and synced length that a node relied on.
// One goroutine at a time may use it.
type Mark interface {
	// Get returns what was last set during this boot, if anything.
	Get() (id [16]byte, synced uint64, ok bool)
	// Set is a few stores to memory. Once it returns, the value survives the process.
	Set(id [16]byte, synced uint64)
	Close() error
}

// Mem is a Mark for tests. Its zero value is a machine that has just booted.
type Mem struct {
	id     [16]byte
	synced uint64
	ok     bool
}

// Get implements [Mark].
func (m *Mem) Get() (id [16]byte, synced uint64, ok bool) { return m.id, m.synced, m.ok }

// Set implements [Mark].
func (m *Mem) Set(id [16]byte, synced uint64) { *m = Mem{id, synced, true} }

// Close implements [Mark]. The value stays.
func (m *Mem) Close() error { return nil }
