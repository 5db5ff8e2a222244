package disk

import (
	"maps"
	"math"
	"slices"
)

// CrashAt makes the nth change from now fail, and every call after it, as if
// the process had died there. A write that is hit is left half done.
func (m *Mem) CrashAt(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crashIn = n
}

// Crashed reports whether the crash that CrashAt asked for has happened.
func (m *Mem) Crashed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.crashed
}

// Restart ends the process as kill -9 does: open files die, and the page cache stays.
func (m *Mem) Restart() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.process++
	m.crashIn, m.crashed, m.failSync = 0, false, false
}

// PowerCut ends the process and keeps a random part of what was not durable.
func (m *Mem) PowerCut() {
	m.Restart()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, change := range m.unsynced {
		if m.rand.IntN(2) == 0 {
			change.apply(m.durable)
		}
	}
	m.unsynced, m.names = nil, maps.Clone(m.durable)
	for _, path := range slices.Sorted(maps.Keys(m.names)) {
		m.names[path].powerCut(m.rand)
	}
}

// Clone returns an independent copy of the files as a reader sees them now, all durable.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := NewMem(m.rand.Uint64())
	for path, node := range m.names {
		clone.names[path] = &inode{cached: slices.Clone(node.cached), stored: slices.Clone(node.cached)}
	}
	clone.durable = maps.Clone(clone.names)
	return clone
}

// SetFree leaves room for so many more bytes; a negative number removes the limit.
// Bytes that exist can always be overwritten.
func (m *Mem) SetFree(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity, m.keptFull = math.MaxInt64, false
	if bytes >= 0 {
		m.capacity = m.used() + bytes
	}
}

// KeepFull plays another program that takes every byte the moment it is free, until the next SetFree.
func (m *Mem) KeepFull() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.keptFull = true
}

// FailSync says whether the next File.Sync fails as it does on Linux: the unwritten
// bytes stay readable, are marked clean, and never reach the device.
func (m *Mem) FailSync(fail bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failSync = fail
}

// FailAt makes the nth call from now that reads or alters the disk fail with EIO. Later calls work again.
// It returns how many calls the last FailAt had left, which is 0 if its error has happened.
func (m *Mem) FailAt(n int) (left int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	left, m.failIn = m.failIn, n
	return left
}

// FailReads says whether every read of a file fails with EIO.
func (m *Mem) FailReads(fail bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noReads = fail
}

// FlipBit inverts one bit of a file, on the device and in the cache.
func (m *Mem) FlipBit(path string, bit int) {
	m.damage(path, bit/8, 1, func(b byte) byte { return b ^ 1<<(bit%8) })
}

// Zero clears a range of a file, on the device and in the cache.
func (m *Mem) Zero(path string, offset, length int) {
	m.damage(path, offset, length, func(byte) byte { return 0 })
}

func (m *Mem) damage(path string, offset, length int, spoil func(byte) byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	node := m.names[path]
	for _, data := range [][]byte{node.cached, node.stored} {
		for i := offset; i < min(offset+length, len(data)); i++ {
			data[i] = spoil(data[i])
		}
	}
}
