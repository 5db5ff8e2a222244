package consume

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/cluster/shardmap"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/producer"
	"github.com/latelydb/lately/internal/transport"
	"github.com/latelydb/lately/internal/wire/codec"
	"github.com/latelydb/lately/internal/wire/retry"
)

// session is one membership of the consumer group, with one version of the schema.
type session struct {
	*Config
	cluster         *transport.Client
	shards          Shards
	brokers         brokers
	producer        *producer.Producer
	topic           *Topic                       // as the stream was registered
	configs         atomic.Pointer[topicConfigs] // as the brokers last gave them
	readers         []*Reader
	trial           trial
	rule            *rule // nil if the schema lacks the alerts' condition
	judgingSpelling sync.Mutex

	feed         *Feed
	group        *kgo.Client
	coordinator  lastHeartbeat
	unpacker     unpacker
	leaderless   sync.Map // the numbers of the assigned partitions that wait for a leader
	fail         context.CancelCauseFunc
	lastRejected time.Time // when a rejection was last logged
}

const (
	// sendInterval is the least time between a busy shard's commands. It is a round of the nodes', with the time to reply.
	sendInterval = flow.Gather + flow.RoundInterval
	// drainTime is how long a session that ends goes on sending what it has read.
	drainTime = 3 * time.Second
)

// run returns why the session ended. seenEnds outlasts it, since the failure of a broker or a node often ends one.
func (s *session) run(ctx context.Context, seenEnds map[int]seenEnd) (err error) {
	ctx, s.fail = context.WithCancelCause(ctx)
	defer s.fail(nil)
	s.feed = NewFeed(s.shards, s.topic, &s.Settings)
	s.feed.Counts = &s.Counts
	s.feed.Log = s.Log
	s.feed.seenEnds = seenEnds
	s.feed.EpochEnds = s.brokers.epochEnds
	s.feed.admitSpelling = s.admitSpelling
	s.feed.ReadAgain = func(ctx context.Context, number int, from, to int64, look func(*kgo.Record) bool) error {
		return s.readAgain(ctx, map[int32]offsetRange{int32(number): {from, to}}, kgo.ReadCommitted(), look)
	}
	s.feed.Rules = func() codec.Rules { return s.cluster.Map().Rules }
	if s.DeadLetters != "" {
		s.feed.DeadLetter = s.deadLetter
	}
	if s.Alerts.Check != "" {
		s.feed.checker, s.feed.rule = s, s.rule
	}
	leave, err := s.joinGroup(ctx)
	if err != nil {
		return stop("%v", err)
	}
	defer leave()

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

// send starts the senders that have something to send, all at once, so that their commands share packets.
func (s *session) send(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	ticker := time.NewTicker(sendInterval)
	defer ticker.Stop()
	var known *shardmap.Map
	var shards []int
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-s.feed.hurry:
		}
		if current := s.cluster.Map(); current != known {
			if len(current.Shards) != len(s.feed.senders) {
				s.fail(errors.New("the cluster has got more shards"))
				return
			}
			known, shards = current, shardsByPrimary(current)
			ticker.Reset(max(sendInterval, flow.PaceFor(len(current.Nodes), 0).Gather))
		}
		for _, shard := range shards {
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

// shardsByPrimary lists the shards, with those that one node should lead side by side.
func shardsByPrimary(m *shardmap.Map) (shards []int) {
	for shard := range m.Shards {
		shards = append(shards, shard)
	}
	slices.SortFunc(shards, func(a, b int) int { return cmp.Compare(m.Shards[a].Want[0], m.Shards[b].Want[0]) })
	return shards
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
