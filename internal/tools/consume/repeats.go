package consume

import (
	"context"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/zeebo/xxh3"
)

// If a table's updates are events, the update of a column that no object uses repeats an ID with other values. A shard
// rejects it, and no answer is short. The shard can't tell which values differ, so the consumer compares the update with
// the record before it. Where it doesn't have that record, the rejection counts towards a run like any other.

// rememberedRows is how many IDs a feed remembers at least, and half of the most.
const rememberedRows = recalledRecords

// recentRows has the last record of each ID that was read lately. It is safe for concurrent use.
type recentRows struct {
	mu           sync.Mutex
	newer, older map[rowKey]rowVersion
}

// rowKey keeps the partition out of the hash, since with XXH3 near seeds and near short inputs cancel each other.
type rowKey struct {
	partition int32
	id        uint64 // a hash
}

type rowVersion struct {
	offset int64
	used   uint64 // a hash of the values that objects use
}

// add remembers a record, and reports whether the last one of its ID came before it and had the same used values.
func (r *recentRows) add(record *kgo.Record, id string, used uint64) (repeats bool) {
	key := rowKey{record.Partition, xxh3.HashString(id)}
	r.mu.Lock()
	defer r.mu.Unlock()
	last, found := r.newer[key]
	if !found {
		last, found = r.older[key]
	}
	if r.newer == nil || len(r.newer) == rememberedRows {
		r.newer, r.older = map[rowKey]rowVersion{}, r.newer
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

// recallRows remembers the last records that were taken before this session got its partitions, since the first updates
// that it reads may repeat those. Each partition has an equal share of rememberedRows.
func (s *session) recallRows(ctx context.Context, fetches kgo.Fetches) error {
	if !s.readers[0].decoder.CountsUpdates() {
		return nil
	}
	last := map[int32]offsetRange{}
	fetches.EachPartition(func(fetched kgo.FetchTopicPartition) {
		if p := s.feed.partition(int(fetched.Partition)); p != nil && !p.recalled && len(fetched.Records) > 0 {
			p.recalled = true
			last[fetched.Partition] = p.earlierWithin(s.feed.recallShare())
		}
	})
	_, err := s.recall(ctx, last, func(r *Reader, record *kgo.Record) { s.feed.repeatsRow(r, record) })
	return err
}
