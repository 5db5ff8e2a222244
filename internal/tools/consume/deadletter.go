package consume

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// deadLetter implements Feed.DeadLetter.
func (s *session) deadLetter(ctx context.Context, rejections []Rejection) error {
	letters := make([]letter, len(rejections))
	for i := range rejections {
		letters[i] = func(omitted bool) *kgo.Record { return rejections[i].letter(s.DeadLetters, omitted) }
	}
	if err := s.writeLetters(ctx, letters); err != nil {
		return fmt.Errorf("writing to the dead-letter topic: %w", err)
	}
	if first := &rejections[0]; time.Since(s.lastRejected) > 10*time.Second {
		s.lastRejected = time.Now()
		s.Log.Warn("records went to the dead-letter topic", "so_far", s.Counts.Rejected.Load()+int64(len(rejections)),
			"partition", first.Record.Partition, "offset", first.Record.Offset, "code", first.Err.Code, "reason", first.loggableReason())
	}
	return nil
}

// letter is the record as it came, with headers that say from where, and why it was rejected.
func (r *Rejection) letter(topic string, omitted bool) *kgo.Record {
	if omitted {
		return &kgo.Record{Topic: topic, Headers: r.headers()}
	}
	return &kgo.Record{Topic: topic, Key: r.Record.Key, Value: r.Record.Value, Headers: slices.Concat(r.Record.Headers, r.headers())}
}

func (r *Rejection) headers() []kgo.RecordHeader {
	return append([]kgo.RecordHeader{
		letterHeader("code", string(r.Err.Code)),
		letterHeader("reason", r.Err.Message),
		letterHeader("may-count", strconv.FormatBool(r.MayCount)),
	}, placeHeaders(r.Record)...)
}
