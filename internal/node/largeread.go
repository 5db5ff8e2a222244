package node

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/replica"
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

// largeRead is a read whose answer passes host.SmallAnswerBytes.
type largeRead struct {
	wire.Read
	out    *outbox
	ticket replica.Ticket
	until  time.Time
}

// largeReader builds large answers one at a time, on a part of one core. So however many callers
// ask for them, they take bounded memory, and small reads don't queue behind them.
type largeReader struct {
	node    *Node
	due     signal
	sending []*outbox // that may not have taken their answers yet; it belongs to run

	mu      sync.Mutex
	waiting []largeRead
}

func (l *largeReader) init(n *Node) { l.node, l.due = n, newSignal() }

// add never blocks, and doesn't keep r.Query.
func (l *largeReader) add(out *outbox, r wire.Read, ticket replica.Ticket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == maxLargeReads {
		l.refuse(out, r.Tag)
		return
	}
	r.Query = bytes.Clone(r.Query)
	l.waiting = append(l.waiting, largeRead{r, out, ticket, time.Now().Add(largeReadMaxWait)})
	l.due.raise()
}

func (l *largeReader) refuse(out *outbox, tag uint64) {
	l.node.metrics.refuse("large_answers", 1)
	out.add(wire.Reply{Tag: tag, Status: wire.Overloaded, Body: []byte("too many large answers are being asked for; ask for fewer items")})
	out.flush()
}

func (l *largeReader) run() {
	const shortestPause = time.Millisecond
	var owed time.Duration
	for l.node.ctx.Err() == nil {
		r, found, othersWait := l.next()
		switch {
		case found:
			started := time.Now()
			l.answer(r)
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
	l.sending = slices.DeleteFunc(l.sending, func(o *outbox) bool {
		bytes := o.stream.Unsent()
		unsent += bytes
		return bytes == 0
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.waiting = slices.DeleteFunc(l.waiting, func(r largeRead) bool {
		expired := now.After(r.until)
		if expired {
			l.refuse(r.out, r.Tag)
		}
		return expired
	})
	i := slices.IndexFunc(l.waiting, func(r largeRead) bool { return !slices.Contains(l.sending, r.out) })
	if i < 0 || unsent >= maxUnsentBytes {
		return r, false, len(l.waiting) > 0
	}
	r = l.waiting[i]
	l.waiting = slices.Delete(l.waiting, i, i+1)
	return r, true, len(l.waiting) > 0
}

// answer passes a refusal on even if a small read would have been held, and the client asks again.
func (l *largeReader) answer(r largeRead) {
	reply := l.node.readPath.ReadLarge(r.Read, r.ticket, systemClock{})
	l.node.metrics.countRead(r.Shard, reply.Status)
	r.out.add(reply)
	r.out.flush()
	l.sending = append(l.sending, r.out)
}
