package demo

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/proof/workload"
)

// A load that any laptop bears beside three nodes: 4,000 events and 600 checks a second.
const (
	tick          = 5 * time.Millisecond
	eventsPerTick = 20
	accounts      = 20_000
)

// shoppers is the ordinary traffic that goes on behind the bot.
type shoppers struct {
	client  *lately.Client
	traffic *workload.Workload
	stop    func() // returns once every request has ended
	pending sync.WaitGroup

	mu     sync.Mutex
	counts tally
	waits  []time.Duration
}

type tally struct {
	saved, answered, failed int64
	firstFailure            error
	p99                     time.Duration
}

func (t tally) String() string {
	return fmt.Sprintf("%s events saved, %s checks (p99 %s), %d failed", humanize.Comma(t.saved), humanize.Comma(t.answered), short(t.p99), t.failed)
}

func startShoppers(ctx context.Context, client *lately.Client) *shoppers {
	s := &shoppers{client: client, traffic: workload.Tallowmere(accounts, 0)}
	quit := make(chan struct{})
	s.stop = sync.OnceFunc(func() { close(quit); s.pending.Wait() })
	s.pending.Go(func() {
		random := mathrand.New(mathrand.NewPCG(1, 2))
		for ticks := time.Tick(tick); ; {
			select {
			case <-quit:
				return
			case <-ticks:
				for range eventsPerTick {
					s.send(ctx, random)
				}
			}
		}
	})
	return s
}

func (s *shoppers) send(ctx context.Context, random *mathrand.Rand) {
	var drawn workload.Event
	s.traffic.Draw(random, &drawn)
	text := func(field int) string { return string(s.traffic.Fields[field].AppendText(nil, drawn.Values[field])) }

	event := lately.Event{ID: rand.Text(), Time: time.Now()}
	for i, field := range s.traffic.Fields {
		if drawn.Carries.Has(i) {
			event.Fields = append(event.Fields, lately.String(field.Name, text(i)))
		}
	}
	s.pending.Add(1)
	s.client.RecordAsync(ctx, []lately.Event{event}, func(_ []lately.Result, err error) {
		s.finish(err, func() { s.counts.saved++ })
	})
	if !drawn.Checked {
		return
	}

	var check lately.Check
	for _, q := range s.traffic.Questions {
		object := s.traffic.Objects[q.Object]
		question := lately.Question{Entity: object.Entity, Key: text(object.Key), Object: object.Name, Window: q.Window}
		if q.Member {
			question.Member = lately.StringValue(text(object.Input))
		}
		check.Questions = append(check.Questions, question)
	}
	s.pending.Add(1)
	began := time.Now()
	s.client.CheckAsync(ctx, check, func(_ lately.CheckResult, err error) {
		s.finish(err, func() { s.waits = append(s.waits, time.Since(began)) })
	})
}

func (s *shoppers) finish(err error, succeeded func()) {
	defer s.pending.Done()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.counts.failed++
		s.counts.firstFailure = cmp.Or(s.counts.firstFailure, err)
		return
	}
	succeeded()
}

func (s *shoppers) tally() tally {
	s.mu.Lock()
	counts, waits := s.counts, slices.Clone(s.waits)
	s.mu.Unlock()
	slices.Sort(waits)
	if len(waits) > 0 {
		counts.answered, counts.p99 = int64(len(waits)), waits[len(waits)*99/100]
	}
	return counts
}
