package consume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// deadLetterTimeout is how long the brokers have to take some dead letters, before the session starts again.
const deadLetterTimeout = 10 * time.Second

var deadLetterOptions = []kgo.Opt{
	// A dead letter may be written twice. Otherwise the client would wait for the outcome of one, whatever its deadline.
	kgo.AllowIdempotentProduceCancellation(),
	// A dead letter is a record that the brokers have taken once already, so only they should judge its size.
	kgo.ProducerBatchMaxBytes(maxBatchBytes),
	kgo.ProducerBatchCompression(kgo.ZstdCompression(), kgo.NoCompression()),
	kgo.ProducerLinger(0),
}

// deadLetter implements Feed.DeadLetter.
func (s *session) deadLetter(ctx context.Context, rejections []Rejection) error {
	if err := s.writeLetters(ctx, rejections); err != nil {
		return fmt.Errorf("writing to the dead-letter topic: %w", err)
	}
	if first := &rejections[0]; time.Since(s.lastRejected) > 10*time.Second {
		s.lastRejected = time.Now()
		s.Log.Warn("records went to the dead-letter topic", "so_far", s.Counts.Rejected.Load()+int64(len(rejections)),
			"partition", first.Record.Partition, "offset", first.Record.Offset, "reason", first.Err.Message)
	}
	return nil
}

// writeLetters sends in halves what the topic refuses as too large, since its limit is on a batch. A single record that
// is too large goes with only the headers that say where it is.
func (s *session) writeLetters(ctx context.Context, rejections []Rejection) error {
	letters := make([]*kgo.Record, len(rejections))
	for i := range rejections {
		letters[i] = rejections[i].letter(s.DeadLetters)
	}
	failures := s.produce(ctx, letters...)
	var tooLarge []Rejection
	for i, letter := range letters {
		switch err := failures[letter]; {
		case errors.Is(err, kerr.MessageTooLarge), errors.Is(err, kerr.RecordListTooLarge):
			tooLarge = append(tooLarge, rejections[i])
		case err != nil:
			return err
		}
	}
	switch {
	case len(tooLarge) == 0:
		return nil
	case len(rejections) == 1:
		letter := &kgo.Record{Topic: s.DeadLetters, Headers: append(rejections[0].headers(), letterHeader("omitted", "true"))}
		return s.produce(ctx, letter)[letter]
	}
	for half := range slices.Chunk(tooLarge, (len(tooLarge)+1)/2) {
		if err := s.writeLetters(ctx, half); err != nil {
			return err
		}
	}
	return nil
}

// produce returns the errors of the letters that were not written.
func (s *session) produce(ctx context.Context, letters ...*kgo.Record) map[*kgo.Record]error {
	ctx, cancel := context.WithTimeout(ctx, deadLetterTimeout)
	defer cancel()
	failures := map[*kgo.Record]error{}
	for _, result := range s.brokers.client.ProduceSync(ctx, letters...) {
		if result.Err != nil {
			failures[result.Record] = result.Err
		}
	}
	return failures
}

// letter is the record as it came, with headers that say from where, and why it was rejected.
func (r *Rejection) letter(topic string) *kgo.Record {
	return &kgo.Record{Topic: topic, Key: r.Record.Key, Value: r.Record.Value, Headers: slices.Concat(r.Record.Headers, r.headers())}
}

func (r *Rejection) headers() []kgo.RecordHeader {
	return []kgo.RecordHeader{
		letterHeader("code", string(r.Err.Code)),
		letterHeader("reason", r.Err.Message),
		letterHeader("may-count", strconv.FormatBool(r.MayCount)),
		letterHeader("topic", r.Record.Topic),
		letterHeader("partition", strconv.Itoa(int(r.Record.Partition))),
		letterHeader("offset", strconv.FormatInt(r.Record.Offset, 10)),
		letterHeader("timestamp", strconv.FormatInt(r.Record.Timestamp.UnixMilli(), 10)),
	}
}

func letterHeader(name, value string) kgo.RecordHeader {
	return kgo.RecordHeader{Key: "lately-" + name, Value: []byte(value)}
}
