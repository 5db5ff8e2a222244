package consume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/latelydb/lately/internal/wire/retry"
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

// identify returns a topic with its partitions' leaders, and without their offsets. It bypasses the client's cache.
func (b brokers) identify(ctx context.Context) (*Topic, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/3)
	defer cancel()
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &b.topic}}
	response, err := request.RequestWith(ctx, b.client)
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
		topic.Partitions[p.Partition] = Extent{leader: p.Leader, Epoch: p.LeaderEpoch, Replicas: p.Replicas, InSync: p.ISR}
	}
	return topic, nil
}

var (
	errNoTopicIDs        = stop("the brokers don't give the topic's ID, without which a topic that was created again would be skipped; it takes Kafka 3.1 or later")
	errMalformedMetadata = errors.New("the brokers sent malformed metadata")
	errNoLeader          = errors.New("has no leader that answers")
)

// The special timestamps of a request to list offsets.
const (
	listEnd   = -1
	listFirst = -2
)

// describe returns the topic with its partitions' extents. A partition whose leader doesn't answer has an Err.
func (b brokers) describe(ctx context.Context) (*Topic, error) {
	topic, err := b.identify(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/6)
	defer cancel()
	return topic, b.eachLeader(topic, func(numbers []int) {
		oldest := b.list(ctx, topic, numbers, 0)
		firsts := b.list(ctx, topic, numbers, listFirst)
		ends := b.list(ctx, topic, numbers, listEnd)
		for _, number := range numbers {
			p := &topic.Partitions[number]
			p.First = firsts[number].offset
			p.End = ends[number].offset
			p.FirstTime = oldest[number].timestamp
			p.Err = cmp.Or(oldest[number].err, firsts[number].err, ends[number].err)
		}
	})
}

// eachLeader calls step, concurrently, with the partitions of each leader. It returns any refusal of access that the
// steps have left in the topic's extents.
func (b brokers) eachLeader(topic *Topic, step func(numbers []int)) error {
	byLeader := map[int32][]int{}
	for number, p := range topic.Partitions {
		byLeader[p.leader] = append(byLeader[p.leader], number)
	}
	var steps sync.WaitGroup
	for _, numbers := range byLeader {
		steps.Go(func() { step(numbers) })
	}
	steps.Wait()
	for _, p := range topic.Partitions {
		if isFinal(p.Err) {
			return p.Err
		}
	}
	return nil
}

type listedOffset struct {
	offset, timestamp int64
	err               error
}

// list asks one leader for its partitions' first offsets at or after a timestamp. The request carries the leader's
// epoch, because a deposed leader would otherwise report an end that is out of date.
func (b brokers) list(ctx context.Context, topic *Topic, numbers []int, timestamp int64) map[int]listedOffset {
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: b.topic}}
	for _, number := range numbers {
		p := kmsg.NewListOffsetsRequestTopicPartition()
		p.Partition = int32(number)
		p.CurrentLeaderEpoch = topic.Partitions[number].Epoch
		p.Timestamp = timestamp
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, p)
	}
	var response *kmsg.ListOffsetsResponse
	err := error(kerr.LeaderNotAvailable)
	if leader := topic.Partitions[numbers[0]].leader; leader >= 0 {
		response, err = request.RequestWith(ctx, b.client.Broker(int(leader)))
	}
	listed := map[int]listedOffset{}
	fail := func(number int, cause error) {
		listed[number] = listedOffset{err: fmt.Errorf("partition %d %w: %w", number, errNoLeader, cause)}
	}
	for _, number := range numbers {
		fail(number, cmp.Or[error](err, kerr.UnknownTopicOrPartition))
	}
	if err != nil || len(response.Topics) != 1 {
		return listed
	}
	for _, p := range response.Topics[0].Partitions {
		switch err := kerr.ErrorForCode(p.ErrorCode); {
		case err != nil:
			fail(int(p.Partition), err)
		case p.Offset < 0 && timestamp < 0:
			fail(int(p.Partition), kerr.OffsetNotAvailable)
		default:
			listed[int(p.Partition)] = listedOffset{offset: p.Offset, timestamp: p.Timestamp}
		}
	}
	return listed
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

