package consume

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Streams are trusted to bring back what a restore or a recovery has lost. A record that is invalid now may hold an event
// that was saved then, under another version of the schema. So even one such record is marked, for all entities if it names none.
// No version accepts a record whose time can't be read.

// lostMinutes remembers of which minutes the shards have been asked whether they may have lost events. A restore or a
// recovery ends the session, and so the feed.
type lostMinutes struct {
	mu   sync.Mutex
	lost map[int64]bool // by the minute's start
}

const (
	minuteMillis    = int64(time.Minute / time.Millisecond)
	maxKnownMinutes = 10_000
)

// doubtLostEvents makes each invalid record that has flagged no entity doubtful, if some shard may have lost events of its time.
func (f *Feed) doubtLostEvents(ctx context.Context, rejections []Rejection) error {
	byMinute := map[int64][]*Rejection{}
	for i := range rejections {
		if r := &rejections[i]; r.Err.Code == api.CodeInvalid && isTime(r.ownTime) && !r.isMarked {
			minute := r.ownTime / minuteMillis * minuteMillis
			byMinute[minute] = append(byMinute[minute], r)
		}
	}
	if f.DeadLetter == nil || len(byMinute) == 0 {
		return nil
	}
	known := &f.lostMinutes
	known.mu.Lock()
	defer known.mu.Unlock()
	if known.lost == nil || len(known.lost) > maxKnownMinutes {
		known.lost = map[int64]bool{}
	}
	unknown := slices.DeleteFunc(slices.Sorted(maps.Keys(byMinute)), func(minute int64) bool {
		_, found := known.lost[minute]
		return found
	})
	for some := range slices.Chunk(unknown, codec.MaxInspectedUpdates/2) {
		if err := f.askForLosses(ctx, some, known.lost); err != nil {
			return err
		}
	}
	for minute, invalid := range byMinute {
		for _, r := range invalid {
			r.doubtful = r.doubtful || known.lost[minute]
		}
	}
	return nil
}

// askForLosses enters in lost whether any shard may have lost events at either end of each minute.
func (f *Feed) askForLosses(ctx context.Context, minutes []int64, lost map[int64]bool) error {
	var probes []update
	for _, minute := range minutes {
		probes = append(probes, f.probe(minute), f.probe(minute+minuteMillis-1))
	}
	outcomes := make([][]codec.Outcome, f.codec.Shards())
	err := f.shards.each(ctx, func(ctx context.Context, shard int) (err error) {
		outcomes[shard], err = f.inspectIDs(ctx, shard, probes)
		return err
	})
	if err != nil {
		return err
	}
	for i, minute := range minutes {
		lost[minute] = slices.ContainsFunc(outcomes, func(of []codec.Outcome) bool { return slices.Contains(of[2*i:2*i+2], codec.Forgotten) })
	}
	return nil
}

// probe returns an update of some time, whose ID no shard knows.
func (f *Feed) probe(at int64) update {
	anyKey := binary.AppendUvarint(nil, uint64(f.codec.Schema().Entities[0].ID))
	return update{data: codec.AppendProbe(nil, at, anyKey, [codec.IDBytes]byte{})}
}
