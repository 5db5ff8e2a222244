package codec

// Claim names an update of a live batch, together with the batch. It stays the same if the batch is sent again, or if Filter
// removes other updates from it.
type Claim uint64

const claimHashBits = 48

// ClaimOf returns the Claim of one of a live batch's updates, given a hash of its ID and key. It is 0 if the batch has no salt.
func (h *BatchHeader) ClaimOf(update uint64) Claim {
	if h.Salt&MaxNarrowSalt == 0 {
		return 0
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	hash := (update ^ uint64(h.baseTime) ^ h.Salt>>wideSaltShift<<32) * goldenRatio
	return Claim(h.Salt&MaxNarrowSalt<<claimHashBits | hash>>(64-claimHashBits))
}

// KnownClaims says how far back a shard remembers every claim. A client whose first try is within that can take Unattributed
// for Duplicate.
type KnownClaims struct {
	After uint64 // a position of its log
	ForMs uint32 // how long ago that was, by its stamps
}