// offsetsFrom returns each partition's first offset at or after a time, or its end. Failures go in the topic's extents.
func (b brokers) offsetsFrom(ctx context.Context, topic *Topic, start time.Time) ([]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/6)
	defer cancel()
	offsets := make([]int64, len(topic.Partitions))
	return offsets, b.eachLeader(topic, func(numbers []int) {
		listed := b.list(ctx, topic, numbers, max(start.UnixMilli(), 0))
		for _, number := range numbers {
			p := &topic.Partitions[number]
			p.Err = cmp.Or(p.Err, listed[number].err)
			if offsets[number] = listed[number].offset; offsets[number] < 0 {
				offsets[number] = p.End
			}
		}
	})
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

// ends returns the high watermarks of the partitions that answer. A transaction that is still open lies below one, so
// the partition shows as behind until that ends.
func (b brokers) ends(ctx context.Context, topic *Topic) map[int]int64 {
	ctx, cancel := context.WithTimeout(ctx, 2*heartbeatInterval)
	defer cancel()
	var mu sync.Mutex
	ends := map[int]int64{}
	_ = b.eachLeader(topic, func(numbers []int) { // the others show as behind
		listed := b.list(ctx, topic, numbers, listEnd)
		mu.Lock()
		defer mu.Unlock()
		for number, end := range listed {
			if end.err == nil {
				ends[number] = end.offset
			}
		}
	})
	return ends
}

// holdsAll reports whether a partition has a record, committed or not, at every offset from one up to another. A reader
// of committed records sees the same gap for an aborted transaction as for records that compaction has removed.
func (b brokers) holdsAll(ctx context.Context, topic *Topic, number int, from, to int64) (bool, error) {
	for from < to {
		batches, err := b.fetchUncommitted(ctx, topic, number, from)
		if err != nil {
			return false, fmt.Errorf("reading offset %d of partition %d again: %w", from, number, err)
		}
		const lengthEnd, formatWithTransactions = 12, 2
		reached := from
		for batch := new(kmsg.RecordBatch); reached < to && batch.ReadFrom(batches) == nil; batches = batches[lengthEnd+batch.Length:] {
			if batch.Magic != formatWithTransactions || batch.FirstOffset > reached || batch.NumRecords <= batch.LastOffsetDelta {
				return false, nil
			}
			reached = batch.FirstOffset + int64(batch.NumRecords)
		}
		if reached <= from {
			return false, nil
		}
		from = reached
	}
	return true, nil
}

// fetchUncommitted returns the batches from an offset on, past which the caller has seen a record. So an empty reply says
// nothing of the log, and it asks again: a broker sends one under a quota, or while it waits for tiered storage.
func (b brokers) fetchUncommitted(ctx context.Context, topic *Topic, number int, offset int64) (batches []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/3)
	defer cancel()
	p := kmsg.NewFetchRequestTopicPartition()
	p.Partition = int32(number)
	p.CurrentLeaderEpoch = topic.Partitions[number].Epoch
	p.FetchOffset = offset
	p.PartitionMaxBytes = 1 << 20
	request := kmsg.NewPtrFetchRequest()
	request.MinBytes, request.MaxBytes, request.MaxWaitMillis = 1, p.PartitionMaxBytes, int32(requestTimeout.Milliseconds()/6)
	request.Topics = []kmsg.FetchRequestTopic{{Topic: b.topic, TopicID: topic.ID, Partitions: []kmsg.FetchRequestTopicPartition{p}}}
	for ; ctx.Err() == nil; retry.Sleep(ctx, 100*time.Millisecond) {
		response, err := request.RequestWith(ctx, b.client.Broker(int(topic.Partitions[number].leader)))
		if err == nil {
			err = kerr.ErrorForCode(response.ErrorCode)
		}
		if err == nil && len(response.Topics) == 1 && len(response.Topics[0].Partitions) == 1 {
			fetched := &response.Topics[0].Partitions[0]
			batches, err = fetched.RecordBatches, kerr.ErrorForCode(fetched.ErrorCode)
		}
		if err != nil || len(batches) > 0 {
			return batches, err
		}
	}
	return nil, fmt.Errorf("the broker sends no records, as under a quota or with slow tiered storage: %w", ctx.Err())
}
