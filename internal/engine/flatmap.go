package engine

import (
	"math/rand/v2"

	"github.com/latelydb/lately/internal/engine/hashing"
)

// flatMap is a hash table that is probed linearly, and is emptied in constant time. Each check fills one with an entry or two, and
// a busy entity's is searched for each ID that its shard saves. Go's maps cost more than the counting did. The zero value is empty.
type flatMap[V any] struct {
	// slots are at most half full, and their number is a power of two.
	slots []flatSlot[V]
	count int
	// filling rises whenever the map is emptied. A slot is in use if it has the present one.
	filling uint64
}

// flatKey is a hash that a client may have chosen, and the number of what it belongs to.
type flatKey struct {
	hash  uint64
	owner uint16
}

type flatSlot[V any] struct {
	key     flatKey
	filling uint64
	value   V
}

var flatHasher = hashing.IDHasher{Low: rand.Uint64(), High: rand.Uint64(), End: rand.Uint64()}

func (m *flatMap[V]) home(key flatKey) int {
	return int(flatHasher.Hash(key.hash, key.owner)) & (len(m.slots) - 1)
}

func (m *flatMap[V]) after(i int) int { return (i + 1) & (len(m.slots) - 1) }

// search returns the slot that has a key, or else the free one where it belongs.
func (m *flatMap[V]) search(key flatKey) (i int, found bool) {
	for i = m.home(key); m.slots[i].filling == m.filling; i = m.after(i) {
		if m.slots[i].key == key {
			return i, true
		}
	}
	return i, false
}

func (m *flatMap[V]) get(key flatKey) (value V, found bool) {
	if m.count > 0 {
		if i, found := m.search(key); found {
			return m.slots[i].value, true
		}
	}
	return value, false
}

func (m *flatMap[V]) set(key flatKey, value V) {
	if 2*m.count >= len(m.slots) {
		m.grow()
	}
	i, found := m.search(key)
	if !found {
		m.count++
	}
	s := &m.slots[i]
	s.key, s.filling, s.value = key, m.filling, value
}

func (m *flatMap[V]) grow() {
	old := *m
	*m = flatMap[V]{slots: make([]flatSlot[V], max(2*len(old.slots), 16)), filling: 1}
	for i := range old.slots {
		if s := &old.slots[i]; s.filling == old.filling {
			m.set(s.key, s.value)
		}
	}
}

// remove closes the gap with later slots.
func (m *flatMap[V]) remove(key flatKey) {
	if m.count == 0 {
		return
	}
	gap, found := m.search(key)
	if !found {
		return
	}
	for i, mask := m.after(gap), len(m.slots)-1; m.slots[i].filling == m.filling; i = m.after(i) {
		if (i-m.home(m.slots[i].key))&mask >= (i-gap)&mask {
			m.slots[gap], gap = m.slots[i], i
		}
	}
	m.slots[gap].filling = 0
	m.count--
}

// clear keeps the memory of a large map.
func (m *flatMap[V]) clear() { m.count, m.filling = 0, m.filling+1 }

// free is clear, but lets that memory go, since a few entries would be scattered over it.
func (m *flatMap[V]) free() {
	const keptSlots = 64
	if m.clear(); len(m.slots) > keptSlots {
		m.slots = nil
	}
}
