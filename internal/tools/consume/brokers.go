package consume

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// brokers asks Kafka about one topic.
type brokers struct {
	client *kgo.Client
	topic  string
	last   *lastConnection
}

// lastConnection keeps why the last connection to a broker failed. The client retries, and reports only its deadline.
type lastConnection struct{ err atomic.Pointer[error] }

// OnBrokerConnect implements kgo.HookBrokerConnect.
func (c *lastConnection) OnBrokerConnect(_ kgo.BrokerMetadata, _ time.Duration, _ net.Conn, err error) {
	c.err.Store(&err)
}

func (c *lastConnection) explain(err error) error {
	if cause := c.err.Load(); cause != nil && *cause != nil {
		err = fmt.Errorf("%w; %w", *cause, err)
	}
	return fmt.Errorf("the brokers don't answer (check --brokers, the TLS flags, and the SASL flags and password): %w", err)
}

// identify returns a topic whose partitions are yet to be filled in. It bypasses the client's cache.
func (b brokers) identify(ctx context.Context) (*Topic, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &b.topic}}
	response, err := request.RequestWith(ctx, b.client)
	if err != nil {
		return nil, b.last.explain(err)
	}
	if len(response.Topics) != 1 {
		return nil, errors.New("the brokers sent malformed metadata")
	}
	found := &response.Topics[0]
	if err := kerr.ErrorForCode(found.ErrorCode); err != nil {
		return nil, fmt.Errorf("the topic %s: %w", b.topic, err)
	}
	if found.TopicID == [16]byte{} || response.ClusterID == nil {
		return nil, errNoTopicIDs
	}
	return &Topic{ID: found.TopicID, Source: *response.ClusterID, Partitions: make([]Extent, len(found.Partitions))}, nil
}

var errNoTopicIDs = stop("the brokers don't give the topic's ID, without which a topic that was created again would be skipped; it takes Kafka 3.1 or later")

// describe returns the topic with its partitions' extents.
func (b brokers) describe(ctx context.Context) (*Topic, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/3)
	defer cancel()
	topic, err := b.identify(ctx)
	if err != nil {
		return nil, err
	}
	admin, count := kadm.NewClient(b.client), len(topic.Partitions)
	listed, err := admin.ListOffsetsAfterMilli(ctx, 0, b.topic)
	oldest, err := b.byPartition(listed, err, count)
	if err != nil {
		return nil, err
	}
	listed, err = admin.ListStartOffsets(ctx, b.topic)
	firsts, err := b.byPartition(listed, err, count)
	if err != nil {
		return nil, err
	}
	listed, err = admin.ListEndOffsets(ctx, b.topic)
	ends, err := b.byPartition(listed, err, count)
	if err != nil {
		return nil, err
	}
	for i := range topic.Partitions {
		topic.Partitions[i] = Extent{First: firsts[i].Offset, End: ends[i].Offset, FirstTime: oldest[i].Timestamp}
	}
	return topic, nil
}

// configs returns the topic's settings, by name.
func (b brokers) configs(ctx context.Context) (map[string]string, error) {
	described, err := kadm.NewClient(b.client).DescribeTopicConfigs(ctx, b.topic)
	if err != nil {
		return nil, err
	}
	topic, err := described.On(b.topic, nil)
	if err != nil {
		return nil, err
	}
	values := map[string]string{}
	for _, config := range topic.Configs {
		values[config.Key] = config.MaybeValue()
	}
	return values, topic.Err
}

// offsetsFrom returns each partition's first offset at or after a time.
func (b brokers) offsetsFrom(ctx context.Context, start time.Time, partitions int) (offsets []int64, err error) {
	listed, err := kadm.NewClient(b.client).ListOffsetsAfterMilli(ctx, max(start.UnixMilli(), 0), b.topic)
	found, err := b.byPartition(listed, err, partitions)
	for _, p := range found {
		offsets = append(offsets, p.Offset)
	}
	return offsets, err
}

// checkEpochs makes sure that what the shards have taken is still what the brokers hold at those offsets. An unclean
// election of a partition's leader can cut its log short, and other records then get the same offsets.
func (b brokers) checkEpochs(ctx context.Context, stream string, assignments map[int]Assignment) error {
	var request kadm.OffsetForLeaderEpochRequest
	for number, a := range assignments {
		if a.Furthest.Offset > 0 {
			request.Add(b.topic, int32(number), a.Furthest.Epoch)
		}
	}
	if len(request) == 0 {
		return nil
	}
	epochs, err := kadm.NewClient(b.client).OffsetForLeaderEpoch(ctx, request)
	for number, epoch := range epochs[b.topic] {
		if epoch.Err == nil && epoch.EndOffset >= 0 && epoch.EndOffset < assignments[int(number)].Furthest.Offset {
			return errTruncated(stream, int(number))
		}
		err = errors.Join(err, epoch.Err)
	}
	return err
}

// ends returns the high watermarks of the partitions that answer. A transaction that is still open lies below one, so
// the partition shows as behind until that ends.
func (b brokers) ends(ctx context.Context) map[int]int64 {
	listed, _ := kadm.NewClient(b.client).ListEndOffsets(ctx, b.topic) // the others show as behind
	ends := map[int]int64{}
	for number, p := range listed[b.topic] {
		if p.Err == nil && p.Offset >= 0 {
			ends[int(number)] = p.Offset
		}
	}
	return ends
}

func (b brokers) byPartition(listed kadm.ListedOffsets, err error, count int) ([]kadm.ListedOffset, error) {
	if err == nil {
		err = listed.Error()
	}
	if err != nil {
		return nil, fmt.Errorf("listing the offsets of %s: %w", b.topic, err)
	}
	offsets := make([]kadm.ListedOffset, count)
	for i := range offsets {
		offset, found := listed.Lookup(b.topic, int32(i))
		if !found || offset.Offset < 0 {
			return nil, fmt.Errorf("the brokers gave no offset for partition %d of %s", i, b.topic)
		}
		offsets[i] = offset
	}
	return offsets, nil
}
