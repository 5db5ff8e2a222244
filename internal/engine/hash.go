package engine

import (
	"encoding/binary"
	"math/bits"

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

// keyHash places a key in its shard's index.
type keyHash uint64

// keyHasher folds 128-bit products, as wyhash does, in a fifth of SipHash's instructions. Both factors of every
// product are masked by a secret, and no hash leaves the cluster, so that nobody outside can crowd a segment.
type keyHasher struct{ start, each, end uint64 }

func newKeyHasher(h codec.Hasher) keyHasher {
	// No key starts like these, since no entity type is 0.
	return keyHasher{h.Sum64([]byte("\x00start")), h.Sum64([]byte("\x00each")), h.Sum64([]byte("\x00end"))}
}

func foldedProduct(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

func (k *keyHasher) hash(key []byte) keyHash {
	var a, b uint64
	n, state := len(key), k.start
	switch {
	case n >= 16:
		for at := 0; at < n-16; at += 16 {
			part := key[at : at+16]
			state = foldedProduct(binary.LittleEndian.Uint64(part)^k.each, binary.LittleEndian.Uint64(part[8:])^state)
		}
		a, b = binary.LittleEndian.Uint64(key[n-16:n-8]), binary.LittleEndian.Uint64(key[n-8:])
	case n >= 8:
		a, b = binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[n-8:])
	case n >= 4:
		a, b = uint64(binary.LittleEndian.Uint32(key)), uint64(binary.LittleEndian.Uint32(key[n-4:]))
	case n > 0:
		a = uint64(key[0]) | uint64(key[n/2])<<8 | uint64(key[n-1])<<16
	}
	return keyHash(foldedProduct(k.end^uint64(n), foldedProduct(a^k.each, b^state)))
}
