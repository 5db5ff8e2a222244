// Package hashing has the fast keyed hashes that place keys and event IDs in the engine's indexes.
package hashing

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"sync"

	"github.com/latelydb/lately/internal/engine/arena"
)

// Secrets draws the numbers by which indexes place keys and IDs. Clients hold the cluster's secret, and choose the
// hashes of their IDs, so they could crowd any table that was placed by those. Indexes are never saved and decide no
// outcome, so each can have a secret that never leaves the process.
type Secrets struct {
	mu     sync.Mutex
	source *rand.ChaCha8
}

// NewSecrets returns a source of secrets that a seed determines.
func NewSecrets(seed [32]byte) *Secrets { return &Secrets{source: rand.NewChaCha8(seed)} }

func (s *Secrets) draw() (a, b, c uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64(), s.source.Uint64(), s.source.Uint64()
}

// NewKeyHasher returns a hasher with new secrets.
func (s *Secrets) NewKeyHasher() KeyHasher {
	start, each, end := s.draw()
	return KeyHasher{start, each, end}
}

// NewIDHasher returns a hasher with new secrets.
func (s *Secrets) NewIDHasher() IDHasher {
	low, high, end := s.draw()
	return IDHasher{low, high, end}
}

// IDHasher places an ID in an ID index.
type IDHasher struct{ Low, High, End uint64 }

// Hash returns the hash of an ID's 80 bits.
func (k *IDHasher) Hash(low uint64, high uint16) uint64 {
	return foldedProduct(k.End, foldedProduct(low^k.Low, uint64(high)^k.High))
}

// KeyHash places a key in its shard's index. It differs from copy to copy, so no outcome may depend on it.
type KeyHash uint64

// KeyHasher folds 128-bit products, as wyhash does, in a fifth of SipHash's instructions. Whoever knows its numbers
// can zero a factor, and so give any number of keys one hash.
type KeyHasher struct{ Start, Each, End uint64 }

func foldedProduct(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

func (k *KeyHasher) absorb(state, a, b uint64) uint64 { return foldedProduct(a^k.Each, b^state) }

func (k *KeyHasher) finish(state uint64, length int) uint64 {
	return foldedProduct(k.End^uint64(length), state)
}

// Both returns a key's hash under each of two hashers, in one pass over a key of 16 bytes or more.
func Both(own, binder *KeyHasher, key []byte) (hash KeyHash, bound uint64) {
	n, m := len(key), arena.MemOf(key)
	if n < 16 {
		return own.Hash(key), uint64(binder.Hash(key))
	}
	x, y := own.Start, binder.Start
	for at := 0; at < n-16; at += 16 {
		a, b := m.Word(at), m.Word(at+8)
		x, y = own.absorb(x, a, b), binder.absorb(y, a, b)
	}
	a, b := m.Word(n-16), m.Word(n-8)
	return KeyHash(own.finish(own.absorb(x, a, b), n)), binder.finish(binder.absorb(y, a, b), n)
}

// Hash returns the hash of a key.
func (k *KeyHasher) Hash(key []byte) KeyHash {
	var a, b uint64
	n, state := len(key), k.Start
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
	return KeyHash(k.finish(k.absorb(state, a, b), n))
}
