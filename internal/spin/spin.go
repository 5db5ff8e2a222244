// Package spin has the locks that event loops share. A thread that finds one taken keeps its core and tries again.
//
// A sync.Mutex would park the loop within a microsecond. The loop that unlocks never enters Go's scheduler, so only a
// newly woken thread could resume the parked one, and on a busy machine that thread waits milliseconds for a core.
// journal/event-loops.md has the measurements.
package spin

import "sync"

// maxTries takes about a millisecond, which is longer than any holder needs unless it has lost its core.
const maxTries = 2000

// Mutex is a sync.Mutex that spins before it parks.
type Mutex struct{ sync.Mutex }

// Lock locks m.
func (m *Mutex) Lock() {
	if !m.TryLock() && !retry(m.TryLock) {
		m.Mutex.Lock()
	}
}

// RWMutex is a sync.RWMutex that spins before it parks.
type RWMutex struct{ sync.RWMutex }

// Lock locks m for writing.
func (m *RWMutex) Lock() {
	if !m.TryLock() && !retry(m.TryLock) {
		m.RWMutex.Lock()
	}
}

// RLock locks m for reading.
func (m *RWMutex) RLock() {
	if !m.TryRLock() && !retry(m.TryRLock) {
		m.RWMutex.RLock()
	}
}

// retry reports whether one of its tries succeeded. It yields in between, since the holder may be waiting for this core.
func retry(try func() bool) bool {
	for range maxTries {
		yield()
		if try() {
			return true
		}
	}
	return false
}
