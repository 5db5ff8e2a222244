package codec

import (
	"maps"
	"math"
	"slices"

	"github.com/latelydb/lately/internal/wire/varint"
)

// Searches is the answer to InspectSearches. It counts a shard's erased values by their cutoffs.
type Searches map[int64]SearchCount

// SearchCount divides the values of one cutoff by whether the shard is known to have their EndSearch.
type SearchCount struct{ Ended, Unended int }

// AppendTo appends the encoding, which is never empty.
func (s Searches) AppendTo(dst []byte) []byte {
	dst = varint.Append(dst, uint64(len(s)))
	for _, cutoff := range slices.Sorted(maps.Keys(s)) {
		dst = varint.Append(AppendTime(dst, cutoff), uint64(s[cutoff].Ended), uint64(s[cutoff].Unended))
	}
	return dst
}

// ParseSearches reads what Searches.AppendTo wrote.
func ParseSearches(data []byte) (Searches, error) {
	r, s := NewReader(data), Searches{}
	for range r.Int(len(data)) {
		cutoff := r.Time()
		s[cutoff] = SearchCount{r.Int(math.MaxInt32), r.Int(math.MaxInt32)}
	}
	if !r.Done() {
		return nil, ErrMalformed
	}
	return s, nil
}
