package e2e

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately"
	"github.com/latelydb/lately/internal/tools/dev"
)

const (
	loadCards    = 64 // enough to reach every shard
	eventsAtOnce = 4
)

// load pays with each card on a goroutine of its own. A card's k-th payment is of k, so its count and its sum
// together show an event that was lost, or doubled, or both. Nothing is sent again once it is acknowledged.
type load struct {
	acked       [loadCards]atomic.Int64
	longestWait [loadCards]time.Duration
	stop        func()
}

func startLoad(c *cluster) *load {
	l := &load{}
	var stopping atomic.Bool
	var writers sync.WaitGroup
	l.stop = sync.OnceFunc(func() { stopping.Store(true); writers.Wait() })
	c.t.Cleanup(l.stop)
	for card := range loadCards {
		writers.Go(func() {
			for !stopping.Load() {
				began := time.Now()
				var events []lately.Event
				for k := l.acked[card].Load() + 1; len(events) < eventsAtOnce; k++ {
					events = append(events, payment(fmt.Sprint(card, "-", k), fmt.Sprint("load", card), k, began))
				}
				if _, err := c.client.Record(c.t.Context(), events...); err != nil {
					c.t.Errorf("card %d: %v", card, err)
					return
				}
				l.acked[card].Add(eventsAtOnce)
				l.longestWait[card] = max(l.longestWait[card], time.Since(began))
			}
		})
	}
	return l
}

func (l *load) counts() (counts [loadCards]int64) {
	for card := range counts {
		counts[card] = l.acked[card].Load()
	}
	return counts
}

// advance waits until every card has had more payments acknowledged.
func (l *load) advance(t *testing.T) {
	t.Helper()
	for card, before := range l.counts() {
		eventually(t, "more writes", patience, func() bool { return l.acked[card].Load() >= before+2*eventsAtOnce })
	}
}

func (l *load) finish(c *cluster) {
	c.t.Helper()
	l.stop()
	for card, n := range l.counts() {
		c.want(fmt.Sprint("load", card), "attempts", n, true)
		c.want(fmt.Sprint("load", card), "spend", n*(n+1)/2, true)
	}
}

func TestKillingAPrimaryUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	l := startLoad(c)
	for round := range 3 {
		l.advance(t)
		victim := c.primaryOf(fmt.Sprint("load", round))
		must(t, c.Kill(victim))
		l.advance(t)
		c.restart(victim)
	}
	l.finish(c)
	longest := slices.Max(l.longestWait[:])
	t.Logf("the longest wait for a write was %s", longest)
	if longest > 10*time.Second {
		t.Errorf("writes took %s to resume, and 10 s are promised", longest)
	}
}

func TestKillingEveryNodeUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{})
	l := startLoad(c)
	for range 2 {
		l.advance(t)
		c.restart(0, 1, 2)
	}
	l.advance(t)
	l.finish(c)
}
