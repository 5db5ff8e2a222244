package consume

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// Avro spells a date otherwise than Parquet does, and than a producer's earlier text may have. Any record can be the first
// of its stream with such a type, so each is checked. No consumer passes one that it refuses, so a restart refuses it again.

// admitSpelling returns a *Stop if a column would begin to bring Avro's spelling to a cluster that has events.
func (s *session) admitSpelling(ctx context.Context, column ingest.Unconfirmed) error {
	if _, admitted := s.spellings.Load(column); admitted {
		return nil
	}
	s.judgingSpelling.Lock()
	defer s.judgingSpelling.Unlock()
	if _, admitted := s.spellings.Load(column); admitted {
		return nil
	}
	found := make([]bool, s.shards.Codec().Shards())
	err := s.shards.each(ctx, func(ctx context.Context, shard int) (err error) {
		found[shard], err = s.hasEvents(ctx, shard)
		return err
	})
	if err != nil {
		return err
	}
	if slices.Contains(found, true) {
		switch brought, err := s.hasBrought(ctx, column); {
		case err != nil:
			return err
		case !brought:
			return stop("%v.\nNothing was skipped.", column)
		}
	}
	s.Log.Warn("the stream goes on, but a later start may be refused", "cause", column.String())
	s.spellings.Store(column, true)
	return nil
}

// hasEvents reports whether a shard has taken any event.
func (s *session) hasEvents(ctx context.Context, shard int) (bool, error) {
	answer, err := query(ctx, s.shards, shard, codec.Inspection{Kind: codec.InspectHasEvents})
	return slices.Equal(answer, []byte{1}), err
}

// hasBrought reports whether the column had such a type in one of the last records that some shard has taken.
func (s *session) hasBrought(ctx context.Context, column ingest.Unconfirmed) (brought bool, _ error) {
	shards, err := s.shards.inspectAll(ctx)
	if err != nil {
		return false, err
	}
	last := map[int32]offsetRange{}
	for _, held := range shards {
		if stream := held.Named(s.Name); stream != nil {
			for number, p := range stream.Partitions {
				end := max(kafkaOffset(p.Offset), last[int32(number)].end)
				if s.hasMoved(held) { // it has taken the mirror's earlier records from the first topic
					p.Start = 0
				}
				last[int32(number)] = offsetRange{max(p.Start, end-trialRecords), end}
			}
		}
	}
	read := func(show func(*kgo.Record) bool) error { return s.readAgain(ctx, last, kgo.ReadCommitted(), show) }
	_, err = s.readers[0].search(ctx, read, func(reader *Reader, _ *kgo.Record, _ *api.Event) (more bool) {
		brought = slices.Contains(reader.unconfirmed, column)
		return !brought
	})
	return brought, err
}
