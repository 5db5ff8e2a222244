package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/latelydb/lately"
)

const (
	loadCards    = 64 // enough to reach every shard
	eventsAtOnce = 4
)

// load pays with each card on a goroutine of its own. A card's k-th payment is of k, so its count and its sum
// together show an event that was lost, or doubled, or both. Nothing is sent again once it is acknowledged.
type load struct {
	prefix      string // of its cards and IDs
	paused      sync.RWMutex
	acked       [loadCards]atomic.Int64
	longestWait [loadCards]time.Duration
	stop        func()
}

// payer saves a card's payments of from, from+1 and so on, eventsAtOnce of them.
type payer func(card string, from int64) error

func paymentID(card string, k int64) string { return fmt.Sprint(card, "-", k) }

// paymentsOf gives n of a card's payments, from the given one on.
func paymentsOf(card string, from, n int64) (events []lately.Event) {
	for k := from; k < from+n; k++ {
		events = append(events, payment(paymentID(card, k), card, k, time.Now()))
	}
	return events
}

func (c *cluster) pay(card string, from int64) error {
	_, err := c.client.Record(c.t.Context(), paymentsOf(card, from, eventsAtOnce)...)
	return err
}

func startLoad(c *cluster) *load { return startLoadOf(c, "load", c.pay) }

func startLoadOf(c *cluster, prefix string, pay payer) *load {
	l := &load{prefix: prefix}
	var stopping atomic.Bool
	var writers sync.WaitGroup
	l.stop = sync.OnceFunc(func() { stopping.Store(true); writers.Wait() })
	c.t.Cleanup(l.stop)
	for card := range loadCards {
		writers.Go(func() {
			for !stopping.Load() {
				l.paused.RLock()
				began := time.Now()
				err := pay(fmt.Sprint(prefix, card), l.acked[card].Load()+1)
				l.paused.RUnlock()
				if err != nil {
					c.t.Errorf("%s%d: %v", prefix, card, err)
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
		eventually(t, "more writes", waitTimeout, func() bool { return l.acked[card].Load() >= before+2*eventsAtOnce })
	}
}

func (l *load) finish(c *cluster) {
	c.t.Helper()
	l.stop()
	for card, n := range l.counts() {
		c.want(fmt.Sprint(l.prefix, card), "attempts", n, true)
		c.want(fmt.Sprint(l.prefix, card), "spend", n*(n+1)/2, true)
	}
}
