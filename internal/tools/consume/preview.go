package consume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
)

// Preview shows what would become of the first records that the brokers hold, and changes nothing. Its notes are
// about more records than it shows.
func Preview(ctx context.Context, config *Config, count int, show, note func(line string)) error {
	s, err := connect(ctx, config)
	if err != nil {
		return err
	}
	defer s.close()
	start := kgo.NewOffset().AtStart()
	if !config.Start.IsZero() {
		start = kgo.NewOffset().AfterMilli(config.Start.UnixMilli())
	}
	client, err := kgo.NewClient(slices.Concat(config.Kafka, []kgo.Opt{
		kgo.ConsumeTopics(config.Topic), kgo.ConsumeStartOffset(start), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
	})...)
	if err != nil {
		return err
	}
	defer client.Close()
	const wait = 5 * time.Second
	polling, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	fetches := client.PollRecords(polling, trialRecords)
	if errors.Is(fetches.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("the topic %s gave no record to show", config.Topic)
	}
	records := fetches.Records()
	for _, record := range records[:min(count, len(records))] {
		switch event, rejected, err := s.readers[0].Event(ctx, record); {
		case err != nil:
			return err
		case rejected != nil:
			show(fmt.Sprintf("offset %d of partition %d is rejected as %s: %s", record.Offset, record.Partition, rejected.Code, rejected.Message))
		default:
			show(ingest.Show(s.shards.Codec().Schema(), event))
		}
	}
	err = s.trial.examine(ctx, fetches)
	for _, text := range s.trial.Notes() {
		note(text)
	}
	return errors.Join(err, fetches.Err())
}
