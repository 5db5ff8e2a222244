package load

import (
	"cmp"
	"fmt"
	"math/bits"
	"runtime"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

// This file finds the keys that a snapshot has twice. With equal values that is harmless. Otherwise nothing says which row is right.

// rowHash stands for a row in the search for keys that come twice.
type rowHash struct {
	key    xxh3.Uint128
	values uint32
	line   uint32 // counted through all files
}

// keySummary describes the rows of one shard.
type keySummary struct {
	keys      int
	digest    uint64
	conflicts []conflict
}

// conflict has the lines of two rows with one key and different values.
type conflict struct{ first, later uint32 }

// summarize takes rows in the order of their lines. Its hash table has their indexes, so that it copies no key.
func summarize(rows []rowHash) (s keySummary) {
	slots := make([]uint32, 2<<bits.Len(uint(len(rows)))) // one more than an index, or 0
	mask := uint64(len(slots) - 1)
	for i, row := range rows {
		at := row.key.Lo & mask
		for slots[at] != 0 && rows[slots[at]-1].key != row.key {
			at = (at + 1) & mask
		}
		if slots[at] == 0 {
			slots[at], s.keys, s.digest = uint32(i+1), s.keys+1, s.digest+(row.key.Hi^uint64(row.values))*(row.key.Lo|1)
		} else if first := &rows[slots[at]-1]; first.values != row.values {
			s.conflicts = append(s.conflicts, conflict{first.line, row.line})
		}
	}
	return s
}

// compareKeys reports each conflict as a bad row.
func (r *reading) compareKeys() (keys int, digest uint64) {
	summaries := make([]keySummary, len(r.shards))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range r.shards {
		group.Go(func() error {
			summaries[i], r.shards[i].all = summarize(r.shards[i].all), nil
			return nil
		})
	}
	_ = group.Wait() // nothing fails
	var conflicts []conflict
	for _, s := range summaries {
		keys, digest, conflicts = keys+s.keys, digest+s.digest, append(conflicts, s.conflicts...)
	}
	slices.SortFunc(conflicts, func(a, b conflict) int { return cmp.Compare(a.later, b.later) })
	for _, c := range conflicts {
		file, line := r.placeOf(c.later)
		firstFile, firstLine := r.placeOf(c.first)
		r.reportBad(file, line, fmt.Errorf("has the key of line %d of %s, with other values", firstLine, firstFile))
	}
	return keys, digest
}

func (r *reading) placeOf(counted uint32) (file string, line int) {
	next, _ := slices.BinarySearch(r.fileStarts, int(counted))
	return r.Sources[next-1].Name, int(counted) - r.fileStarts[next-1]
}
