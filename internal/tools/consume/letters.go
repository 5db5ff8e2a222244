package consume

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// letter makes a dead letter or an alert. With omitted, it leaves out whatever may be large.
type letter func(omitted bool) *kgo.Record

// letterTimeout is how long the brokers have to take some letters, before the session starts again.
const letterTimeout = 10 * time.Second

var letterOptions = []kgo.Opt{
	// A letter may be written twice. Otherwise the client would wait for the outcome of one, whatever its deadline.
	kgo.AllowIdempotentProduceCancellation(),
	// A dead letter is a record that the brokers have taken once already, so only they should judge its size.
	kgo.ProducerBatchMaxBytes(maxBatchBytes),
	kgo.ProducerBatchCompression(kgo.ZstdCompression(), kgo.NoCompression()),
	kgo.ProducerLinger(0),
}

// writeLetters sends in halves what the topic refuses as too large, since its limit is on a batch. A single letter that
// is too large goes in its short form.
func (s *session) writeLetters(ctx context.Context, letters []letter) error {
	if len(letters) == 0 {
		return nil
	}
	records := make([]*kgo.Record, len(letters))
	for i := range letters {
		records[i] = letters[i](false)
	}
	failures := s.produce(ctx, records...)
	var tooLarge []letter
	for i, record := range records {
		switch err := failures[record]; {
		case errors.Is(err, kerr.MessageTooLarge), errors.Is(err, kerr.RecordListTooLarge):
			tooLarge = append(tooLarge, letters[i])
		case err != nil:
			return err
		}
	}
	switch {
	case len(tooLarge) == 0:
		return nil
	case len(letters) == 1:
		short := letters[0](true)
		short.Headers = append(short.Headers, letterHeader("omitted", "true"))
		return s.produce(ctx, short)[short]
	}
	for half := range slices.Chunk(tooLarge, (len(tooLarge)+1)/2) {
		if err := s.writeLetters(ctx, half); err != nil {
			return err
		}
	}
	return nil
}

// produce returns the errors of the records that were not written.
func (s *session) produce(ctx context.Context, records ...*kgo.Record) map[*kgo.Record]error {
	ctx, cancel := context.WithTimeout(ctx, letterTimeout)
	defer cancel()
	failures := map[*kgo.Record]error{}
	for _, result := range s.brokers.client.ProduceSync(ctx, records...) {
		if result.Err != nil {
			failures[result.Record] = result.Err
		}
	}
	return failures
}

// placeHeaders say where the record was that a letter is about.
func placeHeaders(record *kgo.Record) []kgo.RecordHeader {
	return []kgo.RecordHeader{
		letterHeader("topic", record.Topic),
		letterHeader("partition", strconv.Itoa(int(record.Partition))),
		letterHeader("offset", strconv.FormatInt(record.Offset, 10)),
		letterHeader("timestamp", strconv.FormatInt(record.Timestamp.UnixMilli(), 10)),
	}
}

func letterHeader(name, value string) kgo.RecordHeader {
	return kgo.RecordHeader{Key: "lately-" + name, Value: []byte(value)}
}
