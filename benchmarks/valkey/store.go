package main

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/latelydb/lately/internal/proof/bench"
	"github.com/latelydb/lately/internal/proof/bench/load"
	"github.com/latelydb/lately/internal/proof/workload"
)

const (
	// gather is how long writes wait for each other, and so share an fsync.
	gather = 15 * time.Millisecond
	// writeConnections connections to each primary let a batch leave before the last one's fsync.
	writeConnections = 8
	syncedCopies     = 2
)

// store shards by itself, which spares the servers the cost of cluster mode.
// Reads have connections of their own, since WAITAOF blocks the one that it is on.
type store struct {
	layout     layout // a template, copied by each goroutine that uses one
	calls      load.Calls
	durable    bool
	localSyncs int64 // 1 if a primary's own fsync counts

	conns, reads []*conn
	idleWrites   []chan *conn // by primary

	asker     layout
	questions []commands

	mu       sync.Mutex
	gathered []*load.Batch
	// unsynced are checks whose events other clients have written, and that the next fsync will cover.
	unsynced []*load.Check
	// consumer, for the checks that save afterwards, is the client that sends this process's batches.
	consumer *atomic.Pointer[store]
}

func (v *valkey) Dial(ctx context.Context, at bench.Endpoint, w *workload.Workload, calls load.Calls) (load.Store, error) {
	s := &store{layout: layout{workload: w}, calls: calls, durable: v.copies > 1, questions: make([]commands, len(at.Addrs))}
	for _, addr := range at.Addrs {
		if err := s.connect(ctx, addr); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	s.asker, s.consumer = s.layout, &v.consumer
	if !calls.Blocking {
		v.consumer.Store(s)
	}
	return s, nil
}

func (s *store) connect(ctx context.Context, addr string) error {
	idle := make(chan *conn, 1+writeConnections)
	for range cap(idle) {
		c, err := dial(ctx, addr)
		if err != nil {
			return err
		}
		s.conns = append(s.conns, c)
		idle <- c
	}
	reads := <-idle
	s.reads, s.idleWrites = append(s.reads, reads), append(s.idleWrites, idle)
	info, err := reads.ask("INFO", "persistence")
	if err != nil {
		return err
	}
	if strings.Contains(info, "aof_enabled:1") {
		s.localSyncs = 1
	}
	s.layout.sumScript, err = reads.ask("SCRIPT", "LOAD", addToSum)
	return err
}

func (s *store) Close() error {
	for _, c := range s.conns {
		c.close()
	}
	return nil
}

func (s *store) Record(b *load.Batch) {
	if s.calls.Blocking {
		go s.record([]*load.Batch{b}, nil)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = append(s.gathered, b)
	s.scheduleFirst()
}

// syncLater acknowledges a check's event together with the next batches. A wait for replicas
// on the check's own connection would block it, and one for each check would cost far more.
func (s *store) syncLater(c *load.Check) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsynced = append(s.unsynced, c)
	s.scheduleFirst()
}

func (s *store) scheduleFirst() {
	if len(s.gathered)+len(s.unsynced) == 1 {
		time.AfterFunc(gather, s.recordGathered)
	}
}

func (s *store) recordGathered() {
	s.mu.Lock()
	batches, checks := s.gathered, s.unsynced
	s.gathered, s.unsynced = nil, nil
	s.mu.Unlock()
	s.record(batches, checks)
}

func (s *store) record(batches []*load.Batch, checks []*load.Check) {
	l, pipelines, now := s.layout, make([]commands, len(s.reads)), time.Now()
	for _, b := range batches {
		for i := range b.Events {
			l.write(pipelines, &b.Events[i], now, false)
		}
	}
	for i := range pipelines {
		if len(checks) > 0 && pipelines[i].count == 0 { // a wait covers what came before its own connection's last write
			pipelines[i].start("INCR", 1).text("sync")
		}
	}
	err := s.commit(pipelines, s.durable)
	for _, c := range checks {
		if err != nil {
			c.Saved(err.Error())
		} else {
			c.Saved("")
		}
	}
	for _, b := range batches {
		if err != nil {
			b.Fail(err.Error())
		} else {
			b.Done()
		}
	}
}

func (s *store) Import(_ context.Context, _ workload.History, _ uint64, events []workload.Event) error {
	l, pipelines, now := s.layout, make([]commands, len(s.reads)), time.Now()
	for i := range events {
		l.write(pipelines, &events[i], now, true)
	}
	return s.commit(pipelines, false) // there are no replicas yet
}

// commit sends each primary its writes, and returns once all are done.
func (s *store) commit(pipelines []commands, durably bool) error {
	var group errgroup.Group
	for primary, writes := range pipelines {
		if writes.count > 0 {
			group.Go(func() error {
				c := <-s.idleWrites[primary]
				defer func() { s.idleWrites[primary] <- c }()
				return s.write(c, &writes, durably)
			})
		}
	}
	return group.Wait()
}

// write never pipelines behind a blocking command: Valkey 9.1 sometimes leaves such a command unread.
func (s *store) write(c *conn, writes *commands, durably bool) error {
	replicas, timeout := syncedCopies-s.localSyncs, s.calls.RecordTimeout.Milliseconds()
	if durably {
		// A replica answers a request for its offsets before it fsyncs what came with
		// it, and by itself reports only once a second. So WAIT asks a first time.
		writes.start("WAIT", 2).number(replicas).number(timeout)
	}
	err := c.call(writes, func(r *replies) {
		for range writes.count {
			r.skip()
		}
	})
	if err != nil || !durably {
		return err
	}
	var synced int64
	err = c.call(new(commands).start("WAITAOF", 3).number(s.localSyncs).number(replicas).number(timeout), func(r *replies) {
		for range r.integer() {
			synced += r.integer()
		}
	})
	if err == nil && synced < syncedCopies {
		return errors.New("not fsynced in time")
	}
	return err
}

func (s *store) Check(c *load.Check) {
	w, now := s.layout.workload, time.Now()
	asked := make([]uint64, len(s.reads)) // for each primary, a bit for each of its questions
	written := make([]int, len(s.reads))
	if c.SaveAfter {
		s.asker.write(s.questions, &c.Event, now, false)
		for primary := range written {
			written[primary] = s.questions[primary].count
		}
	}
	for i, q := range w.Questions {
		asked[s.asker.ask(s.questions, q, &c.Event, now)] |= 1 << i
	}
	var waiting atomic.Int32
	for primary := range asked {
		if s.questions[primary].count > 0 {
			waiting.Add(1)
		}
	}
	var failure atomic.Pointer[error]
	for primary, questions := range asked {
		if s.questions[primary].count == 0 {
			continue
		}
		s.reads[primary].send(s.questions[primary].bytes, func(r *replies) {
			for range written[primary] {
				r.skip()
			}
			for i, q := range w.Questions {
				if o := &w.Objects[q.Object]; questions>>i&1 != 0 {
					if a := answer(r, o, q, now, c.Event.Followed.Has(o.Key)); c.Answers != nil {
						c.Answers[i] = a
					}
				}
			}
			if r.err != nil {
				failure.Store(&r.err)
			}
			if waiting.Add(-1) > 0 {
				return
			}
			if err := failure.Load(); err != nil {
				c.Failure = (*err).Error()
			} else if time.Since(now) > s.calls.CheckTimeout {
				c.Failure = "timed out"
			}
			switch {
			case c.SaveAfter && failure.Load() != nil:
				c.Saved(c.Failure)
			case c.SaveAfter:
				s.consumer.Load().syncLater(c)
			}
			c.Done()
		})
		s.questions[primary] = commands{bytes: s.questions[primary].bytes[:0]}
	}
}
