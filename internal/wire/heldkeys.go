package wire

import (
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/wire/varint"
)

// These are the first bytes of the messages by which a client names the keys whose updates it is keeping. The first needs rules of version 7.
// Under version 6 a name can't be withdrawn, and states its own time.
const kindHeldKeys, kindTimedKeys = 12, 8

const heldKeysPerFrame = 2000

// KeyHash names an entity in those messages.
type KeyHash uint32

// HashKey takes an encoded key.
func HashKey(key []byte) KeyHash { return KeyHash(xxh3.Hash(key)) }

// HeldKey is one entry of such a message.
type HeldKey struct {
	Shard shardmap.ShardID
	Hash  KeyHash
	// Serial tells this name from other clients' names of the key, and from this client's earlier ones. It is zero in a timed name.
	Serial    uint32
	Withdrawn bool
	// AllKeys has the name stand for every key of the shard. A timed name can't.
	AllKeys bool
	// Lasts is set only in a timed name.
	Lasts time.Duration
}

// AddHeldKeys appends frames of their own. Without keys, it appends one that only shows that the client sends this kind.
func (r *Requests) AddHeldKeys(keys []HeldKey) {
	r.addKeys(kindHeldKeys, keys, func(k HeldKey) uint64 {
		return uint64(k.Serial)<<2 | uint64(flagIf(k.AllKeys, 2)|flagIf(k.Withdrawn, 1))
	})
}

// AddTimedKeys is AddHeldKeys for rules of version 6. It leaves out those that are withdrawn, and may change the slice.
func (r *Requests) AddTimedKeys(keys []HeldKey, lasts time.Duration) {
	r.addKeys(kindTimedKeys, slices.DeleteFunc(keys, func(k HeldKey) bool { return k.Withdrawn }), func(HeldKey) uint64 { return uint64(lasts / time.Second) })
}

func (r *Requests) addKeys(kind byte, keys []HeldKey, lastField func(HeldKey) uint64) {
	for more := true; more; more = len(keys) > 0 {
		frame, start := BeginFrame(r.copied)
		frame = append(frame, kind)
		count := min(len(keys), heldKeysPerFrame)
		for _, k := range keys[:count] {
			frame = varint.Append(frame, uint64(k.Shard), uint64(k.Hash), lastField(k))
		}
		r.copied, r.open, keys = EndFrame(frame, start), false, keys[count:]
	}
}

// IsHeldKeys tells those messages from a client's others.
func IsHeldKeys(message []byte) bool {
	return len(message) > 0 && (message[0] == kindHeldKeys || AreKeysTimed(message))
}

// AreKeysTimed takes a message for which IsHeldKeys holds.
func AreKeysTimed(message []byte) bool { return message[0] == kindTimedKeys }

// VisitHeldKeys decodes a message for which IsHeldKeys holds, up to its first malformed entry.
func VisitHeldKeys(message []byte, visit func(HeldKey)) error {
	for d := varint.NewReader(message[1:]); d.More(); {
		k := HeldKey{Shard: shardmap.ShardID(d.AtMost(math.MaxUint32)), Hash: KeyHash(d.AtMost(math.MaxUint32))}
		if AreKeysTimed(message) {
			k.Lasts = time.Duration(d.AtMost(math.MaxUint32)) * time.Second
		} else {
			last := d.AtMost(math.MaxUint32<<2 | 3)
			k.Serial, k.AllKeys, k.Withdrawn = uint32(last>>2), last&2 != 0, last&1 != 0
		}
		if d.Failed() {
			return ErrMalformed
		}
		visit(k)
	}
	return nil
}
