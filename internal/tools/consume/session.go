package consume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/retry"
)

// session is one membership of the consumer group, with one version of the schema.
type session struct {
	*Config
	cluster *transport.Client
	shards  Shards
	brokers brokers
	topic   *Topic
	readers []*Reader
	trial   trial

	feed         *Feed
	group        *kgo.Client
	fail         context.CancelCauseFunc
	lastRejected time.Time // when a rejection was last logged
}

const (
	// sendInterval is the time between a busy shard's commands. It is a round of the nodes', with the time to reply.
	sendInterval = flow.Gather + flow.RoundInterval
	// maxQueuedBytes is how much the consumer reads ahead of the slowest shard.
	maxQueuedBytes = 64 << 20
	recordsPerPoll = 8192
	// drainTime is how long a session that ends goes on sending what it has read.
	drainTime = 3 * time.Second
)

// run returns why the session ended.
func (s *session) run(ctx context.Context) (err error) {
	ctx, s.fail = context.WithCancelCause(ctx)
	defer s.fail(nil)
	s.feed = NewFeed(s.shards, s.topic, &s.Settings)
	s.feed.Counts = &s.Counts
	if s.DeadLetters != "" {
		s.feed.DeadLetter = s.deadLetter
	}
	s.group, err = kgo.NewClient(slices.Concat(s.Kafka, s.groupOptions())...)
	if err != nil {
		return stop("%v", err)
	}
	defer s.group.CloseAllowingRebalance()

	var workers sync.WaitGroup
	workers.Go(func() { s.send(ctx) })
	workers.Go(func() { s.fail(s.watch(ctx)) })
	workers.Go(func() {
		for retry.Sleep(ctx, heartbeatInterval) {
			s.commit(ctx)
		}
	})
	s.fail(s.poll(ctx))
	workers.Wait()
	s.drain(context.WithoutCancel(ctx))
	return context.Cause(ctx)
}

func (s *session) groupOptions() []kgo.Opt {
	// A killed consumer's partitions wait for this long. Nothing is lost if a live one is taken for dead.
	const sessionTimeout = 10 * time.Second
	revoke := func(_ context.Context, _ *kgo.Client, revoked map[string][]int32) {
		var numbers []int
		for _, number := range revoked[s.Topic] {
			numbers = append(numbers, int(number))
		}
		s.feed.Revoke(numbers)
	}
	return []kgo.Opt{
		kgo.ConsumerGroup(s.Group), kgo.ConsumeTopics(s.Topic), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(),
		kgo.SessionTimeout(sessionTimeout), kgo.HeartbeatInterval(heartbeatInterval), kgo.FetchMaxWait(heartbeatInterval / 2),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(), kgo.ConsumeResetOffset(kgo.NoResetOffset()),
		kgo.AdjustFetchOffsetsFn(s.assign), kgo.OnPartitionsRevoked(revoke), kgo.OnPartitionsLost(revoke),
	}
}

// assign replaces the group's offsets by the shards'.
func (s *session) assign(ctx context.Context, offsets map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	var numbers []int
	for number := range offsets[s.Topic] {
		numbers = append(numbers, int(number))
	}
	slices.Sort(numbers)
	assignments, err := s.feed.Assign(ctx, numbers, s.brokers.describe)
	if err == nil {
		err = s.brokers.checkEpochs(ctx, s.Name, assignments)
	}
	if err != nil {
		if ctx.Err() == nil { // or else the group is rebalancing, and will ask again
			s.fail(err)
		}
		return nil, err
	}
	for number, a := range assignments {
		offsets[s.Topic][int32(number)] = kgo.NewOffset().At(a.Offset).WithEpoch(a.Epoch)
		if a.Expired > 0 {
			s.Log.Error("the brokers deleted records before they were read; windows that reach their time are incomplete until a repair",
				"partition", number, "offsets", a.Expired, "since", formatTime(a.Clock))
		}
	}
	s.Log.Info("consuming", "stream", s.Name, "partitions", numbers)
	return offsets, nil
}

func (s *session) poll(ctx context.Context) error {
	for ctx.Err() == nil {
		if s.feed.queued.Load() > maxQueuedBytes {
			time.Sleep(flow.ShortWait)
			continue
		}
		err := s.read(ctx, s.group.PollRecords(ctx, recordsPerPoll))
		s.group.AllowRebalance()
		if err != nil {
			return err
		}
	}
	return nil
}

