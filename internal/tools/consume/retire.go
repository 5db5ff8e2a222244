package consume

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/wire/api"
	"github.com/latelydb/lately/internal/wire/codec"
)

// DescribeTopic asks the brokers what a topic holds. Of the result's functions, only EpochEnds can be called.
func DescribeTopic(ctx context.Context, kafka []kgo.Opt, name string) (*Topic, error) {
	topic, err := askBrokers(kafka, name, func(b brokers) (*Topic, error) { return b.describe(ctx) })
	if err == nil {
		topic.EpochEnds = func(ctx context.Context, epochs map[int]int32) (map[int]int64, error) {
			return askBrokers(kafka, name, func(b brokers) (map[int]int64, error) { return b.epochEnds(ctx, epochs) })
		}
	}
	return topic, err
}

func askBrokers[T any](kafka []kgo.Opt, topic string, ask func(brokers) (T, error)) (answer T, err error) {
	b := brokers{topic: topic, last: new(lastConnection)}
	if b.client, err = kgo.NewClient(append(slices.Clone(kafka), kgo.WithHooks(b.last))...); err != nil {
		return answer, err
	}
	defer b.client.Close()
	return ask(b)
}

// ErrUnread refuses to retire a stream that may have unread records.
var ErrUnread = errors.New("the stream may have unread records, which answers would then lack with no sign of it")

// Retire makes the cluster forget a stream. topic is what the brokers hold now, or nil if that is unknown. Unless it
// shows that every record was read, Retire needs abandon, and returns the period that it has made incomplete.
func (s Shards) Retire(ctx context.Context, name string, topic *Topic, abandon bool) (lost codec.Period, err error) {
	held, err := s.inspectAll(ctx)
	if err != nil {
		return lost, err
	}
	if !slices.ContainsFunc(held, func(shard *codec.Streams) bool { return shard.Named(name) != nil }) {
		return lost, fmt.Errorf("the cluster has no stream %s; lately status lists them", api.Quote(name))
	}
	epochEnds, err := endsOfEarlierEpochs(ctx, held, name, topic)
	if err != nil && !abandon {
		return lost, fmt.Errorf("%w: %w", ErrUnread, err)
	}
	unread := make([][]codec.Stretch, len(held))
	for shard := range held {
		unread[shard] = unreadOf(held[shard].Named(name), topic, epochEnds)
		for _, stretch := range unread[shard] {
			lost = lost.Hull(stretch.Lost)
		}
	}
	if !lost.Empty() && !abandon {
		return codec.Period{}, ErrUnread
	}
	return lost, s.each(ctx, func(ctx context.Context, shard int) error {
		if len(unread[shard]) > 0 {
			if err := s.advance(ctx, shard, held[shard].Named(name).ID, unread[shard]...); err != nil {
				return err
			}
		}
		_, err := submit(ctx, s, shard, codec.RetireStream(name))
		return err
	})
}

// describes reports whether the topic, which may be nil, is a stream's as it was last read.
func (t *Topic) describes(stream *codec.Stream) bool {
	return t != nil && stream != nil && streamID(stream.Name, t) == stream.ID && len(t.Partitions) == len(stream.Partitions)
}

// endsOfEarlierEpochs returns where the shards' earliest epoch ends, in each partition that has had an election since. If the brokers
// fail to say, that is at 0.
func endsOfEarlierEpochs(ctx context.Context, held []*codec.Streams, name string, topic *Topic) (map[int]int64, error) {
	epochs := map[int]int32{}
	for _, shard := range held {
		for number := 0; topic.describes(shard.Named(name)) && number < len(topic.Partitions); number++ {
			epoch := shard.Named(name).Partitions[number].Epoch
			if earliest, found := epochs[number]; epoch >= 0 && epoch < topic.Partitions[number].Epoch && (!found || epoch < earliest) {
				epochs[number] = epoch
			}
		}
	}
	if len(epochs) == 0 {
		return nil, nil
	}
	ends, err := topic.EpochEnds(ctx, epochs)
	if err != nil {
		ends = map[int]int64{}
		for number := range epochs {
			ends[number] = 0
		}
	}
	return ends, err
}

// unreadOf returns a stretch that marks a loss for each partition that one shard may not have read to its end. A log that an election
// has cut may have grown again, up to the shard's offset.
func unreadOf(stream *codec.Stream, topic *Topic, epochEnds map[int]int64) (unread []codec.Stretch) {
	if stream == nil {
		return nil
	}
	for number, p := range stream.Partitions {
		offset := kafkaOffset(p.Offset)
		cut, hadElection := epochEnds[number]
		if !topic.describes(stream) || topic.Partitions[number].Err != nil || offset != topic.Partitions[number].End || hadElection && cut < offset {
			unread = append(unread, codec.Stretch{Partition: number, From: p.Offset, To: p.Position, Lost: lostSince(p.Clock)})
		}
	}
	return unread
}
