package load

import (
	"context"
	"time"

	"github.com/latelydb/lately/internal/proof/verify/history"
)

const (
	probeEvery   = 250 * time.Millisecond
	probeTimeout = time.Second
)

// probe writes to every shard at a steady pace, so that a refusal can be timed
// on each, however little other traffic it gets.
func (l *Load) probe(ctx context.Context) {
	ticker := time.NewTicker(probeEvery)
	defer ticker.Stop()
	for {
		l.running.Go(l.probeOnce)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (l *Load) probeOnce() {
	r := &request{purpose: history.Probe, timeout: probeTimeout}
	l.mu.Lock()
	for _, card := range l.probes {
		r.writes = append(r.writes, l.addEvent(history.Event{Card: card}, 0))
	}
	l.attachEvents(r)
	l.mu.Unlock()

	call := l.send(r)
	for _, w := range call.Writes {
		if !w.Acknowledged() {
			return
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastFull = max(l.lastFull, call.Start)
}

// WritableSince reports whether every shard has taken a write sent after an instant.
func (l *Load) WritableSince(at history.Instant) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lastFull > at
}