// read queues what was fetched, with the partitions spread over the readers.
func (s *session) read(ctx context.Context, fetches kgo.Fetches) error {
	shares := make([][]kgo.FetchPartition, len(s.readers))
	places, readerOf := s.feed.Places(), map[int32]int{}
	for _, fetch := range fetches {
		for _, topic := range fetch.Topics {
			for _, p := range topic.Partitions {
				if err := s.check(&topic, &p, places); err != nil {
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
	var group errgroup.Group
	for i, share := range shares[:min(len(shares), len(readerOf))] {
		group.Go(func() error {
			for _, p := range share {
				if err := s.feed.Add(ctx, s.readers[i], int(p.Partition), p.Records); err != nil {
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

// check makes sure that a fetch goes on from what was read before. It notes in places where it ends.
func (s *session) check(topic *kgo.FetchTopic, p *kgo.FetchPartition, places map[int]Place) error {
	place, assigned := places[int(p.Partition)]
	switch {
	case errors.Is(p.Err, kerr.OffsetOutOfRange):
		return errExpired
	case p.Err != nil:
		return fmt.Errorf("fetching: %w", p.Err)
	case len(p.Records) == 0 || !assigned:
		return nil
	case topic.TopicID == [16]byte{}:
		return errNoTopicIDs
	case topic.TopicID != s.topic.ID:
		return errRecreated
	case p.Records[0].Offset > place.Read.Offset && p.LogStartOffset > place.Read.Offset:
		return errExpired // a gap above the start of the log is only an aborted transaction
	}
	place.Read.Offset = p.Records[len(p.Records)-1].Offset + 1
	places[int(p.Partition)] = place
	return nil
}

// send starts the senders that have something to send, all at once, so that their commands share packets.
func (s *session) send(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	ticker := time.NewTicker(sendInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		<-ticker.C
		for shard := range s.feed.senders {
			if out := &s.feed.senders[shard]; out.due.Load() && out.busy.CompareAndSwap(false, true) {
				sending.Go(func() {
					defer out.busy.Store(false)
					if err := s.flush(ctx, shard); err != nil {
						s.fail(err)
					}
				})
			}
		}
	}
}

func (s *session) flush(ctx context.Context, shard int) (err error) {
	for more := true; more && err == nil; {
		more, err = s.feed.Flush(ctx, shard)
	}
	return err
}

// drain saves what it can of what was read. The next session reads the rest again.
func (s *session) drain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainTime)
	defer cancel()
	s.feed.Heartbeat(0, nil)
	var sending sync.WaitGroup
	for shard := range s.feed.senders {
		sending.Go(func() { _ = s.flush(ctx, shard) })
	}
	sending.Wait()
	s.commit(ctx)
}

// commit tells the group what is saved, for those who watch Kafka's own lag. Nothing else depends on it.
func (s *session) commit(ctx context.Context) {
	var last []*kgo.Record
	for number, place := range s.feed.Places() {
		last = append(last, &kgo.Record{Topic: s.Topic, Partition: int32(number), Offset: place.Saved - 1, LeaderEpoch: -1})
	}
	if err := s.group.CommitRecords(ctx, last...); err != nil {
		s.Log.Debug("committing offsets", "error", err)
	}
}

func (s *session) deadLetter(ctx context.Context, rejections []Rejection) error {
	var letters []*kgo.Record
	for i := range rejections {
		letters = append(letters, rejections[i].deadLetter(s.DeadLetters))
	}
	err := s.brokers.client.ProduceSync(ctx, letters...).FirstErr()
	if errors.Is(err, kerr.MessageTooLarge) {
		return stop("the dead-letter topic refuses a record as too large; raise its max.message.bytes")
	}
	if err != nil {
		return fmt.Errorf("writing to the dead-letter topic: %w", err)
	}
	if first := &rejections[0]; time.Since(s.lastRejected) > 10*time.Second {
		s.lastRejected = time.Now()
		s.Log.Warn("records went to the dead-letter topic", "so_far", s.Counts.Rejected.Load()+int64(len(rejections)),
			"partition", first.Record.Partition, "offset", first.Record.Offset, "reason", first.Err.Message)
	}
	return nil
}
