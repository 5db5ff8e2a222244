package consume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/ingest"
	"github.com/latelydb/lately/internal/wire/api"
)

// Preview shows what would become of the first records that the brokers hold, and changes nothing. Its notes are
// about more records than it shows.
func Preview(ctx context.Context, config *Config, count int, show, note func(line string)) error {
	s, err := connect(ctx, config)
	if err != nil {
		return err
	}
	defer s.close()
	if s.Alerts.Check != "" {
		if err := s.prepareAlerts(ctx); err != nil {
			return err
		}
	}
	topic, err := s.findStart(ctx)
	if err != nil {
		return err
	}
	starts := map[int32]kgo.Offset{}
	for _, number := range topic.readable() {
		if starts[int32(number)] = kgo.NewOffset().AtStart(); !config.Start.IsZero() {
			starts[int32(number)] = kgo.NewOffset().At(s.StartOffsets[number])
		}
	}
	client, err := kgo.NewClient(slices.Concat(config.Kafka, s.fetchOptions(), []kgo.Opt{
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{config.Topic: starts}), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
	})...)
	if err != nil {
		return err
	}
	defer client.Close()
	const wait = 5 * time.Second
	poll := func() kgo.Fetches {
		polling, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		s.unpacker.startPoll()
		return client.PollRecords(polling, trialRecords)
	}
	fetches := poll()
	if errors.Is(fetches.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("the topic %s gave no record to show", config.Topic)
	}
	records := fetches.Records()
	for _, record := range records[:min(count, len(records))] {
		line, err := s.preview(ctx, record)
		if err != nil {
			return err
		}
		show(line)
	}
	err = s.trial.examine(ctx, fetches)
	// A topic may begin with a snapshot, which says nothing of the mapping.
	for deadline := time.Now().Add(maxSearch); err == nil && s.trial.events == 0 && fetches.NumRecords() > 0 && time.Now().Before(deadline); {
		if fetches = poll(); errors.Is(fetches.Err(), context.DeadlineExceeded) {
			fetches = nil
		}
		err = s.trial.examine(ctx, fetches)
	}
	if err == nil && s.trial.events == 0 {
		note(fmt.Sprintf("none of the first %d records is an event, so the mapping is untried; --start begins at a later time", s.trial.passed))
	}
	for _, text := range s.trial.Notes() {
		note(text)
	}
	if spelling := s.trial.CheckSpelling(); spelling != nil {
		note(spelling.Error())
	}
	if lacked := s.trial.Lacked(); len(lacked) > 0 {
		note("records lack " + strings.Join(lacked, ", ") + ", so the objects that need those values would be incomplete. " + ingest.AdviceOnLacks(lacked))
	}
	if err == nil {
		err = s.previewDeclaration(ctx, note)
	}
	if !errors.Is(fetches.Err(), errPollIsFull) {
		err = errors.Join(err, fetches.Err())
	}
	return err
}

// preview describes what would become of one record.
func (s *session) preview(ctx context.Context, record *kgo.Record) (string, error) {
	place := fmt.Sprintf("offset %d of partition %d", record.Offset, record.Partition)
	event, err := s.readers[0].event(ctx, record)
	switch _, isSkipped := errors.AsType[skipped](err); {
	case s.readers[0].onlyRemoves(err):
		return place + " deletes a table's row", nil
	case isSkipped:
		return fmt.Sprintf("%s is skipped: %v", place, err), nil
	case err != nil:
		return fmt.Sprintf("%s is rejected as %s: %v", place, api.CodeInvalid, err), halts(record, err)
	}
	if untimely := timeliness(&event, record, 0, 0); untimely != nil {
		return fmt.Sprintf("%s is rejected as %s: %s", place, untimely.Code, untimely.Message), nil
	}
	return ingest.Show(s.shards.Codec().Schema(), event), nil
}
