package node

import (
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/serve"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/api"
)

const (
	// largeReadMaxWait is how long a large read may wait for its turn before it is refused.
	largeReadMaxWait = time.Second
	maxLargeReads    = 1024
	// No large answer is built while clients have yet to take maxUnsentBytes of earlier ones.
	maxUnsentBytes = api.MaxRequestBytes
	// Building an answer is followed by largeReadPauseFactor times as long a pause, which also pays for sending it.
	largeReadPauseFactor = 3
)

// largeRead is a read whose answer passes host.SmallAnswerBytes, or whose client is slow to take its replies.
type largeRead struct {
	serve.DeferredRead
	until time.Time
}

// largeReader builds large answers one at a time, on a part of one core. So however many callers
// ask for them, they take bounded memory, and small reads don't queue behind them.
type largeReader struct {
	node    *Node
	due     signal
	sending []*serve.Session // that may not have taken their answers yet; it belongs to run

	mu      sync.Mutex
	waiting []largeRead
}

func (l *largeReader) init(n *Node) { l.node, l.due = n, newSignal() }

// add never blocks.
func (l *largeReader) add(r serve.DeferredRead) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == maxLargeReads {
		l.refuse(r)
		return
	}
	l.waiting = append(l.waiting, largeRead{r, time.Now().Add(largeReadMaxWait)})
	l.due.raise()
}

func (l *largeReader) refuse(r serve.DeferredRead) {
	l.node.metrics.Refused("large_answers", 1)
	r.Session.Refuse(r.Tag, wire.Overloaded, "too many large answers are being asked for; ask for fewer items")
}

func (l *largeReader) run() {
	const shortestPause = time.Millisecond
	var owed time.Duration
	for l.node.ctx.Err() == nil {
		r, found, othersWait := l.next()
		switch {
		case found:
			started := time.Now()
			l.node.server.AnswerDeferred(r.DeferredRead)
			l.sending = append(l.sending, r.Session)
			owed += largeReadPauseFactor * time.Since(started)
		case othersWait:
			owed = shortestPause
		default:
			select {
			case <-l.due:
			case <-l.node.ctx.Done():
			}
		}
		if owed >= shortestPause {
			l.node.sleep(min(owed, largeReadMaxWait))
			owed = 0
		}
	}
}

// next refuses the reads that have waited too long, and takes the oldest whose client is taking its replies.
func (l *largeReader) next() (r largeRead, found, othersWait bool) {
	unsent := 0
	l.sending = slices.DeleteFunc(l.sending, func(s *serve.Session) bool {
		bytes := s.Unsent()
		unsent += bytes
		return bytes == 0
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.waiting = slices.DeleteFunc(l.waiting, func(r largeRead) bool {
		expired := now.After(r.until)
		if expired {
			l.refuse(r.DeferredRead)
		}
		return expired
	})
	i := slices.IndexFunc(l.waiting, func(r largeRead) bool { return r.Session.Unsent() == 0 })
	if i < 0 || unsent >= maxUnsentBytes {
		return r, false, len(l.waiting) > 0
	}
	r = l.waiting[i]
	l.waiting = slices.Delete(l.waiting, i, i+1)
	return r, true, len(l.waiting) > 0
}
