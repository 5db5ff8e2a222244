package engine

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"sync"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// placement tells which keys belong to a shard.
type placement struct {
	hasher        codec.Hasher
	shard, shards int
}

// owns takes a SipHash. A key that has a record has passed it, so only the others need it.
func (p *placement) owns(key []byte) bool {
	shard, _ := codec.Place(p.hasher.Sum64(key), p.shards)
	return shard == p.shard
}

// secrets draws the numbers by which indexes place keys and IDs. Clients hold the cluster's secret, and choose the
// hashes of their IDs, so they could crowd any table that was placed by those. Indexes are never saved and decide no
// outcome, so each can have a secret that never leaves the process.
type secrets struct {
	mu     sync.Mutex
	source *rand.ChaCha8
}

func (s *secrets) draw() (a, b, c uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64(), s.source.Uint64(), s.source.Uint64()
}

func (s *secrets) keyHasher() keyHasher {
	start, each, end := s.draw()
	return keyHasher{start, each, end}
}

func (s *secrets) idHasher() idHasher {
	low, high, end := s.draw()
	return idHasher{low, high, end}
}

// idHasher places an ID in an ID index.
type idHasher struct{ low, high, end uint64 }

func (k *idHasher) hash(low uint64, high uint16) uint64 {
	return foldedProduct(k.end, foldedProduct(low^k.low, uint64(high)^k.high))
}

// keyHash places a key in its shard's index. It differs from copy to copy, so no outcome may depend on it.
type keyHash uint64

// keyHasher folds 128-bit products, as wyhash does, in a fifth of SipHash's instructions. Whoever knows its numbers
// can zero a factor, and so give any number of keys one hash.
type keyHasher struct{ start, each, end uint64 }

// boundHash is the hash that binds event IDs to a key. All copies agree on it, and clients can make it collide, so it
// must place nothing.
func (st *store) boundHash(key []byte) uint64 { return uint64(st.binder.hash(key)) }

func newBinder(h codec.Hasher) keyHasher {
	// No key starts like these, since no entity type is 0.
	return keyHasher{h.Sum64([]byte("\x00start")), h.Sum64([]byte("\x00each")), h.Sum64([]byte("\x00end"))}
}

func foldedProduct(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

func (k *keyHasher) absorb(state, a, b uint64) uint64 { return foldedProduct(a^k.each, b^state) }

func (k *keyHasher) finish(state uint64, length int) uint64 {
	return foldedProduct(k.end^uint64(length), state)
}

// bothHashes returns hash and boundHash, in one pass over a key of 16 bytes or more.
func (st *store) bothHashes(key []byte) (hash keyHash, bound uint64) {
	n, m := len(key), arena.MemOf(key)
	if n < 16 {
		return st.hash(key), st.boundHash(key)
	}
	own, binder := &st.keyHasher, &st.binder
	x, y := own.start, binder.start
	for at := 0; at < n-16; at += 16 {
		a, b := m.Word(at), m.Word(at+8)
		x, y = own.absorb(x, a, b), binder.absorb(y, a, b)
	}
	a, b := m.Word(n-16), m.Word(n-8)
	return keyHash(own.finish(own.absorb(x, a, b), n)), binder.finish(binder.absorb(y, a, b), n)
}

func (k *keyHasher) hash(key []byte) keyHash {
	var a, b uint64
	n, state := len(key), k.start
	switch {
	case n >= 16:
		for at := 0; at < n-16; at += 16 {
			part := key[at : at+16]
			state = k.absorb(state, binary.LittleEndian.Uint64(part), binary.LittleEndian.Uint64(part[8:]))
		}
		a, b = binary.LittleEndian.Uint64(key[n-16:n-8]), binary.LittleEndian.Uint64(key[n-8:])
	case n >= 8:
		a, b = binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[n-8:])
	case n >= 4:
		a, b = uint64(binary.LittleEndian.Uint32(key)), uint64(binary.LittleEndian.Uint32(key[n-4:]))
	case n > 0:
		a = uint64(key[0]) | uint64(key[n/2])<<8 | uint64(key[n-1])<<16
	}
	return keyHash(k.finish(k.absorb(state, a, b), n))
}
