package main

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/latelydb/lately/internal/cluster/admin"
	"github.com/latelydb/lately/internal/proof/bench"
	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/workload"
)

// store is a client of Lately whose Record produces instead.
type store struct {
	load.Store
	workload *workload.Workload
	producer *kgo.Client
	cluster  *admin.Client
	stop     context.CancelFunc

	mu       sync.Mutex
	produced []producedBatch // in order of time
}

type producedBatch struct {
	*load.Batch
	at time.Time
}

func (t *throughKafka) Dial(ctx context.Context, at bench.Endpoint, w *workload.Workload, calls load.Calls) (load.Store, error) {
	direct, err := t.lately.Dial(ctx, at, w, calls)
	if err != nil || calls.Blocking { // only batches go through the topic
		return direct, err
	}
	const buffered = 1 << 21 // more than the benchmark has in flight, so that Record never blocks
	s := &store{Store: direct, workload: w, cluster: admin.NewClient(at.Addrs, at.Token, at.TLS)}
	s.producer, err = kgo.NewClient(kgo.SeedBrokers(strings.Split(os.Getenv(brokersVariable), ",")...), kgo.DefaultProduceTopic(topic), kgo.MaxBufferedRecords(buffered))
	if err != nil {
		return nil, errors.Join(err, direct.Close())
	}
	ctx, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	go s.acknowledge(ctx, calls.RecordTimeout)
	return s, nil
}

func (s *store) Record(b *load.Batch) {
	const usualEventBytes = 256
	text, left := make([]byte, 0, usualEventBytes*len(b.Events)), len(b.Events)
	promise := func(_ *kgo.Record, err error) { // the client calls one at a time
		if err != nil {
			b.Failures[0] = "not produced"
		}
		left--
		if left == 0 {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.produced = append(s.produced, producedBatch{b, time.Now()})
		}
	}
	for i := range b.Events {
		start := len(text)
		text = s.workload.AppendJSON(text, &b.Events[i])
		s.producer.Produce(context.Background(), &kgo.Record{Value: text[start:]}, promise)
	}
}

// acknowledge ends the batches that the stream has passed, and fails those that it hasn't in time.
func (s *store) acknowledge(ctx context.Context, timeout time.Duration) {
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		var reached time.Time
		asked := time.Now()
		if status, err := s.cluster.FreshStatus(ctx); err == nil && len(status.Streams) > 0 && status.Condition == admin.Healthy {
			reached = asked.Add(-time.Duration(status.Streams[0].LagMs+1) * time.Millisecond)
		}
		for _, b := range s.takeBefore(reached) {
			b.Done()
		}
		for _, b := range s.takeBefore(asked.Add(-timeout)) {
			b.Fail("the stream is behind")
		}
	}
}

func (s *store) takeBefore(limit time.Time) (taken []producedBatch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, _ := slices.BinarySearchFunc(s.produced, limit, func(b producedBatch, t time.Time) int { return b.at.Compare(t) })
	taken, s.produced = s.produced[:n], s.produced[n:]
	return taken
}

func (s *store) Close() error {
	s.stop()
	s.producer.Close()
	s.cluster.Close()
	return s.Store.Close()
}
