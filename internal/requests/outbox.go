package requests

import (
	"container/heap"
	"sync"
	"sync/atomic"

	"github.com/latelydb/lately/internal/adaptive"
	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/poison"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/datagram"
)

// IdleBufferBytes is the largest buffer that a connection keeps while it has no use for it.
const IdleBufferBytes = 16 << 10

// outbox gathers the replies for one client. Any goroutine may add to it or flush it, and neither blocks.
// At most one goroutine sends at a time, and takes all that has gathered.
type outbox struct {
	conn Conn
	// channel is conn, if that is one.
	channel *datagram.Channel
	// unacknowledged counts the client's writes that are admitted and have no reply yet.
	unacknowledged atomic.Int64
	// hurriedAt is when the client last said that a caller waits for the writes so far.
	hurriedAt atomic.Int64
	// takesOrigin says that the client reads wire.Reply.Origin. One that names its boot does.
	takesOrigin atomic.Bool

	mu adaptive.Mutex
	// waiting is nil, or lies in few, or in a borrowed buffer.
	waiting []byte
	// sending says that a goroutine is sending, and again that it must look at waiting once more.
	sending, again bool
	// due is when the waiting acknowledgements must leave, and scheduled is the earliest time under which the
	// ackSchedule lists the outbox. Each is zero if there is none.
	due, scheduled flow.Instant
	// few has room for the acknowledgements that usually wait for the next answer.
	few [128]byte
}

// These lend room to the outboxes that are busy now. Thousands of idle ones then keep none, and an answer is written to memory that is
// in the processor's cache.
var (
	smallBuffers = sync.Pool{New: func() any { return new(smallBuffer) }}
	largeBuffers = sync.Pool{New: func() any { return new(largeBuffer) }}
)

type (
	smallBuffer [IdleBufferBytes / 2]byte
	largeBuffer [2 * flow.FullBytes]byte
)

func giveBack(buffer []byte) {
	switch buffer = buffer[:cap(buffer)]; len(buffer) {
	case len(smallBuffer{}):
		poison.Bytes(buffer)
		smallBuffers.Put((*smallBuffer)(buffer))
	case len(largeBuffer{}):
		poison.Bytes(buffer)
		largeBuffers.Put((*largeBuffer)(buffer))
	}
}

func (o *outbox) moveTo(buffer []byte) {
	old := o.waiting
	o.waiting = append(buffer[:0], old...)
	giveBack(old)
}

// add returns how many bytes are waiting.
func (o *outbox) add(r wire.Reply) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.append(r)
	return len(o.waiting)
}

func (o *outbox) appendReply(dst []byte, r wire.Reply) []byte {
	if !o.takesOrigin.Load() {
		r.Origin = wire.Origin{}
	}
	return wire.AppendReply(dst, r)
}

func (o *outbox) append(r wire.Reply) {
	const usualHeadBytes = 40
	switch needs := len(o.waiting) + usualHeadBytes + len(r.Body); {
	case needs <= cap(o.waiting):
	case o.waiting == nil && needs <= len(o.few):
		o.waiting = o.few[:0]
	case needs <= len(smallBuffer{}):
		o.moveTo(smallBuffers.Get().(*smallBuffer)[:])
	case cap(o.waiting) < len(largeBuffer{}):
		o.moveTo(largeBuffers.Get().(*largeBuffer)[:])
	}
	o.waiting = o.appendReply(o.waiting, r)
}

func (o *outbox) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.again = true
	if o.sending {
		return
	}
	o.sending = true
	for o.again && len(o.waiting) > 0 {
		if cap(o.waiting) == len(o.few) { // another goroutine may fill few while this one sends
			o.moveTo(smallBuffers.Get().(*smallBuffer)[:])
		}
		frames := o.waiting
		o.waiting, o.again, o.due = nil, false, 0
		o.mu.Unlock()
		o.conn.Send(frames)
		giveBack(frames)
		o.mu.Lock()
	}
	o.sending = false
}

// ackSchedule lists the outboxes whose acknowledgements wait to share a packet with an answer, or with one another.
type ackSchedule struct {
	// due is the earliest time in the queue, or flow.Never.
	due atomic.Int64

	mu    adaptive.Mutex
	queue ackQueue
}

type scheduledOutbox struct {
	at  flow.Instant
	out *outbox
}

// acknowledge adds the reply to an admitted write. The reply waits for the write's deadline if another packet is likely
// to go the same way. Otherwise it only waits for the entries that are being applied with its own.
func (a *ackSchedule) acknowledge(now flow.Instant, w *pendingWrite, r wire.Reply) {
	o := &w.session.out
	due := now + flow.ShortWait
	if othersFollow := o.unacknowledged.Add(-1) > 0; othersFollow || w.sessionAsks {
		due = max(due, w.deadline)
	}
	// A node that is late with the events of checks is short of CPU, and a packet for each would make it later still.
	if w.unawaited {
		due = max(due, now+min(now-w.deadline, flow.NodeDeadline))
	}
	if hurriedAt := o.hurriedAt.Load(); hurriedAt != 0 && int64(w.admittedAt) <= hurriedAt {
		due = now + flow.ShortWait
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.append(r)
	if o.due == 0 || due < o.due {
		o.due = due
	}
	a.schedule(o)
}

// schedule is called under the outbox's lock.
func (a *ackSchedule) schedule(o *outbox) {
	if o.due == 0 || o.scheduled != 0 && o.scheduled <= o.due {
		return
	}
	o.scheduled = o.due
	a.mu.Lock()
	defer a.mu.Unlock()
	a.queue = append(a.queue, scheduledOutbox{o.due, o})
	heap.Fix(&a.queue, len(a.queue)-1)
	a.due.Store(int64(a.queue[0].at))
}

// One entry of a hot shard may have writes of every client, and a packet for each would keep checks waiting for milliseconds.
const ackPacketsAtOnce = 32

// flushUntil sends the acknowledgements that are due by a time. Those beyond ackPacketsAtOnce stay due.
func (a *ackSchedule) flushUntil(limit flow.Instant) {
	for sent := 0; sent < ackPacketsAtOnce && flow.Instant(a.due.Load()) <= limit; {
		next, found := a.pop(limit)
		if !found {
			return
		}
		o := next.out
		o.mu.Lock()
		isDue := o.due != 0 && o.due <= limit
		if o.scheduled == next.at {
			o.scheduled = 0
		}
		if !isDue {
			a.schedule(o) // an answer took the earlier acknowledgements along, and later ones may be waiting
		}
		o.mu.Unlock()
		if isDue {
			sent++
			o.flush()
		}
	}
}

func (a *ackSchedule) pop(limit flow.Instant) (next scheduledOutbox, found bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.queue) == 0 || a.queue[0].at > limit {
		return next, false
	}
	next = a.queue[0]
	heap.Pop(&a.queue)
	due := flow.Never
	if len(a.queue) > 0 {
		due = a.queue[0].at
	}
	a.due.Store(int64(due))
	return next, true
}

// ackQueue is a heap by time. Callers append and call heap.Fix, and Pop returns nothing, since an element would be
// allocated to pass through an interface.
type ackQueue []scheduledOutbox

func (q *ackQueue) Len() int           { return len(*q) }
func (q *ackQueue) Less(i, j int) bool { return (*q)[i].at < (*q)[j].at }
func (q *ackQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *ackQueue) Push(x any)         { *q = append(*q, x.(scheduledOutbox)) }

func (q *ackQueue) Pop() any {
	last := len(*q) - 1
	(*q)[last] = scheduledOutbox{}
	*q = (*q)[:last]
	return nil
}
