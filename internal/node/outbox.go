package node

import (
	"slices"
	"sync"
	"time"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
	"github.com/latelydb/lately/internal/wire/socket"
)

// outbox gathers the replies for one client. Any goroutine may add to it or
// flush it, and neither blocks. At most one writes at a time, and takes all that has gathered.
type outbox struct {
	stream *socket.Stream
	// firstRelease marks a client that would take Reply.RefusingWrites or StreamLagMs for a malformed reply.
	firstRelease bool
	// secondRelease marks one that would do so with Reply.MayMissConcurrent.
	secondRelease bool
	// sent is called after each write to the stream.
	sent func()
	// sender belongs to the writeQueue's lock.
	sender flow.Sender

	mu             sync.Mutex
	waiting, spare []byte
	// writing says that a goroutine is, and again that it must look once more.
	writing, again bool
	replies        flow.Replies
	// listed says that the outbox is among the node's heldReplies.
	listed bool
}

// add returns how many bytes are waiting.
func (o *outbox) add(r wire.Reply) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.append(r)
	return len(o.waiting)
}

// largeBuffers lends room to the outboxes that are busy now, so that thousands of idle ones don't each keep some.
var largeBuffers = sync.Pool{New: func() any { return new(largeBuffer) }}

type largeBuffer [2 * flow.FullBytes]byte

func (o *outbox) append(r wire.Reply) {
	if o.firstRelease {
		r.RefusingWrites, r.StreamLagMs = false, 0
	}
	r.MayMissConcurrent = r.MayMissConcurrent && !o.secondRelease
	if len(o.waiting)+len(r.Body) > idleBufferBytes/2 && cap(o.waiting) < len(largeBuffer{}) {
		o.waiting = append(largeBuffers.Get().(*largeBuffer)[:0], o.waiting...)
	}
	o.waiting = wire.AppendReply(o.waiting, r)
}

// expect notes the requests of one turn.
func (o *outbox) expect(at flow.Instant, admitted int, read bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.replies.Requested(at, admitted, read)
}

func (o *outbox) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.again = true
	if o.writing {
		return
	}
	o.writing = true
	for o.again && len(o.waiting) > 0 {
		out := o.waiting
		o.waiting, o.spare, o.again = o.spare[:0], nil, false
		o.replies.Sent()
		o.mu.Unlock()
		if _, err := o.stream.Write(out); err != nil {
			o.stream.Shutdown()
		}
		o.sent()
		o.mu.Lock()
		if cap(out) <= idleBufferBytes {
			o.spare = out
		} else if cap(out) == len(largeBuffer{}) {
			largeBuffers.Put((*largeBuffer)(out[:cap(out)]))
		}
	}
	o.writing = false
}

// acknowledge adds the reply to an admitted write, and reports whether the caller is to flush the outbox.
func (n *Node) acknowledge(at flow.Instant, w *pendingWrite, r wire.Reply) (flush bool) {
	o := w.out
	o.mu.Lock()
	o.append(r)
	held := o.replies.Acknowledged(at, w.deadline)
	list := held && !o.listed
	o.listed = o.listed || held
	o.mu.Unlock()
	if list {
		n.heldReplies.add(o)
	}
	return !held
}

// heldReplies watches the outboxes whose replies wait to share a packet.
type heldReplies struct {
	mu       sync.Mutex
	outboxes []*outbox
}

func (h *heldReplies) add(o *outbox) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.outboxes = append(h.outboxes, o)
	if len(h.outboxes) == 1 {
		time.AfterFunc(flow.ShortWait, h.sendDue)
	}
}

func (h *heldReplies) sendDue() {
	var due []*outbox
	at := now().Mono
	h.mu.Lock()
	h.outboxes = slices.DeleteFunc(h.outboxes, func(o *outbox) bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.replies.Due(at) {
			due = append(due, o)
		}
		o.listed = o.replies.Holding()
		return !o.listed
	})
	if len(h.outboxes) > 0 {
		time.AfterFunc(flow.ShortWait, h.sendDue)
	}
	h.mu.Unlock()
	for _, o := range due {
		o.flush()
	}
}

// flushList is the outboxes that one goroutine has added to and is yet to flush.
type flushList struct {
	outboxes map[*outbox]struct{}
	since    flow.Instant
	// scratch is where that goroutine may build a reply's body.
	scratch []byte
}

func (r *flushList) note(o *outbox) {
	if r.outboxes == nil {
		r.outboxes = map[*outbox]struct{}{}
	}
	if len(r.outboxes) == 0 {
		r.since = now().Mono
	}
	r.outboxes[o] = struct{}{}
}

// due reports whether the replies have waited enough for those that are about to follow.
func (r *flushList) due(at flow.Instant) bool { return at-r.since >= flow.ShortWait }

func (r *flushList) flush() {
	for o := range r.outboxes {
		o.flush()
	}
	clear(r.outboxes)
}
