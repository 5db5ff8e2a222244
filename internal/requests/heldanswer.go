package requests

import (
	"slices"
	"sync"

	"github.com/latelydb/lately/internal/flow"
	"github.com/latelydb/lately/internal/wire"
)

// heldAnswer counts updates that were ahead of its check's event in the log. They are durable once that event is, unless the count of
// the shard's failed entries has changed.
//
// Long reductions are computed after the event has been admitted, so that the shard's other checks needn't wait for them. The reply
// leaves with whichever ends last: those, or the event's commit.
type heldAnswer struct {
	wire.Reply
	failedEntries uint64
	// charged is its part of Server.HeldAnswerBytes.
	charged int64

	mu sync.Mutex
	// unreduced says that the body lacks its long reductions. If the event commits meanwhile, onReduced acknowledges it.
	unreduced bool
	onReduced func()
}

// acknowledgeWithAnswer adds a write's held answer to its outcomes. If the reductions have failed, the client asks again, as a read.
func (s *Server) acknowledgeWithAnswer(now flow.Instant, w *pendingWrite, saved wire.Reply) {
	if s.awaitReductions(w, &saved) {
		return
	}
	if reply := w.answer.Reply; reply.Status == wire.OK {
		reply.Tag, reply.Body = w.tag, slices.Concat(saved.Body, reply.Body)
		saved = reply
	}
	s.acknowledge(now, w, saved)
}

// awaitReductions reports whether it has left the acknowledgement to heldAnswer.complete.
func (s *Server) awaitReductions(w *pendingWrite, saved *wire.Reply) bool {
	a := w.answer
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unreduced {
		write, reply := *w, *saved // the entry's memory is used again
		reply.Body = slices.Clone(reply.Body)
		a.onReduced = func() { s.acknowledgeWithAnswer(s.config.Clock.Mono(), &write, reply) }
	}
	return a.unreduced
}

// complete takes the answer with its reductions.
func (a *heldAnswer) complete(whole *wire.Reply) {
	a.mu.Lock()
	a.Status, a.Body, a.unreduced = whole.Status, whole.Body, false
	acknowledge := a.onReduced
	a.mu.Unlock()
	if acknowledge != nil {
		acknowledge()
	}
}
