package node

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/codec"
)

const (
	// importBytes bounds the imports that are admitted and not yet answered, and again those that wait.
	importBytes = 4 << 20
	// importBytesPerCore is the bound beside live writes, which queue behind that much.
	importBytesPerCore = 448 << 10
	// Waiting imports are looked at this often, and turned away after importPatience.
	importTick     = 3 * time.Millisecond
	importPatience = time.Second
	// liveLately bridges the gaps between clients' batches, in one of which a whole importBytes would get in.
	liveLately = time.Second
)

// importQueue holds imports until there is room for them. A refusal would cost the client a pause and another
// transfer, so that the room would have to be larger to stay full.
type importQueue struct {
	gatherer *gatherer
	timer    *time.Timer

	mu      sync.Mutex
	waiting []waitingImport
	bytes   int
	liveAt  time.Time // when a live write was last seen in flight
}

type waitingImport struct {
	out     *outbox
	request wire.Request
	since   time.Time
}

func (q *importQueue) init(g *gatherer) {
	q.gatherer = g
	q.timer = time.AfterFunc(time.Hour, func() {
		if q.advance(time.Now()) {
			g.proposeSoon(false)
		}
	})
}

// hasRoom counts the appliers' backlog too. Most of that is from other primaries, and nobody waits for it, but it
// can be put off only for so long.
func (q *importQueue) hasRoom(now time.Time) bool {
	g := q.gatherer
	live := g.live.Load()
	if live > 0 {
		q.liveAt = now
	}
	switch {
	case live > pressureBytes:
		return false
	case now.Sub(q.liveAt) < liveLately:
		return g.imported.Load()+int64(g.node.tasks.backlog()/2) < int64(min(importBytesPerCore*cores(), importBytes))
	}
	return g.imported.Load() < importBytes
}

// admit takes an import now or later, or else returns its reply.
func (q *importQueue) admit(out *outbox, r wire.Request) (reply wire.Reply, taken bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	switch {
	case len(q.waiting) == 0 && q.hasRoom(now):
		return q.gatherer.enter(out, r, codec.KindImport)
	case q.bytes > importBytes:
		return q.busy(r), false
	case len(q.waiting) == 0:
		q.timer.Reset(importTick)
	}
	r.Body, r.Query = bytes.Clone(r.Body), nil
	q.waiting, q.bytes = append(q.waiting, waitingImport{out, r, now}), q.bytes+len(r.Body)+writeOverhead
	return reply, true
}

func (q *importQueue) busy(r wire.Request) wire.Reply {
	return q.gatherer.overloaded(r, "import_backlog", "the node is busy; live traffic goes first")
}

// advance lets in the imports that there is room for, and reports whether there were any.
func (q *importQueue) advance(now time.Time) (entered bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	gone := 0
	for _, w := range q.waiting {
		var reply wire.Reply
		var taken bool
		if now.Sub(w.since) > importPatience {
			reply = q.busy(w.request)
		} else if q.hasRoom(now) {
			reply, taken = q.gatherer.enter(w.out, w.request, codec.KindImport)
		} else {
			q.timer.Reset(importTick)
			break
		}
		if entered = entered || taken; !taken {
			w.out.add(reply)
			w.out.flushSoon()
		}
		gone, q.bytes = gone+1, q.bytes-len(w.request.Body)-writeOverhead
	}
	q.waiting = slices.Delete(q.waiting, 0, gone)
	return entered
}
