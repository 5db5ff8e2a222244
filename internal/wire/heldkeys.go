package wire

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/varint"
)

// kindHeldKeys is the first byte of the message by which a client names the keys whose updates it is keeping. The kinds 5 and 8 are retired.
const kindHeldKeys = 12

const heldKeysPerFrame = 2000

// KeyHash names an entity in that message.
type KeyHash uint32

// HashKey takes an encoded key.
func HashKey(key []byte) KeyHash { return KeyHash(xxh3.Hash(key)) }

// HeldKey is one entry of such a message.
type HeldKey struct {
	Shard shardmap.ShardID
	Hash  KeyHash
	// Serial tells this name from other clients' names of the key, and from this client's earlier ones.
	Serial    uint32
	Withdrawn bool
	// AllKeys has the name stand for every key of the shard.
	AllKeys bool
}

// AddHeldKeys appends frames of their own. Without keys, it appends one that only shows that the client sends this kind.
func (r *Requests) AddHeldKeys(keys []HeldKey) {
	for more := true; more; more = len(keys) > 0 {
		frame, start := BeginFrame(r.copied)
		frame = append(frame, kindHeldKeys)
		count := min(len(keys), heldKeysPerFrame)
		for _, k := range keys[:count] {
			frame = varint.Append(frame, uint64(k.Shard), uint64(k.Hash), uint64(k.Serial)<<2|uint64(flagIf(k.AllKeys, 2)|flagIf(k.Withdrawn, 1)))
		}
		r.copied, r.open, keys = EndFrame(frame, start), false, keys[count:]
	}
}

// IsHeldKeys tells that message from a client's others.
func IsHeldKeys(message []byte) bool { return len(message) > 0 && message[0] == kindHeldKeys }

// VisitHeldKeys decodes a message for which IsHeldKeys holds, up to its first malformed entry.
func VisitHeldKeys(message []byte, visit func(HeldKey)) error {
	for d := varint.NewReader(message[1:]); d.More(); {
		k := HeldKey{Shard: shardmap.ShardID(d.AtMost(math.MaxUint32)), Hash: KeyHash(d.AtMost(math.MaxUint32))}
		last := d.AtMost(math.MaxUint32<<2 | 3)
		k.Serial, k.AllKeys, k.Withdrawn = uint32(last>>2), last&2 != 0, last&1 != 0
		if d.Failed() {
			return ErrMalformed
		}
		visit(k)
	}
	return nil
}
