package consume

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
)

// trialRecords is the most events that a mapping is tried on.
const trialRecords = 10_000

// trial tries the mapping on the first events, so that a mistyped flag refuses a new stream before it saves anything.
type trial struct {
	*ingest.Sample
	reader *Reader
	events int
	passed int // records that were no events, such as a snapshot's rows
}

// examine adds records to the sample. It returns a *Stop if those so far would refuse a new stream.
func (t *trial) examine(ctx context.Context, fetches kgo.Fetches) error {
	for record := range fetches.RecordsAll() {
		if t.events == trialRecords || record.Attrs.IsControl() {
			continue
		}
		value, err := t.reader.format.read(ctx, record, t.reader.columns)
		if errors.Is(err, ingest.ErrRegistry) {
			return err
		}
		if err == nil && t.Add(value) {
			t.events++
		} else {
			t.passed++
		}
	}
	if err := t.Check(); err != nil {
		return stop("%v", err)
	}
	return nil
}

// tryMapping judges a session's first poll that has events.
func (s *session) tryMapping(ctx context.Context, fetches kgo.Fetches) error {
	if s.trial.events > 0 {
		return nil
	}
	refusal := s.trial.examine(ctx, fetches)
	if refusal == nil {
		for _, note := range s.trial.LoggableNotes() {
			s.Log.Info(note)
		}
	}
	if _, isStop := errors.AsType[*Stop](refusal); !isStop {
		return refusal
	}
	skipped, err := s.countFirstSkips(ctx)
	if err != nil {
		return err
	}
	return s.refuseIfNew(ctx, skipped, refusal)
}

// countFirstSkips counts the records that the stream has skipped, up to the first that it hasn't. The shards keep only offsets, by
// which a stream that began with a snapshot looks old before it has brought any event.
func (s *session) countFirstSkips(ctx context.Context) (skips int64, _ error) {
	held, err := inspect(ctx, s.shards, 0)
	if err != nil || held.Named(s.Name) == nil {
		return 0, err
	}
	taken := map[int32]offsetRange{}
	for number, p := range held.Named(s.Name).Partitions {
		taken[int32(number)] = offsetRange{p.Start, kafkaOffset(p.Offset)}
	}
	for number, place := range s.feed.Places() { // the shards go on taking what this session has read
		taken[int32(number)] = offsetRange{taken[int32(number)].start, max(taken[int32(number)].end, place.Read.Offset)}
	}
	reader, err := s.readers[0].forSearch()
	if err != nil {
		return 0, err
	}
	err = s.readAgain(ctx, taken, kgo.ReadUncommitted(), func(record *kgo.Record) (more bool) {
		_, err := reader.event(ctx, record)
		if _, isSkipped := errors.AsType[skipped](err); !isSkipped && !record.Attrs.IsControl() {
			return false
		}
		skips++
		return true
	})
	return skips, err
}
