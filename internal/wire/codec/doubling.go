package codec

import (
	"slices"

	"github.com/latelydb/lately/internal/wire/varint"
)

// Place multiplies, so in a cluster with k times the shards, the keys of shard i are exactly those of the shards from k*i to k*i+k-1.
// Those are its children, and siblings of each other. A standby or a restore with more shards than its source is a doubling.

// doublingFactors are how many children a shard can have. Each loads and replays all that its parent did.
var doublingFactors = [...]int{2, 4, 8}

// Doublings returns the numbers of shards that one doubling can give a cluster.
func Doublings(shards int) (counts []int) {
	for _, factor := range doublingFactors {
		counts = append(counts, shards*factor)
	}
	return counts
}

// IsDoubling reports whether a cluster of more shards can be built from one of fewer.
func IsDoubling(fewer, more int) bool { return slices.Contains(Doublings(fewer), more) }

// AncestorOf returns the shard that had the keys of a shard when the cluster had fewer shards.
func AncestorOf(shard, shards, fewer int) int { return shard / (shards / fewer) }

// DescendantsOf returns the range of the shards that have the keys of a shard once the cluster has more shards.
func DescendantsOf(shard, shards, more int) (first, end int) {
	return shard * (more / shards), (shard + 1) * (more / shards)
}

// Ancestor is a shard whose keys a doubling has divided.
type Ancestor struct {
	Shards int // of its cluster
	// Ledgers is a hash of its ledgers. Siblings that have the same one have inherited the same events.
	Ledgers uint64
}

// Ancestors are those of one shard, oldest first. They answer InspectAncestors.
type Ancestors []Ancestor

// MaxAncestors is how often a cluster of one shard can be doubled.
const MaxAncestors = 16

// AppendTo appends what Reader.Ancestors reads.
func (all Ancestors) AppendTo(dst []byte) []byte {
	dst = varint.Append(dst, uint64(len(all)))
	for _, a := range all {
		dst = varint.Append(dst, uint64(a.Shards), a.Ledgers)
	}
	return dst
}

// Ancestors reads those of a shard of a cluster with so many shards.
func (r *Reader) Ancestors(shards int) (all Ancestors) {
	for range r.Int(MaxAncestors) {
		a := Ancestor{r.Int(shards - 1), r.Uvarint()}
		if a.Shards == 0 || shards%a.Shards != 0 {
			r.Fail()
			return nil
		}
		all = append(all, a)
	}
	return all
}

// WithSharedSpans is the Batch of an InspectLedger whose sender knows Span.SharedSince. To any other, such spans are Unverifiable.
const WithSharedSpans = "\x01"
