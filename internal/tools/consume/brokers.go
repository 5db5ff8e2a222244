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
type lastConnection struct {
	err            atomic.Pointer[error]
	throttledUntil atomic.Int64 // in Unix milliseconds
}

// OnBrokerThrottle implements kgo.HookBrokerThrottle.
func (c *lastConnection) OnBrokerThrottle(_ kgo.BrokerMetadata, interval time.Duration, _ bool) {
	c.throttledUntil.Store(max(c.throttledUntil.Load(), time.Now().Add(interval).UnixMilli()))
}

// unthrottledFrom returns when the brokers' quota lets the client go on, if that is after a time.
func (c *lastConnection) unthrottledFrom(earliest time.Time) time.Time {
	if until := time.UnixMilli(c.throttledUntil.Load()); until.After(earliest) {
		return until
	}
	return earliest
}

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

// identify returns a topic with its partitions' leaders, and without their offsets. It bypasses the client's cache.
func (b brokers) identify(ctx context.Context) (*Topic, error) { return b.identifyAt(ctx, b.client) }

func (b brokers) identifyAt(ctx context.Context, broker kmsg.Requestor) (*Topic, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/3)
	defer cancel()
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &b.topic}}
	response, err := request.RequestWith(ctx, broker)
	if err != nil {
		return nil, b.last.explain(err)
	}
	if len(response.Topics) != 1 {
		return nil, errMalformedMetadata
	}
	found := &response.Topics[0]
	if err := kerr.ErrorForCode(found.ErrorCode); err != nil {
		return nil, fmt.Errorf("the topic %s: %w", b.topic, err)
	}
	if found.TopicID == [16]byte{} || response.ClusterID == nil {
		return nil, errNoTopicIDs
	}
	topic := &Topic{ID: found.TopicID, Source: *response.ClusterID, Partitions: make([]Extent, len(found.Partitions)), brokers: len(response.Brokers)}
	for _, p := range found.Partitions {
		if p.Partition < 0 || int(p.Partition) >= len(topic.Partitions) {
			return nil, errMalformedMetadata
		}
		topic.Partitions[p.Partition] = Extent{FirstTime: -1, leader: p.Leader, Epoch: p.LeaderEpoch, Replicas: p.Replicas, InSync: p.ISR}
	}
	return topic, nil
}

var (
	errNoTopicIDs        = stop("the brokers don't give the topic's ID, without which a topic that was created again would be skipped; it takes Kafka 3.1 or later")
	errMalformedMetadata = errors.New("the brokers sent malformed metadata")
)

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

// epochEnds implements Feed.EpochEnds.
func (b brokers) epochEnds(ctx context.Context, epochs map[int]int32) (map[int]int64, error) {
	var request kadm.OffsetForLeaderEpochRequest
	for number, epoch := range epochs {
		request.Add(b.topic, int32(number), epoch)
	}
	answers, err := kadm.NewClient(b.client).OffsetForLeaderEpoch(ctx, request)
	ends := map[int]int64{}
	for number, answer := range answers[b.topic] {
		if answer.Err == nil && answer.EndOffset >= 0 {
			ends[int(number)] = answer.EndOffset
		}
		err = errors.Join(err, answer.Err)
	}
	return ends, err
}
