package consume

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/latelydb/lately/internal/wire/retry"
)

// This file reads a partition's log as it is, with its aborted transactions, where a broker's other answers leave a doubt.

// scanFrom reads a partition from an offset up to its first record from a time on, and answers as firstsFrom does.
func (b brokers) scanFrom(ctx context.Context, topic *Topic, number int, from, at int64) listedOffset {
	decompressor, _ := b.client.OptValue(kgo.WithDecompressor).(kgo.Decompressor)
	end := topic.Partitions[number].End
	for from < end {
		fetched, err := b.fetchUncommitted(ctx, topic, number, offsetRange{from, end})
		if err != nil {
			return unanswered(number, err)
		}
		read, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{KeepControlRecords: true, Offset: from}, fetched, decompressor, nil)
		for _, record := range read.Records {
			if record.Timestamp.UnixMilli() >= at {
				return listedOffset{offset: record.Offset, timestamp: record.Timestamp.UnixMilli()}
			}
		}
		if next <= from { // the stream meets the same batch, and knows what to do about it
			return listedOffset{offset: from, timestamp: at}
		}
		from = next
	}
	return listedOffset{offset: end, timestamp: -1}
}

// holdsAll reports whether a partition has a record, committed or not, at every offset of some gaps, which are in order. A reader
// of committed records sees the same gap for an aborted transaction as for records that compaction has removed.
func (b brokers) holdsAll(ctx context.Context, topic *Topic, number int, gaps []offsetRange) (bool, error) {
	var reached int64
	for _, gap := range gaps {
		for reached = max(reached, gap.start); reached < gap.end; {
			from := reached
			fetched, err := b.fetchUncommitted(ctx, topic, number, offsetRange{from, gap.end})
			if err != nil {
				return false, fmt.Errorf("reading offset %d of partition %d again: %w", from, number, err)
			}
			const lengthEnd, formatWithTransactions = 12, 2
			for batch, rest := new(kmsg.RecordBatch), fetched.RecordBatches; batch.ReadFrom(rest) == nil; rest = rest[lengthEnd+batch.Length:] {
				if batch.Magic != formatWithTransactions || batch.FirstOffset > reached || batch.NumRecords <= batch.LastOffsetDelta {
					break
				}
				reached = batch.FirstOffset + int64(batch.NumRecords)
			}
			if reached <= from {
				return false, nil
			}
		}
	}
	return true, nil
}

// fetchUncommitted returns the first batches of some offsets, which lie below the partition's end. So an empty reply says nothing of the
// log, and it asks again: a broker sends one under a quota, or while it waits for tiered storage.
func (b brokers) fetchUncommitted(ctx context.Context, topic *Topic, number int, offsets offsetRange) (*kmsg.FetchResponseTopicPartition, error) {
	const bytesPerRecord, leastBytes, mostBytes = 1 << 10, 64 << 10, 1 << 20 // what is read twice counts twice against a quota
	p := kmsg.NewFetchRequestTopicPartition()
	p.Partition, p.CurrentLeaderEpoch, p.FetchOffset = int32(number), topic.Partitions[number].Epoch, offsets.start
	p.PartitionMaxBytes = int32(min(leastBytes+bytesPerRecord*(offsets.end-offsets.start), mostBytes))
	request := kmsg.NewPtrFetchRequest()
	request.MinBytes, request.MaxBytes, request.MaxWaitMillis = 1, p.PartitionMaxBytes, int32(requestTimeout.Milliseconds()/6)
	request.Topics = []kmsg.FetchRequestTopic{{Topic: b.topic, TopicID: topic.ID, Partitions: []kmsg.FetchRequestTopicPartition{p}}}

	began := time.Now()
	deadline := func() time.Time { return b.last.unthrottledFrom(began).Add(requestTimeout / 3) }
	for ; time.Now().Before(deadline()) && ctx.Err() == nil; retry.Sleep(ctx, 100*time.Millisecond) {
		asking, cancel := context.WithDeadline(ctx, deadline())
		response, err := request.RequestWith(asking, b.client.Broker(int(topic.Partitions[number].leader)))
		cancel()
		switch {
		case err != nil && b.last.unthrottledFrom(began).After(began): // a broker reads no request while it throttles
		case err != nil:
			return nil, err
		case response.ErrorCode != 0:
			return nil, kerr.ErrorForCode(response.ErrorCode)
		case len(response.Topics) == 1 && len(response.Topics[0].Partitions) == 1:
			if fetched := &response.Topics[0].Partitions[0]; fetched.ErrorCode != 0 || len(fetched.RecordBatches) > 0 {
				return fetched, kerr.ErrorForCode(fetched.ErrorCode)
			}
		}
	}
	return nil, fmt.Errorf("the broker sends no records, as with slow tiered storage: %w", cmp.Or(ctx.Err(), context.DeadlineExceeded))
}
