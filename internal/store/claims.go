package store

import (
	"math/bits"

	"github.com/latelydb/lately/internal/engine/arena"
	"github.com/latelydb/lately/internal/wire/codec"
)

// The index is rebuilt once its chains are longer than maxChain on average, and they are then a quarter to half as long.
const maxChain = 4

// Indexing a claim costs about as much as scanning it scansPerIndex times.
const scansPerIndex = 8

// claimSet holds one generation of claims in the pool, where the next generation of any shard reuses its blocks.
//
// Every saved update adds a claim, and most generations are never searched. So adding only appends. A failover brings
// a few searches to many shards at once, mostly for their newest claims, and those scan. Only once the scans have cost as much as a
// chained hash index does a search bring that up to date. journal/claims.md has the measurements.
type claimSet struct {
	pool   *arena.Pool
	claims arena.Vector[codec.Claim]
	// heads has the last claim of each bucket, and links the one before each indexed claim. Both count from 1, and 0 is none.
	heads, links arena.Vector[uint32]
	// scanned counts the claims that searches have scanned since the index was last up to date.
	scanned int
}

func (s *claimSet) len() int { return s.claims.Len() }

func (s *claimSet) add(claim codec.Claim) { s.claims.Append(s.pool, claim) }

func (s *claimSet) prefetchEnd() { s.claims.PrefetchEnd(s.pool) }

func (s *claimSet) contains(claim codec.Claim) bool {
	if s.scanned > scansPerIndex*(s.len()-s.links.Len()) {
		s.updateIndex()
	}
	last := s.claims.LastIndex(s.pool, s.links.Len(), claim)
	if s.scanned += s.len() - max(last, s.links.Len()); last >= 0 || s.links.Len() == 0 {
		return last >= 0
	}
	for at := *s.head(claim); at != 0; at = *s.links.At(s.pool, int(at-1)) {
		if *s.claims.At(s.pool, int(at-1)) == claim {
			return true
		}
	}
	return false
}

func (s *claimSet) updateIndex() {
	if s.len() > maxChain*s.heads.Len() {
		s.clearIndex()
		for range 2 << bits.Len(uint(s.len()/maxChain)) {
			s.heads.Append(s.pool, 0)
		}
	}
	for i := s.links.Len(); i < s.len(); i++ {
		head := s.head(*s.claims.At(s.pool, i))
		s.links.Append(s.pool, *head)
		*head = uint32(i + 1)
	}
	s.scanned = 0
}

// head picks the bucket by the claim's low bits, which are a hash already.
func (s *claimSet) head(claim codec.Claim) *uint32 {
	return s.heads.At(s.pool, int(claim)&(s.heads.Len()-1))
}

func (s *claimSet) clearIndex() {
	s.heads.Clear(s.pool)
	s.links.Clear(s.pool)
	s.scanned = 0
}

func (s *claimSet) clear() {
	s.claims.Clear(s.pool)
	s.clearIndex()
}

func (s *claimSet) compact() {
	s.claims.Compact(s.pool)
	s.heads.Compact(s.pool)
	s.links.Compact(s.pool)
}
