package consume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// This file has every question about a partition's offsets, for consumers, fills, mirrors and retirements. A stream moves past records only
// on a broker's positive answer, and these two answers are none:
//
//   - The high watermark. It stands still while a replica in sync is stuck, or too few are in sync, and the leader goes on acknowledging
//     producers with acks=1. So a partition's end is that of its leader's log.
//   - An offset of -1 for a time. A broker searches only the first segment that has a later record, even if that record has been deleted.

// offsetQuestion is a time in Unix milliseconds, which asks for the first record from then on, or one of these.
type offsetQuestion int64

const (
	askEnd    offsetQuestion = -1
	askFirst  offsetQuestion = -2
	askNewest offsetQuestion = -3 // the record with the latest timestamp
	// askHighWatermark asks how much of the log no clean election can cut.
	askHighWatermark offsetQuestion = -100
)

// wholeLog is the replica ID for which a broker answers from all of its log, and not only from what lies below the high watermark.
const wholeLog = -2

var (
	errNoLeader = errors.New("has no leader that answers")
	errNoRecord = errors.New("the broker has found no record")
)

type listedOffset struct {
	offset, timestamp int64
	err               error
}

// list asks the leaders of some partitions one question, and has an answer or an error for each partition.
func (b brokers) list(ctx context.Context, topic *Topic, numbers []int, question offsetQuestion) map[int]listedOffset {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/6)
	defer cancel()
	byLeader := map[int32][]int{}
	for _, number := range numbers {
		leader := topic.Partitions[number].leader
		byLeader[leader] = append(byLeader[leader], number)
	}
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	listed := map[int]listedOffset{}
	for leader, led := range byLeader {
		asking.Go(func() {
			answers := b.listAt(ctx, leader, topic, led, question)
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(listed, answers)
		})
	}
	asking.Wait()
	return listed
}

// listAt sends the leader's epoch too, because a broker that has been deposed would otherwise report an end that is out of date.
func (b brokers) listAt(ctx context.Context, leader int32, topic *Topic, numbers []int, question offsetQuestion) map[int]listedOffset {
	request := kmsg.NewPtrListOffsetsRequest()
	if question == askHighWatermark {
		question = askEnd
	} else {
		request.ReplicaID = wholeLog
	}
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: b.topic}}
	for _, number := range numbers {
		p := kmsg.NewListOffsetsRequestTopicPartition()
		p.Partition, p.CurrentLeaderEpoch, p.Timestamp = int32(number), topic.Partitions[number].Epoch, int64(question)
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, p)
	}
	var response *kmsg.ListOffsetsResponse
	err := error(kerr.LeaderNotAvailable)
	if leader >= 0 {
		response, err = request.RequestWith(ctx, b.client.Broker(int(leader)))
	}
	listed := map[int]listedOffset{}
	for _, number := range numbers {
		listed[number] = unanswered(number, cmp.Or[error](err, kerr.UnknownTopicOrPartition))
	}
	if err != nil || len(response.Topics) != 1 {
		return listed
	}
	for _, p := range response.Topics[0].Partitions {
		switch number, err := int(p.Partition), kerr.ErrorForCode(p.ErrorCode); {
		case listed[number].err == nil: // it wasn't asked
		case err != nil:
			listed[number] = unanswered(number, err)
		case p.Offset < 0:
			listed[number] = unanswered(number, errNoRecord)
		default:
			listed[number] = listedOffset{offset: p.Offset, timestamp: p.Timestamp}
		}
	}
	return listed
}

func unanswered(number int, cause error) listedOffset {
	return listedOffset{timestamp: -1, err: fmt.Errorf("partition %d %w: %w", number, errNoLeader, cause)}
}

// readable returns the numbers of the partitions that have no Err.
func (t *Topic) readable() (numbers []int) {
	for number, p := range t.Partitions {
		if p.Err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// refusal returns a broker's refusal of access, if that is why some partition has an Err.
func (t *Topic) refusal() error {
	if i := slices.IndexFunc(t.Partitions, func(p Extent) bool { return isFinal(p.Err) }); i >= 0 {
		return t.Partitions[i].Err
	}
	return nil
}

// describe returns the topic with its partitions' extents. A partition whose leader doesn't answer has an Err.
func (b brokers) describe(ctx context.Context) (*Topic, error) {
	topic, err := b.identify(ctx)
	if err != nil {
		return nil, err
	}
	for number, first := range b.list(ctx, topic, topic.readable(), askFirst) {
		topic.Partitions[number].First, topic.Partitions[number].Err = first.offset, first.err
	}
	for number, end := range b.list(ctx, topic, topic.readable(), askEnd) {
		topic.Partitions[number].End, topic.Partitions[number].Err = end.offset, end.err
	}
	topic.OffsetsFrom = func(ctx context.Context, start time.Time) ([]int64, error) {
		offsets := make([]int64, len(topic.Partitions))
		for number, found := range b.firstsFrom(ctx, topic, max(start.UnixMilli(), 0)) {
			offsets[number], topic.Partitions[number].Err = found.offset, found.err
		}
		return offsets, topic.refusal()
	}
	topic.listFirstTimes = func(ctx context.Context) (err error) {
		for number, found := range b.firstsFrom(ctx, topic, 0) {
			topic.Partitions[number].FirstTime, err = found.timestamp, cmp.Or(err, found.err)
		}
		return err
	}
	return topic, topic.refusal()
}

// dateFirstRecords sets FirstTime where it can. Few callers need that, and the oldest record may be in tiered storage that is down.
func (t *Topic) dateFirstRecords(ctx context.Context) error {
	if t.listFirstTimes == nil {
		return nil
	}
	return t.listFirstTimes(ctx)
}

// firstsFrom returns each readable partition's first record from a time on. If it has none, that is its End, with a timestamp of -1.
func (b brokers) firstsFrom(ctx context.Context, topic *Topic, at int64) map[int]listedOffset {
	found := b.list(ctx, topic, topic.readable(), offsetQuestion(at))
	unfound := slices.DeleteFunc(topic.readable(), func(number int) bool { return !errors.Is(found[number].err, errNoRecord) })
	newest := b.list(ctx, topic, unfound, askNewest)
	maps.Copy(found, b.list(ctx, topic, unfound, offsetQuestion(at))) // the newest may have come after the first search
	for number, first := range b.list(ctx, topic, unfound, askFirst) {
		end := topic.Partitions[number].End
		switch {
		case !errors.Is(found[number].err, errNoRecord):
		case first.err != nil:
			found[number] = first
		case first.offset == 0, first.offset >= end, newest[number].err == nil && newest[number].timestamp < at:
			found[number] = listedOffset{offset: end, timestamp: -1}
		default:
			found[number] = b.scanFrom(ctx, topic, number, first.offset, at)
		}
	}
	return found
}

// ends returns the answers to askEnd or askHighWatermark of the partitions whose leaders give one. The others show as behind, and so does
// one with a transaction that is still open.
func (b brokers) ends(ctx context.Context, topic *Topic, question offsetQuestion) map[int]int64 {
	ctx, cancel := context.WithTimeout(ctx, 2*heartbeatInterval)
	defer cancel()
	numbers, ends := make([]int, len(topic.Partitions)), map[int]int64{}
	for number := range numbers {
		numbers[number] = number
	}
	for number, end := range b.list(ctx, topic, numbers, question) {
		if end.err == nil {
			ends[number] = end.offset
		}
	}
	return ends
}
