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

// DescribeTopic asks the brokers what a topic holds.
func DescribeTopic(ctx context.Context, kafka []kgo.Opt, topic string) (*Topic, error) {
	b := brokers{topic: topic, last: new(lastConnection)}
	var err error
	b.client, err = kgo.NewClient(append(slices.Clone(kafka), kgo.WithHooks(b.last))...)
	if err != nil {
		return nil, err
	}
	defer b.client.Close()
	return b.describe(ctx)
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
	unread := make([][]codec.Stretch, len(held))
	for shard := range held {
		unread[shard] = unreadOf(held[shard].Named(name), topic)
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

// unreadOf returns a stretch that marks a loss for each partition that one shard may not have read to its end.
func unreadOf(stream *codec.Stream, topic *Topic) (unread []codec.Stretch) {
	if stream == nil {
		return nil
	}
	known := topic != nil && streamID(stream.Name, topic) == stream.ID && len(topic.Partitions) == len(stream.Partitions)
	for number, p := range stream.Partitions {
		if !known || topic.Partitions[number].Err != nil || kafkaOffset(p.Offset) < topic.Partitions[number].End {
			unread = append(unread, codec.Stretch{Partition: number, From: p.Offset, To: p.Position, Lost: lostSince(p.Clock)})
		}
	}
	return unread
}
