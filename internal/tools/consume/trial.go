package consume

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
)

// trialRecords is how many records a session judges its mapping by, and for how many a stream counts as new.
const trialRecords = 10_000

// trial looks for a field that the records have under another name, since every answer from it would be short.
type trial struct {
	*ingest.Sample
	registry *ingest.Registry
	left     int
}

// examine returns a *Stop for such a field, and then examines nothing more.
func (t *trial) examine(ctx context.Context, fetches kgo.Fetches) error {
	if t.left == 0 {
		return nil
	}
	for record := range fetches.RecordsAll() {
		if t.left == 0 || record.Attrs.IsControl() {
			continue
		}
		t.left--
		value, err := asJSON(ctx, t.registry, record.Value)
		if errors.Is(err, ingest.ErrRegistry) {
			return err
		}
		t.Add(string(value))
	}
	if err := t.Check(); err != nil {
		t.left = 0
		return stop("%v", err)
	}
	return nil
}

// tryMapping stops a new stream whose mapping seems to lose a field. It only warns of one that is established, which a
// guess must not bring to a halt.
func (s *session) tryMapping(ctx context.Context, fetches kgo.Fetches) error {
	err := s.trial.examine(ctx, fetches)
	if _, isStop := errors.AsType[*Stop](err); !isStop {
		return err
	}
	held, inspectErr := inspect(ctx, s.shards, 0)
	if inspectErr != nil {
		return inspectErr
	}
	var taken int64
	if stream := held.Named(s.Name); stream != nil {
		for _, p := range stream.Partitions {
			taken += p.Offset - p.Start
		}
	}
	if taken < trialRecords {
		return err
	}
	s.Log.Warn("the mapping may be losing a field", "cause", err)
	return nil
}
