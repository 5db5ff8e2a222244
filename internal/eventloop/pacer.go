package eventloop

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	pacerSlice = 500 * time.Microsecond
	// A step that has taken more than longestStep has waited for the disk or the network.
	longestStep = 4 * pacerSlice
)

// bulkLimiter gives all of a node's bulk work half a core between them: checkpoints, and pages sent and received.
// Half a core for each would fill a small machine just when copies move. Moves get less while the loops are busy.
type bulkLimiter struct {
	// slowdown holds the bits of what flow.SpareTime last gave.
	slowdown atomic.Uint64

	mu   sync.Mutex
	next time.Time
	// No move takes a slice before nextMove.
	nextMove time.Time
}

// pacer makes one piece of bulk work park between its time slices. Parking, unlike
// yielding, lets the scheduler poll the network. A nil pacer never pauses.
type pacer struct {
	limiter *bulkLimiter
	since   time.Time
	// isMove is false for work that must keep up with the log, however busy the node is.
	isMove bool
}

func (l *bulkLimiter) newPacer(isMove bool) *pacer { return &pacer{l, time.Now(), isMove} }

func (l *bulkLimiter) setSlowdown(slowdown float64) { l.slowdown.Store(math.Float64bits(slowdown)) }

// take returns how long a pacer is to wait for its next slice.
func (l *bulkLimiter) take(now time.Time, p *pacer) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := max(pacerSlice, l.next.Sub(now))
	l.next = now.Add(wait + 2*pacerSlice)
	if slowdown := math.Float64frombits(l.slowdown.Load()); p.isMove && slowdown > 1 {
		worked := min(now.Sub(p.since), longestStep)
		wait = max(wait, l.nextMove.Sub(now))
		l.nextMove = now.Add(wait + time.Duration(slowdown*float64(worked+pacerSlice)))
	}
	return wait
}

func (p *pacer) pause() { p.pauseAtLeast(0) }

func (p *pacer) pauseAtLeast(rest time.Duration) {
	if p != nil && time.Since(p.since) > pacerSlice {
		time.Sleep(max(p.limiter.take(time.Now(), p), rest))
		p.since = time.Now()
	}
}
