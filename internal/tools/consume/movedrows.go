package consume

import (
	"context"
	"errors"
	"math"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/zeebo/xxh3"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// An update that moves a row to another partition of its table comes as a plain delete and an insert. Their keys differ, so the insert
// may reach another partition of the topic, and another consumer. But the delete follows the row's first insert, whose key it has. So the
// consumer that reads the delete flags that insert's entities.
//
// Only a recent row needs this. The second insert of an older one is late by the row's own time, and a purge of old rows flags nothing.

// movableFor is how long after a row's first insert a second one can be on time.
const movableFor = maxLateness + maxEarliness

// recentKeys has the first offset of each key, by its hash, among a partition's records of at least the last movableFor.
type recentKeys struct {
	newer, older map[uint64]int64
	newerSince   int64
}

func (k *recentKeys) add(record *kgo.Record) {
	if at := record.Timestamp.UnixMilli(); at > k.newerSince+movableFor {
		k.newer, k.older, k.newerSince = map[uint64]int64{}, k.newer, at
	}
	if first, found := k.newer[xxh3.Hash(record.Key)]; !found || record.Offset < first {
		k.newer[xxh3.Hash(record.Key)] = record.Offset
	}
}

func (k *recentKeys) find(key uint64) (offset int64, found bool) {
	if offset, found = k.older[key]; !found {
		offset, found = k.newer[key]
	}
	return offset, found
}

// recentDeletes are the deletes of recent rows, among the records that are being added.
type recentDeletes struct {
	byKey  map[uint64]*kgo.Record
	offset offsetRange // it holds their rows' inserts
}

// watchMoves takes the record that r has just decoded. A partition keeps its keys only from its first delete on.
func (f *Feed) watchMoves(ctx context.Context, r *Reader, p *partition, record *kgo.Record, entry ingest.LogEntry) error {
	if !entry.MayMoveRow() {
		if p.changes.keys != nil {
			p.changes.keys.add(record)
		}
		return nil
	}
	if p.isAlone || len(record.Key) == 0 {
		return nil
	}
	if p.changes.keys == nil {
		key, err := r.format.readKey(ctx, record)
		if errors.Is(err, ingest.ErrRegistry) {
			return err
		}
		if err == nil && !ingest.HasSeveralColumns(string(key.JSON)) { // both records then have one key
			return nil
		}
		if p.changes.keys, err = f.recallKeys(ctx, p, record); err != nil {
			return err
		}
	}
	key := xxh3.Hash(record.Key)
	if first, isRecent := p.changes.keys.find(key); isRecent {
		if r.deletes.byKey == nil {
			r.deletes = recentDeletes{map[uint64]*kgo.Record{}, offsetRange{start: math.MaxInt64}}
		}
		r.deletes.byKey[key], r.deletes.offset = record, offsetRange{min(r.deletes.offset.start, first), record.Offset}
	}
	return nil
}

// recallKeys reads back from a record in growing steps, until one has nothing of the last movableFor. It decodes none.
func (f *Feed) recallKeys(ctx context.Context, p *partition, last *kgo.Record) (*recentKeys, error) {
	keys := &recentKeys{newer: map[uint64]int64{}, newerSince: last.Timestamp.UnixMilli()}
	for end, step, hasRecent := last.Offset, int64(recalledChanges), true; end > 0 && hasRecent; end, step = end-step, 2*step {
		hasRecent = false
		err := f.ReadAgain(ctx, p.number, max(0, end-step), end, func(record *kgo.Record) (more bool) {
			if record.Timestamp.UnixMilli() >= last.Timestamp.UnixMilli()-movableFor {
				hasRecent = true
				keys.add(record)
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return keys, ctx.Err()
}

// doubtMovedRows follows the encoding of some records. It adds the lacks of the inserts whose rows those have deleted.
func (f *Feed) doubtMovedRows(ctx context.Context, r *Reader, p *partition) error {
	if r.deletes.byKey == nil {
		return nil
	}
	read := func(show func(*kgo.Record) bool) error {
		return f.ReadAgain(ctx, p.number, r.deletes.offset.start, r.deletes.offset.end, func(record *kgo.Record) (more bool) {
			deleted := r.deletes.byKey[xxh3.Hash(record.Key)]
			return deleted == nil || record.Offset >= deleted.Offset || record.Timestamp.UnixMilli() < deleted.Timestamp.UnixMilli()-movableFor || show(record)
		})
	}
	_, err := r.search(ctx, read, func(searcher *Reader, record *kgo.Record, _ *api.Event) (more bool) {
		deletedAt := f.sentAt(r.deletes.byKey[xxh3.Hash(record.Key)]) // the second insert may have this time
		searcher.listsEntities, searcher.lacks = r.listsEntities, nil
		searcher.addLacksIn(codec.Period{From: min(searcher.time, deletedAt), To: max(searcher.time, deletedAt) + 1}, searcher.decoder.MovedRowLacks(), record, 0)
		r.lacks = append(r.lacks, searcher.lacks...)
		return true
	})
	return err
}
