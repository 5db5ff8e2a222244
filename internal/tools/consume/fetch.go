package consume

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/flow"
)

// These bound a consumer's memory, whatever the size of its backlog. It holds two polls, the one that it is reading and
// the next, and its queues.
const (
	// fetchBytes is what the brokers together are asked for at a time. Each may exceed its share by one batch.
	fetchBytes = 8 << 20
	// maxUnpackedBytes is what one poll may decompress to, exceeded by at most one batch.
	maxUnpackedBytes = 16 << 20
	// maxBatchBytes is what one batch may decompress to.
	maxBatchBytes = 64 << 20
	// maxBatchRecords bounds a compressed batch too, since the client takes about 200 bytes for each record, however short.
	maxBatchRecords = 1 << 20
	// maxQueuedBytes is how much the consumer reads ahead of the slowest shard.
	maxQueuedBytes = 64 << 20
	// maxAddedRecords is how many records of a partition are turned into updates and dead letters at a time.
	maxAddedRecords = 16 << 10

	// HeapLimit is the heap at which a consumer should collect its garbage, so as to stay within 1 GiB.
	HeapLimit = 768 << 20
)

// unpacker decompresses batches until a poll's budget is spent. The client drops the batches that it refuses, and
// fetches them again after the next poll.
type unpacker struct {
	mu       sync.Mutex
	one      kgo.Decompressor // bounds one batch
	unpacked int
}

var errPollIsFull = errors.New("this poll has decompressed all that it may")

// Decompress implements kgo.Decompressor.
func (u *unpacker) Decompress(packed []byte, codec kgo.CompressionCodecType) ([]byte, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.unpacked >= maxUnpackedBytes {
		return nil, errPollIsFull
	}
	batch, err := u.one.Decompress(packed, codec)
	if countRecords(batch) > maxBatchRecords {
		return nil, kgo.ErrMaxDecompress
	}
	u.unpacked += len(batch)
	return batch, err
}

// countRecords counts the records of a decompressed batch, each of which begins with its length.
func countRecords(batch []byte) (count int) {
	for {
		length, size := binary.Varint(batch)
		if size <= 0 || length <= 0 || length > int64(len(batch)-size) {
			return count
		}
		batch = batch[size+int(length):]
		count++
	}
}

func (u *unpacker) startPoll() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.unpacked = 0
}

func (s *session) fetchOptions() []kgo.Opt {
	share := int32(fetchBytes / max(s.topic.brokers, 1))
	return []kgo.Opt{kgo.FetchMaxBytes(share), kgo.FetchMaxPartitionBytes(min(share, 1<<20)), kgo.WithDecompressor(&s.unpacker)}
}

func (s *session) poll(ctx context.Context) error {
	for s.feed.waitForRoom(ctx) == nil {
		fetches := s.group.PollFetches(ctx)
		s.unpacker.startPoll()
		err := s.read(ctx, fetches)
		s.group.AllowRebalance()
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForRoom waits until the queues may grow.
func (f *Feed) waitForRoom(ctx context.Context) error {
	for ctx.Err() == nil && f.queued.Load() > maxQueuedBytes {
		time.Sleep(flow.ShortWait)
	}
	return ctx.Err()
}

// read queues what was fetched, with the partitions spread over the readers.
func (s *session) read(ctx context.Context, fetches kgo.Fetches) error {
	shares := make([][]kgo.FetchPartition, len(s.readers))
	readerOf := map[int32]int{}
	for _, fetch := range fetches {
		for _, topic := range fetch.Topics {
			for _, p := range topic.Partitions {
				if err := s.check(&topic, &p); err != nil {
					return err
				}
				if _, found := readerOf[p.Partition]; !found {
					readerOf[p.Partition] = len(readerOf) % len(s.readers)
				}
				shares[readerOf[p.Partition]] = append(shares[readerOf[p.Partition]], p)
			}
		}
	}
	if err := s.tryMapping(ctx, fetches); err != nil {
		return err
	}
	defer s.feed.logLacks()
	var group errgroup.Group
	for i, share := range shares[:min(len(shares), len(readerOf))] {
		group.Go(func() error {
			for _, p := range share {
				if err := s.readPartition(ctx, s.readers[i], &p); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

var (
	errRecreated = errors.New("the topic has other partitions now, or was created again")
	errExpired   = errors.New("the next offset is no longer in its partition")
)

// check returns an error if the session can't go on from a fetch.
func (s *session) check(topic *kgo.FetchTopic, p *kgo.FetchPartition) error {
	switch {
	case errors.Is(p.Err, kerr.OffsetOutOfRange):
		return errExpired
	case p.Err != nil && !errors.Is(p.Err, errPollIsFull) && !errors.Is(p.Err, kgo.ErrMaxDecompress):
		return fmt.Errorf("fetching: %w", s.explainGroup(p.Err))
	case len(p.Records) == 0:
		return nil
	case topic.TopicID == [16]byte{}:
		return errNoTopicIDs
	case topic.TopicID != s.topic.ID:
		return errRecreated
	}
	return nil
}

func (s *session) readPartition(ctx context.Context, r *Reader, fetched *kgo.FetchPartition) error {
	p := s.feed.partition(int(fetched.Partition))
	if p == nil {
		return nil
	}
	if err := s.checkGaps(ctx, p, fetched); err != nil {
		return err
	}
	if err := s.feed.Add(ctx, r, p.number, fetched.Records); err != nil {
		return err
	}
	if tooLarge, found := errors.AsType[*kgo.ErrDecompressTooLarge](fetched.Err); found {
		return s.feed.rejectBatch(ctx, r, p, tooLarge)
	}
	return nil
}

// checkGaps makes answers incomplete if a fetch skips offsets whose records the brokers have removed.
func (s *session) checkGaps(ctx context.Context, p *partition, fetched *kgo.FetchPartition) error {
	read := p.position()
	var gaps []offsetRange
	next := read.Offset
	for _, record := range fetched.Records {
		if record.Offset > next {
			gaps = append(gaps, offsetRange{next, record.Offset})
		}
		next = max(next, record.Offset+1)
	}
	switch {
	case gaps == nil:
		return nil
	case fetched.LogStartOffset > gaps[0].start:
		return errExpired
	case s.UniqueKeys:
		return nil
	}
	topic, err := s.brokers.identify(ctx) // the partition's leader may be newer than the last heartbeat
	if err != nil {
		return err
	}
	if topic.ID != s.topic.ID {
		return errRecreated
	}
	whole, err := s.brokers.holdsAll(ctx, topic, p.number, gaps)
	if err == nil && !whole {
		s.feed.logLoss("compaction removed records before they were read", p.number, lostSince(read.Clock), "offset", gaps[0].start)
		p.lose(gaps[len(gaps)-1].end, read.Clock)
	}
	return err
}
