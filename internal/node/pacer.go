package node

import (
	"sync"
	"time"
)

const pacerSlice = 500 * time.Microsecond

// bulkLimiter gives all of a node's bulk work half a core between them: checkpoints, and pages sent and received.
// Half a core for each would fill a small machine just when copies move.
type bulkLimiter struct {
	mu   sync.Mutex
	next time.Time
}

// pacer makes one piece of bulk work park between its time slices. Parking, unlike
// yielding, lets the scheduler poll the network. A nil pacer never pauses.
type pacer struct {
	limiter *bulkLimiter
	since   time.Time
}

func (l *bulkLimiter) newPacer() *pacer { return &pacer{l, time.Now()} }

// take returns how long to wait for the next slice.
func (l *bulkLimiter) take(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := max(pacerSlice, l.next.Sub(now))
	l.next = now.Add(wait + 2*pacerSlice)
	return wait
}

func (p *pacer) pause() { p.pauseAtLeast(0) }

func (p *pacer) pauseAtLeast(rest time.Duration) {
	if p != nil && time.Since(p.since) > pacerSlice {
		time.Sleep(max(p.limiter.take(time.Now()), rest))
		p.since = time.Now()
	}
}
