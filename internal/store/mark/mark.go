// Package mark remembers, outside the data directory, how far a node's log was
// synced. A log restored from a snapshot, or one whose last records are
// damaged, looks like a log after a crash; only the mark shows that it is short.
//
// A mark outlives its process but not the machine's boot. It is never synced,
// so after a power cut it could be older than the log, and would prove too
// little. A node without a mark must prove its disk to its peers instead.
package mark

import "cmp"

// Value is the last state of its log that a node relied on.
type Value struct {
	Log    [16]byte
	Synced uint64
	// Incarnation is the node's own at that time. It is zero in a mark that the first release wrote.
	Incarnation uint64
	// TrustedSkew is the wall clock less the time since the boot, in milliseconds, when the node last trusted its clock. It may be zero.
	TrustedSkew int64
}

// Mark holds a Value, and a Peer for each other node. One goroutine at a time may use the former, and one the latter.
type Mark interface {
	// Get returns what was last set during this boot, if anything.
	Get() (Value, bool)
	// Set is a few stores to memory. Once it returns, the value survives the process.
	Set(Value)
	// Peer returns what was last set of a node during this boot, or zero.
	Peer(id uint32) Peer
	SetPeer(Peer)
	// Tails returns memory that lasts as long as the mark, for package tail. It is zeros after a boot.
	Tails() []byte
	Close() error
}

// Mem is a Mark for tests. Its zero value is a machine that has just booted.
type Mem struct {
	value Value
	ok    bool
	peers [32]Peer
	tails []byte
	// TailBytes, if set, is the size of Tails.
	TailBytes int
}

// Get implements [Mark].
func (m *Mem) Get() (Value, bool) { return m.value, m.ok }

// Set implements [Mark].
func (m *Mem) Set(v Value) { m.value, m.ok = v, true }

// Tails implements [Mark].
func (m *Mem) Tails() []byte {
	if m.tails == nil {
		m.tails = make([]byte, cmp.Or(m.TailBytes, 64<<10))
	}
	return m.tails
}

// Close implements [Mark]. The value stays.
func (m *Mem) Close() error { return nil }

// UnlessCrashed is for tests. It ignores a process that has crashed inside a call to a simulated disk, whose code still runs to the end of its step.
type UnlessCrashed struct {
	Mark
	Crashed func() bool
}

// Set implements Mark.
func (u UnlessCrashed) Set(v Value) {
	if !u.Crashed() {
		u.Mark.Set(v)
	}
}
