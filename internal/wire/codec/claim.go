package codec

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Claim names an update of a live batch, together with the batch. It stays the same if the batch is sent again, or if Filter
// removes other updates from it.
type Claim uint64

const claimHashBits = 48

// NextClaim is Next, but returns the update's Claim, or 0 if it is malformed.
func (b *Batch) NextClaim() (_ Claim, time int64) {
	key, body, time := b.Next()
	if key == nil {
		return 0, 0
	}
	hash := xxh3.HashSeed(key, binary.LittleEndian.Uint64(body)^uint64(b.baseTime)^b.Salt>>wideSaltShift<<32)
	return Claim(b.Salt&MaxNarrowSalt<<claimHashBits | hash>>(64-claimHashBits)), time
}

// KnownClaims says how far back a shard remembers every claim. A client whose first try is within that can take Unattributed
// for Duplicate.
type KnownClaims struct {
	After uint64 // a position of its log
	ForMs uint32 // how long ago that was, by its stamps
}
