package consume

import (
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kgo"
)

// Brokers returns a Reread.Connect for a topic in Kafka. uniqueKeys is as in Config.
func Brokers(kafka []kgo.Opt, topic string, uniqueKeys bool) func(context.Context) (*Topic, Fetcher, error) {
	return func(ctx context.Context) (_ *Topic, _ Fetcher, err error) {
		f := &brokerFetcher{session: &session{Config: &Config{Kafka: kafka, Topic: topic, UniqueKeys: uniqueKeys}}}
		if err := f.connectBrokers(); err != nil {
			return nil, nil, err
		}
		if f.topic, err = f.describe(ctx); err == nil {
			_, err = f.uncompactedConfigs(ctx)
		}
		if err != nil {
			f.Close()
			return nil, nil, err
		}
		return f.topic, f, nil
	}
}

// brokerFetcher has a session with no cluster.
type brokerFetcher struct {
	*session
	client  *kgo.Client
	batches *unpacker
}

// Start implements Fetcher.
func (f *brokerFetcher) Start(offsets map[int32]int64) (err error) {
	starts := map[int32]kgo.Offset{}
	for number, offset := range offsets {
		starts[number] = kgo.NewOffset().At(offset)
	}
	f.client, f.batches, err = f.openAt(starts, kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.ConsumeResetOffset(kgo.NoResetOffset()))
	return err
}

// Poll implements Fetcher.
func (f *brokerFetcher) Poll(ctx context.Context) (map[int32][]*kgo.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	fetches := f.client.PollFetches(ctx)
	f.batches.startPoll()
	if errors.Is(fetches.Err0(), context.DeadlineExceeded) {
		return nil, fmt.Errorf("the brokers have sent no record for %v, as when a partition has no leader, or a producer's transaction is open", requestTimeout)
	}
	records := map[int32][]*kgo.Record{}
	for _, fetch := range fetches {
		for _, topic := range fetch.Topics {
			for _, p := range topic.Partitions {
				if errors.Is(p.Err, kgo.ErrMaxDecompress) {
					return nil, fmt.Errorf("partition %d: %w", p.Partition, p.Err)
				}
				if err := f.check(&topic, &p); err != nil {
					return nil, err
				}
				if len(p.Records) > 0 {
					records[p.Partition] = append(records[p.Partition], p.Records...)
				}
			}
		}
	}
	return records, nil
}

// Stop implements Fetcher.
func (f *brokerFetcher) Stop(partition int32) {
	f.client.PauseFetchPartitions(map[string][]int32{f.Topic: {partition}})
}

// Close implements Fetcher.
func (f *brokerFetcher) Close() {
	if f.client != nil {
		f.client.Close()
	}
	f.brokers.client.Close()
}
