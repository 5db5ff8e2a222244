package engine

import (
	"encoding/binary"
	"slices"

	"github.com/latelydb/lately/internal/wire/codec"
)

// identity is the hash of an event's ID.
type identity struct {
	low  uint64
	high uint8
}

func identityOf(body []byte) identity {
	if len(body) < codec.IDHashBytes {
		return identity{}
	}
	return identity{binary.LittleEndian.Uint64(body), body[8]}
}

// twins links a pending update to the others with its ID.
type twins struct {
	id           identity
	older, newer *Pending
	// Only the newest has these.
	counted      *Pending // the first that the shard would save, if any
	nextInBucket *Pending
}

// twinTable finds the newest pending update with an ID. Its chains run through the updates, since a map's cache misses
// were much of an update's cost.
type twinTable struct {
	buckets []*Pending
	ids     int
}

// slot returns the pointer to the newest update with an ID, which is nil if there is none.
func (t *twinTable) slot(id identity) **Pending {
	slot := &t.buckets[id.low&uint64(len(t.buckets)-1)]
	for *slot != nil && (*slot).id != id {
		slot = &(*slot).nextInBucket
	}
	return slot
}

func (t *twinTable) newest(id identity) *Pending {
	if t.ids == 0 {
		return nil
	}
	return *t.slot(id)
}

func (t *twinTable) newestTwin(p *Pending) *Pending {
	if p.newer == nil {
		return p
	}
	return *t.slot(p.id)
}

func (t *twinTable) add(p *Pending) {
	if 2*t.ids >= len(t.buckets) {
		t.grow()
	}
	slot := t.slot(p.id)
	p.twins = twins{id: p.id, older: *slot}
	if p.older == nil {
		t.ids++
	} else {
		p.older.newer, p.counted, p.nextInBucket = p, p.older.counted, p.older.nextInBucket
	}
	*slot = p
}

func (t *twinTable) remove(p *Pending) {
	if p.older != nil {
		p.older.newer = p.newer
	}
	switch {
	case p.newer != nil:
		p.newer.older = p.older
	case p.older != nil:
		p.older.counted, p.older.nextInBucket = p.counted, p.nextInBucket
		*t.slot(p.id) = p.older
	default:
		*t.slot(p.id) = p.nextInBucket
		t.ids--
	}
}

// grow doubles the buckets, which splits each chain in two.
func (t *twinTable) grow() {
	old := len(t.buckets)
	size := max(2*old, 1)
	t.buckets = slices.Grow(t.buckets, size-old)[:size]
	for i := range old {
		chain := t.buckets[i]
		t.buckets[i] = nil
		for chain != nil {
			p := chain
			chain, p.nextInBucket = p.nextInBucket, nil
			*t.slot(p.id) = p
		}
	}
}

// shrink needs an empty table.
func (t *twinTable) shrink() { t.buckets = t.buckets[:0] }
