package wire

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// kindHeldKeys is the first byte of the message by which a client names the keys whose updates it is keeping. It needs rules of version 6.
const kindHeldKeys = 8

const heldKeyBytes = 5

// KeyHash names an entity in that message.
type KeyHash uint32

// HashKey takes an encoded key.
func HashKey(key []byte) KeyHash { return KeyHash(xxh3.Hash(key)) }

// HeldKeys is the body of the message: for each key, its hash and for how many seconds the node is to flag its answers.
type HeldKeys []byte

// With appends a key. It rounds the time up.
func (h HeldKeys) With(key KeyHash, lasts time.Duration) HeldKeys {
	return append(binary.LittleEndian.AppendUint32(h, uint32(key)), byte(min((lasts+time.Second-1)/time.Second, math.MaxUint8)))
}

// All yields what With has appended.
func (h HeldKeys) All() iter.Seq2[KeyHash, time.Duration] {
	return func(yield func(KeyHash, time.Duration) bool) {
		for entry := range slices.Chunk(h, heldKeyBytes) {
			if !yield(KeyHash(binary.LittleEndian.Uint32(entry)), time.Duration(entry[4])*time.Second) {
				return
			}
		}
	}
}

// AddHeldKeys appends frames of their own.
func (r *Requests) AddHeldKeys(keys HeldKeys) {
	for part := range slices.Chunk(keys, fullRequestBytes/heldKeyBytes*heldKeyBytes) {
		frame, start := BeginFrame(r.copied)
		r.copied, r.open = EndFrame(append(append(frame, kindHeldKeys), part...), start), false
	}
}

// IsHeldKeys tells that message from a client's others.
func IsHeldKeys(message []byte) bool { return len(message) > 0 && message[0] == kindHeldKeys }

// ParseHeldKeys returns a view of a message for which IsHeldKeys holds.
func ParseHeldKeys(message []byte) (HeldKeys, error) {
	if len(message)%heldKeyBytes != 1 {
		return nil, ErrMalformed
	}
	return message[1:], nil
}
