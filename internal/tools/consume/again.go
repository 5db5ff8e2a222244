package consume

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
)

// maxSearch is how long a consumer reads records only to look at them, as through a snapshot in search of events.
const maxSearch = 30 * time.Second

// offsetRange is a partition's offsets from start up to, but without, end.
type offsetRange struct{ start, end int64 }

func isEmptyRange(_ int32, r offsetRange) bool { return r.end <= r.start }

// readAgain shows records that the stream has taken, as far as the brokers have them, until look wants no more or
// maxSearch has passed.
func (s *session) readAgain(ctx context.Context, ranges map[int32]offsetRange, isolation kgo.IsolationLevel, look func(*kgo.Record) (more bool)) error {
	if maps.DeleteFunc(ranges, isEmptyRange); len(ranges) == 0 {
		return nil
	}
	topic, err := s.brokers.describe(ctx)
	if err != nil {
		return err
	}
	for number, r := range ranges { // a search for deleted records would last until its time is up
		if int(number) < len(topic.Partitions) && topic.Partitions[number].Err == nil {
			ranges[number] = offsetRange{max(r.start, topic.Partitions[number].First), r.end}
		}
	}
	if maps.DeleteFunc(ranges, isEmptyRange); len(ranges) == 0 {
		return nil
	}
	starts := map[int32]kgo.Offset{}
	for number, r := range ranges {
		starts[number] = kgo.NewOffset().At(r.start)
	}
	client, batches, err := s.openAt(starts, kgo.FetchIsolationLevel(isolation))
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, maxSearch)
	defer cancel()
	for ; len(ranges) > 0 && ctx.Err() == nil; batches.startPoll() {
		fetches := client.PollFetches(ctx)
		for record := range fetches.RecordsAll() {
			end := ranges[record.Partition].end
			if record.Offset+1 >= end {
				delete(ranges, record.Partition)
			}
			if record.Offset < end && !look(record) {
				return nil
			}
		}
		fetches.EachError(func(_ string, partition int32, err error) {
			if errors.Is(err, kgo.ErrMaxDecompress) { // the client fetches no more of that partition
				delete(ranges, partition)
			}
		})
	}
	return nil
}

// openAt returns a client that reads some partitions outside the consumer group, and its unpacker.
func (s *session) openAt(starts map[int32]kgo.Offset, options ...kgo.Opt) (*kgo.Client, *unpacker, error) {
	batches := &unpacker{one: s.unpacker.one}
	client, err := kgo.NewClient(slices.Concat(s.Kafka, s.fetchOptions(), options, []kgo.Opt{
		kgo.WithDecompressor(batches), kgo.KeepControlRecords(),
		kgo.FetchMaxWait(100 * time.Millisecond), // a fetch of only the partitions that are at their end holds up the others
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{s.Topic: starts}),
	})...)
	return client, batches, err
}

// lastTimestamps implements Topic.LastTimestamps. The marker of a transaction bears the mirror's own time, so it is left out.
func (s *session) lastTimestamps(ctx context.Context, topic *Topic, records int64) (timestamps []int64, err error) {
	ends := map[int32]offsetRange{}
	for number, p := range topic.Partitions {
		ends[int32(number)] = offsetRange{max(p.First, p.End-records), p.End}
	}
	err = s.readAgain(ctx, ends, kgo.ReadUncommitted(), func(record *kgo.Record) bool {
		if !record.Attrs.IsControl() {
			timestamps = append(timestamps, record.Timestamp.UnixMilli())
		}
		return true
	})
	return timestamps, err
}

// forSearch returns another Reader of the same mapping, since this one may be in the middle of a batch.
func (r *Reader) forSearch() (*Reader, error) {
	searcher, err := NewReader(r.encoder.Codec(), r.mapping, r.format.forSearch())
	if err == nil {
		searcher.decoder.Share(r.decoder.Companions())
	}
	return searcher, err
}

// search shows the valid events among the records that read gives, with the Reader that has read them. It fails if the registry
// can't be asked. unjudged is the timestamp of the first record whose schema it didn't wait for, or 0.
func (r *Reader) search(ctx context.Context, read func(show func(*kgo.Record) bool) error, look func(*Reader, *kgo.Record, *api.Event) (more bool)) (unjudged int64, err error) {
	searcher, err := r.forSearch()
	if err != nil {
		return 0, err
	}
	var unreachable error
	err = read(func(record *kgo.Record) (more bool) {
		if record.Attrs.IsControl() {
			return true
		}
		event, err := searcher.event(ctx, record)
		if errors.Is(err, ingest.ErrRegistry) {
			unreachable = err
			return false
		}
		if at := record.Timestamp.UnixMilli(); unjudged == 0 && errors.Is(err, ingest.ErrNotAsked) && isTime(at) {
			unjudged = at
		}
		return err != nil || look(searcher, record, &event)
	})
	return unjudged, errors.Join(err, unreachable, ctx.Err())
}
