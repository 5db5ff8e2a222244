package wire

import (
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/varint"
)

// kindHeldKeys is the first byte of the message by which a client names the keys whose updates it is keeping. It needs rules of version 6.
const kindHeldKeys = 8

const heldKeysPerFrame = 2000

// KeyHash names an entity in that message.
type KeyHash uint32

// HashKey takes an encoded key.
func HashKey(key []byte) KeyHash { return KeyHash(xxh3.Hash(key)) }

// HeldKey is one entry of the message.
type HeldKey struct {
	Shard shardmap.ShardID
	Hash  KeyHash
	// Lasts is how long the node is to flag its answers. It travels in seconds, rounded up.
	Lasts time.Duration
}

// AddHeldKeys appends frames of their own.
func (r *Requests) AddHeldKeys(keys []HeldKey) {
	for part := range slices.Chunk(keys, heldKeysPerFrame) {
		frame, start := BeginFrame(r.copied)
		frame = append(frame, kindHeldKeys)
		for _, k := range part {
			frame = varint.Append(frame, uint64(k.Shard), uint64(k.Hash), uint64((k.Lasts+time.Second-1)/time.Second))
		}
		r.copied, r.open = EndFrame(frame, start), false
	}
}

// IsHeldKeys tells that message from a client's others.
func IsHeldKeys(message []byte) bool { return len(message) > 0 && message[0] == kindHeldKeys }

// VisitHeldKeys decodes a message for which IsHeldKeys holds, up to its first malformed entry.
func VisitHeldKeys(message []byte, visit func(HeldKey)) error {
	for d := varint.NewReader(message[1:]); d.More(); {
		k := HeldKey{shardmap.ShardID(d.AtMost(math.MaxUint32)), KeyHash(d.AtMost(math.MaxUint32)), time.Duration(d.AtMost(math.MaxUint32)) * time.Second}
		if d.Failed() {
			return ErrMalformed
		}
		visit(k)
	}
	return nil
}
