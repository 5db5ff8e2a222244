package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/flow"
)

// shedSaves holds the events of checks that the writer has shed. Their callers have gone and can't try again, so the client
// does. A peak may leave seconds' worth of them, which would be a second peak if they all came back at once. So they return in
// rounds, each twice the size of the last while no node is refusing writes, and otherwise half.
type shedSaves struct {
	mu      sync.Mutex
	waiting []*asyncSave
	bytes   int
	round   int // 0 while none is due
	closed  bool
}

func (s *asyncSave) size() int { return 2 * bytesPerUpdate * len(s.attempts) }

// add reports whether there was room.
func (q *shedSaves) add(c *Client, s *asyncSave) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed || q.bytes+s.size() > c.config.MaxPendingBytes {
		return false
	}
	q.waiting, q.bytes = append(q.waiting, s), q.bytes+s.size()
	if q.round == 0 {
		q.round = 1
		q.schedule(c)
	}
	return true
}

func (q *shedSaves) schedule(c *Client) {
	time.AfterFunc(flow.MaxBacklog, func() {
		for _, s := range q.takeRound(c, c.writes.isLimited()) {
			s.resume()
		}
	})
}

// takeRound also takes the events that have run out of time, as they come up.
func (q *shedSaves) takeRound(c *Client, refusing bool) []*asyncSave {
	q.mu.Lock()
	defer q.mu.Unlock()
	if refusing {
		q.round = (q.round + 1) / 2
	} else {
		q.round *= 2
	}
	n := 0
	for left := q.round; left > 0 && n < len(q.waiting); n++ {
		q.bytes -= q.waiting[n].size()
		if q.waiting[n].write.ctx.Err() == nil {
			left--
		}
	}
	taken := slices.Clone(q.waiting[:n])
	clear(q.waiting[:n])
	q.waiting = q.waiting[n:]
	if len(q.waiting) == 0 {
		q.waiting, q.round = nil, 0
	} else {
		q.schedule(c)
	}
	return taken
}

// close gives up the events that wait, and any that are shed later.
func (q *shedSaves) close() {
	q.mu.Lock()
	left := q.waiting
	q.waiting, q.closed = nil, true
	q.mu.Unlock()
	for _, s := range left {
		s.report(s.write.results[0])
	}
}

func (w *writer) isLimited() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.limited) > 0
}
