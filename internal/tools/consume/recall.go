package consume

import (
	"cmp"
	"context"
	"maps"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/wire/api"
)

// The shards keep only a stream's offsets. A consumer that needs to know what came before its assignment reads those
// records again. Most streams never need that, so it waits until a record does.

// recalledRecords is how many records are read again for the partitions together.
const recalledRecords = 100_000

// recallShare is each assigned partition's part of recalledRecords.
func (f *Feed) recallShare() int64 { return recalledRecords / int64(max(len(f.assigned()), 1)) }

// earlierWithin returns the offsets from before the partition's assignment that are among the last so many read.
func (p *partition) earlierWithin(records int64) offsetRange {
	return offsetRange{max(p.earlier.start, p.position().Offset-records), p.earlier.end}
}

// recall shows the events that came on time among earlier records. It reads them with a Reader of its own, since
// the caller's is in the middle of a batch. It returns what readEventsAgain does.
func (s *session) recall(ctx context.Context, ranges map[int32]offsetRange, look func(*Reader, *kgo.Record)) (unjudged int64, _ error) {
	if maps.DeleteFunc(ranges, isEmptyRange); len(ranges) == 0 {
		return 0, nil
	}
	reader, err := NewReader(s.shards.Codec(), &s.Mapping, s.Format.forSearch())
	if err != nil {
		return 0, err
	}
	reader.decoder.WatchWith(s.readers[0].decoder)
	return s.readEventsAgain(ctx, ranges, reader, func(record *kgo.Record, event *api.Event) (more bool) {
		if timeliness(event, record, 0, 0) == nil {
			look(reader, record)
		}
		return true
	})
}

// earlierEventTime returns the time of a partition's last event that came on time before its assignment, or 0 if none is found.
func (f *Feed) earlierEventTime(ctx context.Context, p *partition) (int64, error) {
	if !p.earlierEventSought {
		p.earlierEventSought = true
		end := p.earlier.end
		for _, r := range p.rejected {
			if r.undated { // one that was handed over needs the event before itself
				end = min(end, r.offset)
			}
		}
		start := max(p.earlier.start, end-max(f.recallShare(), trialRecords)) // however much has been read since
		last := map[int32]offsetRange{int32(p.number): {start, end}}
		unjudged, err := f.recall(ctx, last, func(r *Reader, _ *kgo.Record) { p.earlierEvent = r.time })
		if err != nil {
			return 0, err
		}
		p.earlierEvent = cmp.Or(p.earlierEvent, unjudged) // that record may be the event
	}
	return p.earlierEvent, nil
}

// recallRenames goes before the watch for renames sees an event. At the first event that may have lost a field, it
// learns from the records before each partition's assignment how common the fields were.
func (f *Feed) recallRenames(ctx context.Context, r *Reader, p *partition) error {
	if p.renamesRecalled.Load() || !r.decoder.HasStandIn() {
		return nil
	}
	f.recalling.Lock()
	defer f.recalling.Unlock()
	last, share := map[int32]offsetRange{}, f.recallShare()
	for _, other := range f.assigned() {
		if !other.renamesRecalled.Load() {
			defer other.renamesRecalled.Store(true)
			last[int32(other.number)] = other.earlierWithin(share)
		}
	}
	_, err := f.recall(ctx, last, func(r *Reader, _ *kgo.Record) { r.decoder.RecallForRenames() })
	return err
}
