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

	"github.com/latelydb/lately/internal/producer"
)

// letter makes a dead letter or an alert. With omitted, it leaves out whatever may be large.
type letter func(omitted bool) *kgo.Record

// letterTimeout is how long the brokers have to take some letters, before the session starts again. Each letter adds
// timePerLetter, since a topic with a low limit may take them only one at a time.
const letterTimeout, timePerLetter = 10 * time.Second, 10 * time.Millisecond

// writeLetters fails unless the brokers have taken every letter, in some form. One that is too large goes in its short form, and one
// without a key gets a key if its topic is compacted.
func (s *session) writeLetters(ctx context.Context, letters []letter) error {
	if len(letters) == 0 {
		return nil
	}
	letterOf := map[*kgo.Record]letter{}
	var records []*kgo.Record
	for _, write := range letters {
		records = append(records, write(false))
		letterOf[records[len(records)-1]] = write
	}
	for len(records) > 0 {
		writing, cancel := context.WithTimeout(ctx, letterTimeout+time.Duration(len(records))*timePerLetter)
		failures := s.producer.Write(writing, records)
		cancel()
		records = slices.DeleteFunc(records, func(r *kgo.Record) bool { return failures[r] == nil })
		// A batch fails whole, so some records with keys share the error of those without.
		lacksKeys := slices.ContainsFunc(records, func(r *kgo.Record) bool { return r.Key == nil })
		for i, record := range records {
			switch err := failures[record]; {
			case producer.IsTooLarge(err) && letterOf[record] != nil:
				records[i] = letterOf[record](true)
				records[i].Headers = append(records[i].Headers, letterHeader("omitted", "true"))
			case !errors.Is(err, kerr.InvalidRecord) || !lacksKeys:
				return fmt.Errorf("the topic %s: %w", record.Topic, err)
			case record.Key == nil:
				record.Key = fmt.Appendf(nil, "%s/%s/%s", header(record, "lately-topic"), header(record, "lately-partition"), header(record, "lately-offset"))
			}
		}
	}
	return nil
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
