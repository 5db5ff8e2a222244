package backfill

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/radix"
)

func compareByTime(a, b update) int {
	if a.time != b.time {
		return cmp.Compare(a.time, b.time)
	}
	return cmp.Or(cmp.Compare(a.row, b.row), bytes.Compare(a.key(), b.key()))
}

// sortByTime keeps the files' order among equal times, which is the order in which a sequence lists them.
func sortByTime(updates []update) {
	first, last, isSorted := int64(0), int64(0), true
	for i := range updates {
		time := updates[i].time
		if i == 0 {
			first, last = time, time
		}
		first, last, isSorted = min(first, time), max(last, time), isSorted && time >= last
	}
	if timeBits := bits.Len64(uint64(last - first)); !isSorted && !sortByBits(updates, timeBits, func(u *update) uint64 { return uint64(u.time - first) }) {
		slices.SortFunc(updates, compareByTime)
		return
	}
	for from, to := 0, 1; from < len(updates); from, to = to, to+1 {
		for to < len(updates) && updates[to].time == updates[from].time {
			to++
		}
		if to-from > 1 {
			slices.SortFunc(updates[from:to], compareByTime)
		}
	}
}

// groupByEntity puts the updates of each entity together, in their present order. A shard then fetches each record once. And a check
// waits for a chunk that has changed its entity, which in order of time would be every chunk for a busy one.
func groupByEntity(updates []update) {
	const hashBits = 22 // the few entities that share them stay mixed
	sortByBits(updates, hashBits, func(u *update) uint64 { return xxh3.Hash(u.key()) >> (64 - hashBits) })
}

// sortByBits is a stable sort by a rank of so many bits. It does nothing, and reports false, if a word can't hold both that and an index.
func sortByBits(updates []update, rankBits int, rank func(*update) uint64) bool {
	indexBits := bits.Len(uint(len(updates)))
	if indexBits+rankBits > 64 {
		return false
	}
	order := make([]uint64, len(updates))
	for i := range updates {
		order[i] = rank(&updates[i])<<indexBits | uint64(i)
	}
	radix.Sort(order, indexBits, indexBits+rankBits)
	unsorted := slices.Clone(updates)
	for i, key := range order {
		updates[i] = unsorted[key&(1<<indexBits-1)]
	}
	return true
}
