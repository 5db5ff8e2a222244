package consume

import (
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/zeebo/xxh3"
)

// If a table's updates are events, the update of a column that no object uses repeats an ID with other values. A shard
// rejects it, and no answer is short. The shard can't tell which values differ, so the consumer compares the update with
// the record before it. Where it doesn't have that record, the rejection counts towards a run like any other.

// rememberedRows is how many IDs a feed remembers at least, and half of the most.
const rememberedRows = 100_000

// recentRows has the last record of each ID that was read lately. It is safe for concurrent use.
type recentRows struct {
	mu           sync.Mutex
	newer, older map[uint64]rowVersion // by a hash of the partition and the ID
}

type rowVersion struct {
	offset int64
	used   uint64 // a hash of the values that objects use
}

// add remembers a record, and reports whether the last one of its ID came before it and had the same used values.
func (r *recentRows) add(record *kgo.Record, id string, used uint64) (repeats bool) {
	key := xxh3.HashStringSeed(id, uint64(record.Partition))
	r.mu.Lock()
	defer r.mu.Unlock()
	last, found := r.newer[key]
	if !found {
		last, found = r.older[key]
	}
	if r.newer == nil || len(r.newer) == rememberedRows {
		r.newer, r.older = map[uint64]rowVersion{}, r.newer
	}
	r.newer[key] = rowVersion{record.Offset, used}
	return found && last.offset < record.Offset && last.used == used
}

// repeatsRow follows the reading of a record whose event will be sent. It reports whether that is an update which
// changes nothing that objects use.
func (f *Feed) repeatsRow(r *Reader, record *kgo.Record) bool {
	row, mayBeUpdated := r.decoder.ChangedRow()
	return mayBeUpdated && f.rows.add(record, row.ID, row.Used) && row.IsUpdate
}
